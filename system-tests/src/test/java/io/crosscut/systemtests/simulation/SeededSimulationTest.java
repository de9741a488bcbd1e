package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs a range of seeds in parallel. docs/simulation.md describes the {@code simulation.*}
 * properties.
 */
final class SeededSimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 1);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 100);
  private static final int THREAD_COUNT = Integer.getInteger("simulation.threadCount", 2);
  private static final int MAX_FAILURE_COUNT = Integer.getInteger("simulation.maxFailureCount", 1);

  private final AtomicLong nextSeed = new AtomicLong(FIRST_SEED);
  private final Queue<SeededRun.Result> results = new LinkedBlockingQueue<>();
  private final ConcurrentSkipListMap<Long, AssertionError> failures =
      new ConcurrentSkipListMap<>();

  @Test
  void keepsPromisesAndConvergesForEverySeed() {
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      IntStream.range(0, THREAD_COUNT).forEach(_ -> threads.execute(this::runSeeds));
    }
    System.out.printf(
        Locale.ROOT,
        "%d seeds passed and %d failed: %d events, %d simulated seconds, %d cuts, %d writes, %d"
            + " faults, %d diverged sources, %d promotions, %d seeded generations, %d compacted"
            + " bases, convergence within %d ms%n",
        results.size(),
        failures.size(),
        sumResults(SeededRun.Result::eventCount),
        sumResults(SeededRun.Result::simulatedMs) / 1000,
        sumResults(SeededRun.Result::cutCount),
        sumResults(SeededRun.Result::writeCount),
        sumResults(SeededRun.Result::faultCount),
        sumResults(result -> result.diverged() ? 1 : 0),
        sumResults(result -> result.promoted() ? 1 : 0),
        sumResults(SeededRun.Result::seededGenerationCount),
        sumResults(SeededRun.Result::compactedBaseCount),
        results.stream().mapToLong(SeededRun.Result::convergenceMs).max().orElse(0));

    if (!failures.isEmpty()) {
      throw failures.firstEntry().getValue();
    }
    assertThat(results.size()).isEqualTo(SEED_COUNT);
  }

  @Test
  void replaysSeedExactly() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(SeededRun.runSeed(seed)).isEqualTo(SeededRun.runSeed(seed));
    }
  }

  private void runSeeds() {
    for (long seed;
        failures.size() < MAX_FAILURE_COUNT
            && (seed = nextSeed.getAndIncrement()) < FIRST_SEED + SEED_COUNT; ) {
      try {
        results.add(SeededRun.runSeed(seed));
      } catch (AssertionError e) {
        System.out.println("FAILED " + e.getMessage().lines().findFirst().orElseThrow());
        failures.put(seed, e);
      }
    }
  }

  private long sumResults(ToLongFunction<SeededRun.Result> field) {
    return results.stream().mapToLong(field).sum();
  }
}
