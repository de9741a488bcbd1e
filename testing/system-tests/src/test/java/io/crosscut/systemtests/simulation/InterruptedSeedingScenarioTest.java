package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A seeding that needs about 4 s of the link. */
final class InterruptedSeedingScenarioTest extends PaymentScenario {
  private static final int LINK_BYTES_PER_SECOND = 1_000_000;

  @BeforeEach
  void startSeeding() {
    startWithoutClients(
        SystemParameters.createBuilder()
            .withLinkBytesPerSecond(LINK_BYTES_PER_SECOND)
            .withBacklogLimitBytes(2L * LINK_BYTES_PER_SECOND));
    writeLargeRows();
    operator.reseedSource(database);
    system.runUntil(
        "the seeding has started",
        () -> region.getAgent(database).createReport().seeding() != null,
        TIMEOUT);
  }

  @Test
  void uninterruptedSeedingEnds() {
    assertThat(tryAwaitNewCut()).isTrue();
  }

  @Test
  void seedingEndsAlthoughTheAgentRestartsEveryThreeSeconds() {
    long openEpoch = region.findOpenEpoch();

    restartInTurn(Collections.nCopies(10, databaseAgent.name));

    assertThat(system.checker.getAnnouncedEpoch())
        .as("announced cut after ten runs of the agent")
        .isGreaterThan(openEpoch);
  }

  @Test
  void restartedAgentKeepsTheGenerationAndDeletesTheSnapshot() throws IOException {
    simulation.runFor(Duration.ofSeconds(2));
    long topologyEpoch = system.checker.expected.getTopology().epoch();

    restartInTurn(List.of(databaseAgent.name));

    assertSeedingEnds(topologyEpoch);
  }

  @Test
  void seedingContinuesAfterAPowerLoss() throws IOException {
    simulation.runFor(Duration.ofSeconds(2));
    long topologyEpoch = system.checker.expected.getTopology().epoch();

    databaseHost.losePower();
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertSeedingEnds(topologyEpoch);
  }

  @Test
  void deletedSnapshotCausesAnotherSeeding() throws IOException {
    simulation.runFor(Duration.ofSeconds(2));
    databaseAgent.getProcess().kill();
    databaseHost
        .getDisk()
        .openDirectly()
        .deleteRecursively(getDatabaseDirectory().resolve("snapshots"));

    databaseAgent.startIfStopped();
    simulation.runFor(TIMEOUT);

    assertThat(tryAwaitNewCut()).isTrue();
  }

  private void assertSeedingEnds(long expectedTopologyEpoch) throws IOException {
    assertThat(tryAwaitNewCut()).isTrue();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(system.checker.expected.getTopology().epoch())
        .as("epoch of the last topology change")
        .isEqualTo(expectedTopologyEpoch);
    RestoreCheck.checkAllStandbys(system, system.checker.getAnnouncedEpoch());
    assertThat(
            databaseHost
                .getDisk()
                .openDirectly()
                .listNames(getDatabaseDirectory().resolve("snapshots")))
        .isEmpty();
  }

  /** Writes 4 MB at half the link's rate, and runs until the service has flushed them. */
  private void writeLargeRows() {
    for (int index = 0; index < 40; index++) {
      writeRecord(
          database,
          region.getService(database.name),
          HybridTimestamp.ZERO,
          LINK_BYTES_PER_SECOND / 10);
      simulation.runFor(Duration.ofMillis(200));
    }
    simulation.runFor(TIMEOUT);
  }
}
