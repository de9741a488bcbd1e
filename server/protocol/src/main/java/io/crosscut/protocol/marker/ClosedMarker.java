package io.crosscut.protocol.marker;

import io.crosscut.connector.source.Marker;
import org.jspecify.annotations.Nullable;

/**
 * The committed positions of one external source in the cuts from {@code firstEpoch} to the epoch
 * of {@code marker} (rule 27). Several cuts share them if a closure took longer than an epoch.
 *
 * @param closedBeforeMicros the leader's wall clock after the last position was read. It also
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
  public long getLastEpoch() {
    return marker.epoch();
  }
}
