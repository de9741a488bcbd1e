package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.systemtests.simulation.FleetRun.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs a range of {@link FleetRun} seeds, with the properties of {@link SeedRunner}. */
final class FleetSimulationTest {
  static {
    if (!SimulatedSystem.VERBOSE) {
      System.setProperty("org.slf4j.simpleLogger.log.io.crosscut.restore.fleet", "off");
    }
  }

  public static void main(String[] arguments) throws IOException {
    try {
      List<FleetRun.Result> results = runRange();
      System.out.println(
          results.size()
              + " seeds passed: "
              + results.stream().mapToInt(FleetRun.Result::replacementCount).sum()
              + " replaced placements, "
              + results.stream().mapToInt(FleetRun.Result::abandonedCount).sum()
              + " abandoned timelines");
    } catch (AssertionError e) {
      System.out.println("FAILED " + e.getMessage());
      throw e;
    }
  }

  @Test
  void servesEachSourceFromOneDirectoryThroughFaults() throws IOException {
    assertThat(runRange())
        .anyMatch(result -> result.replacementCount() > 0)
        .anyMatch(result -> result.abandonedCount() > 0);
  }

  private static List<FleetRun.Result> runRange() throws IOException {
    String names = System.getProperty("simulation.faults", "");
    List<Event> events =
        names.isEmpty()
            ? List.of(Event.values())
            : Stream.of(names.split(",", -1)).map(Event::valueOf).toList();
    long firstSeed = SeedRunner.readNumber("firstSeed", 1);
    List<FleetRun.Result> results = new ArrayList<>();
    for (long index = 0; index < SeedRunner.readNumber("seedCount", 40); index++) {
      results.add(FleetRun.runSeed(firstSeed + index, events));
    }
    return results;
  }
}
