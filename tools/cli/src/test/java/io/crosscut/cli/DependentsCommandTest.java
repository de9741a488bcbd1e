package io.crosscut.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.cli.DependentsCommand.EpochRange;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby has the marker of epoch 22 from before a divergence, but cut 20 is the last saved. */
class DependentsCommandTest {
  private static final HistoryBreak BREAK = new HistoryBreak("db", 1, 22, "its disk is empty");
  private static final SourceHistory SOURCE =
      new SourceHistory(
          1,
          new SourceTopology("db", "database", List.of("db/0")),
          "agent",
          List.of(1L),
          List.of(
              new Generation(1, Generation.Cause.ADDED, 0),
              new Generation(30, Generation.Cause.OPERATOR_REQUEST, 30)),
          List.of(BREAK),
          SourceHistory.State.ACTIVE,
          new Placement(List.of(new Placement.Assignment(1, 1)), 1));
  private static final CutFlags FLAGS =
      new CutFlags(List.of(new CutFlags.Flag(BREAK, 29, 35L)))
          .selectSavedClosedCuts(IntervalSet.ofRange(1, 20).unite(IntervalSet.ofRange(30, 40)));

  @Test
  void startsAtTheLastSavedCutBeforeTheDivergence() {
    assertThat(DependentsCommand.selectEpochRange(SOURCE, FLAGS, null))
        .isEqualTo(new EpochRange(20, 35));
  }

  @Test
  void startsAtTheEpochOfTheCutOption() {
    assertThat(DependentsCommand.selectEpochRange(SOURCE, FLAGS, 12L))
        .isEqualTo(new EpochRange(12, 35));
  }
}
