package io.crosscut.agent.divergence;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LostWritesReportsTest {
  private static final String SOURCE = "db";
  private static final long FIRST_EPOCH = 1;

  private Topology topology = Topology.NONE;
  private Set<LostWrites> earlierLosses = Set.of();

  @BeforeEach
  void defineSource() {
    startTimeline(1, FIRST_EPOCH);
  }

  @Test
  void oneReportFlagsFromTheOldestSavedCutAndKeepsTheSourceActive() {
    reportLosses(100, createLoss(30, 60, 90), createLoss(20, 60, 90));

    assertThat(getHistory().state()).isEqualTo(SourceHistory.State.ACTIVE);
    assertThat(listClosedEpochs()).containsExactly(20L);
  }

  @Test
  void laterEvidenceRenewsOnlyABreakThatSpansItsWrites() {
    reportLosses(100, createLoss(20, 60, 90));

    reportLosses(200, createLoss(21, 70, 190));
    assertThat(getHistory().breaks()).map(HistoryBreak::getReportEpoch).containsExactly(200L);

    reportLosses(400, createLoss(300, 310, 390));
    reportLosses(500, createLoss(15, 16, 490));
    assertThat(listClosedEpochs()).containsExactly(20L, 300L, 15L);
  }

  @Test
  void reseedAfterABreakAcceptsOnlyEarlierWrites() {
    LostWrites earlier = createLoss(20, 60, 90);
    applyChange(new ReportBreak(SOURCE, FIRST_EPOCH, FIRST_EPOCH, 50, "old disk"), 100);
    assertThat(findReport(earlier)).isEmpty();

    applyChange(RequestReseed.fromHistory(getHistory()), 110);
    startGeneration(Generation.Cause.OPERATOR_REQUEST, 120);

    assertThat(findReport(earlier, createLoss(20, 60, 130))).isEmpty();
    assertThat(findReport(createLoss(20, 120, 130))).isPresent();
  }

  @Test
  void lossThatPrecedesTheLastClosedCutOfABreakIsReportedBeforeItsReseed() {
    LostWrites loss = createLoss(20, 30, 90);
    applyChange(new ReportBreak(SOURCE, FIRST_EPOCH, FIRST_EPOCH, 50, "old disk"), 100);
    earlierLosses = Set.of(loss);

    reportLosses(110, loss);

    assertThat(listClosedEpochs()).containsExactly(50L, 20L);
  }

  @Test
  void unconfirmedLossIsReportedOnlyOnceTheStandbysHaveFoundIt() {
    LostWrites loss = new LostWrites(20, 60, 90, 1, 1, /* isUnconfirmed= */ true);
    assertThat(findReport(loss)).isEmpty();

    earlierLosses = Set.of(loss);
    reportLosses(100, loss);
    assertThat(listClosedEpochs()).containsExactly(20L);
  }

  /** An agent of protocol 3 reported neither, so an upgrade can be the first to report one. */
  @Test
  void storedProofFromWithinABreakIsReportedOnlyIfItsDetectionFollowsTheAcknowledgement() {
    applyChange(new ReportBreak(SOURCE, FIRST_EPOCH, FIRST_EPOCH, 50, "old disk"), 100);
    applyChange(RequestReseed.fromHistory(getHistory()), 110);
    startGeneration(Generation.Cause.OPERATOR_REQUEST, 120);
    List<LostWrites> losses = List.of(createLoss(50, 60, 140));

    assertThat(LostWritesReports.findReport(losses, Set.of(), getHistory(), 140)).isEmpty();
    assertThat(LostWritesReports.findReport(losses, Set.of(), getHistory(), 139))
        .hasValueSatisfying(report -> assertThat(report.replacedEpoch()).isZero());
  }

  @Test
  void breaksOfOneSourceKeepABoundedNumberOfTailHashes() {
    List<Long> hashes = LongStream.range(0, 500).boxed().toList();
    for (int index = 0; index < 12; index++) {
      applyChange(
          new ReportCopy(SOURCE, FIRST_EPOCH, 20, "clone " + index, 0, 1, hashes), 100 + index);
    }

    assertThat(getHistory().breaks())
        .hasSize(12)
        .flatMap(HistoryBreak::earlierTailHashes)
        .hasSize(10 * HistoryBreak.MAX_EARLIER_TAIL_COUNT);
  }

  @Test
  void automaticReseedAcceptsNoLoss() {
    startGeneration(Generation.Cause.BACKLOG_DROPPED, 120);

    assertThat(findReport(createLoss(20, 60, 130))).isPresent();
  }

  @Test
  void evidenceFromBeforeTheTimelineIsIgnored() {
    startTimeline(2, 100);

    assertThat(findReport(createLoss(20, 60, 130))).isEmpty();
  }

  private void startTimeline(int timeline, long epoch) {
    SourceTopology source = new SourceTopology(SOURCE, "database", List.of("db/0"));
    topology =
        topology.applyChange(
            new DefineSources(List.of(new SourceDefinition(source, "agent", 1))), timeline, epoch);
  }

  /** Applies one report in {@code epoch}, after which no other may be needed. */
  private void reportLosses(long epoch, LostWrites... losses) {
    applyChange(findReport(losses).orElseThrow(), epoch);
    assertThat(findReport(losses)).isEmpty();
  }

  private void startGeneration(Generation.Cause cause, long epoch) {
    applyChange(new StartGeneration(SOURCE, FIRST_EPOCH, cause, 1, epoch - 1), epoch);
  }

  private Optional<ReportCopy> findReport(LostWrites... losses) {
    return LostWritesReports.findReport(List.of(losses), earlierLosses, getHistory(), 0);
  }

  private static LostWrites createLoss(long lastClosedEpoch, long proofEpoch, long detectionEpoch) {
    return new LostWrites(lastClosedEpoch, proofEpoch, detectionEpoch, 1, 1);
  }

  private List<Long> listClosedEpochs() {
    return getHistory().breaks().stream().map(HistoryBreak::lastClosedEpoch).toList();
  }

  private void applyChange(TopologyChange change, long epoch) {
    topology = topology.applyChange(change, 1, epoch);
  }

  private SourceHistory getHistory() {
    return topology.findSource(topology.timeline(), SOURCE).orElseThrow();
  }
}
