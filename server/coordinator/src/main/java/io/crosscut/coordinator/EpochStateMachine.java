package io.crosscut.coordinator;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.consensus.StateMachine;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.Cbor;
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

  /** Opens an epoch and changes the key in one step. Its encoding is a CBOR map. */
  private record OpenEpochWithKey(byte[] openEpoch, EpochKey key) {}

  /** Returns the entry for the Raft log; {@code changedKey} is null if the key stays. */
  static byte[] encodeCommand(OpenEpoch command, @Nullable EpochKey changedKey) {
    byte[] encoded = BinaryCodec.encode(command, OpenEpoch.class);
    return changedKey == null ? encoded : Cbor.encode(new OpenEpochWithKey(encoded, changedKey));
  }

  @Override
  public CoordinatorState createInitialState() {
    return CoordinatorState.INITIAL;
  }

  @Override
  public CoordinatorState applyCommand(CoordinatorState state, byte[] bytes) throws IOException {
    // The positional encoding starts with the high byte of a length below 16 MiB.
    if (bytes[0] == 0) {
      return openEpoch(state, bytes, state.epochKey());
    }
    OpenEpochWithKey command = Cbor.decode(bytes, OpenEpochWithKey.class);
    return openEpoch(state, command.openEpoch, command.key);
  }

  private static CoordinatorState openEpoch(
      CoordinatorState state, byte[] bytes, @Nullable EpochKey key) throws IOException {
    OpenEpoch command = BinaryCodec.decode(bytes, OpenEpoch.class);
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
    return Cbor.encode(state);
  }

  @Override
  public CoordinatorState decodeState(byte[] snapshot) throws IOException {
    return Cbor.decode(snapshot, CoordinatorState.class);
  }
}
