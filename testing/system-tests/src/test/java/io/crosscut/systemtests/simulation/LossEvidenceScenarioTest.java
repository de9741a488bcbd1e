package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ProofReader;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.wait.TokenEvaluator;
import io.crosscut.client.CausalToken;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
  @KnownBug(ids = "KB11", failure = UNCLOSED_CUTS)
  void cutsAreFlaggedAlthoughAClientOfAnEarlierReleaseHasExited() {
    assertCutsAreClosedOrFlagged();
  }

  @Test
  void proofThatArrivesWhileTheAgentIsDownFlagsTheCuts() {
    databaseAgent.getProcess().kill();
    presentProof();
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void proofSurvivesDamageOfItsFile() throws IOException {
    databaseAgent.getProcess().kill();
    presentProof();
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
    presentProof();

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

  private void presentProof() {
    region
        .getService(database.name)
        .checkProofs(List.of(row.replyProof), (contained, _) -> assertThat(contained).isEmpty());
    simulation.runFor(SECOND);
  }

  /** Evaluates a token with {@code proofs} once, as {@code crosscut wait} does. */
  private void requireRefusedWait(List<WriteProof> proofs) {
    SimulatedProcess process = simulation.getHost("application").startProcess("wait", _ -> {});
    WatermarkReader reader = new WatermarkReader(process.getPlatform(), region.config);
    simulation.runFor(SECOND);
    WatermarkReader.Reading reading = system.getLatestReading();
    CompletableFuture<WaitResult> result =
        TokenEvaluator.evaluateTokens(
                List.of(
                    new CausalToken(
                        region.config.clusterId(),
                        1,
                        row.replyClock,
                        /* isComplete= */ true,
                        proofs)),
                new SavedHistory(
                    reading.watermark(),
                    system.checker.expected.getTopology(),
                    reading.getRetention(),
                    reading.getLostCuts(),
                    reading.createFlags(system.checker.expected.getTopology())),
                new ProofReader(_ -> reader.getNodes()))
            .getFirst();
    system.runUntil("the wait has ended", result::isDone, TIMEOUT);
    assertThat(result.join().state())
        .as("result of the wait")
        .isEqualTo(WaitResult.State.HISTORY_BREAK);
    simulation.runFor(SECOND);
    process.kill();
  }
}
