package io.crosscut.coordinator;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.protocol.topology.Topology;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state.
 *
 * @param incarnation identifies the log's unbroken history; see {@link IncarnationStart}
 * @param epochKey null before the first epoch, and in a state that version 1.0.0 has stored
 */
record CoordinatorState(
    long incarnation, Topology topology, EpochHistory history, @Nullable EpochKey epochKey) {
  static final CoordinatorState INITIAL =
      new CoordinatorState(0, Topology.NONE, EpochHistory.EMPTY, null);

  long getLastEpoch() {
    return history.getLastEpoch();
  }
}
