package io.crosscut.connector.source;

import java.util.List;

/**
 * The end of one epoch in every stream of a source.
 *
 * @param positions indexed like {@link SourceTopology#streams}
 */
public record Marker(long epoch, List<Position> positions) {
  /** The limit of {@link #countPositionBytes}, which keeps a manifest within one frame. */
  public static final int MAX_POSITION_BYTES = 8 << 20;

  public long countPositionBytes() {
    return positions.stream().mapToLong(position -> position.bytes().length).sum();
  }
}
