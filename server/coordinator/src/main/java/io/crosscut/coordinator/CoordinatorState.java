package io.crosscut.coordinator;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.protocol.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state.
 *
 * @param incarnation identifies the log's unbroken history; see {@link IncarnationStart}
 * @param epochKey null before the first epoch, and in a state that version 1.0.0 has stored
 * @param closedCuts null until a cut of external sources is closed
 */
record CoordinatorState(
    long incarnation,
    Topology topology,
    EpochHistory history,
    @Nullable EpochKey epochKey,
    @Nullable ClosedCuts closedCuts) {
  static final CoordinatorState INITIAL =
      new CoordinatorState(0, Topology.NONE, EpochHistory.EMPTY, null, null);

  ClosedCuts getClosedCuts() {
    return closedCuts == null ? ClosedCuts.EMPTY : closedCuts;
  }

  long getLastEpoch() {
    return history.getLastEpoch();
  }
}
