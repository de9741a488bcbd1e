package io.crosscut.standby.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.CatalogDecisions;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Empty standbys flag the same new cuts as the standbys that they replace (rule 23). */
final class DecisionCollectorTest {
  private static final DefineSources SOURCES =
      new DefineSources(
          List.of(
              new SourceDefinition(
                  new SourceTopology("db", "database", List.of("db/0")), "agent", 1)));
  private static final Topology FIRST_TIMELINE = Topology.NONE.applyChange(SOURCES, 1, 1);
  private static final long NEW_CUT = 90;

  /** A break follows cut 10, an operator acknowledges cut 30, and timeline 2 starts at epoch 50. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the final cut precedes the break, 10, false",
    "the promotion drops the acknowledged cut, 20, true",
    "the promotion keeps the acknowledged cut, 40, false"
  })
  void promotionDecidesWhetherABreakFlagsTheNextTimeline(
      String description, long finalEpoch, boolean isFlagged) {
    Topology broken = FIRST_TIMELINE.applyChange(new FlagCuts("db", 1, 10, "a loss"), 1, 12);
    Topology acknowledged =
        commitDecisions(
            broken,
            createRetention(List.of(30L), null),
            new Watermark(1, IntervalSet.ofRange(1, 40), null),
            List.of());
    assertThat(isFlaggedOnEmptyStandbys(acknowledged)).isFalse();

    Watermark promoted = new Watermark(2, IntervalSet.ofRange(1, finalEpoch), null);
    Retention retention =
        createRetention(List.of(), new Promotion(2, promoted, new UUID(0, 1), "host:/out", false));
    Topology started = acknowledged.applyChange(SOURCES, 2, 50);

    assertThat(isFlagged(started, retention, promoted)).as(description).isEqualTo(isFlagged);
    assertThat(isFlaggedOnEmptyStandbys(commitDecisions(started, retention, promoted, List.of())))
        .as(description)
        .isEqualTo(isFlagged);
  }

  /** Only the standbys have an alert of timeline 1, whose source was intact at cut 10. */
  @ParameterizedTest
  @CsvSource({"5, false", "15, true"})
  void lateAlertFlagsTheNextTimelineOnlyAfterAnUntrackedWrite(
      long untrackedEpoch, boolean isFlagged) {
    Topology started = FIRST_TIMELINE.applyChange(SOURCES, 2, 50);
    Watermark watermark =
        new Watermark(
            2,
            IntervalSet.ofRange(1, 40),
            null,
            started.getVersion(),
            0,
            IntervalSet.ofRange(untrackedEpoch, untrackedEpoch));
    List<LossAlert> alerts = List.of(new LossAlert(1, "db", 10, 45, "a clone", List.of()));

    Topology committed = commitDecisions(started, Retention.NONE, watermark, alerts);

    assertThat(isFlaggedOnEmptyStandbys(committed)).isEqualTo(isFlagged);
    assertThat(commitDecisions(committed, Retention.NONE, watermark, alerts)).isEqualTo(committed);
  }

  @Test
  void nodeWithTheWatermarkOfAnEndedTimelineReportsNothing() {
    assertThat(
            DecisionCollector.collectDecisions(
                FIRST_TIMELINE.applyChange(SOURCES, 2, 50),
                createRetention(List.of(55L), null),
                new Watermark(1, IntervalSet.ofRange(1, 60), null),
                List.of()))
        .isEqualTo(CatalogDecisions.NONE);
  }

  private static Topology commitDecisions(
      Topology topology, Retention retention, Watermark watermark, List<LossAlert> alerts) {
    return topology.addDecisions(
        DecisionCollector.collectDecisions(topology, retention, watermark, alerts),
        topology.epoch() + 30);
  }

  private static boolean isFlaggedOnEmptyStandbys(Topology topology) {
    return isFlagged(
        topology,
        Retention.NONE,
        new Watermark(topology.timeline(), IntervalSet.ofRange(NEW_CUT, NEW_CUT), null));
  }

  private static boolean isFlagged(Topology topology, Retention retention, Watermark watermark) {
    return !CutFlags.create(topology, retention)
        .removeDroppedBreaks(topology, watermark)
        .listBreaks(NEW_CUT)
        .isEmpty();
  }

  private static Retention createRetention(
      List<Long> acknowledgedEpochs, @Nullable Promotion promotion) {
    return new Retention(
        1,
        0,
        List.of(),
        List.of(),
        new Retention.Policy(0, 0, acknowledgedEpochs, List.of(), promotion, 0));
  }
}
