package io.crosscut.protocol.metrics;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The greatest proven age of the newest saved cut in each recent second, oldest first.
 *
 * @param peakAgesMs {@link #UNKNOWN} for a second without a proven age
 */
public record AgeHistory(long[] peakAgesMs) {
  /** A cut is fresh while it is proven to be younger than this. */
  public static final long STALE_AGE_MS = 1000;

  public static final int MAX_SECONDS = 3600;
  public static final long UNKNOWN = -1;
  public static final AgeHistory EMPTY = new AgeHistory(new long[0]);

  /**
   * Returns the lowest bound of each second in {@code histories}, which all end now. The nodes'
   * seconds are not aligned, so another node's bound counts only with those of its neighbours.
   */
  public static AgeHistory combineHistories(List<AgeHistory> histories) {
    AgeHistory primary =
        Collections.max(
            histories,
            Comparator.comparingLong(AgeHistory::countFreshSeconds)
                .thenComparingLong(AgeHistory::countKnownSeconds));
    long[] agesMs =
        new long[histories.stream().mapToInt(history -> history.peakAgesMs.length).max().orElse(0)];
    for (int index = 0; index < agesMs.length; index++) {
      int secondsAgo = agesMs.length - 1 - index;
      agesMs[index] =
          LongStream.concat(
                  LongStream.of(primary.getAgeMs(secondsAgo)),
                  histories.stream().mapToLong(history -> history.findBoundAround(secondsAgo)))
              .filter(ageMs -> ageMs != UNKNOWN)
              .min()
              .orElse(UNKNOWN);
    }
    return new AgeHistory(agesMs);
  }

  private long getAgeMs(int secondsAgo) {
    return secondsAgo < peakAgesMs.length
        ? peakAgesMs[peakAgesMs.length - 1 - secondsAgo]
        : UNKNOWN;
  }

  private long findBoundAround(int secondsAgo) {
    LongSummaryStatistics ages =
        IntStream.rangeClosed(Math.max(0, secondsAgo - 1), secondsAgo + 1)
            .mapToLong(this::getAgeMs)
            .summaryStatistics();
    return ages.getMin() == UNKNOWN ? UNKNOWN : ages.getMax();
  }

  public OptionalLong findPeakAgeMs() {
    return streamKnownAges().max();
  }

  public long countKnownSeconds() {
    return streamKnownAges().count();
  }

  public long countFreshSeconds() {
    return streamKnownAges().filter(ageMs -> ageMs < STALE_AGE_MS).count();
  }

  public long countStaleSeconds() {
    return countKnownSeconds() - countFreshSeconds();
  }

  private LongStream streamKnownAges() {
    return Arrays.stream(peakAgesMs).filter(ageMs -> ageMs != UNKNOWN);
  }
}
