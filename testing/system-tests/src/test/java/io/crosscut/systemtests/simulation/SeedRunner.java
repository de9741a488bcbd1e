package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs a range of seeds in parallel. docs/design/testing.md describes the {@code simulation.*}
 * properties.
 */
final class SeedRunner {
  private static final long PROGRESS_INTERVAL = 200;

  private final long firstSeed = readNumber("firstSeed", 1);
  private final long seedCount = readNumber("seedCount", 100);
  private final long threadCount =
      readNumber("threadCount", Runtime.getRuntime().availableProcessors());
  private final long maxFailureCount = readNumber("maxFailureCount", 1);
  private final List<FaultType> faultTypes =
      Stream.of(System.getProperty("simulation.faults", "").split(",", -1))
          .filter(name -> !name.isEmpty())
          .map(FaultType::valueOf)
          .toList();
  private final AtomicLong nextSeed = new AtomicLong(firstSeed);
  private final ConcurrentSkipListMap<Long, SeededRun.Result> results =
      new ConcurrentSkipListMap<>();
  private final ConcurrentSkipListMap<Long, AssertionError> failures =
      new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) {
    new SeedRunner().runRange();
  }

  /** Prints a line for each failed seed and the totals, and throws the lowest seed's failure. */
  void runRange() {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      LongStream.range(0, threadCount).forEach(_ -> threads.execute(this::runSeeds));
    }
    printTotals();
    if (!failures.isEmpty()) {
      throw failures.firstEntry().getValue();
    }
    requireTrue(
        results.size() == seedCount,
        "only %d of %d seeds have finished",
        results.size(),
        seedCount);
  }

  private void runSeeds() {
    for (long seed;
        failures.size() < maxFailureCount
            && (seed = nextSeed.getAndIncrement()) < firstSeed + seedCount; ) {
      try {
        results.put(seed, SeededRun.runSeed(seed, faultTypes));
        if (seed % PROGRESS_INTERVAL == 0) {
          System.out.println("reached seed " + seed);
        }
      } catch (AssertionError e) {
        System.out.println("FAILED " + e.getMessage().lines().findFirst().orElseThrow());
        failures.put(seed, e);
      }
    }
  }

  private void printTotals() {
    System.out.printf(
        Locale.ROOT,
        "%d seeds passed and %d failed: %d events, %d simulated seconds, %d cuts, %d writes, %d"
            + " faults, %d diverged sources, %d promotions, %d seeded generations, %d moves, %d"
            + " compacted layers, %d of them incremental, %d bases of several parts%s%n",
        results.size(),
        failures.size(),
        sumResults(SeededRun.Result::eventCount),
        sumResults(SeededRun.Result::simulatedMs) / 1000,
        sumResults(SeededRun.Result::cutCount),
        sumResults(SeededRun.Result::writeCount),
        sumResults(SeededRun.Result::faultCount),
        sumResults(SeededRun.Result::divergedSourceCount),
        sumResults(result -> result.promoted() ? 1 : 0),
        sumResults(SeededRun.Result::seededGenerationCount),
        sumResults(SeededRun.Result::moveCount),
        sumResults(SeededRun.Result::compactedBaseCount),
        sumResults(SeededRun.Result::incrementalLayerCount),
        sumResults(SeededRun.Result::multipartBaseCount),
        results.entrySet().stream()
            .max(Comparator.comparingLong(entry -> entry.getValue().convergenceMs()))
            .map(
                slowest ->
                    ", convergence within "
                        + slowest.getValue().convergenceMs()
                        + " ms (seed "
                        + slowest.getKey()
                        + ")")
            .orElse(""));
  }

  private long sumResults(ToLongFunction<SeededRun.Result> field) {
    return results.values().stream().mapToLong(field).sum();
  }

  static long readNumber(String name, long defaultValue) {
    String value = System.getProperty("simulation." + name, String.valueOf(defaultValue));
    requireTrue(
        value.matches("[1-9][0-9]{0,17}"),
        "simulation.%s is '%s'; expected a positive integer",
        name,
        value);
    return Long.parseLong(value);
  }
}
