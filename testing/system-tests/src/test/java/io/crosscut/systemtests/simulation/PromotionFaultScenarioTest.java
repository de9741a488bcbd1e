package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.admin.decision.DecisionSession.PromotionRequest;
import io.crosscut.admin.decision.SealEvidence;
import io.crosscut.admin.decision.SealRequester;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Faults of standbys and sources before, during and after a promotion. */
final class PromotionFaultScenarioTest extends Scenario {
  @Test
  void promotionCanBeRepeatedAfterTwoCatalogDisksAreLostInTurn() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    simulation.getHost("standby-2").losePower();
    CompletableFuture<Promotion> promotion = requestPromotion(openSession("operator"), null);
    system.runUntil("the promotion has finished", promotion::isDone, TIMEOUT);
    assertThat(promotion).isCompleted();

    for (String standby : List.of("standby-0", "standby-1")) {
      simulation.runFor(FAULT_DURATION);
      simulation.getHost(standby).wipeDisk();
      system.checker.recordDiskLoss(standby);
      system.getNode(standby).startIfStopped();
    }
    system.getNode("standby-2").startIfStopped();
    CompletableFuture<Promotion> repetition = requestPromotion(openSession("operator"), null);
    system.runUntil("the repetition has ended", repetition::isDone, TIMEOUT.multipliedBy(4));

    assertThat(repetition)
        .as("repeated promotion after two disk losses")
        .isCompletedWithValue(promotion.join());
  }

  @Test
  void standbyThatMissedTheFenceOffersNoDroppedCut() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    // standby-1 stores no data and standby-0 hears no second copy, so only standby-2 saves cuts.
    system.setDiskLimit("standby-1", 1000);
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().partitionOneWay(List.of("standby-2"), system.listPromotionHosts());
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().partition(List.of("standby-2"), system.listPromotionHosts());
    simulation.getNetwork().partition(List.of("standby-2"), List.of("operator"));
    CompletableFuture<Promotion> promotion = requestPromotion(openSession("operator"), null);
    system.runUntil("standby-1 is fenced", () -> isFenced("standby-1"), TIMEOUT);
    system.setDiskLimit("standby-1", Long.MAX_VALUE);
    system.runUntil("the promotion has finished", promotion::isDone, TIMEOUT);
    STANDBYS.subList(0, 2).forEach(name -> simulation.getHost(name).losePower());

    CompletableFuture<Reading> reading =
        new WatermarkReader(startProcess("restore"), system.getPrimary().config)
            .readWatermark(0, Duration.ZERO);
    system.runUntil("the read has finished", reading::isDone, TIMEOUT);

    assertThat(reading.join().watermark().epoch())
        .isGreaterThan(promotion.join().finalWatermark().epoch());
    assertThat(reading.join().findAnnouncedEpoch())
        .as("newest cut of the standby that missed the fence")
        .isPositive()
        .isLessThanOrEqualTo(promotion.join().finalWatermark().epoch());
  }

  @Test
  void plannedSwitchoverCanBeRepeatedAfterTheFencedStandbysRestart() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    DecisionSession session = openSession("operator");
    SealRequester requester = session.requestSeal(1);
    simulation.runFor(FAULT_DURATION);
    var _ = requestPromotion(session, requester.findEvidence().orElseThrow());
    simulation.runUntil(
        "two standbys are fenced",
        () -> STANDBYS.stream().filter(this::isFenced).count() >= 2,
        TIMEOUT);
    simulation.getHost("operator").losePower();
    SealRequester beforeRestart = openSession("operator").requestSeal(1);
    simulation.runFor(FAULT_DURATION);
    assertThat(beforeRestart.findEvidence().filter(SealEvidence::verified)).isPresent();

    simulation.getHost("operator").losePower();
    STANDBYS.forEach(name -> system.getNode(name).getProcess().kill());
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    SealRequester afterRestart = openSession("operator").requestSeal(1);
    simulation.runFor(FAULT_DURATION);

    assertThat(afterRestart.findEvidence().filter(SealEvidence::verified))
        .as("seal evidence after the standbys have restarted")
        .isPresent();
  }

  @Test
  void promotionOfTheLastClosedCutEndsTheFlags() throws IOException {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    // No cut follows the one that the other source's next markers name as saved.
    system.getNode("agent-1").getProcess().kill();
    simulation.runFor(FAULT_DURATION);
    ExpectedSource source = getSource(0);
    system.getPrimary().recordBreak(source);
    system.getPrimary().getHost(source).wipeDisk();
    Stream.of(source.name, "agent-0").map(system::getNode).forEach(SimulatedNode::startIfStopped);
    system.runUntil(
        "the source is diverged", () -> system.listDivergedSources().contains(source), TIMEOUT);
    simulation.runFor(FAULT_DURATION);
    operator.promoteTimeline();
    long finalEpoch = awaitPromotion().finalWatermark().epoch();
    system.runUntilReplicated(finalEpoch + 1, TIMEOUT);

    CutFlags flags = system.getLatestReading().createFlags(system.checker.expected.getTopology());
    assertThat(flags.listBreaks(finalEpoch)).as("breaks that flag the final cut").isEmpty();
    assertThat(flags.listBreaks(system.checker.getAnnouncedEpoch()))
        .as("breaks that flag the promoted timeline")
        .isEmpty();
  }

  private boolean isFenced(String standby) {
    return system.checker.getImage(standby).getState().timeline() == 2;
  }

  private static CompletableFuture<Promotion> requestPromotion(
      DecisionSession session, SealEvidence seal) {
    return session.promoteTimeline(
        new PromotionRequest(2, new UUID(1, 1), "simulation", seal, TIMEOUT));
  }

  private DecisionSession openSession(String host) {
    return new DecisionSession(startProcess(host), system.getPrimary().config);
  }

  private Platform startProcess(String host) {
    return simulation.getHost(host).startProcess(host, _ -> {}).getPlatform();
  }
}
