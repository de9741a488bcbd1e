package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A service must accept or refuse writes correctly while its agent cannot tell it to. */
final class WriteAvailabilityScenarioTest extends PaymentScenario {
  private static final String UNSEALED = "the service accepts a write after the cancellation";

  @BeforeEach
  void startSystem() {
    startWithoutClients();
  }

  @Test
  @KnownBug(ids = "KB9", failure = "the old service accepts a write after the switchover")
  void diskFromBeforeAFinishedSwitchoverTakesNoWriteBeforeItsAgentStarts() throws IOException {
    SimulatedDisk.Snapshot oldDisk = copyDisk(database);
    operator.switchTimeline();
    assertThat(awaitPromotion().sealed()).as("the final cut is sealed").isTrue();

    rollBackSource(region, database, oldDisk);
    startService();

    assertThat(tryWriteRow()).as("the old service accepts a write after the switchover").isFalse();
  }

  @Test
  void cancelledSwitchoverEndsTheSeal() {
    assertCancellationEndsTheSeal(() -> {});
    assertThat(system.getLatestReading().reports()).noneMatch(NodeReport::hasWithdrawnSeal);
  }

  @Test
  void standbysReportASealThatNoAgentHasEnded() {
    cancelSwitchoverAfter(databaseAgent.getProcess()::kill);
    assertThat(system.getLatestReading().reports()).allMatch(NodeReport::hasWithdrawnSeal);

    databaseAgent.startIfStopped();
    simulation.runFor(TIMEOUT);

    assertThat(system.getLatestReading().reports()).noneMatch(NodeReport::hasWithdrawnSeal);
    assertThat(tryWriteRow()).as(UNSEALED).isTrue();
  }

  @Test
  @KnownBug(ids = "KB31", failure = UNSEALED)
  void cancelledSwitchoverEndsTheSealWhileTheAgentIsDown() {
    assertCancellationEndsTheSeal(databaseAgent.getProcess()::kill);
  }

  @Test
  @KnownBug(ids = "KB31", failure = UNSEALED)
  void cancelledSwitchoverEndsTheSealWhileARestartedAgentCannotInspectTheSource() {
    assertCancellationEndsTheSeal(
        () -> {
          var _ = region.getFailures(database).failCalls("readTail"::equals);
          restartInTurn(List.of(databaseAgent.name));
        });
  }

  @Test
  @KnownBug(ids = "KB34", failure = "the service accepts a write without its admission files")
  void serviceWithIntactDataTakesWritesWithoutItsAdmissionFilesAndItsAgentDirectory()
      throws IOException {
    databaseHost.losePower();
    startService();
    assertThat(tryWriteRow()).as("the service accepts a write after a reboot").isTrue();

    databaseHost.losePower();
    Disk disk = databaseHost.getDisk().openDirectly();
    disk.delete(getDatabaseDirectory().resolve("admission"));
    disk.delete(getDatabaseDirectory().resolve("admission.copy"));
    disk.deleteRecursively(region.config.getAgent(databaseAgent.name).dataDirectory());
    startService();

    assertThat(tryWriteRow())
        .as("the service accepts a write without its admission files")
        .isTrue();
  }

  private void assertCancellationEndsTheSeal(Runnable fault) {
    cancelSwitchoverAfter(fault);

    assertThat(tryWriteRow()).as(UNSEALED).isTrue();
  }

  private void cancelSwitchoverAfter(Runnable fault) {
    Runnable cancellation = operator.getOperator().requestSeal();
    system.runUntil("the service is sealed", region.getService(database.name)::isSealed, TIMEOUT);
    fault.run();
    cancellation.run();
    simulation.runFor(TIMEOUT);
  }

  /** Starts the database of the first timeline, and not its agent. */
  private void startService() {
    region.nodes.stream()
        .filter(node -> node.name.equals(database.name))
        .forEach(SimulatedNode::startIfStopped);
    simulation.runFor(TIMEOUT);
  }
}
