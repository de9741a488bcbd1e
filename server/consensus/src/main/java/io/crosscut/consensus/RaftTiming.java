package io.crosscut.consensus;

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
  long toDelayNanos(long delayRaftMillis) {
    long delayNanos = delayRaftMillis * minNanosPerRaftMilli;
    if (delayRaftMillis >= ELECTION_TIMEOUT_RAFT_MILLIS) {
      delayNanos = Math.max(delayNanos, minTimeoutNanos);
    }
    return delayNanos + random.nextLong(delayNanos / 2 + 1);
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
