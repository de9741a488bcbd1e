package io.crosscut.postgres.source;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgres.wal.WalRecordReader;
import io.crosscut.postgresclient.WalHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * Raises a marker to the first record end that covers its dependencies (rules 26 and 28). Raising
 * it to the end of the WAL would add newer writes, and two busy servers would extend each other
 * forever.
 */
final class MarkerExtender {
  private final LiveHistory history;

  MarkerExtender(LiveHistory history) {
    this.history = history;
  }

  MarkerExtension extendMarker(Marker proposed, List<ExternalDependency> required)
      throws IOException {
    WalPosition start = WalPosition.decodeMarker(proposed);
    List<PositionDependency> positions = new ArrayList<>();
    List<ExternalDependency> missing = new ArrayList<>();
    List<ExternalDependency> unverifiable = new ArrayList<>();
    for (ExternalDependency dependency : required) {
      if (!(dependency instanceof PositionDependency position)) {
        missing.add(dependency);
      } else if (start.isAbandoned(position)) {
        unverifiable.add(position);
      } else {
        positions.add(position);
      }
    }
    long timeline = history.getSession().getHistory().timeline();
    if (positions.stream().anyMatch(position -> decodeTimeline(position) > timeline)) {
      // A client has reached a newer primary than this session.
      history.closeSession();
    }
    history.verifyContinuation(start);
    WalPosition end = start.withLsn(start.probe().endLsn());
    if (positions.stream().map(end::findPresence).anyMatch(Presence.ABSENT::equals)) {
      end = history.readExtendedEndPosition(start);
    }

    long targetLsn = start.lsn();
    for (PositionDependency position : positions) {
      long lsn = end.clampPosition(position);
      boolean isInWal =
          lsn <= end.lsn() && isOnTimeline(lsn, WalHistory.decodeHistory(position.history()));
      if (isInWal) {
        targetLsn = Math.max(targetLsn, lsn);
      }
      Presence presence = end.findPresence(position);
      if (!isInWal && end.mayBeOfUnseenRun(position)) {
        // That run has ended before the present one's first probe.
        targetLsn = end.probe().isInRunOf(start.probe()) ? targetLsn : end.lsn();
        unverifiable.add(position);
      } else if (!isInWal || presence == Presence.LOST) {
        missing.add(position);
      } else if (presence == Presence.UNVERIFIABLE) {
        unverifiable.add(position);
      }
    }
    if (targetLsn == start.lsn()) {
      return new MarkerExtension(proposed, missing, unverifiable);
    }
    WalRecordReader records =
        new WalRecordReader(history, history.getSession().getFormat(), start.lsn());
    while (records.getLsn() < targetLsn) {
      records.readRecord();
    }
    return new MarkerExtension(
        end.withLsn(records.getLsn()).createMarker(proposed.epoch()), missing, unverifiable);
  }

  /** Returns whether the server's WAL up to {@code lsn} can be that which a client has seen. */
  private boolean isOnTimeline(long lsn, WalHistory seen) throws IOException {
    if (seen.timeline() == 0) {
      // A wrapper that names no run also reports no timeline for a replica.
      return true;
    }
    OptionalLong endLsn = history.getSession().getHistory().findEndLsn(seen.timeline());
    return endLsn.isPresent() && (seen.isReplica() || lsn <= endLsn.getAsLong());
  }

  private static long decodeTimeline(PositionDependency dependency) {
    return WalHistory.decodeHistory(dependency.history()).timeline();
  }
}
