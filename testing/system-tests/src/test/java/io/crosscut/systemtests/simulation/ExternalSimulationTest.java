package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.systemtests.simulation.ExternalRun.Event;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs a range of {@link ExternalRun} seeds, with the properties of {@link SeedRunner}. */
final class ExternalSimulationTest {
  public static void main(String[] arguments) {
    try {
      System.out.println(runRange().size() + " seeds passed");
    } catch (AssertionError e) {
      System.out.println("FAILED " + e.getMessage());
      throw e;
    }
  }

  @Test
  void savesOnlyClosedCutsThroughFaults() {
    assertThat(runRange()).anyMatch(result -> result.generationCount() > 6);
  }

  /** Each source has the empty generation with which it joined, and that of its first snapshot. */
  @Test
  void seedsEachSourceOnceThroughFaultsThatLoseNoData() {
    List<Event> events =
        List.of(
            Event.PAUSE,
            Event.KILL,
            Event.PARTITION,
            Event.LINK_OUTAGE,
            Event.UNREACHABLE_SERVER,
            Event.FALSE_TOKEN);
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(ExternalRun.runSeed(seed, events).generationCount())
          .as("seed %d", seed)
          .isEqualTo(6);
    }
  }

  private static List<ExternalRun.Result> runRange() {
    String names = System.getProperty("simulation.faults", "");
    List<Event> events =
        names.isEmpty()
            ? List.of(Event.values())
            : Stream.of(names.split(",", -1)).map(Event::valueOf).toList();
    long firstSeed = SeedRunner.readNumber("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + SeedRunner.readNumber("seedCount", 40))
        .mapToObj(seed -> ExternalRun.runSeed(seed, events))
        .toList();
  }
}
