package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.crosscut.protocol.frame.Frames;

/**
 * The send window for traffic that no cut is waiting for. It grows while the link's queue is empty
 * and shrinks while it is not, so that this traffic uses spare capacity only, whatever the reason
 * why the hosts with older epochs leave some.
 */
public final class BackgroundLimit {
  private static final long TARGET_QUEUEING_NANOS = MILLISECONDS.toNanos(10);

  /** The lowest round trip of this and the previous period counts as that of an empty queue. */
  private static final long BASE_PERIOD_NANOS = MINUTES.toNanos(2);

  private static final double GROWTH_PER_SECOND = 8;
  private static final double TOLERATED_GROWTH_PER_SECOND = 2;
  private static final double DECAY_PER_SECOND = 4;

  private final long maxQueueingNanos;

  private long previousBaseNanos = Long.MAX_VALUE;
  private long currentBaseNanos = Long.MAX_VALUE;
  private long periodNanos;
  private double limitBytes;
  private boolean queueing;

  BackgroundLimit() {
    this(TARGET_QUEUEING_NANOS);
  }

  /**
   * Creates a limit that still grows slowly while the queueing delay is at most {@code
   * maxQueueingNanos}.
   */
  public BackgroundLimit(long maxQueueingNanos) {
    this.maxQueueingNanos = maxQueueingNanos;
  }

  /** Returns whether the last round trip showed a queue. */
  boolean isQueueing() {
    return queueing;
  }

  public long getLimitBytes() {
    return (long) limitBytes;
  }

  public void updateLimit(long elapsedNanos, long roundTripNanos, long inFlightBytes) {
    if (roundTripNanos == 0) {
      return;
    }
    periodNanos += elapsedNanos;
    if (periodNanos > BASE_PERIOD_NANOS) {
      periodNanos = 0;
      previousBaseNanos = currentBaseNanos;
      currentBaseNanos = Long.MAX_VALUE;
    }
    currentBaseNanos = Math.min(currentBaseNanos, roundTripNanos);
    double elapsedSeconds = elapsedNanos / 1e9;
    long queueingNanos = roundTripNanos - Math.min(previousBaseNanos, currentBaseNanos);
    queueing = queueingNanos > maxQueueingNanos;
    if (queueing) {
      limitBytes =
          Math.min(limitBytes, (double) inFlightBytes)
              * Math.exp(-DECAY_PER_SECOND * elapsedSeconds);
    } else {
      double growthPerSecond =
          queueingNanos > TARGET_QUEUEING_NANOS ? TOLERATED_GROWTH_PER_SECOND : GROWTH_PER_SECOND;
      double grownBytes =
          (limitBytes + Frames.TARGET_BYTES) * Math.exp(growthPerSecond * elapsedSeconds)
              - Frames.TARGET_BYTES;
      // Raise limitBytes only while inFlightBytes reaches it, as TCP does when application-limited.
      limitBytes =
          Math.min(
              Math.min(grownBytes, 2.0 * inFlightBytes + 4.0 * Frames.TARGET_BYTES),
              SendWindow.MAX_BYTES);
    }
  }
}
