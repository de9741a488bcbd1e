package io.crosscut.bench.hosts;

/**
 * A linear map from one host's {@link System#nanoTime} to the observer's.
 *
 * @param offsetNanos the observer's clock less this host's, at {@code anchorNanos} on this host's
 * @param drift the change of that offset for each nanosecond
 * @param errorNanos the measured bound on the error of a mapped time
 */
public record ClockMapping(long anchorNanos, long offsetNanos, double drift, long errorNanos) {
  public static final ClockMapping IDENTITY = new ClockMapping(0, 0, 0, 0);

  /** Maps {@code localNanos}. The extremes of {@code long}, which mean "never", stay unchanged. */
  public long toObserverNanos(long localNanos) {
    return localNanos == Long.MIN_VALUE || localNanos == Long.MAX_VALUE
        ? localNanos
        : localNanos + offsetNanos + Math.round(drift * (localNanos - anchorNanos));
  }

  public long toLocalNanos(long observerNanos) {
    return anchorNanos + Math.round((observerNanos - offsetNanos - anchorNanos) / (1 + drift));
  }
}
