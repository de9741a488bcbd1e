package io.crosscut.connector.source;

import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.EncodedAs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The end of one epoch in every stream of a source.
 *
 * @param positions indexed like {@link SourceTopology#streams}
 */
@EncodedAs(Marker.Encoding.class)
public record Marker(long epoch, List<Position> positions) {
  /**
   * The components of release 1.0.0, which has one {@link LogPosition} for each stream. For other
   * positions, {@code positions} has their lengths, and the longer {@code fingerprints} their
   * bytes.
   */
  public record Encoding(long epoch, long[] positions, long[] fingerprints) {
    public static Encoding fromValue(Marker marker) {
      List<Position> positions = marker.positions();
      if (positions.stream().allMatch(position -> position.bytes().length == LogPosition.BYTES)) {
        List<LogPosition> decoded = positions.stream().map(LogPosition::decode).toList();
        return new Encoding(
            marker.epoch(),
            decoded.stream().mapToLong(LogPosition::offset).toArray(),
            decoded.stream().mapToLong(LogPosition::fingerprint).toArray());
      }
      long[] lengths = positions.stream().mapToLong(position -> position.bytes().length).toArray();
      long[] words =
          new long[(int) Math.max(lengths.length, Arrays.stream(lengths).sum() / Long.BYTES) + 1];
      ByteBuffer bytes = ByteBuffer.allocate(words.length * Long.BYTES);
      positions.forEach(position -> bytes.put(position.bytes()));
      bytes.clear().asLongBuffer().get(words);
      return new Encoding(marker.epoch(), lengths, words);
    }

    public Marker toValue() throws CorruptDataException {
      ByteBuffer words = ByteBuffer.allocate(fingerprints.length * Long.BYTES);
      words.asLongBuffer().put(fingerprints);
      ByteReader reader = new ByteReader(words.array(), 0, words.capacity());
      List<Position> decoded = new ArrayList<>();
      for (long value : positions) {
        decoded.add(
            fingerprints.length == positions.length
                ? new LogPosition(value, reader.readLong()).encode()
                : new Position(reader.readBytes((int) value)));
      }
      return new Marker(epoch, decoded);
    }
  }
}
