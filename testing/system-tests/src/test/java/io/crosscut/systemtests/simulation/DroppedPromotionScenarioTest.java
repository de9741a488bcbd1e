package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Standbys that disagree on a promotion, while the former primary region keeps running. */
final class DroppedPromotionScenarioTest extends DroppedPromotionScenario {
  private int evidenceCount;

  /** KB2522. */
  @Test
  void cutsContinueWhenAStandbyReturnsWithADroppedPromotion() {
    simulation.getNetwork().partition(region.hosts, STANDBYS);
    simulation.runFor(Duration.ofSeconds(1));
    dropPromotion(this::promoteTimeline);
    assertThat(countNewCuts()).as("cuts before the return").isPositive();
    countEvidence();

    startStandbys(config, List.of("standby-0"));

    assertThat(createReport("standby-0").obstacle()).contains("'crosscut recover' has dropped");
    assertThat(evidenceCount).as("LateEvidence messages").isPositive();
    assertThat(countNewCuts()).as("cuts after the return").isPositive();
  }

  /** KB2522. A standby that reaches no peer does not know that its switchover is dropped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void droppedSwitchoverDoesNotSealProduction(boolean reachesPeers) {
    dropPromotion(this::switchOverUnnoticed);
    assertThat(countSealedSources()).as("sealed sources before the return").isZero();
    if (!reachesPeers) {
      simulation.getNetwork().partition(List.of("standby-0"), SURVIVORS);
    }

    startStandbys(config, List.of("standby-0"));

    assertThat(countSealedSources()).as("sealed sources after the return").isZero();
    simulation.getNetwork().partition(region.hosts, SURVIVORS);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(countSealedSources())
        .as("sealed sources while the agents reach only the returned standby")
        .isEqualTo(reachesPeers ? 0 : region.sources.size());
    simulation.getNetwork().heal(region.hosts, SURVIVORS);
    simulation.runFor(SETTLING_DURATION);
    assertThat(countSealedSources()).as("sealed sources after the link outage").isZero();
  }

  /** KB2567. */
  @Test
  void recoveryThatOnlyOneStandbyKnowsDropsNoPromotionOfTheOthers() {
    List<String> promotedNames = List.of("standby-0", "standby-2");
    simulation.getNetwork().partition(List.of("standby-0"), List.of("standby-1"));
    simulation.getHost("standby-1").losePower();
    startStandbys(config, List.of("standby-1"));
    simulation.getNetwork().partitionOneWay(List.of("standby-1"), List.of("standby-2"));
    acceptAbsence("standby-1");
    simulation.getHost("standby-1").losePower();
    simulation.getNetwork().resetConnections(List.of("standby-1"), List.of("standby-2"));
    simulation.getNetwork().healAll();
    simulation.runFor(SETTLING_DURATION);
    promoteTimeline();

    startStandbys(config, List.of("standby-1"));

    assertThat(promotedNames)
        .allSatisfy(name -> assertThat(createReport(name).obstacle()).isNull());
    assertThat(STANDBYS.stream().map(this::createReport))
        .allMatch(report -> report.timeline() == 2 && !report.recovering());
  }

  /** Standby 2 ignores the evidence while it lags. Afterwards the agents reach only that node. */
  @Test
  void standbyThatLagsBehindAPromotionReceivesTheEvidenceAgain() {
    List<String> peers = STANDBYS.subList(0, 2);
    simulation
        .getNetwork()
        .partition(List.of("standby-2"), List.of("standby-0", "standby-1", "operator"));
    promoteTimeline();
    countEvidence();
    simulation.runFor(SETTLING_DURATION);
    assertThat(createReport("standby-2").timeline()).isEqualTo(1);
    assertThat(evidenceCount).as("LateEvidence messages during the lag").isPositive();
    simulation.getNetwork().partition(region.hosts, peers);
    simulation.getNetwork().heal(List.of("standby-2"), peers);
    simulation.runFor(SETTLING_DURATION);
    assertThat(createReport("standby-2").timeline()).isEqualTo(2);

    evidenceCount = 0;
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(evidenceCount).as("LateEvidence messages after the lag").isPositive();
  }

  private void countEvidence() {
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> {
              evidenceCount += message instanceof LateEvidence ? 1 : 0;
              return List.of(message);
            });
  }
}
