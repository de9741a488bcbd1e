package io.crosscut.standby.coordination;

/**
 * Detects a saturated event loop from the intervals of a periodic task. One pause of any length is
 * no overload.
 */
final class OverloadDetector {
  private static final double SAMPLE_WEIGHT = 0.25;
  private static final double MAX_MEAN_DELAY = 0.3;

  private final long intervalNanos;
  private long lastRunNanos;

  /** A moving average of the delays, each as a fraction of the interval and at most 1. */
  private double meanDelay;

  OverloadDetector(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    lastRunNanos = nowNanos;
  }

  void recordRun(long nowNanos) {
    double delay = Math.min(1, (double) (nowNanos - lastRunNanos) / intervalNanos - 1);
    lastRunNanos = nowNanos;
    meanDelay += SAMPLE_WEIGHT * (delay - meanDelay);
  }

  boolean isOverloaded() {
    return meanDelay > MAX_MEAN_DELAY;
  }
}
