package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.catalog.WatermarkReader;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.topology.Topology;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks P1 to P4 against the standbys' durable disk content and the clients' own history. */
final class PromiseChecker {
  private static final int QUORUM = 2;

  /**
   * A standby's disk. A node can lose data just after a peer has counted it, so what it had before
   * still counts as one copy until the node is repaired.
   */
  private static final class Replica {
    DurableImage image;
    IntervalSet lostCuts = IntervalSet.EMPTY;
    Watermark lostWatermark = Watermark.NONE;

    @Override
    public String toString() {
      return "cuts " + image.getHeldCuts();
    }
  }

  final ExpectedBackup expected = new ExpectedBackup();
  final SavedCuts savedCuts;

  /** The cuts whose hold the catalog has confirmed, and whose release nobody has requested. */
  final Set<Long> heldEpochs = new TreeSet<>();

  /** Likewise for leases, which also stop the floor. */
  final Set<Long> leasedEpochs = new TreeSet<>();

  private final Simulation simulation;
  private final ClusterConfig config;
  private final Map<String, Replica> replicas = new LinkedHashMap<>();
  private Watermark saved = Watermark.NONE;
  private Watermark announced = Watermark.NONE;
  private long maxLossWindowNanos;

  PromiseChecker(Simulation simulation, ClusterConfig config) {
    this.simulation = simulation;
    this.config = config;
    savedCuts = new SavedCuts(simulation, expected);
    for (String standby : SimulatedClusters.STANDBYS) {
      Replica replica = new Replica();
      replica.image = createImage(standby);
      replicas.put(standby, replica);
    }
    simulation.addInvariant(this::checkDisks);
  }

  /** Returns the cuts that readers have returned as confirmed by two nodes. */
  Watermark getAnnouncedWatermark() {
    return announced;
  }

  long getAnnouncedEpoch() {
    return announced.epoch();
  }

  /** Returns the newest watermark that any standby has persisted. */
  long getSavedEpoch() {
    return saved.epoch();
  }

  IntervalSet getRestorableCuts() {
    return expected.getRetention().selectRestorable(saved.savedEpochs());
  }

  /** Returns whether all three disks hold every restorable cut up to {@code epoch}. */
  boolean isFullyReplicated(long epoch) {
    return replicas.values().stream()
        .allMatch(
            replica ->
                getRestorableCuts().subtract(replica.image.findRepairedCuts()).findFirstPresent(0)
                    > epoch);
  }

  long getMaxLossWindowNanos() {
    return Math.max(maxLossWindowNanos, savedCuts.computeLossWindowNanos(announced.epoch()));
  }

  void resetMaxLossWindow() {
    maxLossWindowNanos = 0;
  }

  DurableImage getImage(String standby) {
    return replicas.get(standby).image;
  }

  /** Call this when the disk of {@code standby} has been replaced. */
  void recordDiskLoss(String standby) {
    Replica replica = replicas.get(standby);
    replica.lostCuts = replica.lostCuts.unite(replica.image.getHeldCuts());
    replica.lostWatermark = replica.lostWatermark.getMaximum(replica.image.getState().watermark());
    replica.image = createImage(standby);
    checkDisks();
  }

  /** Returns whether every standby has regained what it has lost. */
  boolean areStandbysRepaired() {
    return replicas.values().stream()
        .allMatch(
            replica ->
                replica.lostCuts.isEmpty()
                    && replica.image.listLogs().stream().noneMatch(LogImage::isDamaged)
                    && replica.image.getState().watermark().includes(replica.lostWatermark)
                    && !replica.image.getState().needsBothPeers());
  }

  /** Checks a reading that was requested when {@code earlier} had been announced. */
  void checkReading(WatermarkReader.Reading reading, Watermark earlier, long readerNanos) {
    Watermark watermark = reading.watermark();
    if (!reading.confirmed()
        && watermark.timeline() < saved.timeline()
        && !announced.savedEpochs().contains(watermark.epoch())) {
      // A node that has missed the fence can show a cut that was never announced, and that the
      // promotion has dropped.
      return;
    }
    long lossWindowNanos = savedCuts.computeLossWindowNanos(watermark.epoch());
    reading
        .computeProvenAgeNanos(readerNanos)
        .ifPresent(
            ageNanos ->
                requireTrue(
                    ageNanos >= lossWindowNanos,
                    "P4: the proven age of cut %d is %d ns, but the loss window is %d ns",
                    watermark.epoch(),
                    ageNanos,
                    lossWindowNanos));
    if (reading.confirmed()) {
      requireTrue(
          earlier.savedEpochs().subtract(watermark.savedEpochs()).isEmpty(),
          "P3: the announced cuts went back from %s to %s",
          earlier.savedEpochs(),
          watermark.savedEpochs());
      long copyCount =
          replicas.values().stream()
              .filter(
                  replica ->
                      replica
                          .lostWatermark
                          .getMaximum(replica.image.getState().watermark())
                          .includes(watermark))
              .count();
      requireTrue(
          copyCount >= QUORUM,
          "rule 10: cut %d was announced with its watermark on %d disks",
          watermark.epoch(),
          copyCount);
      requireTrue(
          watermark.savedEpochs().subtract(saved.savedEpochs()).isEmpty(),
          "rule 16: cut %d was announced, but a promotion has dropped it",
          watermark.epoch());
      maxLossWindowNanos = getMaxLossWindowNanos();
      announced = announced.getMaximum(watermark);
    }
  }

  private void checkDisks() {
    try {
      boolean changed = false;
      for (Replica replica : replicas.values()) {
        changed |= replica.image.scanDisk();
      }
      if (changed) {
        checkSavedCuts();
      }
    } catch (IOException e) {
      throw new AssertionError("P1: stored data cannot be restored: " + e.getMessage(), e);
    }
  }

  private void checkSavedCuts() throws IOException {
    IntervalSet previousEpochs = saved.savedEpochs();
    replicas
        .values()
        .forEach(replica -> saved = saved.getMaximum(replica.image.getState().watermark()));
    IntervalSet restorable = getRestorableCuts();
    IntervalSet needed =
        restorable.unite(IntervalSet.ofRange(saved.epoch() + 1, Topology.MAX_EPOCH));
    IntervalSet onOneDisk = IntervalSet.EMPTY;
    IntervalSet onTwoDisks = IntervalSet.EMPTY;
    for (Replica replica : replicas.values()) {
      replica.lostCuts = replica.lostCuts.intersect(needed).subtract(replica.image.getHeldCuts());
      IntervalSet held = replica.image.getHeldCuts().unite(replica.lostCuts);
      onTwoDisks = onTwoDisks.unite(onOneDisk.intersect(held));
      onOneDisk = onOneDisk.unite(held);
    }
    IntervalSet endangered = restorable.subtract(onTwoDisks);
    requireTrue(
        endangered.isEmpty(),
        "P1: cuts %s count as saved, but are not durable on two disks: %s, %s",
        endangered,
        replicas,
        expected.getRetention());
    for (IntervalSet.Range range : saved.savedEpochs().subtract(previousEpochs).listRanges()) {
      for (long epoch = range.first(); epoch <= range.last(); epoch++) {
        savedCuts.addCut(epoch, !saved.savedEpochs().contains(epoch - 1));
      }
    }
    requireTrue(
        announced.savedEpochs().subtract(saved.savedEpochs()).isEmpty(),
        "rule 16: a promotion has dropped announced cut %d",
        announced.epoch());
    requireTrue(
        heldEpochs.stream().allMatch(restorable::contains),
        "rule 14: one of the held cuts %s has expired",
        heldEpochs);
    requireTrue(
        leasedEpochs.stream().allMatch(epoch -> epoch >= expected.getRetention().floorEpoch()),
        "rule 14: the floor has passed one of the leased cuts %s",
        leasedEpochs);
    savedCuts.checkExpiry(expected.getRetention().floorEpoch(), config.getRetention());
  }

  private DurableImage createImage(String standby) {
    return new DurableImage(
        simulation.getHost(standby).getDisk(),
        config.getStandby(standby).dataDirectory(),
        expected);
  }
}
