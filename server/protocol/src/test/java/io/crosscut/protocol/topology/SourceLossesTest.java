package io.crosscut.protocol.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.topology.TopologyChange.RaiseAlert;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.ReportUnclosedCuts;
import io.crosscut.protocol.topology.TopologyChange.RequestReseed;
import io.crosscut.protocol.topology.TopologyChange.SourceDefinition;
import io.crosscut.protocol.topology.TopologyChange.StartGeneration;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SourceLossesTest {
  private static final String SOURCE = "db";
  private static final long ACKNOWLEDGED_EPOCH = 200;
  private static final long RUN = 1L << Integer.SIZE;
  private static final Proof LOST_PROOF = new Proof(1000, RUN, 60, 50, 0);

  private SourceHistory source =
      SourceHistory.create(
          new SourceDefinition(new SourceTopology(SOURCE, "database", List.of("db/0")), "agent", 1),
          1,
          1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgedBreakWaivesOnlyTheListedWrites(boolean isDivergence) {
    if (isDivergence) {
      reportDivergence();
      reseedSource();
    } else {
      reportUnclosedCut(70, LOST_PROOF, 0);
    }
    SourceHistory acknowledged = source;

    assertThat(
            List.of(
                LOST_PROOF,
                // An earlier write of the same run, and the same write in a later reply.
                new Proof(900, RUN + 1, 59, 50, 1),
                new Proof(1000, RUN, 290, 50, 1)))
        .allMatch(proof -> acknowledged.acceptsMissingDependency(proof, 300));
    for (Proof proof :
        List.of(
            new Proof(1001, RUN, 60, 50, 1),
            new Proof(1000, RUN + 1, 60, 50, 1),
            new Proof(900, 2 * RUN, 60, 50, 1),
            // An image with memory continues the run, in the epoch of its client's token.
            new Proof(900, RUN + 1, 290, 50, 1))) {
      source = acknowledged;
      assertThat(source.acceptsMissingDependency(proof, 300)).as("%s", proof).isFalse();

      reportUnclosedCut(300, proof, ACKNOWLEDGED_EPOCH);

      assertThat(source.listsDependency(proof, 300)).as("%s", proof).isTrue();
      assertThat(source.breaks()).startsWith(acknowledged.breaks().getFirst()).hasSize(2);
      assertThat(source.breaks().getLast().lastClosedEpoch()).isEqualTo(299);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alertAwaitsTheEpochOfItsProofOnlyInARunningTimeline(boolean hasTimelineEnded) {
    Proof laterProof = new Proof(1000, RUN, 2_000_000_000, 50, 0);

    LossAlert alert =
        LossAlert.create(source, "detail", List.of(laterProof), 100, 0, hasTimelineEnded)
            .orElseThrow();

    assertThat(alert.isAcknowledged(101)).isEqualTo(hasTimelineEnded);
  }

  @Test
  void breakAcceptsAnyDependencyOnlyInTheCutsThatNoAcknowledgementUnflags() {
    reportUnclosedCut(70, LOST_PROOF, 0);
    long firstAcknowledgeableEpoch = source.breaks().getFirst().getReportEpoch() + 1;
    Proof otherProof = new Proof(1, 2 * RUN, 60, 50, 0);

    assertThat(source.acceptsMissingDependency(LOST_PROOF, 69)).isFalse();
    assertThat(source.acceptsMissingDependency(otherProof, 70)).isTrue();
    assertThat(source.acceptsMissingDependency(otherProof, firstAcknowledgeableEpoch)).isTrue();
    assertThat(source.acceptsMissingDependency(otherProof, firstAcknowledgeableEpoch + 1))
        .isFalse();
  }

  @Test
  void reportsWithoutAnAcknowledgementShareOneBreakFromTheFirstCut() {
    reportUnclosedCut(73, LOST_PROOF, 0);
    reportUnclosedCut(70, LOST_PROOF, 0);
    LongStream.range(1, 100)
        .forEach(run -> reportUnclosedCut(run * 1000, new Proof(1, (run + 1) * RUN, 60, 50, 0), 0));

    HistoryBreak historyBreak = source.breaks().getFirst();
    assertThat(source.breaks()).hasSize(1);
    assertThat(source.alerts()).hasSize(1);
    assertThat(historyBreak.lastClosedEpoch()).isEqualTo(69);
    assertThat(historyBreak.getReportEpoch()).isGreaterThan(99_000);
    assertThat(historyBreak.lostProofs()).hasSize(LostProofs.MAX_PROOF_COUNT);
  }

  @Test
  @KnownBug(ids = "KB1018", failure = "cuts after the acknowledged one")
  void reportThatRacesWithAnAcknowledgementFlagsNoEarlierCut() {
    reportUnclosedCut(70, LOST_PROOF, 0);

    // The agent has not learned of ACKNOWLEDGED_EPOCH yet.
    reportUnclosedCut(ACKNOWLEDGED_EPOCH + 3, new Proof(1, 2 * RUN, 60, 50, 0), 0);

    assertThat(source.breaks())
        .as("breaks that flag the closed cuts after the acknowledged one")
        .noneMatch(
            known ->
                known.lastClosedEpoch() <= ACKNOWLEDGED_EPOCH
                    && known.findLastBrokenEpoch(source) >= ACKNOWLEDGED_EPOCH);
  }

  @Test
  @KnownBug(ids = "KB1857", failure = "lost runs that the acknowledgement waives")
  void acknowledgementWaivesEveryReportedRun() {
    List<Proof> proofs =
        LongStream.rangeClosed(1, LostProofs.MAX_PROOF_COUNT + 1)
            .mapToObj(run -> new Proof(1, run * RUN, 60, 50, 0))
            .toList();

    proofs.forEach(proof -> reportUnclosedCut(70, proof, 0));

    assertThat(proofs)
        .as("lost runs that the acknowledgement waives")
        .allMatch(proof -> source.acceptsMissingDependency(proof, ACKNOWLEDGED_EPOCH + 1));
  }

  @Test
  void oneAlertListsEveryLostRunThatAServiceRemembers() {
    List<Proof> proofs =
        LongStream.rangeClosed(1, 256)
            .mapToObj(run -> new Proof(1, run * RUN, 300, 250, 0))
            .toList();

    proofs.forEach(this::raiseAlert);

    assertThat(source.alerts()).hasSize(1);
    assertThat(proofs).noneMatch(source::needsAlert);
  }

  @Test
  void missingDependencyAfterAReseedExtendsTheDivergence() {
    reportDivergence();
    reseedSource();

    reportUnclosedCut(150, new Proof(2000, RUN, 60, 50, 0), 0);

    assertThat(source.breaks())
        .singleElement()
        .matches(known -> known.lastClosedEpoch() == 52 && known.getReportEpoch() > 150);
  }

  @Test
  void repeatedReportsChangeNothing() {
    reportUnclosedCut(70, LOST_PROOF, 0);
    SourceHistory reported = source;

    reportUnclosedCut(300, LOST_PROOF, ACKNOWLEDGED_EPOCH);
    raiseAlert(new Proof(900, RUN + 1, 55, 50, 0));

    assertThat(source).isEqualTo(reported);
  }

  @Test
  void alertOfAnAcknowledgedDivergenceConcernsOnlyLaterCuts() {
    reportDivergence();
    reseedSource();

    raiseAlert(new Proof(1, 2 * RUN, 10, 8, 0));

    assertThat(source.breaks()).hasSize(1);
    assertThat(source.alerts())
        .map(LossAlert::lastIntactEpoch)
        .containsExactly(50L, ACKNOWLEDGED_EPOCH);
  }

  @Test
  void breakForAWriteThatAnAlertHasReportedRaisesNoSecondAlert() {
    raiseAlert(LOST_PROOF);
    List<LossAlert> alerts = source.alerts();

    reportUnclosedCut(500, LOST_PROOF, 400);

    assertThat(source.breaks()).hasSize(1);
    assertThat(source.alerts()).hasSize(1).isEqualTo(alerts);
  }

  @Test
  void withdrawalRemovesTheAlertAndTheListedWrites() {
    SourceHistory intact = source;
    reportDivergence();

    assertThat(source.applyChange(new WithdrawBreak(SOURCE, 1, "old disk"), 105)).isEqualTo(intact);
  }

  private void reportDivergence() {
    source =
        source.applyChange(
            new ReportBreak(SOURCE, 1, 1, 52, "old disk", 50, List.of(LOST_PROOF)), 100);
  }

  private void reseedSource() {
    source =
        source
            .applyChange(new RequestReseed(SOURCE, 1, true), 110)
            .applyChange(
                new StartGeneration(SOURCE, 1, Generation.Cause.OPERATOR_REQUEST, 1, 119), 120);
  }

  private void reportUnclosedCut(long epoch, Proof proof, long acknowledgedEpoch) {
    source =
        source.applyChange(
            new ReportUnclosedCuts(
                SOURCE,
                getGeneration(),
                new UnclosedCuts(epoch, epoch, List.of(proof)),
                acknowledgedEpoch),
            epoch + 2);
  }

  private void raiseAlert(Proof proof) {
    source =
        source.applyChange(
            new RaiseAlert(
                SOURCE, getGeneration(), LossAlert.SEEN_WRITES, List.of(proof), ACKNOWLEDGED_EPOCH),
            310);
  }

  private long getGeneration() {
    return source.getCurrentSequence().generation();
  }
}
