package io.crosscut.postgres.source;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.wal.TimelineHistory;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.postgres.wal.WalRecordReader;
import io.crosscut.postgresclient.PostgresTokens;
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
    for (ExternalDependency dependency : required) {
      if (dependency instanceof PositionDependency position) {
        positions.add(position);
      } else {
        missing.add(dependency);
      }
    }
    long timeline = history.getSession().getHistory().timeline();
    if (positions.stream().anyMatch(position -> position.history() > timeline)) {
      // A client has reached a newer primary than this session.
      history.closeSession();
    }
    history.verifyContinuation(start);
    WalPosition.Probe probe = start.probe();
    if (!positions.stream().allMatch(probe.getEndPosition()::coversDependency)) {
      probe = history.readEndPosition(start).probe();
    }

    long targetLsn = start.lsn();
    for (PositionDependency position : positions) {
      OptionalLong lsn = findRequiredLsn(position, probe.endLsn());
      if (lsn.isPresent()) {
        targetLsn = Math.max(targetLsn, lsn.getAsLong());
      } else {
        missing.add(position);
      }
    }
    if (targetLsn == start.lsn()) {
      return new MarkerExtension(proposed, missing);
    }
    WalRecordReader records =
        new WalRecordReader(history, history.getSession().getFormat(), start.lsn());
    while (records.getLsn() < targetLsn) {
      records.readRecord();
    }
    return new MarkerExtension(
        new WalPosition(records.getLsn(), probe).createMarker(proposed.epoch()), missing);
  }

  /**
   * A client's position includes the unflushed WAL of other sessions, which a crash or a
   * synchronous failover discards. No commit in that WAL was visible, so such a position is
   * clamped.
   *
   * @return empty if the server does not have {@code dependency}
   */
  private OptionalLong findRequiredLsn(PositionDependency dependency, long endLsn)
      throws IOException {
    PrimarySession session = history.getSession();
    TimelineHistory timelines = session.getHistory();
    OptionalLong forkLsn =
        timelines.findEndLsn(
            dependency.history() == PostgresTokens.UNKNOWN_TIMELINE
                ? timelines.timeline()
                : dependency.history());
    if (forkLsn.isEmpty()) {
      return forkLsn;
    }
    long lsn = Math.min(dependency.position(), forkLsn.getAsLong());
    if (lsn <= endLsn) {
      return OptionalLong.of(lsn);
    }
    return session.couldRecoveryDiscard(lsn)
        ? OptionalLong.of(session.getRecoveryEndLsn())
        : OptionalLong.empty();
  }
}
