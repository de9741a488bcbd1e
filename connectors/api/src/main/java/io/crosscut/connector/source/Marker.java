package io.crosscut.connector.source;

/**
 * The end of one epoch in every stream of a source. Both arrays are indexed like {@link
 * io.crosscut.connector.source.SourceTopology#streams}.
 *
 * @param positions for each stream, the greatest position inside the cut
 * @param fingerprints for each stream, a value that identifies the history up to that position
 */
public record Marker(long epoch, long[] positions, long[] fingerprints) {}
