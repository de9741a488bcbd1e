package io.crosscut.protocol.marker;

import io.crosscut.connector.source.Marker;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.message.EpochRecord;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A marker as the agent journals and ships it.
 *
 * @param generation the first epoch of the marker's generation
 * @param nextEpoch the record that opened {@code marker.epoch() + 1}; null if no coordinator still
 *     had it when the marker was placed
 * @param placedBeforeMicros the source host's wall clock after the marker was placed
 * @param ageMarginNanos the marker follows every write that was acknowledged at least this long
 *     before the readings of {@code nextEpoch}; null if the agent cannot prove any such time
 */
public record MarkerEntry(
    long generation,
    Marker marker,
    @Nullable EpochRecord nextEpoch,
    long placedBeforeMicros,
    @Nullable Long ageMarginNanos) {
  /** Creates an entry that claims no freshness. */
  public MarkerEntry(
      long generation, Marker marker, @Nullable EpochRecord nextEpoch, long placedBeforeMicros) {
    this(generation, marker, nextEpoch, placedBeforeMicros, null);
  }

  /** Returns the record from whose readings the age of the cut of {@code markers} is measured. */
  public static Optional<EpochRecord> findAgeEvidence(List<MarkerEntry> markers) {
    long marginNanos = 0;
    EpochRecord record = null;
    for (MarkerEntry entry : markers) {
      if (entry.ageMarginNanos == null) {
        return Optional.empty();
      }
      marginNanos = Math.max(marginNanos, entry.ageMarginNanos);
      record = entry.nextEpoch;
    }
    return record == null ? Optional.empty() : Optional.of(record.subtractTime(marginNanos));
  }

  public long getEpoch() {
    return marker.epoch();
  }

  public long computeHash() {
    byte[] bytes = BinaryCodec.encode(this, MarkerEntry.class);
    return Hashes.computeHash(bytes, 0, bytes.length);
  }
}
