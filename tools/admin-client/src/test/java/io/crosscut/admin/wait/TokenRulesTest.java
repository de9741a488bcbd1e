package io.crosscut.admin.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.WriteProof;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CatalogProtocol.Verdict;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.Rewind;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.Placement;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TokenRulesTest {
  private static final SourceTopology SOURCE =
      new SourceTopology("db", "database", List.of("db/0"));

  private final List<SourceHistory> sources = new ArrayList<>();
  private Watermark watermark = Watermark.NONE;
  private Retention retention = Retention.NONE;
  private LostCuts lost = LostCuts.NONE;
  private List<LossAlert> alerts = List.of();
  private long proofEpochOffset;
  private boolean isComplete = true;
  private Verdict verdict = Verdict.MATCHES;

  /** For a token above the newest cut, whose write that cut normally lacks. */
  private Verdict unsavedEpochVerdict = Verdict.ABSENT;

  private String proofSource = "db";
  private boolean hasPromotionRecord = true;
  private List<Rewind> rewinds = List.of();

  @Test
  void writesOfAnUndoneRewindAreNotLost() {
    addTimeline(1, List.of(1L), List.of());
    addTimeline(2, List.of(12L), List.of());
    saveCuts(2, 1, 10);
    saveCuts(3, 12, 20);
    rewinds = List.of(new Rewind(2, 5, 10), new Rewind(3, 8, 20));

    assertThat(listStates(1, 5, 8, 9)).containsExactly(State.SAVED, State.SAVED, State.LOST);
    assertThat(listStates(2, 1, 15)).containsOnly(State.LOST);
  }

  @Test
  void watermarkOfARewindConfirmsNothingWithoutItsRecord() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(2, 1, 10);
    rewinds = List.of(new Rewind(2, 5, 10));
    hasPromotionRecord = false;
    assertThat(listStates(1, 5, 8, 11)).containsExactly(State.PENDING, State.PENDING, State.LOST);

    hasPromotionRecord = true;
    assertThat(listStates(1, 5, 8, 11)).containsExactly(State.SAVED, State.LOST, State.LOST);
  }

  @ParameterizedTest
  @CsvSource({
    "true, MATCHES, SAVED",
    "true, UNKNOWN, UNPROVEN",
    "true, ABSENT, HISTORY_BREAK",
    "false, MATCHES, UNPROVEN"
  })
  void savedEpochConfirmsOnlyProvenWrites(
      boolean isTokenComplete, Verdict cutVerdict, State expectedState) {
    isComplete = isTokenComplete;
    verdict = cutVerdict;
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    assertThat(listStates(1, 5, 10)).containsOnly(expectedState);

    saveCuts(2, 1, 10);
    assertThat(listStates(1, 5, 11)).as("a final cut").containsExactly(expectedState, State.LOST);
  }

  @ParameterizedTest
  @CsvSource({"true, MATCHES, SAVED", "true, UNKNOWN, UNPROVEN", "false, MATCHES, LOST"})
  void proofsDecideAboutAReadAfterTheFinalCut(
      boolean isTokenComplete, Verdict cutVerdict, State expectedState) {
    isComplete = isTokenComplete;
    unsavedEpochVerdict = cutVerdict;
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    assertThat(listStates(1, 11)).doesNotContain(State.SAVED);

    saveCuts(2, 1, 10);
    assertThat(listStates(1, 11)).containsExactly(expectedState);
  }

  @Test
  void lostOrFlaggedFinalCutConfirmsNoLaterRead() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(2, 1, 10);
    lost = new LostCuts(Map.of("db", IntervalSet.ofRange(8, 10)));
    unsavedEpochVerdict = Verdict.MATCHES;
    assertThat(listStates(1, 11)).containsExactly(State.PENDING);

    lost = LostCuts.NONE;
    raiseAlert(4);
    markUntracked(5);
    assertThat(listStates(1, 11)).containsExactly(State.UNPROVEN);
  }

  @Test
  void lostCutConfirmsNothing() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    lost = new LostCuts(Map.of("db", IntervalSet.ofRange(8, 10)));

    assertThat(listStates(1, 5, 10)).containsOnly(State.PENDING);
  }

  @Test
  void expiredFinalCutProvesNothing() {
    addTimeline(1, List.of(1L), List.of());
    addTimeline(2, List.of(12L), List.of());
    saveCuts(2, 1, 10);
    saveCuts(2, 12, 20);
    retention = new Retention(1, 15, List.of(), List.of());

    assertThat(listStates(1, 5)).containsOnly(State.UNPROVEN);
  }

  @Test
  void neverConfirmsAWriteOfASourceThatTheCutLacks() {
    proofSource = "queue";
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    assertThat(listStates(1, 5)).containsOnly(State.PENDING);

    saveCuts(2, 1, 10);
    assertThat(listStates(1, 5)).containsOnly(State.LOST);
  }

  @Test
  void acknowledgementConfirmsNoTokenFromTheTimeOfACopy() {
    addTimeline(1, List.of(1L), List.of(HistoryBreak.createFromCopy("db", 30, 20, "clone")));
    saveCuts(1, 1, 60);
    assertThat(listStates(1, 19, 25, 31)).containsOnly(State.PENDING);

    acknowledgeCut(59);
    assertThat(listStates(1, 19, 20, 31)).containsOnly(State.SAVED);
    assertThat(listStates(1, 21, 25, 30)).containsOnly(State.UNPROVEN);
  }

  @Test
  void flaggedFinalCutProvesNoWait() {
    addTimeline(1, List.of(1L), List.of(HistoryBreak.createFromCopy("db", 30, 20, "clone")));
    saveCuts(2, 1, 60);

    assertThat(listStates(1, 25)).containsOnly(State.UNPROVEN);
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
        .returns(State.SAVED, WaitResult::state)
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
    assertThat(listStates(2, 21, 30, 1000)).containsOnly(State.PENDING);

    sources.removeLast();
    addTimeline(2, List.of(20L, 50L), breaks);
    saveCuts(2, 50, 60);
    assertThat(listStates(1, 5)).containsOnly(State.HISTORY_BREAK);
    assertThat(listStates(2, 21, 30)).containsOnly(State.HISTORY_BREAK);
    assertThat(listStates(2, 49, 50, 61))
        .containsExactly(State.HISTORY_BREAK, State.PENDING, State.PENDING);
    assertThat(evaluateToken(2, 50).detail()).contains("has the token's writes, but is flagged");
    acknowledgeCut(59);
    assertThat(listStates(2, 49, 50)).containsExactly(State.HISTORY_BREAK, State.SAVED);

    addTimeline(3, List.of(70L), List.of());
    saveCuts(3, 70, 70);
    assertThat(listStates(3, 1)).containsOnly(State.SAVED);
  }

  @Test
  void breakGivesNoFinalVerdictThatALaterTopologyReverses() {
    HistoryBreak first = new HistoryBreak("db", 1, 10, "old disk");
    addTimeline(1, List.of(1L), List.of(first));
    saveCuts(1, 1, 10);
    assertThat(listStates(1, 20)).as("the reseed is in transit").containsOnly(State.PENDING);

    sources.clear();
    addTimeline(1, List.of(1L, 20L), List.of(first, new HistoryBreak("db", 20, 30, "old image")));
    saveCuts(1, 20, 30);
    assertThat(listStates(1, 19, 20)).containsExactly(State.HISTORY_BREAK, State.PENDING);

    sources.clear();
    addTimeline(1, List.of(1L, 20L), List.of(first));
    acknowledgeCut(29);
    assertThat(listStates(1, 19, 20))
        .as("the second break is withdrawn")
        .containsExactly(State.HISTORY_BREAK, State.SAVED);
  }

  @Test
  void promotionMakesABreakFinal() {
    addTimeline(1, List.of(1L), List.of(new HistoryBreak("db", 1, 10, "old disk")));
    saveCuts(2, 1, 10);

    assertThat(listStates(1, 10, 11)).containsExactly(State.HISTORY_BREAK, State.LOST);
  }

  @Test
  void alertDelaysAWaitOnlyAfterAnUntrackedWrite() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    raiseAlert(4);
    markUntracked(4);
    assertThat(listStates(1, 5)).as("the alert follows the write").containsOnly(State.SAVED);

    markUntracked(5);
    assertThat(evaluateToken(1, 5))
        .returns(State.PENDING, WaitResult::state)
        .returns(true, WaitResult::flagged);
    assertThat(evaluateToken(1, 5).detail()).contains("crosscut acknowledge");
  }

  @Test
  void alertRefusesAFinalCutOnlyAfterAnUntrackedWrite() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(2, 1, 10);
    raiseAlert(4);
    markUntracked(4);
    assertThat(listStates(1, 5)).containsOnly(State.SAVED);
    markUntracked(5);
    assertThat(listStates(1, 5)).containsOnly(State.UNPROVEN);
  }

  @Test
  void proofAboveTheTokensEpochIsNotComparedWithAnEarlierCut() {
    addTimeline(1, List.of(1L), List.of());
    saveCuts(1, 1, 10);
    proofEpochOffset = 1;
    verdict = Verdict.ABSENT;

    assertThat(listStates(1, 9, 10)).containsExactly(State.HISTORY_BREAK, State.PENDING);
  }

  private void raiseAlert(long lastIntactEpoch) {
    alerts = List.of(new LossAlert(1, "db", lastIntactEpoch, 10, "a clone", List.of()));
  }

  private void markUntracked(long epoch) {
    watermark =
        new Watermark(
            watermark.timeline(),
            watermark.savedEpochs(),
            null,
            watermark.topologyVersion(),
            0,
            IntervalSet.ofRange(epoch, epoch));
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

  private void acknowledgeCut(long epoch) {
    retention =
        new Retention(
            1,
            0,
            List.of(),
            List.of(),
            new Retention.Policy(0, 0, List.of(epoch), List.of(), null, 0));
  }

  private Retention addPromotion(Retention earlier) {
    Promotion promotion =
        new Promotion(
            watermark.timeline(), watermark, new UUID(0, 0), "test", false, false, null, rewinds);
    return new Retention(
        earlier.version(),
        earlier.floorEpoch(),
        earlier.heldEpochs(),
        earlier.leasedEpochs(),
        new Retention.Policy(
            0, 0, earlier.getPolicy().acknowledgedEpochs(), List.of(), promotion, 0));
  }

  private List<State> listStates(int timeline, long... epochs) {
    return LongStream.of(epochs).mapToObj(epoch -> evaluateToken(timeline, epoch).state()).toList();
  }

  private WaitResult evaluateToken(int timeline, long epoch) {
    Topology topology =
        sources.isEmpty() ? Topology.NONE : new Topology(sources.getLast().timeline(), 1, sources);
    WriteProof proof = new WriteProof(proofSource, 100, 1, epoch + proofEpochOffset, 0, 0, 1);
    SavedHistory history =
        new SavedHistory(
            watermark,
            topology,
            hasPromotionRecord && watermark.timeline() > 1 ? addPromotion(retention) : retention,
            lost,
            CutFlags.create(topology, retention).addAlerts(topology, retention, watermark, alerts));
    Verdict cutVerdict =
        proof.epoch() > history.findNewestEpoch(timeline) ? unsavedEpochVerdict : verdict;
    TokenRules rules =
        new TokenRules(
            new CausalToken(
                new UUID(0, 0),
                timeline,
                new HybridTimestamp(epoch, 0, 0),
                isComplete,
                List.of(proof)),
            history);
    return rules
        .findResultWithoutProofs()
        .orElseGet(() -> rules.evaluateVerdicts(List.of(cutVerdict)));
  }
}
