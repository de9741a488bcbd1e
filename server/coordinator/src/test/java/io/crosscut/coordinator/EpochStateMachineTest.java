package io.crosscut.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.coordinator.EpochStateMachine.OpenEpoch;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class EpochStateMachineTest {
  private final EpochStateMachine stateMachine = new EpochStateMachine();

  @Test
  void acceptsOnlyALaterEpochThatWasProposedForThisState() throws IOException {
    CoordinatorState state = openEpoch(CoordinatorState.INITIAL, 0, 1);
    assertThat(openEpoch(state, 0, 1)).isSameAs(state);
    assertThat(openEpoch(state, 1, 1)).isSameAs(state);
    assertThat(openEpoch(state, 2, 3)).isSameAs(state);
    assertThat(openEpoch(state, 1, 2).getLastEpoch()).isEqualTo(2);
    CoordinatorState otherIncarnation =
        new CoordinatorState(5, state.topology(), state.history(), null, null);
    assertThat(openEpoch(otherIncarnation, 1, 2)).isSameAs(otherIncarnation);
    assertThat(openEpoch(state, 1, 9).history().listRecords(2))
        .extracting(EpochRecord::epoch)
        .containsExactly(9L);
  }

  @Test
  void keepsAnHourOfRecordsInASmallSnapshot() throws IOException {
    CoordinatorState state = CoordinatorState.INITIAL;
    for (long epoch = 1; epoch <= 40_000; epoch++) {
      state = openEpoch(state, epoch - 1, epoch);
    }
    byte[] snapshot = stateMachine.encodeState(state);
    System.out.println("a full snapshot has " + snapshot.length + " bytes");
    assertThat(snapshot.length).isLessThan(2 << 20);

    EpochHistory restored = stateMachine.decodeState(snapshot).history();
    long nextEpoch = restored.listRecords(1).getFirst().epoch();
    assertThat(nextEpoch).isBetween(3_000L, 4_000L);
    while (nextEpoch <= 40_000) {
      List<EpochRecord> records = restored.listRecords(nextEpoch);
      assertThat(records).isNotEmpty();
      for (EpochRecord record : records) {
        assertThat(record).isEqualTo(createRecord(nextEpoch++));
      }
    }
  }

  private CoordinatorState openEpoch(CoordinatorState state, long previousEpoch, long epoch)
      throws IOException {
    return stateMachine.applyCommand(
        state,
        EpochStateMachine.encodeCommand(
            new OpenEpoch(0, previousEpoch, 0, createRecord(epoch), null, false), null));
  }

  private static EpochRecord createRecord(long epoch) {
    RandomGenerator random = new SplittableRandom(epoch);
    return new EpochRecord(
        epoch,
        epoch * 100_000 + random.nextInt(1000),
        7,
        SimulatedClusters.STANDBYS.stream()
            .map(
                name ->
                    new ClockReading(
                        name,
                        UUID.nameUUIDFromBytes(name.getBytes(UTF_8)),
                        epoch * 100_000_000 + random.nextInt(1_000_000)))
            .toList());
  }
}
