package io.crosscut.protocol.marker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochRecord;
import java.nio.ByteBuffer;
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
 * @param findings null unless the coordinators have closed the marker
 */
public record MarkerEntry(
    long generation,
    Marker marker,
    @Nullable EpochRecord nextEpoch,
    long placedBeforeMicros,
    @Nullable Long ageMarginNanos,
    @Nullable ClosureFindings findings) {
  /** Creates an entry of a marker that the source has placed. */
  public MarkerEntry(
      long generation,
      Marker marker,
      @Nullable EpochRecord nextEpoch,
      long placedBeforeMicros,
      @Nullable Long ageMarginNanos) {
    this(generation, marker, nextEpoch, placedBeforeMicros, ageMarginNanos, null);
  }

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
      if (entry.ageMarginNanos == null || entry.nextEpoch == null) {
        return Optional.empty();
      }
      marginNanos = Math.max(marginNanos, entry.ageMarginNanos);
      // The records differ only after a rollback that no node can detect.
      record = record == null ? entry.nextEpoch : record.getMinimum(entry.nextEpoch);
    }
    return record == null ? Optional.empty() : Optional.of(record.subtractTime(marginNanos));
  }

  public long getEpoch() {
    return marker.epoch();
  }

  /**
   * Hashes the bytes that release 1.0.0 stored for this entry. Nodes of different releases compare
   * the result and checkpoints hold it, so it must never change, not even for a new component.
   */
  public long computeHash() {
    ByteWriter output = new ByteWriter().writeInt(0);
    output.writeVarLong(generation).writeVarLong(marker.epoch());
    writePositions(output, marker.positions());
    output.writeByte(nextEpoch == null ? 0 : 1);
    if (nextEpoch != null) {
      output.writeVarLong(nextEpoch.epoch()).writeVarLong(nextEpoch.openedAtMicros());
      output.writeVarLong(nextEpoch.topologyEpoch()).writeVarLong(nextEpoch.standbyClocks().size());
      for (ClockReading reading : nextEpoch.standbyClocks()) {
        output.writeSized(ByteBuffer.wrap(reading.node().getBytes(UTF_8)));
        output.writeLong(reading.bootId().getMostSignificantBits());
        output.writeLong(reading.bootId().getLeastSignificantBits());
        output.writeVarLong(reading.monotonicNanos());
      }
    }
    output.writeVarLong(placedBeforeMicros).writeByte(ageMarginNanos == null ? 0 : 1);
    if (ageMarginNanos != null) {
      output.writeVarLong(ageMarginNanos);
    }
    output.asByteBuffer().putInt(0, output.getSize() - Integer.BYTES);
    return Hashes.computeHash(output.getArray(), 0, output.getSize());
  }

  /** Release 1.0.0 had only log positions, and stored their offsets and then their fingerprints. */
  private static void writePositions(ByteWriter output, List<Position> positions) {
    output.writeVarLong(positions.size());
    if (positions.stream().allMatch(position -> position.bytes().length == LogPosition.BYTES)) {
      positions.forEach(position -> output.writeVarLong(LogPosition.decode(position).offset()));
      output.writeVarLong(positions.size());
      positions.forEach(
          position -> output.writeVarLong(LogPosition.decode(position).fingerprint()));
    } else {
      positions.forEach(position -> output.writeSized(ByteBuffer.wrap(position.bytes())));
    }
  }
}
