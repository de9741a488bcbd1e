package io.crosscut.coordinator;

import io.crosscut.core.topology.Topology;

/**
 * The replicated state.
 *
 * @param incarnation identifies the log's unbroken history; see {@link IncarnationStart}
 */
record CoordinatorState(long incarnation, Topology topology, EpochHistory history) {
  static final CoordinatorState INITIAL =
      new CoordinatorState(0, Topology.NONE, EpochHistory.EMPTY);

  long getLastEpoch() {
    return history.getLastEpoch();
  }
}
