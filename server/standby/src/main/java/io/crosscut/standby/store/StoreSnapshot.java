package io.crosscut.standby.store;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.Topology;
import java.util.Map;
import java.util.Objects;

/** The durable content of a {@link FrameStore} at one instant. */
public record StoreSnapshot(
    NodeState state,
    Topology topology,
    Retention retention,
    Map<SequenceId, SequenceSnapshot> sequences,
    long byteCount) {
  public SequenceSnapshot getSequence(SequenceId sequence) {
    return Objects.requireNonNullElseGet(
        sequences.get(sequence), () -> SequenceSnapshot.createEmpty(sequence));
  }
}
