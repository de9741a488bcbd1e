package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A client presents the proof of a saved write to a source that has lost that write. */
final class ExpiredProofScenarioTest extends PaymentScenario {
  private static final String BREAKS_OF_HELD_CUT = "breaks of the held cut after the proof";

  @Test
  void proofOfASavedWriteLeavesTheLastClosedCutUnflagged() throws IOException {
    assertProofFlagsNoClosedCut(/* expiresFingerprint= */ false);
  }

  @Test
  void proofOfACompactedWriteLeavesTheLastClosedCutUnflagged() throws IOException {
    assertProofFlagsNoClosedCut(/* expiresFingerprint= */ true);
  }

  private void assertProofFlagsNoClosedCut(boolean expiresFingerprint) throws IOException {
    SystemParameters.Builder parameters = SystemParameters.createBuilder();
    startWithoutClients(
        expiresFingerprint
            ? parameters.withRetentionS(6.0).withDiskLimitBytes(2_000_000L)
            : parameters);
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    Write savedRow = writeRow();
    writeRow();
    if (expiresFingerprint) {
      system.runUntilFreed(region.findOpenEpoch() + 5, TIMEOUT.multipliedBy(8));
    }
    simulation.runFor(FAULT_DURATION);
    rollBackAndReseed(oldDisk);
    long heldEpoch = getHistory(database).breaks().getFirst().lastClosedEpoch();
    assertThat(system.checker.expected.getRetention().heldEpochs()).contains(heldEpoch);
    assertThat(getFlags().listBreaks(heldEpoch)).isEmpty();

    presentProof(savedRow);
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().listBreaks(heldEpoch)).as(BREAKS_OF_HELD_CUT).isEmpty();
  }
}
