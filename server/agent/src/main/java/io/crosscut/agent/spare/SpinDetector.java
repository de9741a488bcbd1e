package io.crosscut.agent.spare;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Distinguishes an unresponsive event loop that uses a processor from one that waits for a
 * processor. On an overloaded host both are runnable, but only the first accumulates CPU time.
 */
final class SpinDetector {
  private static final long SAMPLING_PERIOD_NANOS = MILLISECONDS.toNanos(190);
  private static final double MIN_CPU_SHARE = 0.75;

  private record Sample(long atNanos, long cpuNanos) {}

  private @Nullable Sample periodStart;

  void clearSamples() {
    periodStart = null;
  }

  /**
   * Records the event loop's total CPU time, and returns whether that ends a sampling period in
   * which the loop has used at least {@code MIN_CPU_SHARE} of a processor.
   */
  boolean recordSample(long nowNanos, long cpuNanos) {
    Sample start = periodStart;
    if (start != null && nowNanos - start.atNanos() < SAMPLING_PERIOD_NANOS) {
      return false;
    }
    periodStart = new Sample(nowNanos, cpuNanos);
    return start != null
        && (double) (cpuNanos - start.cpuNanos()) / (nowNanos - start.atNanos()) >= MIN_CPU_SHARE;
  }
}
