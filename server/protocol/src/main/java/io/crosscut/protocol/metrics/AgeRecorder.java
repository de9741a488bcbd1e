package io.crosscut.protocol.metrics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.protocol.message.ClockReading;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * Records an {@link AgeHistory}. The age grows linearly between two cuts, so it needs no timer and
 * misses no peak.
 */
public final class AgeRecorder {
  private static final long SECOND_NANOS = SECONDS.toNanos(1);

  private final long[] peakAgesMs = new long[AgeHistory.MAX_SECONDS];
  private final long startNanos;
  private long currentSecond;
  private OptionalLong originNanos = OptionalLong.empty();

  public AgeRecorder(long nowNanos) {
    startNanos = nowNanos;
    Arrays.fill(peakAgesMs, AgeHistory.UNKNOWN);
  }

  /** From {@code nowNanos} on, the age is the time since {@code newOriginNanos}, or unknown. */
  public void setOrigin(long nowNanos, OptionalLong newOriginNanos) {
    recordAgesUntil(nowNanos);
    originNanos = newOriginNanos;
  }

  /** Returns an upper bound on the age, if there is an origin. */
  public OptionalLong computeAgeNanos(long nowNanos) {
    return originNanos.isPresent()
        ? OptionalLong.of(ClockReading.addDriftMargin(nowNanos - originNanos.getAsLong()))
        : OptionalLong.empty();
  }

  /** Returns the last {@code secondCount} seconds, up to {@link AgeHistory#MAX_SECONDS}. */
  public AgeHistory getHistory(long nowNanos, int secondCount) {
    recordAgesUntil(nowNanos);
    long[] history = new long[Math.clamp(secondCount, 0, peakAgesMs.length)];
    long firstSecond = currentSecond - history.length + 1;
    Arrays.setAll(
        history, index -> peakAgesMs[Math.floorMod(firstSecond + index, peakAgesMs.length)]);
    return new AgeHistory(history);
  }

  private void recordAgesUntil(long nowNanos) {
    long lastSecond = (nowNanos - startNanos) / SECOND_NANOS;
    for (long second = Math.max(currentSecond, lastSecond - peakAgesMs.length + 1);
        second <= lastSecond;
        second++) {
      OptionalLong ageNanos =
          computeAgeNanos(
              second == lastSecond ? nowNanos : startNanos + (second + 1) * SECOND_NANOS);
      long ageMs =
          ageNanos.isPresent()
              ? Math.ceilDiv(ageNanos.getAsLong(), MILLISECONDS.toNanos(1))
              : AgeHistory.UNKNOWN;
      int index = Math.floorMod(second, peakAgesMs.length);
      peakAgesMs[index] = second == currentSecond ? Math.max(peakAgesMs[index], ageMs) : ageMs;
    }
    currentSecond = lastSecond;
  }
}
