package io.crosscut.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutFlagsTest {
  private static final HistoryBreak BREAK = new HistoryBreak("db", 1, 10, "old disk");

  /** Timeline 1 has a break after cut 10, and timeline 2 starts at epoch 20. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the final cut is the last closed one, 10, false",
    "the final cut is flagged, 11, true",
    "new standbys do not know the final cut, 0, true"
  })
  void breakFlagsTheNextTimelineUnlessItsFinalCutIsKnownToBeClosed(
      String description, long finalEpoch, boolean isFlagged) {
    Topology topology =
        new Topology(
            2, 20, List.of(createSource(1, 1, List.of(BREAK)), createSource(2, 20, List.of())));
    Watermark watermark = new Watermark(2, IntervalSet.ofRange(1, finalEpoch).add(25), null);
    CutFlags flags =
        CutFlags.create(topology, Retention.NONE).removeDroppedBreaks(topology, watermark);
    assertThat(flags.listBreaks(25).contains(BREAK)).as(description).isEqualTo(isFlagged);
  }

  private static SourceHistory createSource(
      int timeline, long firstEpoch, List<HistoryBreak> breaks) {
    return new SourceHistory(
        timeline,
        new SourceTopology("db", "database", List.of("db/0")),
        "agent",
        List.of(firstEpoch),
        List.of(new Generation(firstEpoch, Generation.Cause.OPERATOR_REQUEST, firstEpoch)),
        breaks,
        SourceHistory.State.ACTIVE,
        new Placement(List.of(new Placement.Assignment(firstEpoch, 1)), 1));
  }
}
