package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.standby.store.NodeState;
import io.crosscut.standby.store.StoreEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Damage to the files of a backup node neither stops it nor makes it forget a saved cut. */
final class FileDamageScenarioTest extends Scenario {
  private static final int SEGMENT_HEADER_BYTES = 16;

  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withMaxAnnouncementDelayMs(5).build(),
        ClusterLayout.ONE_GROUP,
        5);
  }

  @ParameterizedTest
  @CsvSource({
    "agent-0, subscription",
    "agent-0, identity",
    "coordinator-0, raft/checkpoint",
    "coordinator-0, raft/log/synced",
    "coordinator-0, identity",
    "standby-0, catalog/checkpoint",
    "standby-0, checkpoint",
    "standby-0, group",
    "standby-0, peers",
    "standby-0, identity"
  })
  void nodeRebuildsADamagedOrDeletedSmallFile(String name, String fileName) throws IOException {
    SimulatedNode node = system.getNode(name);
    Path file = getDataDirectory(name).resolve(fileName);
    // The magic, the version, and the checksum with the first byte of the content.
    for (List<Integer> offsets : List.of(List.of(0), List.of(7), List.of(11, 12))) {
      node.getProcess().kill();
      offsets.forEach(offset -> node.host.getDisk().flipDurableBit(file, offset));
      node.startIfStopped();
      simulation.runFor(FAULT_DURATION);
      awaitFreshCut();
    }
    node.getProcess().kill();
    node.host.getDisk().openDirectly().delete(file);
    node.startIfStopped();
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();
    assertThat(getHistory(getSource(0)).generations()).hasSize(1);
    if (fileName.equals("identity")) {
      // The copy alone lets the node start, but would not survive a second loss.
      assertThat(node.host.getDisk().openDirectly().exists(file)).isTrue();
    }
  }

  /** Standby 2 never saw the damaged entries, so only standby 0 can know that it has lost them. */
  @ParameterizedTest
  @CsvSource({
    "1, false, 1",
    "1, true, 1",
    "100, false, 1",
    "101, true, 1",
    "102, false, 1",
    "103, true, 1",
    "104, true, 1",
    "1, true, 2",
    "2, true, 8",
    "5, true, 100"
  })
  void standbyWithFlippedBitsConfirmsNothingUntilItHasHeardBothPeers(
      int entryIndexFromEnd, boolean losesPower, int bitCount) throws IOException {
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    system.getNode("standby-1").host.losePower();
    SimulatedHost host = system.getNode("standby-0").host;
    if (losesPower) {
      host.losePower();
      // A power loss can drop every update of the synced position.
      host.getDisk().openDirectly().delete(getDataDirectory("standby-0").resolve("log/synced"));
    } else {
      system.getNode("standby-0").getProcess().kill();
    }
    flipBodyBits(host.getDisk(), entryIndexFromEnd, bitCount);

    system.getNode("standby-0").startIfStopped();
    system.getNode("standby-2").startIfStopped();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(system.getLatestReading().confirmed()).isFalse();

    system.getNode("standby-1").startIfStopped();
    awaitFreshCut();
    // No scrub is needed: the node knows which delta it has lost.
    RestoreCheck.checkAllStandbys(system, system.checker.getAnnouncedEpoch() - 10);
  }

  /** The report of standby 0 can be in transit while that node loses the reported watermark. */
  @Test
  void watermarkBeforeDamageCountsAsACopyWhileTheStandbyNeedsBothPeers() throws IOException {
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    Watermark reported = system.checker.getAnnouncedWatermark();
    GroupImage group = system.checker.getGroupOf("standby-0");
    system.getNode("standby-1").host.losePower();
    system.getNode("standby-0").getProcess().kill();
    group.recordFileDamage("standby-0");
    damageEntriesIncluding(system.getNode("standby-0").host.getDisk(), reported);

    system.getNode("standby-0").startIfStopped();
    system.getNode("standby-2").startIfStopped();
    DurableImage image = group.getImage("standby-0");
    system.runUntil(
        "standby-0 has persisted a lower watermark",
        () -> !image.getState().watermark().includes(reported),
        TIMEOUT);
    group.checkWatermarkIsOnTwoDisks(reported);

    // A node that ends its recovery with the lower watermark could report it.
    NodeState recovering = image.getState();
    endRecovery(image);
    assertThatThrownBy(() -> group.checkWatermarkIsOnTwoDisks(reported))
        .hasMessageContaining("on 1 disks");
    image.acceptEntry(new StoreEntry.StateEntry(recovering));

    // Damage excuses only the watermark that the disk had when it was recorded.
    group.recordFileDamage("standby-0");
    assertThatThrownBy(() -> group.checkWatermarkIsOnTwoDisks(reported))
        .hasMessageContaining("on 1 disks");
  }

  @Test
  void watermarkOfALostDiskCountsAsACopyOnlyUntilTheStandbyHasRecovered() throws IOException {
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    Watermark reported = system.checker.getAnnouncedWatermark();
    GroupImage group = system.checker.getGroupOf("standby-0");
    wipeStandby("standby-0");
    group.checkWatermarkIsOnTwoDisks(reported);

    endRecovery(group.getImage("standby-0"));
    assertThatThrownBy(() -> group.checkWatermarkIsOnTwoDisks(reported))
        .hasMessageContaining("on 1 disks");
  }

  @Test
  void checkerRejectsACutWhoseCopiesAreAllLost() {
    wipeStandby("standby-0");
    wipeStandby("standby-1");

    assertThatThrownBy(() -> wipeStandby("standby-2"))
        .hasMessageContaining("are not durable on two disks");
  }

  @Test
  void checkerRejectsAHoleBesideTheDamagedEntryOfASegment() throws IOException {
    system.getNode("standby-0").getProcess().kill();
    SimulatedDisk disk = system.getNode("standby-0").host.getDisk();
    flipBodyBits(disk, 2, 1);
    system.getNode("standby-0").startIfStopped();
    simulation.runFor(FAULT_DURATION);
    // Each call scans the log from its start.
    system.checker.recordDiskLoss("standby-0");

    Path segment = getDataDirectory("standby-0").resolve("log/0000000000000000000.log");
    try (DiskFile file = disk.openDirectly().openForWriting(segment)) {
      file.write(ByteBuffer.allocate(Long.BYTES), SEGMENT_HEADER_BYTES);
      file.sync();
    }
    assertThatThrownBy(() -> system.checker.recordDiskLoss("standby-0"))
        .hasMessageContaining("without any damage");
  }

  @Test
  void promotionWaitsForTheIntactCopyOfTheWatermark() throws IOException {
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    long announcedEpoch = system.checker.getAnnouncedEpoch();
    system.getNode("standby-1").host.losePower();
    system.getNode("standby-0").host.losePower();
    system.getPrimary().hosts.forEach(name -> simulation.getHost(name).losePower());
    flipBodyBits(system.getNode("standby-0").host.getDisk(), 100, 1);
    system.getNode("standby-0").startIfStopped();
    system.getNode("standby-2").startIfStopped();

    operator.promoteTimeline();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(operator.findPromotion()).isEmpty();

    system.getNode("standby-1").startIfStopped();
    assertThat(awaitPromotion().finalWatermark().epoch()).isGreaterThanOrEqualTo(announcedEpoch);
  }

  private void wipeStandby(String name) {
    system.getNode(name).host.wipeDisk();
    system.checker.recordDiskLoss(name);
  }

  /**
   * Shows the checker a state without {@code needsBothPeers}, as a faulty node would persist it.
   */
  private static void endRecovery(DurableImage image) throws IOException {
    NodeState state = image.getState();
    image.acceptEntry(
        new StoreEntry.StateEntry(
            new NodeState(state.timeline(), state.watermark(), false, Map.of())));
  }

  private void flipBodyBits(SimulatedDisk disk, int entryIndexFromEnd, int bitCount)
      throws IOException {
    Path directory = getDataDirectory("standby-0").resolve("log");
    List<Long> positions = new ArrayList<>();
    RecordLog.scanEntries(
        disk.openDurableView(), directory, entry -> positions.add(entry.position()));
    flipEntryBits(disk, positions.get(positions.size() - entryIndexFromEnd), bitCount);
  }

  private void damageEntriesIncluding(SimulatedDisk disk, Watermark watermark) throws IOException {
    List<Long> positions = new ArrayList<>();
    RecordLog.scanEntries(
        disk.openDurableView(),
        getDataDirectory("standby-0").resolve("log"),
        entry -> {
          if (StoreEntry.decode(entry.body()) instanceof StoreEntry.StateEntry(NodeState state)
              && state.watermark().includes(watermark)) {
            positions.add(entry.position());
          }
        });
    positions.forEach(position -> flipEntryBits(disk, position, 1));
  }

  private void flipEntryBits(SimulatedDisk disk, long entryPosition, int bitCount) {
    Path segment = getDataDirectory("standby-0").resolve("log/0000000000000000000.log");
    for (int index = 0; index < bitCount; index++) {
      disk.flipDurableBit(segment, SEGMENT_HEADER_BYTES + entryPosition + 10 + index);
    }
  }

  private Path getDataDirectory(String name) {
    return Path.of("/data", name);
  }
}
