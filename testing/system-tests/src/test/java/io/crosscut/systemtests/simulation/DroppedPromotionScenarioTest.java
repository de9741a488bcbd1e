package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.EvidenceProtocol.LateEvidence;
import io.crosscut.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Standbys that disagree on a promotion, while the former primary region keeps running. */
final class DroppedPromotionScenarioTest extends StandbyGroupScenario {
  private static final SystemParameters PARAMETERS = SystemParameters.DEFAULT;
  private static final List<String> SURVIVORS = STANDBYS.subList(1, 3);

  private final ClusterConfig config =
      ClusterLayout.ONE_GROUP.createConfig(
          PARAMETERS, ClusterLayout.ONE_GROUP.defineSources(PARAMETERS, false), 1);
  private PrimaryRegion region;
  private int evidenceCount;

  @BeforeEach
  void startBackup() {
    region = new PrimaryRegion(simulation, PARAMETERS, config, new ConfigDistribution(), Map.of());
    region.startBackup(config);
    startStandbys(config, STANDBYS);
  }

  /** KB2522. */
  @Test
  void cutsContinueWhenAStandbyReturnsWithADroppedPromotion() {
    simulation.getNetwork().partition(region.hosts, STANDBYS);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getHost("standby-2").losePower();
    SimulatedDisk.Snapshot oldDisk = simulation.getHost("standby-1").getDisk().takeSnapshot();
    promoteTimeline();
    simulation.getHost("standby-0").losePower();
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    startStandbys(config, SURVIVORS);
    SURVIVORS.forEach(this::acceptAbsence);
    simulation.getNetwork().healAll();
    simulation.runFor(SETTLING_DURATION);
    assertThat(countNewCuts()).as("cuts before the return").isPositive();
    countEvidence();

    startStandbys(config, List.of("standby-0"));

    assertThat(createReport("standby-0").obstacle()).contains("'crosscut recover' has dropped");
    assertThat(evidenceCount).as("LateEvidence messages").isPositive();
    assertThat(countNewCuts()).as("cuts after the return").isPositive();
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

  private long countNewCuts() {
    long startEpoch = createReport("standby-1").watermark().epoch();
    simulation.runFor(Duration.ofSeconds(3));
    return createReport("standby-1").watermark().epoch() - startEpoch;
  }

  private void promoteTimeline() {
    runCommand(
        platform ->
            new DecisionSession(platform, config)
                .promoteTimeline(
                    new DecisionSession.PromotionRequest(
                        2, new UUID(2, 2), "simulation", null, SETTLING_DURATION)));
  }

  private void acceptAbsence(String name) {
    runCommand(
        platform -> {
          StandbyClient node =
              new WatermarkReader(platform, config).getNodes().get(STANDBYS.indexOf(name));
          return node.sendQuery(
              new AcceptAbsence("standby-0"), NodeReport.class, SETTLING_DURATION);
        });
  }

  private void runCommand(Function<Platform, CompletableFuture<?>> command) {
    CompletableFuture<Platform> started = new CompletableFuture<>();
    CompletableFuture<?> result = started.thenCompose(command::apply);
    var process = simulation.getHost("operator").startProcess("operator", started::complete);
    simulation.runUntil("the command has ended", result::isDone, Scenario.TIMEOUT);
    var _ = result.join();
    process.kill();
  }
}
