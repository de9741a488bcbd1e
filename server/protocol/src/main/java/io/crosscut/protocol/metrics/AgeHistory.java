package io.crosscut.protocol.metrics;

import java.util.Arrays;
import java.util.OptionalLong;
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
