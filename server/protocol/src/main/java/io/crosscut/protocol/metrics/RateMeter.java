package io.crosscut.protocol.metrics;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The rate of a cumulative counter over the last two to four seconds, if it is sampled that often.
 */
public final class RateMeter {
  private static final long MIN_WINDOW_NANOS = SECONDS.toNanos(2);

  private record Sample(long nanos, long total) {}

  private Sample windowStart;
  private Sample nextWindowStart;
  private Sample latest;
  private long counterValue;

  public RateMeter(long nowNanos, long counterValue) {
    this.counterValue = counterValue;
    latest = new Sample(nowNanos, 0);
    windowStart = latest;
    nextWindowStart = latest;
  }

  /** A value below the previous one means that the counter has restarted at zero. */
  public void addSample(long nowNanos, long value) {
    latest =
        new Sample(
            nowNanos, latest.total() + (value < counterValue ? value : value - counterValue));
    counterValue = value;
    if (nowNanos - nextWindowStart.nanos() >= MIN_WINDOW_NANOS) {
      windowStart = nextWindowStart;
      nextWindowStart = latest;
    }
  }

  public long getRatePerSecond() {
    long windowNanos = latest.nanos() - windowStart.nanos();
    return windowNanos == 0
        ? 0
        : Math.round((latest.total() - windowStart.total()) * 1e9 / windowNanos);
  }
}
