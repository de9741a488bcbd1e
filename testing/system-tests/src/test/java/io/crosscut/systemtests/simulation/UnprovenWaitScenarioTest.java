package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.wait.WaitResult;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wait names a saved write whose fingerprint the standbys do not have. */
final class UnprovenWaitScenarioTest extends PaymentScenario {
  @Test
  void proofReachesTheServiceButNotItsLaterDisk() throws IOException {
    startWithoutClients(
        SystemParameters.createBuilder().withRetentionS(6.0).withDiskLimitBytes(2_000_000L));
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    row = writeRow();
    writeRow();
    writeRow();
    system.runUntilFreed(region.findOpenEpoch() + 5, TIMEOUT.multipliedBy(8));
    requireWaitState(List.of(row.replyProof), WaitResult.State.UNPROVEN);
    // Otherwise the waits of the checker present the proof again until the rollback.
    database.receivesEvidence = false;
    database.allowBreakReport();
    simulation.runFor(FAULT_DURATION);
    assertThat(hasForwardedProofs()).as("the service has the proof").isTrue();

    rollBackAndReseed(oldDisk);
    simulation.runFor(FAULT_DURATION);

    assertThat(hasForwardedProofs()).as("the disk without the row has its proof").isFalse();
  }

  private boolean hasForwardedProofs() {
    Path path = getDatabaseDirectory().resolve("forwarded-proofs");
    return databaseHost.getDisk().openDirectly().exists(path);
  }
}
