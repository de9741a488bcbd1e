package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standby 1 returns to a snapshot that includes its shared memory and its boot id (rule 11). */
final class MemorySnapshotScenarioTest extends Scenario {
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  @Test
  void promotionWaitsForTheStandbyThatHasTheAnnouncedCuts() throws IOException {
    saveCutsWithoutStandby2();

    assertNoPromotionAfterRollback();
  }

  /** The restart of the process ends the evidence of missed time. */
  @Test
  @KnownBug(ids = "KB2", failure = "a promotion has dropped announced cut|announced cuts went back")
  void promotionWaitsAlthoughThePeerHasEveryCutOfTheSnapshot() throws IOException {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 10);
    system.getNode("standby-2").getProcess().kill();

    assertNoPromotionAfterRollback();
  }

  private void assertNoPromotionAfterRollback() throws IOException {
    SimulatedHost victim = simulation.getHost("standby-1");
    SimulatedDisk.Snapshot snapshot = takeSnapshotWithSharedMemory(victim.getDisk());
    simulation.runFor(FAULT_DURATION);
    losePrimaryAndStandby0();

    victim.rollBackWithinBoot(snapshot);
    system.checker.recordDiskLoss("standby-1");
    system.getNode("standby-1").startIfStopped();
    system.getNode("standby-2").startIfStopped();
    operator.promoteTimeline();
    simulation.runFor(TIMEOUT);

    assertThat(operator.findPromotion()).isEmpty();
  }

  /** A restored process continues like a paused one whose connections are reset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningStandbyThatHasMissedTimeWaitsForBothPeers(boolean advancesClock) {
    saveCutsWithoutStandby2();
    assertPausedStandbyWaitsForBothPeers(advancesClock);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runningStandbyWaitsAlthoughThePeerHasEveryCutOfTheSnapshot(boolean advancesClock) {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 10);
    system.getNode("standby-2").getProcess().kill();
    assertPausedStandbyWaitsForBothPeers(advancesClock);
  }

  @Test
  void pauseDuringTheOutageOfAnotherStandbyNeedsNoOperator() {
    saveCutsWithoutStandby2();
    SimulatedNode victim = system.getNode("standby-1");
    victim.getProcess().pause();
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().resetConnections(List.of(victim.name), system.listHosts());
    victim.getProcess().resume();
    simulation.runFor(TIMEOUT);

    assertThat(getLossWindow()).isLessThan(Duration.ofSeconds(1));
  }

  /** No cut is saved after the loss, so the watermarks do not show that standby-0 has failed. */
  @Test
  void pauseAfterTheLossOfThePrimaryAndAStandbyDoesNotBlockThePromotion() {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 10);
    losePrimaryAndStandby0();
    simulation.runFor(FAULT_DURATION);
    SimulatedNode victim = system.getNode("standby-1");
    victim.getProcess().pause();
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().resetConnections(List.of(victim.name), system.listHosts());
    victim.getProcess().resume();
    simulation.runFor(FAULT_DURATION);

    operator.promoteTimeline();

    assertThat(awaitPromotion().timeline()).isEqualTo(2);
  }

  private void assertPausedStandbyWaitsForBothPeers(boolean advancesClock) {
    SimulatedNode victim = system.getNode("standby-1");
    if (advancesClock) {
      victim.getProcess().pause();
    } else {
      victim.host.suspend();
    }
    losePrimaryAndStandby0();
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().resetConnections(List.of(victim.name), system.listHosts());
    victim.host.resume();
    victim.getProcess().resume();

    system.getNode("standby-2").startIfStopped();
    simulation.runFor(FAULT_DURATION);
    victim.getProcess().kill();
    victim.startIfStopped();
    operator.promoteTimeline();
    simulation.runFor(TIMEOUT);
    assertThat(operator.findPromotion()).isEmpty();

    system.getNode("standby-0").startIfStopped();
    awaitPromotion();
  }

  @Test
  void standbyThatHasRunWithoutInterruptionPromotesWithAStalePeer() {
    saveCutsWithoutStandby2();
    losePrimaryAndStandby0();
    simulation.runFor(FAULT_DURATION);

    system.getNode("standby-2").startIfStopped();
    operator.promoteTimeline();

    assertThat(awaitPromotion().timeline()).isEqualTo(2);
  }

  private void saveCutsWithoutStandby2() {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 10);
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
  }

  private void losePrimaryAndStandby0() {
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.getHost("standby-0").losePower();
  }

  /** A snapshot has only what is synced. */
  private static SimulatedDisk.Snapshot takeSnapshotWithSharedMemory(SimulatedDisk simulatedDisk)
      throws IOException {
    Disk disk = simulatedDisk.openDirectly();
    for (String name : disk.listNames(SHARED_MEMORY_DIRECTORY)) {
      try (DiskFile file = disk.openForWriting(SHARED_MEMORY_DIRECTORY.resolve(name))) {
        file.sync();
      }
    }
    disk.syncDirectory(SHARED_MEMORY_DIRECTORY);
    return simulatedDisk.takeSnapshot();
  }
}
