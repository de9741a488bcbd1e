package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.protocol.frame.Frames;

/**
 * A size of the send window that shrinks while the queueing delay exceeds a tolerance, and grows
 * while it does not (the idea of LEDBAT). The tolerance is the priority: traffic with a smaller one
 * yields first, and gets the capacity that the rest leaves.
 */
final class WindowLimit {
  /** A shorter queueing delay is measurement noise. */
  static final long EMPTY_QUEUE_NANOS = MILLISECONDS.toNanos(10);

  /**
   * The rate with an empty queue. Half of it is the rate of decay, and a quarter that of growth.
   */
  private static final double GROWTH_PER_SECOND = 8;

  /** An unused limit grows to this, or to its initial value. */
  private static final long MIN_IDLE_BYTES = 4L * Frames.TARGET_BYTES;

  private final long toleranceNanos;
  private final long idleBytes;
  private double limitBytes;

  WindowLimit(long toleranceNanos, long initialBytes) {
    this.toleranceNanos = toleranceNanos;
    idleBytes = Math.max(MIN_IDLE_BYTES, initialBytes);
    limitBytes = (double) initialBytes;
  }

  long getLimitBytes() {
    return (long) limitBytes;
  }

  void updateLimit(long elapsedNanos, long queueingNanos, long inFlightBytes) {
    double growth = GROWTH_PER_SECOND * elapsedNanos / 1e9;
    if (queueingNanos > toleranceNanos) {
      limitBytes = Math.min(limitBytes, (double) inFlightBytes) * Math.exp(-growth / 2);
    } else {
      double grownBytes =
          (limitBytes + Frames.TARGET_BYTES)
                  * Math.exp(queueingNanos > EMPTY_QUEUE_NANOS ? growth / 4 : growth)
              - Frames.TARGET_BYTES;
      limitBytes =
          Math.min(Math.min(grownBytes, 2.0 * inFlightBytes + idleBytes), SendWindow.MAX_BYTES);
    }
  }
}
