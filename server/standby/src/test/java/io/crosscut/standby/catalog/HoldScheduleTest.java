package io.crosscut.standby.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.protocol.config.ScheduleConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class HoldScheduleTest {
  private final CatalogStateMachine machine = new CatalogStateMachine();
  private final HoldSchedule schedule = new HoldSchedule();
  private final FakeStandby host = new FakeStandby(_ -> {});
  private CatalogState state = machine.createInitialState();
  private long savedEpoch;
  private long catalogTimeMs;

  @Test
  void keepsTheConfiguredDaysAndMonthsOverEightYears() throws IOException {
    schedule.updateConfig(new ScheduleConfig(35, 84, "Europe/Berlin"));
    Instant end = Instant.parse("2035-03-10T12:00:00Z");
    for (Instant time = Instant.parse("2027-01-10T12:00:00Z");
        !time.isAfter(end);
        time = time.plus(Duration.ofHours(12))) {
      catalogTimeMs += Duration.ofHours(12).toMillis();
      saveCut(time);
    }

    List<String> labels = listTerms().stream().map(HoldTerms::label).toList();
    assertThat(labels)
        .filteredOn(label -> label.startsWith("monthly"))
        .hasSize(84)
        .startsWith("monthly 2028-03")
        .endsWith("monthly 2035-02");
    assertThat(labels)
        .filteredOn(label -> label.startsWith("daily"))
        .hasSize(34)
        .startsWith("daily 2035-02-03")
        .endsWith("daily 2035-03-09");
    assertThat(state.retention().listHolds()).hasSize(labels.size());
  }

  @Test
  void holdsTheFirstCutAfterLocalMidnightOnce() throws IOException {
    schedule.updateConfig(new ScheduleConfig(2, 0, "Europe/Berlin"));
    for (String time :
        List.of("22:59:59.8", "22:59:59.9", "23:00:00", "22:59:59.9", "23:00:00.1")) {
      saveCut(Instant.parse("2027-01-10T" + time + "Z"));
    }

    assertThat(listTerms())
        .extracting(HoldTerms::epoch, HoldTerms::label, terms -> terms.findEndTime().orElseThrow())
        .containsExactly(tuple(3L, "daily 2027-01-10", Instant.parse("2027-01-12T23:00:00Z")));
  }

  @Test
  void holdEndsOnlyWhenBothClocksHavePassedItsEnd() throws IOException {
    applyCommand(new Execute(0, new PlaceHold(1, "audit", 5_000, 1_000)));

    assertThat(schedule.findCommand(state, host, 999, Long.MAX_VALUE)).isEmpty();
    assertThat(schedule.findCommand(state, host, Long.MAX_VALUE, 4_999)).isEmpty();
    applyCommand(schedule.findCommand(state, host, 1_000, 5_000).orElseThrow());
    assertThat(state.retention().listHolds()).isEmpty();
  }

  @Test
  void breakRemovesTheEndOfAHoldOnItsClosedCut() throws IOException {
    applyCommand(new Execute(0, new PlaceHold(1, "daily", 5_000, 1_000)));
    applyCommand(new CatalogCommand.HoldClosedCut(0, 1, 1));

    assertThat(schedule.findCommand(state, host, Long.MAX_VALUE, Long.MAX_VALUE)).isEmpty();
  }

  @Test
  void labelledHoldOnALastClosedCutStaysOnTheStandbys() throws IOException {
    applyCommand(new CatalogCommand.HoldClosedCut(0, 1, 1));
    applyCommand(new Execute(0, new PlaceHold(1, "incident", 0, 0)));
    applyCommand(new Execute(0, new PlaceHold(2, "audit", 0, 0)));
    ArchiveContent content =
        new ArchiveContent(1, 1, 1, IntervalSet.ofRange(1, 9), List.of(1L, 2L));
    applyCommand(
        new CatalogCommand.UpdateArchive(
            0, new ArchiveState(1, 0, content, "", List.of(), List.of())));
    applyCommand(new CatalogCommand.Tick(0, 1, 9, List.of(), 9, 0L, 0, 0));

    assertThat(state.retention().heldEpochs()).containsExactly(1L);
    assertThat(state.retention().listHolds()).containsExactly(1L, 2L);
  }

  @Test
  void holdCanOnlyBeExtended() throws IOException {
    saveCut(Instant.EPOCH);
    applyCommand(new Execute(0, new PlaceHold(1, "audit", 5_000, 1_000)));

    assertThat(
            OperationValidator.findRejection(
                    new PlaceHold(1, "", 4_999, 1), state.createView(), host, 1)
                .orElseThrow()
                .toString())
        .contains("can only be extended");
    PlaceHold extension = new PlaceHold(1, "", 6_000, 2_000);
    assertThat(OperationValidator.findRejection(extension, state.createView(), host, 1)).isEmpty();
    applyCommand(new Execute(0, extension));
    assertThat(listTerms()).containsExactly(new HoldTerms(1, "audit", 6_000, 2_000, 2_000));
  }

  @Test
  void termsSurviveTheLossOfTheLog() throws IOException {
    applyCommand(new Execute(900_000, new PlaceHold(1, "audit", 5_000, 1_000)));
    Retention stored = state.retention();
    state = machine.createInitialState();

    applyCommand(new CatalogCommand.RecoverRetention(7, stored));
    assertThat(listTerms()).containsExactly(new HoldTerms(1, "audit", 5_000, 1_000, 1_007));
  }

  private List<HoldTerms> listTerms() {
    return state.retention().getPolicy().holdTerms();
  }

  private void saveCut(Instant nextEpochOpenedAt) throws IOException {
    savedEpoch++;
    long wallTimeMs = nextEpochOpenedAt.toEpochMilli();
    host.announceWatermark(
        new Watermark(
            1,
            IntervalSet.ofRange(1, savedEpoch),
            new EpochRecord(savedEpoch + 1, wallTimeMs * 1000, 0, List.of())));
    Optional<CatalogCommand> command = schedule.findCommand(state, host, catalogTimeMs, wallTimeMs);
    while (command.isPresent()) {
      applyCommand(command.get());
      command = schedule.findCommand(state, host, catalogTimeMs, wallTimeMs);
    }
  }

  private void applyCommand(CatalogCommand command) throws IOException {
    state = machine.applyCommand(state, BinaryCodec.encode(command, CatalogCommand.class));
  }
}
