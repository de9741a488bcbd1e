package io.crosscut.connector.source;

import java.nio.ByteBuffer;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of {@link Position} for a source whose streams share one log, and whose replies
 * carry write proofs. Release 1.0.0 stored no other.
 *
 * @param offset the greatest offset inside the cut
 * @param fingerprint identifies the history up to {@code offset}
 */
public record LogPosition(long offset, long fingerprint) {
  public static final int BYTES = 2 * Long.BYTES;

  /** The start of a log. */
  public static final LogPosition START = new LogPosition(0, 0);

  /** Returns the log position of {@code marker}, which is {@link #START} for null. */
  public static LogPosition fromMarker(@Nullable Marker marker) {
    return marker == null || marker.positions().isEmpty()
        ? START
        : decode(marker.positions().getFirst());
  }

  /** Returns {@link #START}, which covers no write, if {@code position} has another length. */
  public static LogPosition decode(Position position) {
    ByteBuffer bytes = ByteBuffer.wrap(position.bytes());
    return bytes.remaining() == BYTES ? new LogPosition(bytes.getLong(), bytes.getLong()) : START;
  }

  public Position encode() {
    return new Position(ByteBuffer.allocate(BYTES).putLong(offset).putLong(fingerprint).array());
  }

  /** Returns the marker that has this position in each of {@code streamCount} streams. */
  public Marker toMarker(long epoch, int streamCount) {
    return new Marker(epoch, Collections.nCopies(streamCount, encode()));
  }
}
