package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.crosscut.systemtests.simulation.ReturningStandbyRun.Event;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs a range of {@link ReturningStandbyRun} seeds, with the properties of {@link SeedRunner}. */
final class ReturningStandbySimulationTest {
  public static void main(String[] arguments) {
    try {
      System.out.println(runRange() + " seeds passed");
    } catch (AssertionError e) {
      System.out.println("FAILED " + e.getMessage());
      throw e;
    }
  }

  @Test
  void returningStandbyDropsNoCutAndStopsNoService() {
    assertThatNoException().isThrownBy(ReturningStandbySimulationTest::runRange);
  }

  /** Returns the number of seeds. */
  private static long runRange() {
    String names = System.getProperty("simulation.faults", "");
    List<Event> events =
        names.isEmpty()
            ? List.of(Event.values())
            : Stream.of(names.split(",", -1)).map(Event::valueOf).toList();
    long firstSeed = SeedRunner.readNumber("firstSeed", 1);
    long seedCount = SeedRunner.readNumber("seedCount", 2);
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      try {
        new ReturningStandbyRun(seed).runReturn(events);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    return seedCount;
  }
}
