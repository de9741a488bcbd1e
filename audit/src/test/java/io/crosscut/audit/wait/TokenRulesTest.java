package io.crosscut.audit.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.audit.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.topology.Generation;
import io.crosscut.core.topology.HistoryBreak;
import io.crosscut.core.topology.Placement;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TokenRulesTest {
  private static final SourceTopology SOURCE =
      new SourceTopology("db", "database", List.of("db/0"));

  private final List<SourceHistory> sources = new ArrayList<>();
  private Watermark watermark = Watermark.NONE;
  private OptionalLong cutEndNanos = OptionalLong.of(0);
  private long waitStartNanos;

  @Test
  void staleCutConfirmsNoTokenBecauseAnOldDiskCanReissueItsEpoch() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    waitStartNanos = TokenRules.MAX_CUT_AGE.toNanos();
    assertThat(listStates(1, 5)).containsOnly(State.SAVED);

    waitStartNanos++;
    assertThat(listStates(1, 5, 10)).containsOnly(State.PENDING);

    cutEndNanos = OptionalLong.of(1);
    assertThat(listStates(1, 5)).as("a later cut").containsOnly(State.SAVED);

    cutEndNanos = OptionalLong.empty();
    assertThat(listStates(1, 5)).as("no proven age").containsOnly(State.PENDING);
  }

  @Test
  void finalCutConfirmsOnlyATokenThatIsProvenToPrecedeIt() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(2, 1, 10);
    waitStartNanos = TokenRules.MAX_CUT_AGE.toNanos();
    assertThat(listStates(1, 5, 11)).containsExactly(State.SAVED, State.LOST);

    waitStartNanos++;
    assertThat(listStates(1, 5, 11)).containsExactly(State.UNPROVEN, State.LOST);

    addTimeline(2, List.of(12L), List.of());
    saveCuts(2, 12, 20);
    cutEndNanos = OptionalLong.of(waitStartNanos);
    assertThat(listStates(1, 5))
        .as("a fresh cut of the next timeline")
        .containsOnly(State.UNPROVEN);
  }

  @Test
  void confirmsExactlyTheEpochsUpToTheNewestCut() {
    assertThat(listStates(1, 0, 1)).containsOnly(State.PENDING);
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);

    assertThat(listStates(1, 0, 1, 10)).containsOnly(State.SAVED);
    assertThat(listStates(1, 11, Long.MAX_VALUE)).containsOnly(State.PENDING);
    assertThat(listStates(2, 1, 10)).as("a later timeline").containsOnly(State.PENDING);
  }

  @Test
  void confirmsAnEpochInAGapWithTheFirstCutAfterIt() {
    addTimeline(1, List.of(1L, 50L), List.of());
    saveCuts(1, 1, 10);
    assertThat(listStates(1, 20)).containsOnly(State.PENDING);

    saveCuts(1, 50, 50);
    assertThat(evaluateToken(1, 20))
        .returns(State.SAVED, WaitResult::state)
        .returns(50L, WaitResult::epoch)
        .returns(false, WaitResult::flagged);
  }

  @Test
  void neverConfirmsAnEpochAboveTheFinalCutOfItsTimeline() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(2, 1, 10);
    assertThat(listStates(1, 10, 11)).containsExactly(State.SAVED, State.LOST);

    addTimeline(2, List.of(12L, 13L), List.of());
    saveCuts(2, 13, 100);
    assertThat(listStates(1, 11, 13, 100, 101)).containsOnly(State.LOST);
    assertThat(evaluateToken(1, 10))
        .returns(State.UNPROVEN, WaitResult::state)
        .returns(10L, WaitResult::epoch);
  }

  @Test
  void inheritedCutsConfirmNoTokenOfThePromotedServices() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(2, 1, 10);
    assertThat(listStates(2, 0, 1, 10)).containsOnly(State.PENDING);
    addTimeline(2, List.of(12L, 13L), List.of());
    assertThat(listStates(2, 1)).containsOnly(State.PENDING);

    saveCuts(2, 13, 13);
    assertThat(listStates(2, 1, 13, 14)).containsExactly(State.SAVED, State.SAVED, State.PENDING);
  }

  @Test
  void everyTokenOfATimelineThatEndedWithoutACutIsLost() {
    addTimeline(1, List.of(1L), List.of());
    addTimeline(3, List.of(12L), List.of());
    saveCuts(3, 1, 10);
    saveCuts(3, 12, 20);

    assertThat(listStates(2, 0, 1, 15)).containsOnly(State.LOST);
  }

  @Test
  void separateBackupRefusesTokensOfEarlierTimelines() {
    addTimeline(2, List.of(1L), List.of());
    saveCuts(2, 1, 100);

    assertThat(listStates(1, 5)).containsOnly(State.INVALID);
  }

  @Test
  void breakRefusesEveryTokenFromBeforeTheReseeding() {
    List<HistoryBreak> breaks = List.of(new HistoryBreak("db", 20, 28, "old disk"));
    addTimeline(1, List.of(1L), List.of());
    addTimeline(2, List.of(20L), breaks);
    saveCuts(2, 1, 10);
    saveCuts(2, 20, 30);
    assertThat(listStates(2, 21, 30, 1000)).containsOnly(State.HISTORY_BREAK);

    sources.removeLast();
    addTimeline(2, List.of(20L, 50L), breaks);
    saveCuts(2, 50, 60);
    assertThat(listStates(1, 5)).containsOnly(State.HISTORY_BREAK);
    assertThat(listStates(2, 49, 50, 61))
        .containsExactly(State.HISTORY_BREAK, State.SAVED, State.PENDING);
    assertThat(evaluateToken(2, 50).flagged()).isTrue();

    addTimeline(3, List.of(70L), List.of());
    saveCuts(3, 70, 70);
    assertThat(listStates(3, 1)).containsOnly(State.SAVED);
  }

  private void addTimeline(int timeline, List<Long> generationEpochs, List<HistoryBreak> breaks) {
    long firstEpoch = generationEpochs.getFirst();
    sources.add(
        new SourceHistory(
            timeline,
            SOURCE,
            "agent",
            List.of(firstEpoch),
            generationEpochs.stream()
                .map(epoch -> new Generation(epoch, Generation.Cause.OPERATOR_REQUEST, epoch))
                .toList(),
            breaks,
            SourceHistory.State.ACTIVE,
            new Placement(List.of(new Placement.Assignment(firstEpoch, 1)), 1)));
  }

  private void saveCuts(int timeline, long firstEpoch, long lastEpoch) {
    watermark =
        new Watermark(
            timeline,
            watermark.savedEpochs().unite(IntervalSet.ofRange(firstEpoch, lastEpoch)),
            null);
  }

  private List<State> listStates(int timeline, long... epochs) {
    return LongStream.of(epochs).mapToObj(epoch -> evaluateToken(timeline, epoch).state()).toList();
  }

  private WaitResult evaluateToken(int timeline, long epoch) {
    Topology topology =
        sources.isEmpty() ? Topology.NONE : new Topology(sources.getLast().timeline(), 1, sources);
    return TokenRules.evaluateToken(
        new CausalToken(new UUID(0, 0), timeline, new HybridTimestamp(epoch, 0, 0)),
        waitStartNanos,
        new SavedHistory(watermark, topology, cutEndNanos));
  }
}
