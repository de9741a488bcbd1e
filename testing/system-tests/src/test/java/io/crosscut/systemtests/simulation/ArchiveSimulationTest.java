package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs a range of {@link ArchiveRun} seeds, with the properties of {@link SeedRunner}. */
final class ArchiveSimulationTest {
  private static final int MAX_EXTRA_SEED_COUNT = 24;

  /** Some run must satisfy each. */
  private static final List<Predicate<ArchiveRun.Result>> COVERAGE_CONDITIONS =
      List.of(
          result -> result.archiveOnlyHoldCount() > 0 && result.deletedObjectCount() > 0,
          result -> result.stubCount() > 0 && result.referenceCount() > 0,
          result -> result.archiveOnlyLeaseCount() > 0,
          result -> result.flaggedCutCount() > 0,
          ArchiveRun.Result::hasDestroyedFrame);

  public static void main(String[] arguments) throws IOException {
    try {
      System.out.println(runRange().size() + " seeds passed");
    } catch (AssertionError e) {
      System.out.println("FAILED " + e.getMessage());
      throw e;
    }
  }

  /** Any change of a timer alters what a seed covers, so further seeds run until all is covered. */
  @Test
  void keepsEveryRetainedCutThroughFaults() throws IOException {
    List<ArchiveRun.Result> results = runRange();
    for (int count = 0; count < MAX_EXTRA_SEED_COUNT && !hasFullCoverage(results); count++) {
      results.add(runSeed(SeedRunner.readNumber("firstSeed", 1) + results.size()));
    }

    assertThat(results)
        .allMatch(result -> result.cutCount() > 0)
        .matches(ArchiveSimulationTest::hasFullCoverage, "satisfy COVERAGE_CONDITIONS");
  }

  private static boolean hasFullCoverage(List<? extends ArchiveRun.Result> results) {
    return COVERAGE_CONDITIONS.stream().allMatch(condition -> results.stream().anyMatch(condition));
  }

  private static List<ArchiveRun.Result> runRange() throws IOException {
    List<ArchiveRun.Result> results = new ArrayList<>();
    long firstSeed = SeedRunner.readNumber("firstSeed", 1);
    for (long seed = firstSeed; seed < firstSeed + SeedRunner.readNumber("seedCount", 8); seed++) {
      results.add(runSeed(seed));
    }
    return results;
  }

  private static ArchiveRun.Result runSeed(long seed) throws IOException {
    Path directory = Files.createTempDirectory("crosscut-archive-");
    try {
      return ArchiveRun.runSeed(seed, directory);
    } finally {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }
}
