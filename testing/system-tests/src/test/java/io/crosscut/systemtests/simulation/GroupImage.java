package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.store.NodeState;
import java.io.IOException;
import java.io.UncheckedIOException;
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

    /** The checkpointed deltas that a fault has erased. The node cannot know until it reads one. */
    final Map<SequenceId, IntervalSet> erasedEpochs = new LinkedHashMap<>();

    Watermark lostWatermark = Watermark.NONE;
    Watermark watermarkBeforeDamage = Watermark.NONE;

    /** The node has persisted {@code needsBothPeers} since its last disk loss. */
    boolean hasStartedRecovery;

    /** The epoch that the node must exceed before its file damage counts as repaired, or -1. */
    long fileDamageEpoch = -1;

    /**
     * A report can arrive after its sender has lost the watermark with its disk or to file damage.
     * That copy counts only until the node has recovered, and can report a lower watermark.
     */
    boolean countsAsCopyOf(Watermark watermark) {
      NodeState state = image.getState();
      Watermark earlier =
          state.needsBothPeers()
              ? lostWatermark.getMaximum(watermarkBeforeDamage)
              : hasStartedRecovery ? Watermark.NONE : lostWatermark;
      return earlier.getMaximum(state.watermark()).includes(watermark);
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
    replica.hasStartedRecovery = false;
    replica.erasedEpochs.clear();
    expected.epochRecords.recordStandbyDiskLoss(replica.image);
    replica.image = new DurableImage(getDisk(replica), replica.config, expected);
  }

  /** Call this after a fault has erased a range of a log, instead of {@link #recordDiskLoss}. */
  void recordErasedRange(String standby) {
    Map<SequenceId, IntervalSet> checkpointedEpochs;
    try {
      checkpointedEpochs = getImage(standby).getDeltaLog().listCheckpointedEpochs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    recordDiskLoss(standby);
    replicas.get(standby).erasedEpochs.putAll(checkpointedEpochs);
  }

  /** Returns whether a node lacks a delta of which only a verification tells it. */
  boolean hasErasedDeltas() {
    return replicas.values().stream().anyMatch(replica -> !replica.erasedEpochs.isEmpty());
  }

  /** Damage is not visible in the images, so it counts as a copy until its repair. */
  void recordFileDamage(String standby) {
    Replica replica = replicas.get(standby);
    replica.watermarkBeforeDamage = replica.image.getState().watermark();
    replica.fileDamageEpoch =
        replicas.values().stream()
            .mapToLong(each -> each.image.getState().watermark().epoch())
            .max()
            .orElseThrow();
  }

  /** Reads what was synced since the last call, and returns the disks' highest watermark. */
  Watermark scanDisks() throws IOException {
    Watermark highest = Watermark.NONE;
    for (Replica replica : replicas.values()) {
      replica.lostCuts = replica.lostCuts.unite(replica.image.scanDisk());
      replica.hasStartedRecovery |= replica.image.getState().needsBothPeers();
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
      if (!replica.erasedEpochs.isEmpty()) {
        LogImage log = replica.image.getDeltaLog();
        replica.erasedEpochs.replaceAll(
            (sequence, epochs) -> epochs.subtract(log.getCompleteEpochs(sequence)));
        replica.erasedEpochs.values().removeIf(IntervalSet::isEmpty);
        replica.lostCuts = replica.lostCuts.unite(replica.image.computeCuts(replica.erasedEpochs));
      }
      replica.lostCuts = replica.lostCuts.intersect(needed).subtract(replica.image.getStoredCuts());
      IntervalSet held = replica.image.getStoredCuts().unite(replica.lostCuts);
      onTwoDisks = onTwoDisks.unite(onOneDisk.intersect(held));
      onOneDisk = onOneDisk.unite(held);
    }
    // Two lost copies are no copy.
    IntervalSet stored =
        replicas.values().stream()
            .map(replica -> replica.image.getStoredCuts())
            .reduce(IntervalSet.EMPTY, IntervalSet::unite);
    IntervalSet atRisk = restorable.subtract(onTwoDisks.intersect(stored));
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
    return replicas.values().stream()
        .allMatch(
            replica ->
                replica.lostCuts.isEmpty()
                    && isFileDamageRepaired(replica)
                    && replica.image.listLogs().stream().noneMatch(LogImage::isDamaged)
                    && replica.image.getState().watermark().includes(replica.lostWatermark)
                    && !replica.image.getState().needsBothPeers());
  }

  /**
   * A node that has saved a later cut has read its small files and its log's tail. It may not know
   * of a damaged index entry, so both peers must have the earlier cuts.
   */
  private boolean isFileDamageRepaired(Replica replica) {
    Watermark watermark = replica.image.getState().watermark();
    return replica.fileDamageEpoch < 0
        || (watermark.epoch() > replica.fileDamageEpoch
            && isFullyReplicated(
                expected.getRetention().selectRestorable(watermark.savedEpochs())));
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
