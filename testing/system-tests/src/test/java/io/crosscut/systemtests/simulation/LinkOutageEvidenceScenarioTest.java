package io.crosscut.systemtests.simulation;

import io.crosscut.simulation.SimulatedClusters;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A payment's row is lost while the link is down, so only the coordinators receive its tail. */
final class LinkOutageEvidenceScenarioTest extends PaymentScenario {
  @BeforeEach
  void disconnectRegions() {
    startWithoutClients();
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
