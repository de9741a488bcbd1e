package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.wait.WaitResult;
import io.crosscut.knownbugs.KnownBug;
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

  /** Only the service can tell whether such a proof names a lost write. */
  @Test
  @KnownBug(ids = "KB275", failure = "bytes of the proofs after the second wait")
  void laterWaitKeepsAProofThatTheServiceHasNotChecked() throws IOException {
    startWithoutClients(
        SystemParameters.createBuilder().withRetentionS(6.0).withDiskLimitBytes(2_000_000L));
    row = writeRow();
    Write laterRow = writeRow();
    writeRow();
    system.runUntilFreed(region.findOpenEpoch() + 5, TIMEOUT.multipliedBy(8));
    system.getNode(database.name).getProcess().kill();

    long firstFileBytes = forwardProofAndGetFileBytes(row);

    // A proof has at least a fingerprint and a MAC.
    assertThat(forwardProofAndGetFileBytes(laterRow))
        .as("bytes of the proofs after the second wait")
        .isGreaterThanOrEqualTo(firstFileBytes + 2 * Long.BYTES);
  }

  private long forwardProofAndGetFileBytes(Write write) throws IOException {
    requireWaitState(List.of(write.replyProof), WaitResult.State.UNPROVEN);
    simulation.runFor(FAULT_DURATION);
    Path path = getDatabaseDirectory().resolve("forwarded-proofs");
    try (var file = databaseHost.getDisk().openDirectly().openForReading(path)) {
      return file.getSize();
    }
  }

  private boolean hasForwardedProofs() {
    Path path = getDatabaseDirectory().resolve("forwarded-proofs");
    return databaseHost.getDisk().openDirectly().exists(path);
  }
}
