package io.crosscut.coordinator;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.consensus.StateMachine;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Applies a command only to the state for which it was proposed. */
final class EpochStateMachine implements StateMachine<CoordinatorState> {
  /**
   * A topology change commits atomically with the epoch from which it applies.
   *
   * @param topology null if it does not change
   * @param discardsRecords whether the earlier records may differ from those that agents accepted
   */
  record OpenEpoch(
      long previousIncarnation,
      long previousEpoch,
      long incarnation,
      EpochRecord record,
      @Nullable Topology topology,
      boolean discardsRecords) {}

  /** An entry of the Raft log; {@code changedKey} is null if the key stays. */
  private record EpochCommand(OpenEpoch openEpoch, @Nullable EpochKey changedKey) {}

  static byte[] encodeCommand(OpenEpoch command, @Nullable EpochKey changedKey) {
    return BinaryCodec.encode(new EpochCommand(command, changedKey), EpochCommand.class);
  }

  @Override
  public CoordinatorState createInitialState() {
    return CoordinatorState.INITIAL;
  }

  @Override
  public CoordinatorState applyCommand(CoordinatorState state, byte[] bytes) throws IOException {
    EpochCommand entry = BinaryCodec.decode(bytes, EpochCommand.class);
    OpenEpoch command = entry.openEpoch;
    EpochKey key = entry.changedKey == null ? state.epochKey() : entry.changedKey;
    if (command.previousIncarnation != state.incarnation()
        || command.previousEpoch != state.getLastEpoch()
        || command.record.epoch() <= state.getLastEpoch()) {
      return state;
    }
    return new CoordinatorState(
        command.incarnation,
        requireNonNullElse(command.topology, state.topology()),
        (command.discardsRecords ? EpochHistory.EMPTY : state.history())
            .appendRecord(command.record),
        key);
  }

  @Override
  public byte[] encodeState(CoordinatorState state) {
    return BinaryCodec.encode(state, CoordinatorState.class);
  }

  @Override
  public CoordinatorState decodeState(byte[] snapshot) throws IOException {
    return BinaryCodec.decode(snapshot, CoordinatorState.class);
  }
}
