package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Standby 2 is down, so it cannot tell an old disk of standby 1 from a current one (rule 11). */
final class OldStandbyDiskScenarioTest extends Scenario {
  private static final Duration LONGER_THAN_ALL_TIMEOUTS = Duration.ofSeconds(8);
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  private SimulatedHost victim;
  private SimulatedDisk.Snapshot oldDisk;

  @BeforeEach
  void startSystem() {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 10);
    simulation.getHost("standby-2").losePower();
    simulation.runFor(Duration.ofSeconds(2));
    victim = simulation.getHost("standby-1");
    oldDisk = victim.getDisk().takeSnapshot();
    simulation.runFor(Duration.ofSeconds(2));
  }

  @Test
  void promotionWaitsForTheStandbyThatHasTheAnnouncedCuts() {
    losePrimaryRegionAndStandby0();
    victim.rollBackDisk(oldDisk);

    assertPromotionWaitsForStandby0();
  }

  @Test
  void directoryThatIsRestoredWithoutARebootCountsAsOld() throws IOException {
    losePrimaryRegionAndStandby0();
    Disk disk = victim.getDisk().openDirectly();
    Map<Path, ByteBuffer> sharedMemory = new TreeMap<>();
    for (String name : disk.listNames(SHARED_MEMORY_DIRECTORY)) {
      try (DiskFile file = disk.openForReading(SHARED_MEMORY_DIRECTORY.resolve(name))) {
        ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
        file.read(content, 0);
        sharedMemory.put(SHARED_MEMORY_DIRECTORY.resolve(name), content.flip());
      }
    }
    victim.rollBackWithinBoot(oldDisk);
    for (Map.Entry<Path, ByteBuffer> file : sharedMemory.entrySet()) {
      AtomicFiles.replace(disk, file.getKey(), file.getValue());
    }

    assertPromotionWaitsForStandby0();
  }

  @Test
  void logThatIsTruncatedAfterAPowerLossCountsAsOld() throws IOException {
    losePrimaryRegionAndStandby0();
    victim.losePower();
    Disk disk = victim.getDisk().openDirectly();
    Path segmentPath = Path.of("/data/standby-1/log/0000000000000000000.log");
    SimulatedHost oldHost = simulation.getHost("old-disk");
    oldHost.rollBackDisk(oldDisk);
    try (DiskFile oldSegment = oldHost.getDisk().openDirectly().openForReading(segmentPath);
        DiskFile segment = disk.openForWriting(segmentPath)) {
      segment.truncate(oldSegment.getSize());
      segment.sync();
    }
    disk.delete(segmentPath.resolveSibling("synced"));

    assertPromotionWaitsForStandby0();
  }

  @Test
  void catalogCommitsNothingWithoutTheStandbyThatHasAHold() {
    long heldEpoch = system.checker.getAnnouncedEpoch();
    operator.getOperator().holdCut(heldEpoch);
    system.runUntil("the cut is held", operator::isIdle, TIMEOUT);
    simulation.getHost("standby-0").losePower();
    victim.rollBackDisk(oldDisk);
    startStandbys1And2();

    operator.getOperator().holdCut(5);
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(system.checker.heldEpochs).containsExactly(heldEpoch);

    system.getNode("standby-0").startIfStopped();
    awaitFreshCut();
    assertThat(system.getLatestReading().getRetention().heldEpochs()).contains(heldEpoch);
  }

  @Test
  void diskFromBeforeAPromotionSavesNoCutOfTheEndedTimeline() {
    operator.getOperator().promoteTimeline(_ -> {});
    system.runUntil("the promotion has finished", operator.getOperator()::isIdle, TIMEOUT);
    simulation.getHost("standby-0").losePower();
    victim.rollBackDisk(oldDisk);
    startStandbys1And2();
    simulation.runFor(Duration.ofMillis(1));
    long oldEpoch = system.checker.getImage("standby-1").getState().watermark().epoch();

    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);

    assertThat(system.checker.getImage("standby-2").getState().watermark().epoch())
        .isEqualTo(oldEpoch);
  }

  @Test
  void restartWithinOneBootNeedsOnlyOnePeer() {
    system.getNode("standby-0").getProcess().kill();
    system.getNode("standby-1").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    long heldEpoch = system.checker.getAnnouncedEpoch();
    system.getNode("standby-0").startIfStopped();
    system.getNode("standby-1").startIfStopped();

    system.runUntil(
        "a new cut is announced",
        () -> system.checker.getAnnouncedEpoch() > heldEpoch + 10,
        TIMEOUT);
    operator.getOperator().holdCut(heldEpoch);
    system.runUntil("the cut is held", () -> !system.checker.heldEpochs.isEmpty(), TIMEOUT);
  }

  private void losePrimaryRegionAndStandby0() {
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    simulation.getHost("standby-0").losePower();
  }

  private void startStandbys1And2() {
    system.checker.recordDiskLoss("standby-1");
    system.getNode("standby-1").startIfStopped();
    system.getNode("standby-2").startIfStopped();
  }

  private void assertPromotionWaitsForStandby0() {
    long announcedEpoch = system.checker.getAnnouncedEpoch();
    startStandbys1And2();
    operator.promoteTimeline();
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(operator.findPromotion()).isEmpty();

    system.getNode("standby-0").startIfStopped();
    assertThat(awaitPromotion().finalWatermark().epoch()).isGreaterThanOrEqualTo(announcedEpoch);
  }
}
