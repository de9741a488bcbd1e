package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.archive.ArchiveCatalog;
import io.crosscut.archive.ArchiveIntegrityCheck;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One run of the whole system with an archive, under faults of both. It checks rule 33: each cut
 * that is younger than the archive's retention, held or leased, is on the standbys or intact in the
 * archive, unless the standbys have lost it before it was archived.
 */
final class ArchiveRun {
  /** What a run has covered. */
  record Result(
      long cutCount,
      long archiveOnlyHoldCount,
      long deletedObjectCount,
      long stubCount,
      long referenceCount,
      long archiveOnlyLeaseCount,
      long flaggedCutCount,
      boolean hasDestroyedFrame) {}

  private static final Duration ARCHIVE_RETENTION = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_RESEED_COUNT = 10;
  private static final List<FaultType> FAULT_TYPES =
      List.of(
          FaultType.KILL,
          FaultType.KILL_IN_DISK_OPERATION,
          FaultType.PAUSE,
          FaultType.POWER_LOSS,
          FaultType.STANDBY_REGION_POWER_LOSS,
          FaultType.HOST_ISOLATION,
          FaultType.STANDBY_REGION_PARTITION,
          FaultType.WALL_CLOCK_STEP,
          FaultType.STANDBY_DISK_LOSS,
          FaultType.OPERATOR_RESEED,
          FaultType.TOPOLOGY_GROWTH,
          FaultType.SOURCE_MOVE,
          FaultType.PROMOTION);

  /** The seeds take turns: cuts that are lost on the standbys, no loss, and breaks. */
  private static final List<List<FaultType>> LOSS_TYPES =
      List.of(
          List.of(FaultType.ALL_COPIES_DAMAGE),
          List.of(),
          List.of(FaultType.SOURCE_DISK_LOSS, FaultType.BREAK_ACKNOWLEDGEMENT));

  private final Simulation simulation;
  private final SimulatedArchive archive;
  private final SimulatedArchiveStore store;
  private final SimulatedSystem system;
  private final ArchiveIntegrityCheck integrity;
  private final List<FaultType> lossTypes;
  private final List<String> trace = new ArrayList<>();
  private final NavigableMap<Long, Long> savedEpochsByNanos = new TreeMap<>(Map.of(0L, 0L));

  /** From the grant of each hold until the request to release it. */
  private final NavigableSet<Long> heldEpochs = new TreeSet<>();

  /** From the grant of each lease until the request to release it. */
  private final List<Long> leasedEpochs = new ArrayList<>();

  /** Each cut is requested once, so that no grant can arrive after its release. */
  private final Set<Long> requestedEpochs = new HashSet<>();

  private Platform operatorPlatform;
  private DecisionSession decisions;
  private boolean changesHolds = true;
  private final Map<SequenceId, Long> committedStubEpochs = new HashMap<>();
  private long referenceCount;
  private long checkedChangeCount;
  private Retention checkedRetention = Retention.NONE;
  private IntervalSet intactCuts = IntervalSet.EMPTY;
  private IntervalSet everArchivedCuts = IntervalSet.EMPTY;
  private long archiveOnlyLeaseCount;

  private ArchiveRun(long seed, Path directory) throws IOException {
    simulation = new Simulation(seed);
    simulation.getNetwork().setSerializationEnabled(false);
    // The mutants run from seed 1, which therefore evicts most.
    archive = new SimulatedArchive(simulation, directory, ARCHIVE_RETENTION, (seed + 2) % 4 * 0.04);
    store = archive.store;
    integrity = new ArchiveIntegrityCheck(store, store.objects, archive.key);
    lossTypes = LOSS_TYPES.get((int) (seed % LOSS_TYPES.size()));
    system =
        new SimulatedSystem(
            simulation,
            SystemParameters.createBuilder()
                .withRetentionS(1.0)
                .withBlobs(true)
                .withGrowingTopology(true)
                .build(),
            ClusterLayout.createRandom(simulation.getRandom()));
  }

  /** Throws an {@link AssertionError} that lists the faults if a check fails. */
  static Result runSeed(long seed, Path directory) throws IOException {
    ArchiveRun run = new ArchiveRun(seed, directory);
    try {
      return run.runPhases();
    } catch (AssertionError | IOException | RuntimeException e) {
      throw new AssertionError(
          "seed "
              + seed
              + ": "
              + e.getMessage()
              + "\nlast failure of a round: "
              + run.archive.lastFailure
              + "\n"
              + run.getRetention()
              + "\n"
              + String.join("\n", run.trace),
          e);
    } finally {
      run.archive.abandonTasks();
    }
  }

  private Result runPhases() throws IOException {
    RandomGenerator random = simulation.getRandom();
    archive.attachArchivers(system);
    simulation.addInvariant(this::checkRetainedCuts);
    simulation.addInvariant(this::checkStubsAreCommitted);
    OperatorActions operator = new OperatorActions(system);
    system.runUntilReplicated(2, TIMEOUT);
    DiskLossFaults diskLosses = new DiskLossFaults(system);
    system.runUntilReplicated(system.checker.getSavedEpoch() + 4, TIMEOUT);
    system.runUntil(
        "the archive has a cut without any fault",
        () -> !getRetention().listArchivedCuts().isEmpty(),
        Duration.ofSeconds(3));
    simulation
        .getHost(SimulatedSystem.READERS.getFirst())
        .startProcess(
            "holder",
            platform -> {
              operatorPlatform = platform;
              decisions = new DecisionSession(platform, system.getPrimary().config);
              platform.loop().scheduleRepeatedly(MILLISECONDS.toNanos(900), this::changeHold);
              platform.loop().scheduleRepeatedly(MILLISECONDS.toNanos(2100), this::leaseCut);
            });
    FaultInjector injector =
        new FaultInjector(
            system,
            diskLosses,
            operator,
            selectFaultTypes(random),
            Duration.ofMillis(400L << random.nextInt(3)),
            trace);
    store.faultProbability = random.nextDouble(0.02);
    injector.start();
    for (int count = 0; count < 6; count++) {
      store.isDown = random.nextInt(5) == 0;
      simulation.runFor(Duration.ofMillis(random.nextInt(1000, 4000)));
      system.listDivergedSources().forEach(operator::reseedSource);
    }
    injector.stop();
    store.isDown = false;
    store.faultProbability = 0;
    changesHolds = false;
    long epoch = system.checker.getSavedEpoch();
    BooleanSupplier hasConverged =
        () ->
            getRetention().listArchivedCuts().getLast() > epoch
                && getRetention().getPolicy().archive().alert().isEmpty()
                && listFlaggedCuts(integrity.getFlags())
                    .equals(listFlaggedCuts(readStandbyFlags()));
    for (int count = 0; !hasConverged.getAsBoolean(); count++) {
      requireTrue(count < MAX_RESEED_COUNT, "convergence: a source stays diverged");
      system.runUntil(
          "the archive has a new cut, the standbys' flags, and no alert",
          () -> hasConverged.getAsBoolean() || !system.listDivergedSources().isEmpty(),
          TIMEOUT);
      if (!hasConverged.getAsBoolean()) {
        system.listDivergedSources().forEach(operator::reseedSource);
        simulation.runFor(Duration.ofSeconds(1));
      }
    }
    return new Result(
        restoreFromArchive(),
        getRetention().getPolicy().archive().heldEpochs().size(),
        store.deletedPackObjectCount,
        system.checker.expected.stubs.size(),
        referenceCount,
        archiveOnlyLeaseCount,
        listFlaggedCuts(integrity.getFlags()).countValues(),
        system.lostCopies.hasDestroyedFrame());
  }

  /** A mutant names its faults in {@code simulation.faults}, so that an early seed catches it. */
  private List<FaultType> selectFaultTypes(RandomGenerator random) {
    String names = System.getProperty("simulation.faults", "");
    return names.isEmpty()
        ? Stream.concat(
                Stream.concat(Stream.of(FaultType.KILL), lossTypes.stream()),
                FAULT_TYPES.stream().filter(_ -> random.nextInt(3) == 0))
            .toList()
        : Stream.of(names.split(",", -1)).map(FaultType::valueOf).toList();
  }

  private Retention getRetention() {
    return system.checker.expected.getRetention();
  }

  /** Releases a hold, or requests one for any announced cut, which may be archived or expired. */
  private void changeHold() {
    if (!changesHolds) {
      return;
    }
    RandomGenerator random = operatorPlatform.random();
    if (!heldEpochs.isEmpty() && random.nextInt(4) == 0) {
      long epoch = heldEpochs.pollFirst();
      system.checker.breaks.releasedEpochs.add(epoch);
      var _ = decisions.releaseHold(epoch, null);
    } else {
      long epoch = Math.max(1, system.checker.getAnnouncedEpoch() - random.nextInt(70));
      if (requestedEpochs.add(epoch)) {
        var _ = decisions.holdCut(epoch).thenRun(() -> heldEpochs.add(epoch));
      }
    }
  }

  /** Leases any announced cut for up to 2 s, which can outlast the archive's retention of it. */
  private void leaseCut() {
    RandomGenerator random = operatorPlatform.random();
    long epoch = Math.max(1, system.checker.getAnnouncedEpoch() - random.nextInt(30, 55));
    long durationNanos = MILLISECONDS.toNanos(random.nextInt(2000));
    if (changesHolds) {
      var _ =
          decisions
              .acquireLease(epoch, "simulation")
              .thenAccept(
                  lease -> {
                    leasedEpochs.add(epoch);
                    archiveOnlyLeaseCount += getRetention().isOnStandbys(epoch) ? 0 : 1;
                    operatorPlatform
                        .loop()
                        .schedule(
                            durationNanos,
                            () -> {
                              leasedEpochs.remove((Object) epoch);
                              var _ = lease.releaseLease();
                            });
                  });
    }
  }

  private CutFlags readStandbyFlags() {
    return system.getLatestReading().createFlags(system.checker.expected.getTopology());
  }

  /** Returns the archive's cuts that {@code flags} flag. */
  private IntervalSet listFlaggedCuts(CutFlags flags) {
    return intactCuts.listRanges().stream()
        .flatMapToLong(range -> LongStream.rangeClosed(range.first(), range.last()))
        .filter(epoch -> !flags.listBreaks(epoch).isEmpty())
        .mapToObj(epoch -> IntervalSet.ofRange(epoch, epoch))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  private void checkRetainedCuts() {
    if (system.checker.getSavedEpoch() > savedEpochsByNanos.lastEntry().getValue()) {
      savedEpochsByNanos.put(simulation.getNowNanos(), system.checker.getSavedEpoch());
    }
    if (store.changeCount == checkedChangeCount && getRetention().equals(checkedRetention)) {
      return;
    }
    if (store.changeCount != checkedChangeCount) {
      try {
        intactCuts = integrity.verifyCuts();
      } catch (IOException e) {
        throw new AssertionError("rule 33: the archive's index refers to a bad object: " + e, e);
      }
      everArchivedCuts = everArchivedCuts.unite(intactCuts);
    }
    checkedChangeCount = store.changeCount;
    checkedRetention = getRetention();
    IntervalSet missingCuts =
        listExpectedCuts()
            .subtract(
                checkedRetention.selectRestorable(
                    system.checker.getAnnouncedWatermark().savedEpochs()))
            .subtract(intactCuts)
            .subtract(system.lostCopies.listDependentCuts().subtract(everArchivedCuts));
    requireTrue(
        missingCuts.isEmpty(),
        "rule 33: cuts %s are neither on the standbys nor in the archive",
        missingCuts);
  }

  private void checkStubsAreCommitted() {
    getRetention()
        .listStubs()
        .forEach(stub -> committedStubEpochs.merge(stub.getDeltas(), stub.baseEpoch(), Math::max));
    for (SequenceId stub : system.checker.expected.stubs) {
      requireTrue(
          stub.baseEpoch() <= committedStubEpochs.getOrDefault(stub.getDeltas(), 0L),
          "rule 33: a standby has the stub %s before the catalog has committed it",
          stub);
    }
  }

  private IntervalSet listExpectedCuts() {
    long expiredEpoch =
        savedEpochsByNanos
            .floorEntry(Math.max(0, simulation.getNowNanos() - ARCHIVE_RETENTION.toNanos()))
            .getValue();
    IntervalSet epochs = IntervalSet.ofRange(expiredEpoch + 1, Topology.MAX_EPOCH);
    // The operator also releases the holds on lost cuts.
    heldEpochs.removeAll(system.checker.breaks.releasedEpochs);
    for (long epoch : Stream.concat(heldEpochs.stream(), leasedEpochs.stream()).toList()) {
      epochs = epochs.add(epoch);
    }
    return epochs.intersect(system.checker.getAnnouncedWatermark().savedEpochs());
  }

  /** Checks all data of every cut against the model, with the archive and its key alone. */
  private long restoreFromArchive() throws IOException {
    for (Map.Entry<String, byte[]> object : store.objects.entrySet()) {
      Path file = archive.config.directory().resolve(object.getKey());
      Files.createDirectories(file.getParent());
      Files.write(file, object.getValue());
    }
    Set<String> checkedNames = new HashSet<>();
    try (ArchiveCatalog catalog = new ArchiveCatalog(archive.config);
        DeltaClient client = catalog.openDeltaClient()) {
      IntervalSet cuts = catalog.readRestorableCuts().getRestorableEpochs();
      requireTrue(
          listFlaggedCuts(catalog.readRestorableCuts().flags())
              .equals(listFlaggedCuts(readStandbyFlags())),
          "rule 21: the archive alone shows other flags than the standbys");
      requireTrue(
          catalog.listCuts(cuts).size() == cuts.countValues(),
          "rule 33: the archive does not list all of %s",
          cuts);
      for (long epoch = cuts.findFirstPresent(0);
          epoch <= cuts.getLast();
          epoch = cuts.findFirstPresent(epoch + 1)) {
        for (RestorePlan.SourcePlan source : catalog.planRestore(epoch).sources()) {
          checkRanges(client.getReader(), source.ranges(), checkedNames);
        }
      }
      Topology topology = catalog.readHistory().topology();
      IntervalSet standbyCuts = system.checker.getRestorableCuts();
      for (SequenceId stub : system.checker.expected.stubs) {
        if (!topology.getEpochsOf(stub.getDeltas()).intersect(standbyCuts).isEmpty()) {
          List<DeltaRange> ranges =
              client.getReader().resolveStub(stub).stream().map(DeltaRange::fromLayer).toList();
          requireTrue(
              checkRanges(client.getReader(), ranges, checkedNames) == stub.baseEpoch(),
              "rule 33: the stub %s stands for another state",
              stub);
        }
      }
      return cuts.countValues();
    }
  }

  /** Checks that {@code ranges} lead from the empty state to the returned epoch without a gap. */
  private long checkRanges(DeltaReader reader, List<DeltaRange> ranges, Set<String> checkedNames)
      throws IOException {
    SequenceId first = ranges.getFirst().sequence();
    long epoch =
        first.isBase() && !first.isIncremental() ? first.baseEpoch() : first.generation() - 1;
    for (DeltaRange range : ranges) {
      SequenceId id = range.sequence();
      long firstEpoch = id.isBase() ? id.firstEpoch() : range.first();
      requireTrue(
          !id.isStub() && (firstEpoch == 0 ? id.equals(first) : firstEpoch == epoch + 1),
          "rule 33: the archive's layers have a gap before %s",
          range);
      epoch = id.isBase() ? id.baseEpoch() : range.last();
      referenceCount += id.isBase() || range.equals(ranges.getLast()) ? 0 : 1;
      checkRange(reader, range, checkedNames);
    }
    return epoch;
  }

  private void checkRange(DeltaReader reader, DeltaRange range, Set<String> checkedNames)
      throws IOException {
    List<StoredDelta> deltas = new ArrayList<>();
    for (long number = range.first(); number <= range.last(); number++) {
      if (checkedNames.add(range.sequence() + "/" + number)) {
        deltas.add(readDelta(reader, range.sequence(), number));
      }
    }
    if (!range.sequence().isBase()) {
      for (StoredDelta delta : deltas) {
        system.checker.expected.checkDelta(range.sequence(), delta);
      }
    } else if (!deltas.isEmpty()) {
      system.checker.expected.checkBase(range.sequence(), deltas);
    }
  }

  private static StoredDelta readDelta(DeltaReader reader, SequenceId sequence, long number)
      throws IOException {
    DeltaManifest manifest = reader.readDeltas(sequence, number, number).getFirst().manifest();
    List<Frame> frames = new ArrayList<>();
    for (Map.Entry<FrameSetId, Integer> set : manifest.listFrameCounts().entrySet()) {
      boolean isArchived =
          set.getKey().kind() == FrameSetId.Kind.BLOB
              || set.getKey().kind() == FrameSetId.Kind.RECORDS;
      for (int index = 0; isArchived && index < set.getValue(); index++) {
        frames.addAll(reader.readFrames(new ReadFrames(sequence, number, set.getKey(), index, 1)));
      }
    }
    return new StoredDelta(manifest, frames);
  }
}
