package io.crosscut.agent.marker;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochRecord;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Proves up to which time the marker of an epoch covers every acknowledged write.
 *
 * <p>A marker stops before the first record of a later epoch. Such a record normally follows the
 * opening of that epoch, but one with a forged token precedes it, and the agent cannot distinguish
 * the two. So the proof uses only the last time at which the source showed no later epoch. See
 * journal/age-evidence.md.
 */
final class FreshnessProof {
  private static final int MAX_OBSERVATIONS = 100_000;

  private final NavigableMap<Long, Long> observedAtNanosBySourceEpoch = new TreeMap<>();
  private @Nullable EpochRecord newestRecord;
  private long receivedAtNanos;

  /**
   * Records that the source's highest epoch was {@code sourceEpoch} after {@code startedAtNanos}.
   */
  void recordObservation(long sourceEpoch, long startedAtNanos) {
    observedAtNanosBySourceEpoch.put(sourceEpoch, startedAtNanos);
    if (observedAtNanosBySourceEpoch.size() > MAX_OBSERVATIONS) {
      observedAtNanosBySourceEpoch.pollFirstEntry();
    }
  }

  void recordAnnouncement(EpochRecord record, long nowNanos) {
    newestRecord = record;
    receivedAtNanos = nowNanos;
  }

  /** Discards the observations that only the markers up to {@code markerEpoch} need. */
  void discardThrough(long markerEpoch) {
    observedAtNanosBySourceEpoch
        .headMap(requireNonNullElse(observedAtNanosBySourceEpoch.floorKey(markerEpoch), 0L))
        .clear();
  }

  /** Returns {@link MarkerEntry#ageMarginNanos} for the marker before {@code nextEpoch}. */
  OptionalLong computeMarginNanos(EpochRecord nextEpoch) {
    Map.Entry<Long, Long> observation = observedAtNanosBySourceEpoch.lowerEntry(nextEpoch.epoch());
    if (observation == null) {
      return OptionalLong.empty();
    }
    // The newest record was proposed before it was received, and nextEpoch that much earlier still.
    long sinceObservationNanos =
        ClockReading.addDriftMargin(Math.max(0, receivedAtNanos - observation.getValue()));
    return OptionalLong.of(
        Math.max(
            0,
            sinceObservationNanos - computeDistanceNanos(nextEpoch, requireNonNull(newestRecord))));
  }

  /**
   * Returns the least advance of a standby's reading between two records, or 0 if one is unknown.
   */
  private static long computeDistanceNanos(EpochRecord earlier, EpochRecord later) {
    return earlier.standbyClocks().stream()
        .mapToLong(
            reading ->
                later
                    .findReading(reading.node(), reading.bootId())
                    .map(other -> Math.max(0, other.monotonicNanos() - reading.monotonicNanos()))
                    .orElse(0L))
        .min()
        .orElse(0);
  }
}
