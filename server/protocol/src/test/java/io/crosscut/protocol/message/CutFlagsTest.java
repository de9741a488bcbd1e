package io.crosscut.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.List;
import java.util.stream.LongStream;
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

  /** The source was intact at cut 10, its alert is from epoch 30, and the newest cut is 60. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "no untracked write, 0, 0, 0, 0",
    "an untracked write before the loss, 10, 0, 0, 0",
    "an untracked write after the loss, 15, 0, 15, 60",
    "an untracked write after the report, 50, 0, 50, 60",
    "an acknowledgement before the report, 15, 20, 15, 60",
    "an acknowledgement after the report, 15, 40, 15, 40",
    "an untracked write after the acknowledgement, 50, 40, 0, 0"
  })
  void alertFlagsFromTheFirstUntrackedWriteUntilItIsAcknowledged(
      String description,
      long untrackedEpoch,
      long acknowledgedEpoch,
      long firstFlaggedEpoch,
      long lastFlaggedEpoch) {
    Topology topology = new Topology(1, 1, List.of(createSource(1, 1, List.of())));
    Watermark watermark =
        new Watermark(
            1,
            IntervalSet.ofRange(1, 60),
            null,
            topology.getVersion(),
            0,
            IntervalSet.ofRange(Math.max(1, untrackedEpoch), untrackedEpoch));
    Retention retention =
        new Retention(
            1,
            0,
            List.of(),
            List.of(),
            new Retention.Policy(0, 0, List.of(acknowledgedEpoch), List.of(), null, 0));
    LossAlert alert = new LossAlert(1, "db", 10, 30, "a clone", List.of());

    CutFlags flags = CutFlags.NONE.addAlerts(topology, retention, watermark, List.of(alert));

    assertThat(LongStream.rangeClosed(1, 60).filter(epoch -> !flags.listBreaks(epoch).isEmpty()))
        .as(description)
        .isEqualTo(
            LongStream.rangeClosed(Math.max(1, firstFlaggedEpoch), lastFlaggedEpoch)
                .boxed()
                .toList());
    assertThat(flags.listAlerts(10)).isEmpty();
    assertThat(flags.listAlerts(11)).containsExactly(alert);
    assertThat(flags.listUnacknowledgedAlerts()).hasSize(acknowledgedEpoch > 30 ? 0 : 1);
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
