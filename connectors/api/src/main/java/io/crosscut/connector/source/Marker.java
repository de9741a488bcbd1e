package io.crosscut.connector.source;

import java.util.List;

/**
 * The end of one epoch in every stream of a source.
 *
 * @param positions indexed like {@link SourceTopology#streams}
 */
public record Marker(long epoch, List<Position> positions) {}
