package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.systemtests.simulation.RecoveryRun.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs a range of {@link RecoveryRun} seeds, with the properties of {@link SeedRunner}. */
final class RecoverySimulationTest {
  public static void main(String[] arguments) throws IOException {
    try {
      System.out.println(runRange().size() + " seeds passed");
    } catch (AssertionError e) {
      System.out.println("FAILED " + e.getMessage());
      throw e;
    }
  }

  @Test
  void returningStandbyUndoesNoDecisionOfTheLastRecovery() throws IOException {
    assertThat(runRange()).as("whether the returning standby is excluded").contains(true, false);
  }

  private static List<Boolean> runRange() throws IOException {
    String names = System.getProperty("simulation.faults", "");
    List<Event> events =
        names.isEmpty()
            ? List.of(Event.values())
            : Stream.of(names.split(",", -1)).map(Event::valueOf).toList();
    long firstSeed = SeedRunner.readNumber("firstSeed", 1);
    List<Boolean> exclusions = new ArrayList<>();
    for (long index = 0; index < SeedRunner.readNumber("seedCount", 24); index++) {
      long seed = firstSeed + index;
      try {
        exclusions.add(new RecoveryRun(seed).runRecoveries(events));
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
    }
    return exclusions;
  }
}
