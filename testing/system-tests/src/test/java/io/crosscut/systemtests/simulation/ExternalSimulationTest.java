package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.systemtests.simulation.ExternalAgents.WriterFault;
import io.crosscut.systemtests.simulation.ExternalRun.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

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
            Event.FALSE_TOKEN,
            Event.WRITER_FAULT);
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(ExternalRun.runSeed(seed, events).generationCount())
          .as("seed %d", seed)
          .isEqualTo(6);
    }
  }

  @ParameterizedTest
  @CsvSource({"LONG_OUTAGE, 1, 6", "LONG_SEEDING, 2, 7"})
  void seedsNoOtherSourceWhileOneIsAbsent(Event event, long seed, int expectedGenerationCount) {
    ExternalRun.Result result = ExternalRun.runSeed(seed, List.of(event));
    assertThat(result.generationCount()).isEqualTo(expectedGenerationCount);
    assertThat(result.savedEpochs().listRanges()).hasSize(2);
  }

  /** The checker has found no flag. The times are simulated, so they do not depend on this host. */
  @ParameterizedTest
  @EnumSource
  void losesAtMost500MsWithTheHostOfAWriter(WriterFault fault) throws IOException {
    long firstSeed = ExternalRun.WRITER_FAULTS.indexOf(fault) + 1L;
    for (long seed = firstSeed;
        seed < firstSeed + SeedRunner.readNumber("takeoverSeedCount", 1);
        seed++) {
      ExternalRun.Takeover takeover = ExternalRun.measureTakeover(seed, fault);
      System.out.printf(
          "%s, seed %d: loss window %d ms, normally %d ms%n",
          fault, seed, takeover.faultWindow().toMillis(), takeover.normalWindow().toMillis());
      assertThat(takeover.faultWindow().minus(takeover.normalWindow()))
          .as("seed %d", seed)
          .isLessThanOrEqualTo(Duration.ofMillis(500));
      assertThat(takeover.result().generationCount()).isEqualTo(6);
      assertThat(takeover.result().savedEpochs().listRanges()).hasSize(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "2, 250", "3, 400"})
  void replacesNoWriterBecauseOfSlowStandbys(long seed, long syncLatencyMs) {
    assertThat(ExternalRun.countTakeoversWithSlowStandbys(seed, Duration.ofMillis(syncLatencyMs)))
        .isZero();
  }

  @Test
  void shipsNoMarkerThatOnlyALostLogHad() {
    ExternalRun.runSeed(1, List.of(Event.STALE_CANDIDATE));
  }

  @Test
  void savesOnlyCompleteCutsThroughDeposedLeadersAndLateStreams() {
    ExternalRun.runSeed(1, List.of(Event.DEPOSED_LEADER, Event.LATE_STREAM));
  }

  /** The later events take long, so they run only if {@code simulation.faults} names them. */
  private static List<ExternalRun.Result> runRange() {
    String names = System.getProperty("simulation.faults", "");
    List<Event> events =
        names.isEmpty()
            ? List.copyOf(EnumSet.range(Event.KILL, Event.WRITER_FAULT))
            : Stream.of(names.split(",", -1)).map(Event::valueOf).toList();
    long firstSeed = SeedRunner.readNumber("firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + SeedRunner.readNumber("seedCount", 40))
        .mapToObj(seed -> ExternalRun.runSeed(seed, events))
        .toList();
  }
}
