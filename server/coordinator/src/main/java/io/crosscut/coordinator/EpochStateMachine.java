package io.crosscut.coordinator;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.consensus.StateMachine;
import io.crosscut.coordinator.ClosedCuts.ClosedCut;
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

  /**
   * Commits the markers of external sources (rule 27).
   *
   * @param topologyEpoch that of the topology whose skipped cuts the closure relies on
   */
  record CloseCut(long incarnation, long previousClosedEpoch, ClosedCut cut, long topologyEpoch) {
    boolean appliesTo(CoordinatorState state) {
      return incarnation == state.incarnation()
          && previousClosedEpoch == state.getClosedCuts().lastEpoch()
          && topologyEpoch == state.topology().epoch();
    }
  }

  /**
   * An entry of the Raft log, with {@code openEpoch} or {@code closeCut}.
   *
   * @param changedKey null if the key stays
   */
  private record EpochCommand(
      @Nullable OpenEpoch openEpoch, @Nullable EpochKey changedKey, @Nullable CloseCut closeCut) {}

  static byte[] encodeCommand(CloseCut command) {
    return BinaryCodec.encode(new EpochCommand(null, null, command), EpochCommand.class);
  }

  static byte[] encodeCommand(OpenEpoch command, @Nullable EpochKey changedKey) {
    return BinaryCodec.encode(new EpochCommand(command, changedKey, null), EpochCommand.class);
  }

  @Override
  public CoordinatorState createInitialState() {
    return CoordinatorState.INITIAL;
  }

  @Override
  public CoordinatorState applyCommand(CoordinatorState state, byte[] bytes) throws IOException {
    EpochCommand entry = BinaryCodec.decode(bytes, EpochCommand.class);
    return entry.closeCut != null
        ? closeCut(state, entry.closeCut)
        : openEpoch(state, requireNonNull(entry.openEpoch), entry.changedKey);
  }

  private static CoordinatorState closeCut(CoordinatorState state, CloseCut command) {
    if (!command.appliesTo(state)) {
      return state;
    }
    return new CoordinatorState(
        state.incarnation(),
        state.topology(),
        state.history(),
        state.epochKey(),
        state.getClosedCuts().appendCut(command.cut));
  }

  private static CoordinatorState openEpoch(
      CoordinatorState state, OpenEpoch command, @Nullable EpochKey changedKey) throws IOException {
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
        changedKey == null ? state.epochKey() : changedKey,
        command.discardsRecords ? null : state.closedCuts());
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
