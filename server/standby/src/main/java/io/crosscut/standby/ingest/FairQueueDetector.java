package io.crosscut.standby.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects a saturated link that has one queue for each host. A host that sends less than its equal
 * share measures no queue there, so it cannot tell that it delays the oldest epoch. See
 * journal/burst-priority.md.
 *
 * <p>A bottleneck on the oldest sender's own host causes the same round trips. In that case the
 * total rate falls when the other hosts pause, so the detection is suspended until they have caught
 * up.
 */
final class FairQueueDetector {
  private static final long MIN_QUEUEING_NANOS = MILLISECONDS.toNanos(10);
  private static final long QUEUEING_EXPIRY_NANOS = SECONDS.toNanos(1);
  private static final long RATE_TIME_CONSTANT_NANOS = SECONDS.toNanos(3);
  private static final long PEAK_TIME_CONSTANT_NANOS = MINUTES.toNanos(5);
  private static final double MIN_PEAK_FRACTION = 0.85;
  private static final long SUSPENSION_NANOS = SECONDS.toNanos(2);

  /** An exponentially decaying sum, and so proportional to the rate. */
  private double recentBytes;

  private double peakBytes;
  private long sinceQueueingNanos = QUEUEING_EXPIRY_NANOS;
  private long sinceLowRateNanos;

  /** Counts bytes that any agent has sent. */
  void addSentBytes(long byteCount) {
    recentBytes += (double) byteCount;
  }

  /**
   * {@code queueingNanos} is the excess of the oldest sender's round trip over the shortest of all
   * agents.
   */
  void updateState(long elapsedNanos, long queueingNanos) {
    recentBytes *= Math.exp((double) -elapsedNanos / RATE_TIME_CONSTANT_NANOS);
    peakBytes =
        Math.max(
            recentBytes, peakBytes * Math.exp((double) -elapsedNanos / PEAK_TIME_CONSTANT_NANOS));
    sinceQueueingNanos = queueingNanos > MIN_QUEUEING_NANOS ? 0 : sinceQueueingNanos + elapsedNanos;
    sinceLowRateNanos =
        recentBytes < MIN_PEAK_FRACTION * peakBytes ? 0 : sinceLowRateNanos + elapsedNanos;
  }

  /** Returns whether the oldest sender gets the capacity that the other hosts leave. */
  boolean isDetected() {
    return sinceQueueingNanos < QUEUEING_EXPIRY_NANOS && sinceLowRateNanos >= SUSPENSION_NANOS;
  }
}
