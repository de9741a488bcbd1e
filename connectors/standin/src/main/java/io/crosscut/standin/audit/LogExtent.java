package io.crosscut.standin.audit;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.standin.log.LogHistory;
import java.util.List;

/** The history of a listed log, which a merge compares with the standbys' markers. */
record LogExtent(long endPosition, List<LogHistory.Run> runs) {
  boolean containsMarker(Marker marker) {
    LogPosition position = LogPosition.fromMarker(marker);
    return position.offset() <= endPosition
        && new LogHistory(runs, 0).matchesRun(position.offset(), position.fingerprint());
  }
}
