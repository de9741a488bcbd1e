package io.crosscut.protocol.marker;

import io.crosscut.connector.source.Marker;

/**
 * The committed positions of one external source in the cuts from {@code firstEpoch} to the epoch
 * of {@code marker} (rule 27). Several cuts share them if a closure took longer than an epoch.
 *
 * @param closedBeforeMicros the leader's wall clock after the last position was read
 */
public record ClosedMarker(
    long generation,
    long firstEpoch,
    Marker marker,
    long closedBeforeMicros,
    ClosureFindings findings) {
  public long getLastEpoch() {
    return marker.epoch();
  }
}
