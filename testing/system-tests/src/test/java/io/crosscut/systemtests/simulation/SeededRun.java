package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * One run of the whole system: a start without faults, a fault phase, and a phase that must
 * converge.
 */
final class SeededRun {
  /** What a run has covered. Equal seeds give equal results. */
  record Result(
      long eventCount,
      long simulatedMs,
      long cutCount,
      long writeCount,
      int faultCount,
      long convergenceMs,
      long divergedSourceCount,
      boolean promoted,
      long seededGenerationCount,
      long moveCount,
      int compactedBaseCount,
      int incrementalLayerCount,
      int multipartBaseCount) {}

  private static final long SERIALIZING_SEED_INTERVAL = 10;
  private static final long LONG_RUN_SEED_INTERVAL = 500;
  private static final long EXPIRY_CHECK_SEED_INTERVAL = 4;
  private static final int LONG_RUN_MS = 80_000;
  private static final long SNAPSHOT_EPOCH = 2;
  private static final Duration DELAY_AFTER_SNAPSHOT = Duration.ofMillis(300);
  private static final double[] PREEMPTION_PROBABILITIES = {0, 0.005, 0.02, 0.06};
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);
  private static final Duration LATE_EVIDENCE_TIME = Duration.ofSeconds(6);
  private static final long FRESH_AGE_NANOS = SECONDS.toNanos(1);

  /** The reserve file, which {@code disk_limit_bytes} does not include. */
  private static final long UNCOUNTED_DISK_BYTES = 128 << 10;

  private static final Duration CAPACITY_INTERVAL = Duration.ofMillis(50);

  private final long seed;
  private final Simulation simulation;
  private final SystemParameters parameters;
  private final ClusterLayout initialLayout;
  private final SimulatedSystem system;
  private final OperatorActions operator;

  private final List<String> trace = new ArrayList<>();

  private DiskLossFaults diskLosses;

  private SeededRun(long seed) {
    this.seed = seed;
    simulation = new Simulation(seed);
    parameters =
        SystemParameters.createRandom(
            simulation.getRandom(),
            isLongRun() ? 10 : simulation.getRandom().nextInt(8) == 0 ? 30 : 100);
    simulation.getNetwork().setSerializationEnabled(seed % SERIALIZING_SEED_INTERVAL == 0);
    initialLayout = ClusterLayout.createRandom(simulation.getRandom());
    system = new SimulatedSystem(simulation, parameters, initialLayout);
    operator = new OperatorActions(system);
    if (parameters.diskLimitBytes() != null) {
      limitStandbyCapacity();
    }
  }

  /** Repeats, because groups are added, and the end of a fault removes a disk's capacity. */
  private void limitStandbyCapacity() {
    for (String name : system.getLayout().listStandbys()) {
      simulation
          .getHost(name)
          .getDisk()
          .lowerCapacityBytes(parameters.diskLimitBytes() + UNCOUNTED_DISK_BYTES);
    }
    simulation.schedule(CAPACITY_INTERVAL.toNanos(), this::limitStandbyCapacity);
  }

  /**
   * Runs {@code seed}, and throws an {@link AssertionError} that lists its faults if a check fails.
   *
   * @param faultTypes empty for a random subset
   */
  static Result runSeed(long seed, List<FaultType> faultTypes) {
    return new SeededRun(seed).runPhases(faultTypes);
  }

  /** A long run has enough epochs for Raft snapshots, store checkpoints and journal trimming. */
  private boolean isLongRun() {
    return seed % LONG_RUN_SEED_INTERVAL == LONG_RUN_SEED_INTERVAL - 1;
  }

  private Result runPhases(List<FaultType> faultTypes) {
    PrimaryRegion firstRegion = system.getPrimary();
    try {
      injectFaults(faultTypes.isEmpty() ? selectFaultTypes() : faultTypes);
      long convergenceMs = awaitConvergence().toMillis();
      repairDamage();
      if (system.lostCopies.hasDestroyedFrame()) {
        // The verification may have been the first to read the frame.
        convergenceMs = Math.max(convergenceMs, awaitConvergence().toMillis());
        simulation.runFor(OBSERVATION_TIME);
      }
      long lastEpoch = system.checker.getSavedEpoch();
      system.runUntilReplicated(lastEpoch, TIMEOUT);
      RestoreCheck.checkAllStandbys(system, lastEpoch);
      if (parameters.retentionS() != null
          && (seed % EXPIRY_CHECK_SEED_INTERVAL == 0 || operator.findPromotion().isPresent())) {
        system.runUntilFreed(lastEpoch, TIMEOUT);
      }
      if (!system.lostCopies.hasDestroyedFrame()) {
        LayerCheck.runUntilLayersAreEqual(system, TIMEOUT);
      }
      system.runUntil(
          "an alert flags the untracked writes that depend on lost ones",
          system.checker.flags::areLateFlagsStored,
          TIMEOUT);
      system
          .getPrimary()
          .sources
          .forEach(source -> source.checkLostDiskHasAlert(system.checker.expected.getTopology()));
      operator.findPromotion().ifPresent(this::awaitLateEvidence);
      operator
          .findPromotion()
          .filter(Promotion::sealed)
          .ifPresent(
              promotion -> {
                system.runUntil(
                    "the old primary refuses writes", firstRegion::refusesWrites, OBSERVATION_TIME);
                system.checker.savedCuts.checkCutIsLossless(promotion.finalWatermark().epoch());
              });
      if (operator.findPromotion().isPresent()) {
        // Each further write to an old disk of the ended timeline would be a new loss.
        firstRegion.stopClients();
      }
      checkBreakDecisions();
      return new Result(
          simulation.getScheduledEventCount(),
          NANOSECONDS.toMillis(simulation.getNowNanos()),
          system.checker.savedCuts.getCutCount(),
          system.getPrimary().sources.stream()
              .mapToLong(source -> source.getLineage().writes.size())
              .sum(),
          trace.size(),
          convergenceMs,
          system.checker.expected.getSources().stream().filter(ExpectedSource::isBroken).count(),
          operator.findPromotion().isPresent(),
          system.checker.expected.getTopology().sources().stream()
              .mapToLong(source -> source.generations().size() - 1)
              .sum(),
          system.checker.expected.getTopology().sources().stream()
              .mapToLong(source -> source.placement().assignments().size() - 1)
              .sum(),
          system.checker.expected.getCompactedBaseCount(),
          system.checker.expected.getIncrementalLayerCount(),
          system.checker.expected.getMultipartBaseCount());
    } catch (AssertionError | IOException | RuntimeException e) {
      String message = String.valueOf(e.getMessage());
      throw new AssertionError(
          (message.startsWith("seed ") ? "" : "seed " + seed + ": ")
              + message
              + "\n"
              + parameters
              + " "
              + initialLayout
              + "\n"
              + String.join("\n", trace),
          e);
    }
  }

  /** Most runs with several groups move sources. */
  private List<FaultType> selectFaultTypes() {
    List<FaultType> types = new ArrayList<>(FaultType.selectTypes(simulation.getRandom()));
    if (initialLayout.groupCount() > 1) {
      types.addAll(Collections.nCopies(simulation.getRandom().nextInt(4), FaultType.SOURCE_MOVE));
    }
    return types;
  }

  private void injectFaults(List<FaultType> faultTypes) {
    RandomGenerator random = simulation.getRandom();
    system.runUntilReplicated(SNAPSHOT_EPOCH, TIMEOUT);
    diskLosses = new DiskLossFaults(system);
    simulation.runFor(DELAY_AFTER_SNAPSHOT);
    system.runUntilReplicated(system.checker.getSavedEpoch() + 1, TIMEOUT);
    FaultInjector injector =
        new FaultInjector(
            system,
            diskLosses,
            operator,
            faultTypes,
            Duration.ofMillis((isLongRun() ? 1600L : 200L) << random.nextInt(4)),
            trace);
    simulation.setPreemptionProbability(
        PREEMPTION_PROBABILITIES[random.nextInt(PREEMPTION_PROBABILITIES.length)]);
    system.lostCopies.checkReportsRepeatedly();
    injector.start();
    simulation.runFor(Duration.ofMillis(isLongRun() ? LONG_RUN_MS : random.nextInt(2000, 8000)));
    if (operator.findPromotion().isPresent()) {
      simulation.runFor(Duration.ofMillis(random.nextInt(3000)));
    }
    injector.stop();
    simulation.setPreemptionProbability(0);
  }

  /**
   * Returns the time from the end of the faults to a fresh cut. The operator reseeds a source only
   * after it has been reported as diverged for {@link #OBSERVATION_TIME}, which does not count.
   */
  private Duration awaitConvergence() {
    long healedAtNanos = simulation.getNowNanos();
    Duration elapsed = Duration.ZERO;
    while (true) {
      long startNanos = simulation.getNowNanos();
      system.runUntil(
          "an announced cut has every write from before the last fault ended, and is proven to be"
              + " fresh",
          () ->
              system.listDivergedSources().isEmpty()
                  ? operator.isIdle() && hasConverged(healedAtNanos)
                  : !operator.getOperator().isChangingTopology(),
          TIMEOUT.minus(elapsed));
      elapsed = elapsed.plusNanos(simulation.getNowNanos() - startNanos);
      if (system.listDivergedSources().isEmpty()) {
        return elapsed;
      }
      simulation.runFor(OBSERVATION_TIME);
      system.listDivergedSources().forEach(operator::reseedSource);
    }
  }

  private boolean hasConverged(long healedAtNanos) {
    long epoch = system.checker.getAnnouncedEpoch();
    Map<ExpectedSource, Lineage.Prefix> content = system.checker.savedCuts.getContent(epoch);
    return system.getPrimary().sources.stream()
            .allMatch(
                source ->
                    content.containsKey(source)
                        && (!system.isInTopology(source)
                            || system.getPrimary().getService(source.name).isEpochEnforced(epoch))
                        && content.get(source).lineage().lastEpoch == Long.MAX_VALUE)
        && system.checker.expected.getTopology().listCurrentSources().stream()
            .allMatch(
                source ->
                    source.state() == SourceHistory.State.ACTIVE
                        && source.generations().getLast().firstEpoch() <= epoch
                        && !source.placement().isMoving()
                        && source.placement().assignments().getLast().firstEpoch() <= epoch)
        && system.checker.savedCuts.computeLossWindowNanos(epoch)
            < simulation.getNowNanos() - healedAtNanos
        && !diskLosses.hasRunningCopy()
        && !system.getPrimary().hasSealedService()
        && hasThreeWorkingCoordinators()
        && isLatestReadingFresh();
  }

  /** Evidence that the fence has preceded flags the cuts, unless the final one has expired. */
  private void awaitLateEvidence(Promotion promotion) {
    diskLosses.startUnreportedAgents();
    system.runUntil(
        "readers flag the unclosed cuts of the ended timeline",
        () ->
            !system.checker.getRestorableCuts().contains(promotion.finalWatermark().epoch())
                || system.checker.flags.areLateFlagsPresent(readFlags()),
        TIMEOUT);
  }

  /** At last, the operator acknowledges the breaks and alerts, as the command does. */
  private void checkBreakDecisions() {
    if (readFlags().equals(CutFlags.NONE)) {
      return;
    }
    system.checker.waitsForOldTokens = false;
    // The clients present their last proofs, and the agents of an ended timeline their last tails.
    simulation.runFor(operator.findPromotion().isPresent() ? LATE_EVIDENCE_TIME : OBSERVATION_TIME);
    system.runUntil(
        "an announced cut follows every break and alert",
        () ->
            LongStream.concat(
                    readFlags().listUnacknowledged().stream()
                        .mapToLong(CutFlags.Flag::lastBrokenEpoch),
                    readFlags().listUnacknowledgedAlerts().stream()
                        .mapToLong(LossAlert::reportEpoch))
                .allMatch(epoch -> epoch < system.checker.getAnnouncedEpoch()),
        TIMEOUT);
    BreakChecker breaks = system.checker.breaks;
    long epoch = system.checker.getAnnouncedEpoch();
    operator.acknowledgeBreaks();
    simulation.runFor(OBSERVATION_TIME);
    system.runUntil(
        "the breaks are acknowledged, and their last closed cuts are held",
        () ->
            system.checker.flags.confirmedAcknowledgements.contains(epoch)
                && system.checker.getAnnouncedEpoch() > epoch
                && readFlags().listUnacknowledged().isEmpty()
                && breaks.hasConverged(system.checker.getAnnouncedWatermark().savedEpochs()),
        TIMEOUT);
    system.checker.flags.checkFinalFlags(readFlags(), epoch);
    breaks.checkFlags(system.checker.getAnnouncedWatermark().savedEpochs());
  }

  private CutFlags readFlags() {
    return system.getLatestReading().createFlags(system.checker.expected.getTopology());
  }

  /** A verification during the faults may not have reached the damaged node. */
  private void repairDamage() {
    if (trace.stream().anyMatch(line -> line.contains("_DAMAGE"))) {
      if (system.getLayout().listStandbys().stream()
          .map(system.checker::getGroupOf)
          .anyMatch(GroupImage::hasErasedDeltas)) {
        verifyStandbys();
      }
      // A verification reads only complete deltas, and the damaged frame's may still lack others.
      system.runUntilReplicated(system.checker.getSavedEpoch(), TIMEOUT);
      verifyStandbys();
    }
  }

  private void verifyStandbys() {
    awaitPendingWrites();
    Set<String> unverifiedStandbys = new HashSet<>(system.getLayout().listStandbys());
    for (String standby : system.getLayout().listStandbys()) {
      operator
          .getOperator()
          .awaitVerification(
              standby,
              new Verify(simulation.getRandom().nextLong()),
              () -> unverifiedStandbys.remove(standby));
    }
    system.runUntil("every standby has verified its store", unverifiedStandbys::isEmpty, TIMEOUT);
    simulation.runFor(OBSERVATION_TIME);
  }

  /**
   * The checker sees a write at the start of its syncs, and a verification only after their end.
   */
  private void awaitPendingWrites() {
    long nowNanos = simulation.getNowNanos();
    system.runUntil(
        "the standbys' durableState include the writes that the checker has seen",
        () ->
            system.getLayout().listStandbys().stream()
                .noneMatch(
                    name -> system.getNode(name).getProcess().hasPendingTaskStartedBy(nowNanos)),
        TIMEOUT);
  }

  private boolean hasThreeWorkingCoordinators() {
    return system.getPrimary().coordinators.values().stream()
        .map(Coordinator::createReport)
        .allMatch(
            report ->
                !report.state().equals("recovering")
                    && report.openEpoch() > system.checker.getSavedEpoch());
  }

  private boolean isLatestReadingFresh() {
    WatermarkReader.Reading reading = system.getLatestReading();
    return reading.confirmed()
        && reading.reports().stream()
            .allMatch(
                report ->
                    report.provenAgeNanos() != null && report.provenAgeNanos() < FRESH_AGE_NANOS);
  }
}
