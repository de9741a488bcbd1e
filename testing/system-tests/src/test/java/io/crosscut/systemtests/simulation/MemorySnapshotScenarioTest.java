package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Standby 1 returns to a snapshot that includes its shared memory and its boot id (rule 11). */
final class MemorySnapshotScenarioTest extends Scenario {
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  @Test
  @KnownBug(ids = "KB2", failure = "a promotion has dropped announced cut|announced cuts went back")
  void promotionWaitsForTheStandbyThatHasTheAnnouncedCuts() throws IOException {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 10);
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    SimulatedHost victim = simulation.getHost("standby-1");
    SimulatedDisk.Snapshot snapshot = takeSnapshotWithSharedMemory(victim.getDisk());
    simulation.runFor(FAULT_DURATION);
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.getHost("standby-0").losePower();

    victim.rollBackWithinBoot(snapshot);
    system.checker.recordDiskLoss("standby-1");
    system.getNode("standby-1").startIfStopped();
    system.getNode("standby-2").startIfStopped();
    operator.promoteTimeline();
    simulation.runFor(TIMEOUT);

    assertThat(operator.findPromotion()).isEmpty();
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
