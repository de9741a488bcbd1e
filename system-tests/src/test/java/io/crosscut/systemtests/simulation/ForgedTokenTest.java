package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.source.MutationWriter;
import io.crosscut.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@link PromiseChecker} compares every reported age with the loss window. */
final class ForgedTokenTest {
  private static final String SOURCE = "source-0";
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedSystem system =
      new SimulatedSystem(
          simulation,
          new SystemParameters(
              100, 2, 2, false, false, 2, 5, 8, 5, 100_000_000, null, null, null, false, false));

  @ParameterizedTest
  @CsvSource({"1, false", "4, false", "1, true", "4, true"})
  void forgedEpochNeverUnderstatesTheAge(int epochsAhead, boolean restartsAgent) {
    for (int round = 0; round < 10; round++) {
      system.runUntilReplicated(getOpenEpoch() + 3, TIMEOUT);
      simulation.runFor(Duration.ofMillis(10L * round));
      if (restartsAgent) {
        system.getNode("agent-0").getProcess().kill();
      }
      long forgedEpoch = getOpenEpoch() + epochsAhead;
      writeWithEpoch(forgedEpoch);
      simulation.runFor(Duration.ofMillis(100L * epochsAhead));
      system.getNode("agent-0").startIfStopped();
      system.runUntilReplicated(forgedEpoch + 1, TIMEOUT);
    }
    assertThat(system.getLatestReading().reports().getFirst().sources())
        .filteredOn(source -> source.agent().unopenedEpoch() > 0)
        .isNotEmpty();
  }

  private long getOpenEpoch() {
    return system.getPrimary().coordinators.values().stream()
        .mapToLong(coordinator -> coordinator.createReport().openEpoch())
        .max()
        .orElse(0);
  }

  private void writeWithEpoch(long epoch) {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(ByteBuffer.allocate(Long.BYTES), ByteBuffer.allocate(1));
    system
        .getPrimary()
        .getService(SOURCE)
        .submitWrite(
            new Write(SOURCE, 0, Arrays.copyOf(record.getArray(), record.getSize()), List.of()),
            new HybridTimestamp(epoch, 0, 0),
            _ -> {});
  }
}
