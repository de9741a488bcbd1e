package io.crosscut.standby.catalog;

import static io.crosscut.standby.catalog.SimulatedCatalog.NAMES;
import static io.crosscut.standby.catalog.SimulatedCatalog.TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.admin.decision.SealEvidence;
import io.crosscut.admin.decision.SealRequester;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.catalog.SimulatedCatalog.Operator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PromotionTest {
  private static final String SEEDS = "io.crosscut.standby.catalog.RetentionTest#listSeeds";

  private SimulatedCatalog catalog;
  private Simulation simulation;

  private void startCatalog(long seed) {
    catalog = new SimulatedCatalog(seed, ofSeconds(2));
    simulation = catalog.simulation;
    simulation.runFor(ofSeconds(6));
  }

  private static CompletableFuture<Promotion> startPromotion(
      Operator operator, int ownerId, SealEvidence seal) {
    return operator.startCall(
        session ->
            session.promoteTimeline(
                new PromotionRequest(
                    2, new UUID(0, ownerId), "directory-" + ownerId, seal, TIMEOUT)));
  }

  private long countStandbys(Predicate<FakeStandby> predicate) {
    return catalog.standbys.values().stream().filter(predicate).count();
  }

  private SealRequester sealSources(Operator operator) {
    SealRequester requester =
        operator.runCall(session -> CompletableFuture.completedFuture(session.requestSeal(1)));
    simulation.runFor(ofSeconds(10));
    assertThat(countStandbys(standby -> standby.sealRequested || standby.getTimeline() == 2))
        .isEqualTo(3);
    return requester;
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void concurrentAndInterruptedPromotionsAgreeUnderFaults(long seed) {
    startCatalog(seed);
    List<Promotion> promotions = new ArrayList<>();
    for (int step = 0; step < 16; step++) {
      catalog.injectRandomFault();
      for (int index = 0; step >= 4 && index < 2; index++) {
        Operator operator = catalog.startOperator();
        var _ = startPromotion(operator, 2 * step + index, null).thenAccept(promotions::add);
        long lifetimeNanos = 1_000_000L << simulation.getRandom().nextInt(13);
        simulation.schedule(lifetimeNanos, operator.process::kill);
      }
      simulation.runFor(ofMillis(1L << simulation.getRandom().nextInt(11)));
    }
    catalog.removeFaults();
    Promotion promotion = catalog.awaitResult(startPromotion(catalog.startOperator(), 0, null));
    simulation.runFor(ofSeconds(5));

    long finalEpoch = promotion.finalWatermark().epoch();
    assertThat(promotions).allMatch(promotion::equals);
    assertThat(catalog.getAnnouncedEpoch()).isEqualTo(finalEpoch);
    assertThat(catalog.standbys.values())
        .extracting(FakeStandby::getWatermark)
        .containsOnly(promotion.finalWatermark().moveToTimeline(2));
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void promotionAfterTheLossOfTheRegionAndOneStandbyKeepsEveryAnnouncedCut(long seed) {
    startCatalog(seed);
    long announcedEpoch = catalog.getAnnouncedEpoch();
    long lostAtNanos = simulation.getNowNanos();
    catalog.primaryRunning = false;
    simulation.getHost(catalog.chooseName()).losePower();

    long finalEpoch =
        catalog
            .awaitResult(startPromotion(catalog.startOperator(), 1, null))
            .finalWatermark()
            .epoch();
    assertThat(finalEpoch).isGreaterThanOrEqualTo(announcedEpoch);
    assertThat(Duration.ofNanos(simulation.getNowNanos() - lostAtNanos))
        .as("simulated time")
        .isLessThan(ofSeconds(3));
  }

  private CompletableFuture<Promotion> startRewind(long epoch) {
    return catalog
        .startOperator()
        .startCall(
            session ->
                session.promoteTimeline(
                    new PromotionRequest(
                        2,
                        new UUID(0, 1),
                        "rewind",
                        null,
                        TIMEOUT,
                        IntervalSet.EMPTY,
                        null,
                        epoch)));
  }

  @Test
  void cutOfARewindExpiresOnlyAfterItsTimelineHasACut() {
    startCatalog(1);
    long epoch = catalog.getAnnouncedEpoch() - 5;
    long finalEpoch = catalog.awaitResult(startRewind(epoch)).finalWatermark().epoch();
    catalog.runUntilFloorReaches(epoch + 1, TIMEOUT);
    simulation.runFor(DecisionProtocol.LEASE_DURATION.multipliedBy(2));
    assertThat(catalog.getRetention().isOnStandbys(epoch)).isTrue();

    Watermark continued = new Watermark(2, IntervalSet.ofRange(1, finalEpoch + 1), null);
    catalog.standbys.values().forEach(standby -> standby.adoptWatermark(continued, () -> {}));
    simulation.runUntil(
        "the cut has expired", () -> !catalog.getRetention().isOnStandbys(epoch), TIMEOUT);
  }

  @Test
  void rewindToAnExpiredCutIsNotCommitted() {
    startCatalog(1);
    catalog.runUntilFloorReaches(2, TIMEOUT);
    assertThatThrownBy(() -> catalog.awaitResult(startRewind(1)))
        .hasMessageContaining("cut 1 has expired");

    long epoch = catalog.getAnnouncedEpoch() - 1;
    assertThat(catalog.awaitResult(startRewind(epoch)).getEpoch()).isEqualTo(epoch);
  }

  @Test
  void promotionWaitsUntilTwoNodesStoreTheFinalCut() {
    startCatalog(1);
    catalog.standbys.get(NAMES.get(0)).process.kill();
    simulation.runFor(ofSeconds(3));
    catalog.primaryRunning = false;
    catalog.repairEnabled = false;
    catalog.removeFaults();
    catalog.standbys.get(NAMES.get(1)).process.kill();

    CompletableFuture<Promotion> promotion = startPromotion(catalog.startOperator(), 1, null);
    simulation.runFor(ofSeconds(10));
    assertThat(promotion).isNotDone();

    catalog.repairEnabled = true;
    assertThat(catalog.awaitResult(promotion).finalWatermark().epoch())
        .isGreaterThanOrEqualTo(catalog.getAnnouncedEpoch());
  }

  @Test
  void nothingIsFencedWhileOneOfTheLastTwoNodesIsRecovering() {
    startCatalog(1);
    catalog.standbys.get(NAMES.get(0)).process.kill();
    FakeStandby damaged = catalog.standbys.get(NAMES.get(1));
    damaged.recovering = true;

    CompletableFuture<Promotion> promotion = startPromotion(catalog.startOperator(), 1, null);
    simulation.runFor(TIMEOUT.multipliedBy(2));
    assertThat(countStandbys(standby -> standby.getTimeline() == 1)).isEqualTo(3);
    assertThatThrownBy(() -> promotion.getNow(null))
        .hasMessageContaining(NAMES.get(1) + ": is recovering")
        .hasMessageContaining("crosscut restore");

    damaged.recovering = false;
    assertThat(catalog.awaitResult(startPromotion(catalog.startOperator(), 1, null)).timeline())
        .isEqualTo(2);
  }

  @Test
  void timelineCannotBeSkipped() {
    startCatalog(1);
    assertThatThrownBy(
            () ->
                catalog
                    .startOperator()
                    .runCall(
                        session ->
                            session.promoteTimeline(
                                new PromotionRequest(
                                    3, new UUID(0, 0), "directory", null, ofSeconds(1)))))
        .hasMessageContaining("is still on timeline 1");
    assertThat(countStandbys(standby -> standby.getTimeline() == 1)).isEqualTo(3);
  }

  @Test
  void sealEndsWhenItsLastRequesterCancelsOrDies() {
    startCatalog(1);
    Operator cancelling = catalog.startOperator();
    Operator killed = catalog.startOperator();
    SealRequester requester = sealSources(cancelling);
    sealSources(killed);

    cancelling.runCall(_ -> requester.cancelSeal());
    simulation.runFor(ofSeconds(10));
    assertThat(countStandbys(standby -> standby.sealRequested)).isEqualTo(3);

    killed.process.kill();
    simulation.runFor(DecisionProtocol.SEAL_DURATION.plusMillis(200));
    assertThat(countStandbys(standby -> standby.sealRequested || standby.getTimeline() != 1))
        .isZero();
  }

  @Test
  void fenceIsRefusedAfterTheSealWasInterrupted() {
    startCatalog(1);
    Operator operator = catalog.startOperator();
    SealRequester requester = sealSources(operator);
    SealEvidence staleEvidence = requester.findEvidence().orElseThrow();
    operator.process.pause();
    simulation.runFor(DecisionProtocol.SEAL_DURATION.plusSeconds(1));
    operator.process.resume();

    assertThatThrownBy(() -> catalog.awaitResult(startPromotion(operator, 1, staleEvidence)))
        .hasMessageContaining("seal request was interrupted");
    assertThat(countStandbys(standby -> standby.getTimeline() == 1)).isEqualTo(3);

    catalog.awaitResult(startPromotion(operator, 1, requester.findEvidence().orElseThrow()));
    simulation.runFor(ofSeconds(1));
    assertThat(countStandbys(standby -> standby.sealRequested))
        .as("seal requests on timeline 2")
        .isZero();
    assertThat(requester.findEvidence().orElseThrow().verified()).isTrue();
  }

  @Test
  void sealLastsUntilASlowFenceIsDurable() {
    startCatalog(1);
    Operator operator = catalog.startOperator();
    SealEvidence evidence = sealSources(operator).findEvidence().orElseThrow();
    catalog.standbys.values().forEach(standby -> standby.syncLatency = ofSeconds(10));
    simulation.addInvariant(
        () ->
            assertThat(
                    countStandbys(standby -> standby.sealRequested || standby.getTimeline() == 2))
                .isEqualTo(3));

    var _ = startPromotion(operator, 1, evidence);
    simulation.runFor(ofSeconds(1));
    operator.process.kill();
    simulation.runUntil(
        "all nodes are fenced",
        () -> countStandbys(standby -> standby.getTimeline() == 2) == 3,
        TIMEOUT);
  }

  @Test
  void nodeThatAPeerHasFencedDoesNotConfirmItsInterruptedSeal() {
    startCatalog(1);
    Operator operator = catalog.startOperator();
    SealRequester requester = sealSources(operator);
    SealEvidence staleEvidence = requester.findEvidence().orElseThrow();
    simulation
        .getNetwork()
        .partition(List.of(operator.process.getHost().getName()), NAMES.subList(1, 3));
    simulation.runFor(DecisionProtocol.SEAL_DURATION.plusSeconds(1));
    assertThat(countStandbys(standby -> standby.sealRequested)).isEqualTo(1);
    simulation.getNetwork().healAll();
    simulation.runFor(ofSeconds(3));

    assertThatThrownBy(() -> catalog.awaitResult(startPromotion(operator, 1, staleEvidence)))
        .hasMessageContaining("seal request was interrupted");

    assertThat(countStandbys(standby -> standby.getTimeline() == 2)).isEqualTo(3);
    assertThat(requester.findEvidence().filter(SealEvidence::verified)).isEmpty();
    assertThat(requester.isFenced()).isTrue();
  }

  @Test
  void repeatedSwitchoverRecoversTheEvidenceFromTheFencedNodes() {
    startCatalog(1);
    Operator operator = catalog.startOperator();
    var _ = startPromotion(operator, 1, sealSources(operator).findEvidence().orElseThrow());
    simulation.runUntil(
        "a node is fenced",
        () -> countStandbys(standby -> standby.getTimeline() == 2) > 0,
        TIMEOUT);
    operator.process.kill();

    Operator successor = catalog.startOperator();
    SealEvidence evidence = sealSources(successor).findEvidence().orElseThrow();

    assertThat(evidence.verified()).isTrue();
    assertThat(catalog.awaitResult(startPromotion(successor, 1, evidence)).sealed()).isTrue();
  }
}
