package io.crosscut.systemtests.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.catalog.WatermarkReader;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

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
      boolean diverged,
      boolean promoted,
      long seededGenerationCount,
      int compactedBaseCount) {}

  private static final long SERIALIZING_SEED_INTERVAL = 10;
  private static final long LONG_RUN_SEED_INTERVAL = 500;
  private static final int LONG_RUN_MS = 80_000;
  private static final long SNAPSHOT_EPOCH = 2;
  private static final Duration DELAY_AFTER_SNAPSHOT = Duration.ofMillis(300);
  private static final double[] PREEMPTION_PROBABILITIES = {0, 0.005, 0.02, 0.06};
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(1);
  private static final long FRESH_AGE_NANOS = SECONDS.toNanos(1);

  private final long seed;
  private final Simulation simulation;
  private final SystemParameters parameters;
  private final SimulatedSystem system;
  private final OperatorActions operator;
  private long convergenceMs;
  private final List<String> trace = new ArrayList<>();

  private SeededRun(long seed) {
    this.seed = seed;
    simulation = new Simulation(seed);
    parameters =
        SystemParameters.createRandom(
            simulation.getRandom(),
            isLongRun() ? 10 : simulation.getRandom().nextInt(8) == 0 ? 30 : 100);
    simulation.getNetwork().setSerializationEnabled(seed % SERIALIZING_SEED_INTERVAL == 0);
    system = new SimulatedSystem(simulation, parameters);
    operator = new OperatorActions(system);
  }

  /**
   * Runs {@code seed}, and throws an {@link AssertionError} that lists its faults if a check fails.
   */
  static Result runSeed(long seed) {
    return new SeededRun(seed).runPhases();
  }

  /** A long run has enough epochs for Raft snapshots, store checkpoints and journal trimming. */
  private boolean isLongRun() {
    return seed % LONG_RUN_SEED_INTERVAL == LONG_RUN_SEED_INTERVAL - 1;
  }

  private Result runPhases() {
    try {
      injectFaults();
      if (system.promoting) {
        system.startPromotedPrimary(operator.awaitPromotions(TIMEOUT));
      } else {
        system.findBrokenSource().ifPresent(this::reseedBrokenSource);
        system.runUntil(
            "the operator's requests have finished", operator.getOperator()::isIdle, TIMEOUT);
      }
      awaitFreshCut();
      system.checker.savedCuts.checkBreakIsFlagged();
      repairDamage();
      long lastEpoch = system.checker.getSavedEpoch();
      system.runUntilReplicated(lastEpoch, TIMEOUT);
      RestoreCheck.checkAllStandbys(system, lastEpoch);
      return new Result(
          simulation.getScheduledEventCount(),
          NANOSECONDS.toMillis(simulation.getNowNanos()),
          lastEpoch,
          system.getPrimary().sources.stream()
              .mapToLong(source -> source.getLineage().writes.size())
              .sum(),
          trace.size(),
          convergenceMs,
          system.findBrokenSource().isPresent(),
          system.promoting,
          system.checker.expected.getTopology().sources().stream()
              .mapToLong(source -> source.generations().size() - 1)
              .sum(),
          system.checker.expected.getCompactedBaseCount());
    } catch (AssertionError | IOException | RuntimeException e) {
      String message = String.valueOf(e.getMessage());
      throw new AssertionError(
          (message.startsWith("seed ") ? "" : "seed " + seed + ": ")
              + message
              + "\n"
              + parameters
              + "\n"
              + String.join("\n", trace),
          e);
    }
  }

  private void injectFaults() {
    RandomGenerator random = simulation.getRandom();
    system.runUntilReplicated(SNAPSHOT_EPOCH, TIMEOUT);
    DiskLossFaults diskLosses = new DiskLossFaults(system);
    simulation.runFor(DELAY_AFTER_SNAPSHOT);
    system.runUntilReplicated(system.checker.getSavedEpoch() + 1, TIMEOUT);
    FaultInjector injector =
        new FaultInjector(
            system,
            diskLosses,
            operator,
            Duration.ofMillis((isLongRun() ? 1600L : 200L) << random.nextInt(4)),
            trace);
    simulation.setPreemptionProbability(
        PREEMPTION_PROBABILITIES[random.nextInt(PREEMPTION_PROBABILITIES.length)]);
    injector.start();
    simulation.runFor(Duration.ofMillis(isLongRun() ? LONG_RUN_MS : random.nextInt(2000, 8000)));
    injector.stop();
    simulation.setPreemptionProbability(0);
  }

  private void awaitFreshCut() {
    long healedAtNanos = simulation.getNowNanos();
    system.runUntil(
        "an announced cut has every write from before the last fault ended, and is proven to be"
            + " fresh",
        () ->
            hasCurrentLineages()
                && system.checker.savedCuts.computeLossWindowNanos(
                        system.checker.getAnnouncedEpoch())
                    < simulation.getNowNanos() - healedAtNanos
                && hasThreeWorkingCoordinators()
                && isLatestReadingFresh(),
        TIMEOUT);
    convergenceMs = NANOSECONDS.toMillis(simulation.getNowNanos() - healedAtNanos);
  }

  private boolean hasCurrentLineages() {
    Map<String, Lineage.Prefix> content =
        system.checker.savedCuts.getContent(system.checker.getAnnouncedEpoch());
    return system.getPrimary().sources.stream()
        .allMatch(source -> content.get(source.name).lineage().equals(source.getLineage()));
  }

  /** A verification during the faults may not have reached the damaged node. */
  private void repairDamage() {
    if (trace.stream().anyMatch(line -> line.contains(FaultType.STORED_DATA_DAMAGE.name()))) {
      operator.getOperator().verifyStandbys();
      simulation.runFor(OBSERVATION_TIME);
    }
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

  /** A reseed that was requested during the faults may already have accepted the break. */
  private void reseedBrokenSource(ExpectedSource source) {
    system.runUntil(
        "the standbys have the break of " + source.name,
        () ->
            system.checker.expected.getTopology().listBreaksBefore(Long.MAX_VALUE).stream()
                .anyMatch(historyBreak -> historyBreak.source().equals(source.name)),
        TIMEOUT);
    simulation.runFor(OBSERVATION_TIME);
    operator.getOperator().reseedSource(source.name);
  }
}
