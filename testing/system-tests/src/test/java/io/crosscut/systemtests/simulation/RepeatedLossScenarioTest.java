package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One host has writes that the backup lacks in two incidents, with an acknowledgement between. */
final class RepeatedLossScenarioTest extends PaymentScenario {
  private SourceCopy clone;

  @BeforeEach
  void startSystem() {
    startWithoutClients();
    database.receivesEvidence = false;
    database.allowBreakReport();
  }

  @Test
  void secondIncidentDuringALinkOutageIsFlagged() {
    runFirstIncident();
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    disconnectHosts(List.of(CLONE), SimulatedClusters.STANDBYS);
    runCloneWithPayment();
    simulation.getNetwork().healAll();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void secondIncidentAfterAPromotionIsFlagged() {
    runFirstIncident();
    writePayment(clone.getService());
    simulation.runFor(SECOND);
    operator.promoteTimeline();
    awaitPromotion();
    clone.startAgent(CLONE);

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void secondRollbackDuringALinkOutageIsFlagged() {
    loseRowDuringLinkOutage();
    acknowledgeBreaks();
    loseRowDuringLinkOutage();

    assertCutsAreClosedOrFlagged();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true", "false, true"})
  void secondIncidentFlagsOnlyItsOwnCuts(boolean isAgentDown, boolean hasProofs) {
    sendsDependencies = hasProofs;
    runFirstIncident();
    long unflaggedEpoch = system.checker.getAnnouncedEpoch();
    database.receivesEvidence = hasProofs;
    if (isAgentDown) {
      databaseAgent.getProcess().kill();
    }
    runCloneWithPayment();
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
    assertThat(getFlags().listBreaks(unflaggedEpoch)).isEmpty();
    assertThat(system.checker.expected.getRetention().heldEpochs())
        .anyMatch(epoch -> epoch >= unflaggedEpoch && getFlags().listBreaks(epoch).isEmpty());
  }

  @Test
  void cloneWithOnlyReportedWritesFlagsNothing() {
    runFirstIncident();
    restartInTurn(List.of(databaseAgent.name));
    clone.startAgent(CLONE);
    simulation.runFor(TIMEOUT);
    assertThat(getFlags().listUnacknowledged()).isEmpty();

    operator.promoteTimeline();
    awaitPromotion();
    simulation.runFor(TIMEOUT);
    assertThat(getFlags().listUnacknowledged()).isEmpty();
  }

  @Test
  void standbyWithAnEarlierTailOfACloneDoesNotReopenItsBreak() {
    checkReturnOfStandbyWithEarlierTail(() -> {});
  }

  @Test
  void standbyWithATailOfAnEarlierAgentOfACloneDoesNotReopenItsBreak() {
    checkReturnOfStandbyWithEarlierTail(
        () -> {
          clone.stopAgent();
          clone.startAgent(CLONE);
          databaseAgent.startIfStopped();
          for (int index = 0; index < 160; index++) {
            writePayment(clone.getService());
            simulation.runFor(Duration.ofMillis(100));
          }
        });
  }

  private void checkReturnOfStandbyWithEarlierTail(Runnable afterStandbyStop) {
    clone = bootClone(copyDisk(database));
    clone.startAgent(CLONE);
    simulation.runFor(FAULT_DURATION);
    // The standby stops before the writer has compared the tail that it has stored.
    databaseAgent.getProcess().kill();
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    SimulatedNode standby = system.getNode(SimulatedClusters.STANDBYS.getLast());
    standby.getProcess().kill();
    afterStandbyStop.run();
    databaseAgent.startIfStopped();
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    clone.stopAgent();
    acknowledgeBreaks();
    restartInTurn(
        system.listNodes().stream()
            .map(node -> node.name)
            .filter(name -> name.matches("(standby|coordinator).*") && !name.equals(standby.name))
            .toList());
    assertThat(getFlags().listUnacknowledged()).isEmpty();

    standby.startIfStopped();
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().listUnacknowledged())
        .as("unacknowledged breaks after the standby's return")
        .isEmpty();
  }

  @Test
  void otherWriteBelowTheReportedTailOfACloneIsFlagged() {
    SimulatedDisk.Snapshot image = copyDisk(database);
    clone = bootClone(image);
    writePayment(clone.getService());
    runCloneWithPayment();
    acknowledgeBreaks();
    databaseAgent.getProcess().kill();
    simulation.getHost(CLONE).losePower();
    clone = bootClone(image);
    runCloneWithPayment();
    databaseAgent.startIfStopped();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void laterRollbackDoesNotReopenAnAcknowledgedBreak() throws IOException {
    sendsDependencies = true;
    database.receivesEvidence = true;
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writePayment(bootClone(oldDisk).getService());
    acknowledgeBreaks();

    rollBackAndReseed(oldDisk);
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().listUnacknowledged())
        .singleElement()
        .matches(flag -> !flag.historyBreak().isFromCopy());
  }

  @Test
  void oldProofOfAClientDoesNotReopenAnAcknowledgedBreak() throws IOException {
    sendsDependencies = true;
    database.receivesEvidence = true;
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writePayment(bootClone(oldDisk).getService());
    acknowledgeBreaks();

    rollBackAndReseed(oldDisk);
    presentProof(row);
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().listUnacknowledged())
        .as("unacknowledged breaks after the old proof")
        .noneMatch(flag -> flag.historyBreak().isFromCopy());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeToAnImageFromWithinAnAcknowledgedBreakIsFlagged(boolean hasDependency)
      throws IOException {
    sendsDependencies = hasDependency;
    SourceCopy image = bootImageOfAcknowledgedBreak();

    writePayment(image.getService());
    presentProof(row);

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void dependencyOnAnImageFromWithinAnAcknowledgedBreakIsFlaggedWithoutTheService()
      throws IOException {
    sendsDependencies = true;
    SourceCopy image = bootImageOfAcknowledgedBreak();
    system.getNode(database.name).getProcess().kill();

    writePayment(image.getService());

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void dependencyOnAnImageFromBeforeAnAcknowledgedBreakIsFlaggedWithoutTheService()
      throws IOException {
    sendsDependencies = true;
    database.receivesEvidence = true;
    SourceCopy image = bootClone(copyDisk(database));
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    simulation.runFor(FAULT_DURATION);
    rollBackAndReseed(oldDisk);
    acknowledgeBreaks();
    system.getNode(database.name).getProcess().kill();

    writePayment(image.getService());

    assertCutsAreClosedOrFlagged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void dependencyOnAnEarlierLostRunDoesNotReopenAnAcknowledgedBreak(boolean restartsAgent)
      throws IOException {
    database.receivesEvidence = true;
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    List<Write> lostRows = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      lostRows.add(writeRow());
      restartInTurn(
          restartsAgent ? List.of(database.name, databaseAgent.name) : List.of(database.name));
    }
    writeRow();
    simulation.runFor(FAULT_DURATION);
    rollBackAndReseed(oldDisk);
    acknowledgeBreaks();

    for (Write lostRow : lostRows) {
      Write dependent = submitRecord(queue, region.getService(queue.name), lostRow.replyClock, 1);
      dependent.proofs = List.of(lostRow.replyProof);
      awaitAcknowledgement(dependent);
      presentProof(lostRow);
    }
    simulation.runFor(TIMEOUT);

    assertThat(getFlags().listUnacknowledged()).isEmpty();
    assertThat(getHistory(database).alerts()).hasSize(1);
  }

  private SourceCopy bootImageOfAcknowledgedBreak() throws IOException {
    database.receivesEvidence = true;
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    writeRow();
    simulation.runFor(FAULT_DURATION);
    // The image's last marker follows the break's last closed cut.
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    simulation.runFor(SECOND);
    Write lostRow = writeRow();
    SourceCopy image = bootClone(copyDisk(database));
    databaseHost.losePower();
    simulation.getNetwork().healAll();
    rollBackAndReseed(oldDisk);
    acknowledgeBreaks();
    presentProof(lostRow);
    assertThat(getFlags().listUnacknowledged())
        .as("breaks after a proof of the lost tail")
        .isEmpty();
    return image;
  }

  private void runFirstIncident() {
    clone = bootClone(copyDisk(database));
    runCloneWithPayment();
    acknowledgeBreaks();
  }

  /** Only the clone's agent stops, so that its service keeps the model's history. */
  private void runCloneWithPayment() {
    clone.startAgent(CLONE);
    simulation.runFor(FAULT_DURATION);
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    clone.stopAgent();
  }

  private void loseRowDuringLinkOutage() {
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    restartInTurn(List.of(databaseAgent.name));
    writePaymentAndLoseRow();
    simulation.getNetwork().healAll();
  }

  private void acknowledgeBreaks() {
    simulation.runFor(TIMEOUT);
    assertThat(getFlags().listUnacknowledged()).isNotEmpty();
    operator.acknowledgeBreaks();
    simulation.runFor(FAULT_DURATION);
    assertThat(getFlags().listUnacknowledged()).isEmpty();
  }
}
