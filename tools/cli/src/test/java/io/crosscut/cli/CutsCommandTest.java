package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.Cut;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.platform.codec.Json;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.HistoryBreak;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class CutsCommandTest {
  private static final RestorableCuts RESTORABLE =
      new RestorableCuts(
          IntervalSet.ofRange(1, 20).unite(IntervalSet.ofRange(30, 32)),
          new Retention(1, 10, List.of(5L), List.of()),
          new CutFlags(
              List.of(
                  new CutFlags.Flag(
                      new HistoryBreak("database-0", 1, 20, "its disk is empty"), 29, 31L))),
          LostCuts.NONE,
          true);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        " | 2 | 31 to 32",
        " | 5 | 19 to 20, 30 to 32",
        " | 99 | 5, 10 to 20, 30 to 32",
        "5 | 3 | 5, 10 to 11",
        "20 | 99 | 20, 30 to 32"
      })
  void pageSkipsGapsAndExpiredCuts(Long firstEpoch, int limit, String expectedEpochs) {
    assertThat(CutsListCommand.selectPage(RESTORABLE.getRestorableEpochs(), firstEpoch, limit))
        .hasToString(expectedEpochs);
  }

  @Test
  void breakOfACopyHasItsReportEpochAndNoGeneration() {
    JsonNode report = Json.MAPPER.valueToTree(HistoryBreak.createFromCopy("db", 30, 20, "clone"));

    assertThat(report.required("generation").asLong()).isZero();
    assertThat(report.required("copy_report_epoch").asLong()).isEqualTo(30);
  }

  /** The marker of a paused agent follows the opening of the next epoch by 12 s. */
  @Test
  void endedAtFollowsEveryMarker() {
    Instant placedBefore = Instant.parse("2027-01-01T00:00:12.000400Z");
    Cut cut =
        new Cut(20, Instant.parse("2027-01-01T00:00:00Z"), placedBefore, 0, 0, 0, false, List.of());

    JsonNode report = Json.MAPPER.valueToTree(CutReport.create(cut, RESTORABLE, IntervalSet.EMPTY));

    assertThat(Instant.parse(report.required("ended_at").asString()))
        .isEqualTo("2027-01-01T00:00:12.001Z");
  }

  @ParameterizedTest
  @CsvSource({
    "5, true, false",
    "20, false, false",
    "30, false, true",
    "31, false, true",
    "32, false, false"
  })
  void reportShowsHoldsAndFlagsCutsAfterABreak(long epoch, boolean held, boolean flagged) {
    Cut cut = new Cut(epoch, null, Instant.EPOCH, 0, 0, 0, false, List.of());
    JsonNode report =
        Json.MAPPER.valueToTree(CutReport.create(cut, RESTORABLE, IntervalSet.ofRange(20, 20)));

    assertThat(report.required("epoch").asLong()).isEqualTo(epoch);
    assertThat(report.required("held").asBoolean()).isEqualTo(held);
    assertThat(report.required("flagged").asBoolean()).isEqualTo(flagged);
    assertThat(report.required("untracked").asBoolean()).isEqualTo(epoch == 20);
  }
}
