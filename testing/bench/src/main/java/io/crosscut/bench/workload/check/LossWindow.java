package io.crosscut.bench.workload.check;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The loss window as a function of time: at any instant, the time since the oldest acknowledged
 * write that the newest announced cut lacks, or 0 if it lacks none. Times are {@link
 * System#nanoTime} values.
 */
public final class LossWindow {
  private static final double NANOS_PER_MS = 1e6;
  private static final double NANOS_PER_S = 1e9;

  /**
   * The time from one announcement to the next.
   *
   * @param oldestMissingNanos the first acknowledgement of a write that the cut lacks, or {@link
   *     History#NEVER}
   * @param endedNanos when the cut's epoch ended, or {@link History#NEVER} before the first cut
   */
  record Period(long startNanos, long oldestMissingNanos, long endedNanos) {}

  /**
   * An interval in which the window grows from {@code fromNanos} to {@code toNanos} at the speed of
   * time.
   */
  private record Ramp(long fromNanos, long toNanos) {}

  /**
   * The loss window over an interval.
   *
   * @param windowMs time-weighted percentiles
   * @param maxGapBetweenCutsS the longest time within the interval without a new announcement
   */
  public record Summary(Percentiles windowMs, double secondsAbove1s, double maxGapBetweenCutsS) {}

  private final List<Period> periods;

  /**
   * The first of {@code periods} precedes every announcement and starts at {@code Long.MIN_VALUE}.
   */
  LossWindow(List<Period> periods) {
    this.periods = List.copyOf(periods);
  }

  /** Returns the window on the clock of {@link ServiceOutages#toAvailableNanos}. */
  public LossWindow subtractOutages(ServiceOutages outages) {
    return new LossWindow(
        periods.stream()
            .map(
                period ->
                    new Period(
                        outages.toAvailableNanos(period.startNanos()),
                        outages.toAvailableNanos(period.oldestMissingNanos()),
                        outages.toAvailableNanos(period.endedNanos())))
            .toList());
  }

  public double getWindowMs(long nanos) {
    long oldestMissingNanos = periods.get(findPeriod(nanos)).oldestMissingNanos();
    return nanos > oldestMissingNanos ? (nanos - oldestMissingNanos) / NANOS_PER_MS : 0;
  }

  public Summary measureLoss(long fromNanos, long toNanos) {
    return measureLoss(List.of(new Interval(fromNanos, toNanos)));
  }

  /** Measures the disjoint {@code intervals} as one. */
  public Summary measureLoss(List<Interval> intervals) {
    return summarizeIntervals(intervals, false);
  }

  /**
   * Like {@link #measureLoss}, but while the cut lacks no write, the time since its epoch ended
   * counts instead of 0. If the runner did not observe that end, it is taken to be half the link's
   * round trip before the announcement, which is the latest that it can have been.
   */
  public Summary measureFreshness(long fromNanos, long toNanos) {
    return summarizeIntervals(List.of(new Interval(fromNanos, toNanos)), true);
  }

  /**
   * Returns the seconds from {@code fromNanos} until the window falls to {@code limitMs} or less
   * and stays there until {@code toNanos}: 0 if it never exceeds the limit, null if it does at
   * {@code toNanos}.
   */
  public @Nullable Double findRecoveryS(long fromNanos, long toNanos, double limitMs) {
    if (getWindowMs(toNanos) > limitMs) {
      return null;
    }
    for (int index = findPeriod(toNanos); index > findPeriod(fromNanos); index--) {
      long announcedNanos = periods.get(index).startNanos();
      if (getWindowMs(announcedNanos - 1) > limitMs) {
        return (announcedNanos - fromNanos) / NANOS_PER_S;
      }
    }
    return 0.0;
  }

  private int findPeriod(long nanos) {
    return HistoryIndex.findFirstIndex(
            1, periods.size(), index -> periods.get(index).startNanos() > nanos)
        - 1;
  }

  /** Returns the longest time without a new announcement. */
  private long addRamps(List<Ramp> ramps, long fromNanos, long toNanos, boolean countsIdleTime) {
    long maxGapNanos = 0;
    for (int index = findPeriod(fromNanos);
        index < periods.size() && periods.get(index).startNanos() < toNanos;
        index++) {
      Period period = periods.get(index);
      long startNanos = Math.max(fromNanos, period.startNanos());
      long endNanos =
          index + 1 < periods.size()
              ? Math.min(toNanos, periods.get(index + 1).startNanos())
              : toNanos;
      maxGapNanos = Math.max(maxGapNanos, endNanos - startNanos);
      addRamp(ramps, period.oldestMissingNanos(), startNanos, endNanos);
      if (countsIdleTime) {
        // Without any cut, the backup has been stale at least since the start of the interval.
        long endedNanos = index == 0 ? fromNanos : period.endedNanos();
        addRamp(ramps, endedNanos, startNanos, Math.min(endNanos, period.oldestMissingNanos()));
      }
    }
    return maxGapNanos;
  }

  private Summary summarizeIntervals(List<Interval> intervals, boolean countsIdleTime) {
    List<Ramp> ramps = new ArrayList<>();
    long maxGapNanos = 0;
    for (Interval interval : intervals) {
      maxGapNanos =
          Math.max(
              maxGapNanos,
              addRamps(ramps, interval.fromNanos(), interval.toNanos(), countsIdleTime));
    }
    long lengthNanos = intervals.stream().mapToLong(Interval::getLengthNanos).sum();
    return new Summary(
        new Percentiles(
            findQuantileMs(ramps, lengthNanos, 0.5),
            findQuantileMs(ramps, lengthNanos, 0.99),
            findQuantileMs(ramps, lengthNanos, 0.999),
            findQuantileMs(ramps, lengthNanos, 1)),
        sumTimeAbove(ramps, SECONDS.toNanos(1)) / NANOS_PER_S,
        maxGapNanos / NANOS_PER_S);
  }

  private static void addRamp(List<Ramp> ramps, long zeroNanos, long startNanos, long endNanos) {
    if (Math.max(zeroNanos, startNanos) < endNanos) {
      ramps.add(new Ramp(Math.max(zeroNanos, startNanos) - zeroNanos, endNanos - zeroNanos));
    }
  }

  private static long sumTimeAbove(List<Ramp> ramps, long windowNanos) {
    return ramps.stream()
        .mapToLong(ramp -> Math.max(0, ramp.toNanos() - Math.max(windowNanos, ramp.fromNanos())))
        .sum();
  }

  /** Bisects for the least window that is exceeded for at most {@code 1 - quantile} of the time. */
  private static double findQuantileMs(List<Ramp> ramps, long lengthNanos, double quantile) {
    long allowedNanos = Math.round(lengthNanos * (1 - quantile));
    long low = 0;
    long high = ramps.stream().mapToLong(Ramp::toNanos).max().orElse(0);
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (sumTimeAbove(ramps, middle) <= allowedNanos) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low / NANOS_PER_MS;
  }
}
