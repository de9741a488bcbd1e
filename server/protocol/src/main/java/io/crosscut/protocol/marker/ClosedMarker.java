package io.crosscut.protocol.marker;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import org.jspecify.annotations.Nullable;

/**
 * The committed positions of one external source in the cuts from {@code firstEpoch} to the epoch
 * of {@code marker} (rule 27). Several cuts share them if a closure took longer than an epoch.
 *
 * @param closedBeforeMicros the agent's wall clock after the last position was read. It also
 *     identifies the closure
 * @param previousClosedBeforeMicros that of the marker which this one continues; 0 for a snapshot
 * @param snapshotMarker the position of the generation's base, in its first marker only
 */
public record ClosedMarker(
    long generation,
    long firstEpoch,
    Marker marker,
    long closedBeforeMicros,
    ClosureFindings findings,
    long previousClosedBeforeMicros,
    @Nullable Marker snapshotMarker) {
  private static final Position EMPTY_POSITION = new Position(new byte[0]);

  /** The headers of a {@link Position} and its array, and their padding. */
  private static final int POSITION_OVERHEAD_BYTES = 36;

  private static final int OVERHEAD_BYTES = 64;

  /** Thousands of unused streams share one position, because a backlog keeps many markers. */
  public ClosedMarker {
    marker =
        new Marker(
            marker.epoch(),
            marker.positions().stream()
                .map(position -> position.bytes().length == 0 ? EMPTY_POSITION : position)
                .toList());
  }

  /** Returns about the size on the heap, which exceeds that of the encoding. */
  public long estimateBytes() {
    return OVERHEAD_BYTES
        + marker.positions().stream()
            .mapToLong(position -> position.bytes().length)
            .map(length -> Integer.BYTES + (length == 0 ? 0 : POSITION_OVERHEAD_BYTES + length))
            .sum();
  }

  public long getLastEpoch() {
    return marker.epoch();
  }
}
