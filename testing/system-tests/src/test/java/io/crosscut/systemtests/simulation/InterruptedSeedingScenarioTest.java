package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.knownbugs.KnownBug;
import java.time.Duration;
import java.util.Collections;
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
  @KnownBug(ids = "KB41", failure = "announced cut after ten runs of the agent")
  void seedingEndsAlthoughTheAgentRestartsEveryThreeSeconds() {
    long openEpoch = region.findOpenEpoch();

    restartInTurn(Collections.nCopies(10, databaseAgent.name));

    assertThat(system.checker.getAnnouncedEpoch())
        .as("announced cut after ten runs of the agent")
        .isGreaterThan(openEpoch);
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
