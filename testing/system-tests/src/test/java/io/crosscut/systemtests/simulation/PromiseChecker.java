package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Checks P1 to P4 against the standbys' durable disk content and the clients' own history. */
final class PromiseChecker {
  private static final long DISK_USE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  final ExpectedBackup expected = new ExpectedBackup();
  final BreakChecker breaks;
  final FlagOracle flags;
  final SavedCuts savedCuts;

  final Map<Integer, List<StandbyConfig>> standbysByGroup = new TreeMap<>();

  /** The cuts whose hold the catalog has confirmed, and whose release nobody has requested. */
  final Set<Long> heldEpochs = new TreeSet<>();

  /** Likewise for leases, which also stop the floor. */
  final Set<Long> leasedEpochs = new TreeSet<>();

  /**
   * Lost cuts whose remains may be deleted. They need a frame which the faults have destroyed on
   * every disk.
   */
  IntervalSet destroyedCuts = IntervalSet.EMPTY;

  /** The lost cuts that an operator has told a promotion to omit. */
  IntervalSet droppedCuts = IntervalSet.EMPTY;

  /** The wait for any earlier write can be the first report of its loss. */
  boolean waitsForOldTokens = true;

  private final Simulation simulation;

  private final NavigableMap<Integer, GroupImage> groups = new TreeMap<>();
  private final Set<GroupImage> changedGroups = new LinkedHashSet<>();
  private Watermark saved = Watermark.NONE;
  private Watermark announced = Watermark.NONE;
  private long maxLossWindowNanos;
  private Duration minRetention;

  PromiseChecker(Simulation simulation, ClusterConfig config) {
    this.simulation = simulation;
    minRetention = config.getRetention();
    flags = new FlagOracle(expected);
    breaks = new BreakChecker(expected, flags);
    savedCuts = new SavedCuts(simulation, expected, flags);
    StandbyConfig.indexByGroup(config.standbys()).values().forEach(this::addGroup);
    observeDiskUse();
    simulation.addInvariant(this::checkDisks);
  }

  /** Follows the disks of {@code standbys}, which form a group. */
  void addGroup(List<StandbyConfig> standbys) {
    GroupImage group = new GroupImage(simulation, standbys, expected);
    groups.put(standbys.getFirst().getGroup(), group);
    standbysByGroup.put(standbys.getFirst().getGroup(), standbys);
    standbys.forEach(
        standby ->
            simulation
                .getHost(standby.name())
                .getDisk()
                .setSyncListener(() -> changedGroups.add(group)));
  }

  /** Call this when an operator asks to lower the retention. An edited file allows nothing. */
  void allowRetention(Duration retention) {
    minRetention = retention.compareTo(minRetention) < 0 ? retention : minRetention;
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

  /** Returns whether every disk has its share of every restorable cut up to {@code epoch}. */
  boolean isFullyReplicated(long epoch) {
    IntervalSet cuts = getRestorableCuts().intersect(IntervalSet.ofRange(0, epoch));
    return groups.values().stream().allMatch(group -> group.isFullyReplicated(cuts));
  }

  long getMaxLossWindowNanos() {
    return Math.max(maxLossWindowNanos, savedCuts.computeLossWindowNanos(announced.epoch()));
  }

  void resetMaxLossWindow() {
    maxLossWindowNanos = 0;
  }

  DurableImage getImage(String standby) {
    return getGroupOf(standby).getImage(standby);
  }

  GroupImage getGroupOf(String standby) {
    return groups.get(
        groups.keySet().stream()
            .filter(group -> ClusterLayout.listStandbys(group).contains(standby))
            .findFirst()
            .orElseThrow());
  }

  /** Call this when the disk of {@code standby} has been replaced. */
  void recordDiskLoss(String standby) {
    getGroupOf(standby).recordDiskLoss(standby);
    changedGroups.add(getGroupOf(standby));
    checkDisks();
  }

  /** Call this when a fault has erased the end of a log segment of {@code standby}. */
  void recordErasedRange(String standby) {
    getGroupOf(standby).recordErasedRange(standby);
    changedGroups.add(getGroupOf(standby));
    checkDisks();
  }

  /** Returns the timeline of the saved cuts, which changes when a promotion takes effect. */
  int getSavedTimeline() {
    return saved.timeline();
  }

  /**
   * Checks a reading that was requested when {@code earlier} had been announced.
   *
   * @param earlierTimeline {@link #getSavedTimeline} at that time
   */
  void checkReading(
      WatermarkReader.Reading reading, Watermark earlier, int earlierTimeline, long readerNanos) {
    Watermark watermark = reading.watermark();
    if (!reading.confirmed()
        && watermark.timeline() < saved.timeline()
        && !announced.savedEpochs().contains(watermark.epoch())) {
      // A node that has missed the fence can show a cut that was never announced, and that the
      // promotion has dropped.
      requireTrue(
          reading.findAnnouncedEpoch() == 0
              || saved.savedEpochs().contains(reading.findAnnouncedEpoch()),
          "rule 16: cut %d is offered as the latest, but a promotion has dropped it",
          reading.findAnnouncedEpoch());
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
          earlier.savedEpochs().subtract(droppedCuts).subtract(watermark.savedEpochs()).isEmpty(),
          "P3: the announced cuts went back from %s to %s",
          earlier.savedEpochs(),
          watermark.savedEpochs());
      groups.get(ClusterConfig.CATALOG_GROUP).checkWatermarkIsOnTwoDisks(watermark);
      // A reply from before a promotion can arrive after it, with the cuts whose loss it accepts.
      IntervalSet allowedCuts =
          earlierTimeline < saved.timeline() && watermark.timeline() < saved.timeline()
              ? saved.savedEpochs().unite(droppedCuts)
              : saved.savedEpochs();
      requireTrue(
          watermark.savedEpochs().subtract(allowedCuts).isEmpty(),
          "rule 16: cut %d was announced, but a promotion has dropped it",
          watermark.epoch());
      savedCuts.untrackedCuts.checkWatermark(watermark);
      maxLossWindowNanos = getMaxLossWindowNanos();
      announced = announced.getMaximum(watermark);
    }
  }

  private void checkDisks() {
    try {
      if (!changedGroups.isEmpty()) {
        checkSavedCuts();
      }
    } catch (IOException e) {
      throw new AssertionError("P1: stored data cannot be restored: " + e.getMessage(), e);
    }
  }

  private void checkSavedCuts() throws IOException {
    IntervalSet previousEpochs = saved.savedEpochs();
    IntervalSet previousRestorable = getRestorableCuts();
    Topology previousTopology = expected.getTopology();
    for (GroupImage group : changedGroups) {
      saved = saved.getMaximum(group.scanDisks());
    }
    expected.acceptWatermark(saved);
    if (!expected.getTopology().equals(previousTopology)) {
      recordFullGroups();
    }
    IntervalSet restorable = getRestorableCuts();
    if (!restorable.equals(previousRestorable)
        || !expected.getTopology().equals(previousTopology)) {
      changedGroups.addAll(groups.values());
    }
    IntervalSet durable = restorable.subtract(destroyedCuts);
    changedGroups.forEach(group -> group.checkDurability(durable, saved.epoch()));
    changedGroups.clear();
    for (IntervalSet.Range range : saved.savedEpochs().subtract(previousEpochs).listRanges()) {
      for (long epoch = range.first(); epoch <= range.last(); epoch++) {
        savedCuts.addCut(epoch, !saved.savedEpochs().contains(epoch - 1));
      }
    }
    requireTrue(
        announced.savedEpochs().subtract(droppedCuts).subtract(saved.savedEpochs()).isEmpty(),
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
    savedCuts.checkExpiry(expected.getRetention().floorEpoch(), minRetention);
    savedCuts.untrackedCuts.checkWatermark(saved);
    flags.checkStoredFlags();
    breaks.checkClosedCutIsRestorable(saved.savedEpochs());
  }

  private void observeDiskUse() {
    simulation.schedule(DISK_USE_INTERVAL_NANOS, this::observeDiskUse);
    try {
      recordFullGroups();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A full group justifies one reseed of each source that it stores. */
  private void recordFullGroups() throws IOException {
    for (Map.Entry<Integer, GroupImage> group : groups.entrySet()) {
      if (group.getValue().isFullAfterExpiry()) {
        expected.listStoredSources(group.getKey()).forEach(ExpectedSource::recordFullGroup);
      }
    }
  }
}
