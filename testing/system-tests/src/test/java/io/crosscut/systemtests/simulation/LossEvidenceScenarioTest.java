package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.WriteProof;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The database loses a payment's row while its agent is down, so only the row's proof shows it. */
final class LossEvidenceScenarioTest extends PaymentScenario {
  @BeforeEach
  void loseRow() {
    startWithoutClients();
    databaseAgent.getProcess().kill();
    writePaymentAndLoseRow();
  }

  @Test
  void cutsAreReportedAsUntrackedIfAClientWithoutDependenciesHasExited() {
    assertUnclosedCutsAreUntracked();
  }

  @Test
  void proofThatArrivesWhileTheAgentIsDownFlagsTheCuts() {
    databaseAgent.getProcess().kill();
    presentProof(row);
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void proofSurvivesDamageOfItsFile() throws IOException {
    databaseAgent.getProcess().kill();
    presentProof(row);
    Path path = getDatabaseDirectory().resolve("lost-writes");
    try (DiskFile file = databaseHost.getDisk().openDirectly().openForReading(path)) {
      // One flipped bit would be corrected.
      for (long offset = file.getSize() - Long.BYTES; offset < file.getSize(); offset++) {
        databaseHost.getDisk().flipDurableBit(path, offset);
      }
    }
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void waitThatIsRefusedWhileTheAgentIsDownFlagsTheCuts() {
    databaseAgent.getProcess().kill();
    requireRefusedWait(List.of(row.replyProof));
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void proofOfARefusedWaitSurvivesARollingRestartOfTheStandbys() {
    databaseAgent.getProcess().kill();
    requireRefusedWait(List.of(row.replyProof));
    restartInTurn(SimulatedClusters.STANDBYS);
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void inventedProofsDoNotEvictTheProofOfARefusedWait() {
    databaseAgent.getProcess().kill();
    requireRefusedWait(List.of(row.replyProof));
    requireRefusedWait(
        LongStream.rangeClosed(1, 64)
            .mapToObj(index -> new WriteProof(database.name, index << 30, 1, 1, 1, 1, index))
            .toList());
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void waitFlagsTheCutsBeforeALaterBreakOfAnotherSource() throws IOException {
    rollBackAndReseed(queue);
    requireRefusedWait(List.of(row.replyProof));

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void waitAfterAPromotionFlagsTheCuts() {
    operator.promoteTimeline();
    awaitPromotion();
    simulation.runFor(FAULT_DURATION);
    requireRefusedWait(List.of(row.replyProof));

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void proofFlagsTheCutsBeforeALaterBreakAlthoughItsPositionIsInABase() throws IOException {
    writeRow();
    writeRow();
    // The service flushes its state meanwhile, so the base covers the lost row's position.
    simulation.runFor(TIMEOUT);
    operator.reseedSource(database);
    simulation.runFor(FAULT_DURATION);
    rollBackAndReseed(database);
    presentProof(row);

    assertCutsAreClosedOrFlagged();
  }

  private void rollBackAndReseed(ExpectedSource source) throws IOException {
    SimulatedDisk.Snapshot oldDisk = copyDisk(source);
    simulation.runFor(FAULT_DURATION);
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    reseedWhenDiverged(source);
    assertThat(tryAwaitNewCut()).as("a cut follows the reseed").isTrue();
  }
}
