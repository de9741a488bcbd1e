package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.store.NodeState;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The disks of one replica group. */
final class GroupImage {
  /**
   * A standby's disk. A node can lose data just after a peer has counted it, so what it had before
   * still counts as one copy until the node is repaired.
   */
  private static final class Replica {
    StandbyConfig config;
    DurableImage image;
    IntervalSet lostCuts = IntervalSet.EMPTY;
    Watermark lostWatermark = Watermark.NONE;
    Watermark watermarkBeforeDamage = Watermark.NONE;

    /**
     * A report can arrive after its sender has lost the watermark to file damage. That copy counts
     * only while {@code needsBothPeers} keeps the node from reporting a lower watermark.
     */
    boolean countsAsCopyOf(Watermark watermark) {
      NodeState state = image.getState();
      return lostWatermark
          .getMaximum(state.watermark())
          .getMaximum(state.needsBothPeers() ? watermarkBeforeDamage : Watermark.NONE)
          .includes(watermark);
    }

    @Override
    public String toString() {
      return "cuts " + image.getStoredCuts();
    }
  }

  private static final int QUORUM = 2;

  private final Simulation simulation;
  private final ExpectedBackup expected;
  private final Map<String, Replica> replicas = new LinkedHashMap<>();
  private boolean hasDamagedFile;

  GroupImage(Simulation simulation, List<StandbyConfig> standbys, ExpectedBackup expected) {
    this.simulation = simulation;
    this.expected = expected;
    for (StandbyConfig standby : standbys) {
      Replica replica = new Replica();
      replica.config = standby;
      replica.image = new DurableImage(getDisk(replica), standby, expected);
      replicas.put(standby.name(), replica);
    }
  }

  DurableImage getImage(String standby) {
    return replicas.get(standby).image;
  }

  void recordDiskLoss(String standby) {
    Replica replica = replicas.get(standby);
    replica.lostCuts = replica.lostCuts.unite(replica.image.getStoredCuts());
    replica.lostWatermark = replica.lostWatermark.getMaximum(replica.image.getState().watermark());
    expected.epochRecords.recordStandbyDiskLoss(replica.image);
    replica.image = new DurableImage(getDisk(replica), replica.config, expected);
  }

  /** Damage is not visible in the images, so it counts as a copy, and as unrepaired from now on. */
  void recordFileDamage(String standby) {
    Replica replica = replicas.get(standby);
    replica.watermarkBeforeDamage = replica.image.getState().watermark();
    hasDamagedFile = true;
  }

  /** Reads what was synced since the last call, and returns the disks' highest watermark. */
  Watermark scanDisks() throws IOException {
    Watermark highest = Watermark.NONE;
    for (Replica replica : replicas.values()) {
      replica.lostCuts = replica.lostCuts.unite(replica.image.scanDisk());
      highest = highest.getMaximum(replica.image.getState().watermark());
    }
    return highest;
  }

  /** Checks that two disks have the group's share of each of {@code restorable}. */
  void checkDurability(IntervalSet restorable, long savedEpoch) {
    IntervalSet needed = restorable.unite(IntervalSet.ofRange(savedEpoch + 1, Topology.MAX_EPOCH));
    IntervalSet onOneDisk = IntervalSet.EMPTY;
    IntervalSet onTwoDisks = IntervalSet.EMPTY;
    for (Replica replica : replicas.values()) {
      replica.lostCuts = replica.lostCuts.intersect(needed).subtract(replica.image.getStoredCuts());
      IntervalSet held = replica.image.getStoredCuts().unite(replica.lostCuts);
      onTwoDisks = onTwoDisks.unite(onOneDisk.intersect(held));
      onOneDisk = onOneDisk.unite(held);
    }
    IntervalSet atRisk = restorable.subtract(onTwoDisks);
    requireTrue(
        atRisk.isEmpty(),
        "P1: cuts %s count as saved, but are not durable on two disks: %s, %s",
        atRisk,
        replicas,
        expected.getRetention());
  }

  void checkWatermarkIsOnTwoDisks(Watermark watermark) {
    long copyCount =
        replicas.values().stream().filter(replica -> replica.countsAsCopyOf(watermark)).count();
    requireTrue(
        copyCount >= QUORUM,
        "rule 10: cut %d was announced with its watermark on %d disks",
        watermark.epoch(),
        copyCount);
  }

  /** Returns whether all three disks have the group's share of {@code cuts}. */
  boolean isFullyReplicated(IntervalSet cuts) {
    return replicas.values().stream()
        .allMatch(replica -> cuts.subtract(replica.image.findRepairedCuts()).isEmpty());
  }

  /** Returns whether every node has regained what it has lost. */
  boolean isRepaired() {
    return !hasDamagedFile
        && replicas.values().stream()
            .allMatch(
                replica ->
                    replica.lostCuts.isEmpty()
                        && replica.image.listLogs().stream().noneMatch(LogImage::isDamaged)
                        && replica.image.getState().watermark().includes(replica.lostWatermark)
                        && !replica.image.getState().needsBothPeers());
  }

  /**
   * Returns whether two disks have at most the reserve for compaction left, 3/8 of their size,
   * although only their newest cut has not expired.
   */
  boolean isFullAfterExpiry() throws IOException {
    int fullCount = 0;
    for (Replica replica : replicas.values()) {
      if (replica.image.getState().watermark().epoch() <= expected.getRetention().floorEpoch()) {
        long usedBytes = getDisk(replica).getUsedBytes();
        long freeBytes =
            Math.min(
                getDisk(replica).openDirectly().getFreeBytes(replica.config.dataDirectory()),
                requireNonNullElse(replica.config.diskLimitBytes(), Long.MAX_VALUE) - usedBytes);
        fullCount += freeBytes <= usedBytes * 3 / 5 ? 1 : 0;
      }
    }
    return fullCount >= QUORUM;
  }

  private SimulatedDisk getDisk(Replica replica) {
    return simulation.getHost(replica.config.name()).getDisk();
  }
}
