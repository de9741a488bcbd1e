package io.crosscut.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.microraft.RaftConfig;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.random.RandomGenerator;

/**
 * MicroRaft's clock and timer delays. Its heartbeat settings are whole seconds, so its time runs 40
 * times as fast as real time at a {@code timerScale} of 1. Timeouts grow with the latency of the
 * fastest majority, so that slow disks or processors delay elections instead of repeating them. See
 * journal/raft-library.md.
 */
final class RaftTiming extends java.time.Clock {
  private static final long NANOS_PER_RAFT_MILLI = 25_000;

  /** 25 ms of real time, plus the timer jitter. */
  private static final int HEARTBEAT_PERIOD_RAFT_SECONDS = 1;

  /** 175 ms of real time. */
  private static final int HEARTBEAT_TIMEOUT_RAFT_SECONDS = 7;

  /** 50 ms of real time, plus the timer jitter. */
  private static final int ELECTION_TIMEOUT_RAFT_MILLIS = 2_000;

  private static final long HEARTBEAT_TIMEOUT_RAFT_MILLIS =
      SECONDS.toMillis(HEARTBEAT_TIMEOUT_RAFT_SECONDS);

  /**
   * A round trip can wait for a running batch and then for its own, on both members: four batches.
   */
  private static final int TIMEOUT_TO_LATENCY_RATIO = 5;

  private static final long MAX_LATENCY_NANOS = SECONDS.toNanos(2);

  /** The interval at which a longer timer follows the latency. */
  private static final long TIMER_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  /**
   * A delay that shrinks with the latency, so that an election after an overload does not wait for
   * a timeout from during it.
   */
  final class Timer {
    private final long delayRaftMillis;
    private final long initialDelayNanos;
    private final long initialBaseNanos;
    private long waitedNanos;

    private Timer(long delayRaftMillis, long initialDelayNanos) {
      this.delayRaftMillis = delayRaftMillis;
      this.initialDelayNanos = initialDelayNanos;
      initialBaseNanos = toDelayNanos(delayRaftMillis);
    }

    /** Returns the nanoseconds until the next call of {@link #isDue}. */
    long startNextWait() {
      long maxWaitNanos =
          Math.max(TIMER_CHECK_INTERVAL_NANOS, delayRaftMillis * minNanosPerRaftMilli);
      long waitNanos = Math.min(getDelayNanos() - waitedNanos, maxWaitNanos);
      waitedNanos += waitNanos;
      return waitNanos;
    }

    boolean isDue() {
      return waitedNanos >= getDelayNanos();
    }

    private long getDelayNanos() {
      long baseNanos = toDelayNanos(delayRaftMillis);
      return baseNanos >= initialBaseNanos
          ? initialDelayNanos
          : (long) ((double) initialDelayNanos * baseNanos / initialBaseNanos);
    }
  }

  private final Clock clock;
  private final RandomGenerator random;
  private final long minNanosPerRaftMilli;
  private long readAtNanos;
  private long minTimeoutNanos;

  /** MicroRaft initially assumes a heartbeat at time 0, which must already have timed out. */
  private double raftMillis = HEARTBEAT_TIMEOUT_RAFT_MILLIS;

  RaftTiming(Clock clock, RandomGenerator random, int timerScale) {
    minNanosPerRaftMilli = NANOS_PER_RAFT_MILLI * timerScale;
    this.clock = clock;
    this.random = random;
    readAtNanos = clock.getMonotonicNanos();
  }

  static RaftConfig.RaftConfigBuilder createConfigBuilder() {
    return RaftConfig.newBuilder()
        .setLeaderHeartbeatPeriodSecs(HEARTBEAT_PERIOD_RAFT_SECONDS)
        .setLeaderHeartbeatTimeoutSecs(HEARTBEAT_TIMEOUT_RAFT_SECONDS)
        .setLeaderElectionTimeoutMillis(ELECTION_TIMEOUT_RAFT_MILLIS)
        .setRaftNodeReportPublishPeriodSecs(Integer.MAX_VALUE);
  }

  void setMajorityLatency(long latencyNanos) {
    minTimeoutNanos = TIMEOUT_TO_LATENCY_RATIO * Math.min(latencyNanos, MAX_LATENCY_NANOS);
  }

  /** Makes the leader's last heartbeat count as timed out. */
  void expireHeartbeat() {
    raftMillis += HEARTBEAT_TIMEOUT_RAFT_MILLIS;
  }

  /**
   * Adds up to 50% of jitter, so that members rarely time out together. MicroRaft's own is 2.5 ms.
   */
  Timer createTimer(long delayRaftMillis, int multiplier) {
    long delayNanos = toDelayNanos(delayRaftMillis);
    return new Timer(
        delayRaftMillis, multiplier * (delayNanos + random.nextLong(delayNanos / 2 + 1)));
  }

  private long toDelayNanos(long delayRaftMillis) {
    long delayNanos = delayRaftMillis * minNanosPerRaftMilli;
    return delayRaftMillis >= ELECTION_TIMEOUT_RAFT_MILLIS
        ? Math.max(delayNanos, minTimeoutNanos)
        : delayNanos;
  }

  /**
   * MicroRaft reads this clock only to test the heartbeat timeout, so its rate sets that timeout.
   */
  @Override
  public long millis() {
    long nowNanos = clock.getMonotonicNanos();
    double nanosPerRaftMilli =
        Math.max(
            (double) minNanosPerRaftMilli,
            (double) minTimeoutNanos / HEARTBEAT_TIMEOUT_RAFT_MILLIS);
    raftMillis += (nowNanos - readAtNanos) / nanosPerRaftMilli;
    readAtNanos = nowNanos;
    return (long) raftMillis;
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public java.time.Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("Raft time has no time zone");
  }
}
