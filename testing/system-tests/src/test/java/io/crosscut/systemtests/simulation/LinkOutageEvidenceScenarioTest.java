package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A payment's row is lost while the link is down, so only the coordinators receive its tail. */
final class LinkOutageEvidenceScenarioTest extends PaymentScenario {
  @BeforeEach
  void disconnectRegions() {
    startWithoutClients();
    database.receivesEvidence = false;
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    disconnectHosts(List.of(CLONE), SimulatedClusters.STANDBYS);
    simulation.runFor(SECOND);
  }

  @Test
  void writesOfACloneAreFlagged() {
    writePaymentToStoppedClone();
    simulation.getNetwork().healAll();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void writesOfACloneAreFlaggedAfterARollingRestartOfTheCoordinators() {
    writePaymentToStoppedClone();
    restartInTurn(region.coordinatorHosts);
    simulation.getNetwork().healAll();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void rollbackIsDetected() {
    loseRowAndRestartCoordinators();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void rollbackAfterARestartOfTheAgentIsDetected() {
    restartInTurn(List.of(databaseAgent.name));
    loseRowAndRestartCoordinators();

    assertCutsAreClosedOrFlagged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writesOfACloneAreFlaggedAfterManyConnectionsOfTheAgent(boolean restartsAgent) {
    writePaymentToStoppedClone();
    reconnectAgentRepeatedly(restartsAgent);
    restartInTurn(region.coordinatorHosts);
    simulation.getNetwork().healAll();

    assertCutsAreClosedOrFlagged();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackIsDetectedAfterManyConnectionsOfTheAgent(boolean restartsAgent) {
    restartInTurn(List.of(databaseAgent.name));
    writePaymentAndLoseRow();
    reconnectAgentRepeatedly(restartsAgent);
    restartInTurn(region.coordinatorHosts);
    simulation.getNetwork().healAll();

    assertCutsAreClosedOrFlagged();
  }

  @Test
  void writesOfACloneAreFlaggedAlthoughTheCoordinatorsAreDownWhenTheLinkReturns() {
    writePaymentToStoppedClone();
    region.coordinatorHosts.forEach(name -> system.getNode(name).getProcess().kill());
    simulation.getNetwork().healAll();
    assertCutsAreClosedOrFlagged();

    region.nodes.forEach(SimulatedNode::startIfStopped);
    assertCutsAreClosedOrFlagged();
    assertThat(getHistory(database).alerts()).hasSize(1);
  }

  @Test
  void writesOfACloneAreFlaggedAfterAnAutomaticReseed() throws IOException {
    writePaymentToStoppedClone();
    databaseAgent.getProcess().kill();
    database.recordJournalLoss(region.readLastMarkerEpoch(database));
    databaseHost
        .getDisk()
        .openDirectly()
        .deleteRecursively(region.config.getAgent(databaseAgent.name).dataDirectory());
    databaseAgent.startIfStopped();
    simulation.getNetwork().healAll();

    assertCutsAreClosedOrFlagged();
    assertThat(getHistory(database).generations()).hasSize(2);
  }

  /** Makes more connections, each with another tail, than a witness keeps claims. */
  private void reconnectAgentRepeatedly(boolean restartsAgent) {
    for (int count = 0; count < 20; count++) {
      writeRow();
      if (restartsAgent) {
        databaseAgent.getProcess().kill();
        databaseAgent.startIfStopped();
      } else {
        simulation
            .getNetwork()
            .resetConnections(List.of(databaseHost.getName()), region.coordinatorHosts);
      }
      simulation.runFor(SECOND);
    }
  }

  private void writePaymentToStoppedClone() {
    SourceCopy clone = bootClone(copyDisk(database));
    clone.startAgent(CLONE);
    simulation.runFor(FAULT_DURATION);
    writePayment(clone.getService());
    simulation.runFor(FAULT_DURATION);
    clone.stop();
  }

  private void loseRowAndRestartCoordinators() {
    writePaymentAndLoseRow();
    restartInTurn(region.coordinatorHosts);
    simulation.getNetwork().healAll();
  }
}
