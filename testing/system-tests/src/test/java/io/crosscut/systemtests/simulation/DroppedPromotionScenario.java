package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.admin.decision.SealEvidence;
import io.crosscut.admin.decision.SealRequester;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ShippingProtocol.TimelineSealed;
import io.crosscut.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;

/** Three standbys and a primary region that keeps running, for promotions that are dropped. */
abstract class DroppedPromotionScenario extends StandbyGroupScenario {
  private static final SystemParameters PARAMETERS = SystemParameters.DEFAULT;
  static final List<String> SURVIVORS = STANDBYS.subList(1, 3);

  final ClusterConfig config =
      ClusterLayout.ONE_GROUP.createConfig(
          PARAMETERS, ClusterLayout.ONE_GROUP.defineSources(PARAMETERS, false), 1);
  PrimaryRegion region;

  @BeforeEach
  void startBackup() {
    region = new PrimaryRegion(simulation, PARAMETERS, config, new ConfigDistribution(), Map.of());
    region.startBackup(config);
    startStandbys(config, STANDBYS);
  }

  /**
   * Runs {@code promotion} without standby 2. Standby 1 then forgets it, and both recover without
   * standby 0, which stays powered off.
   */
  void dropPromotion(Runnable promotion) {
    simulation.getHost("standby-2").losePower();
    SimulatedDisk.Snapshot oldDisk = simulation.getHost("standby-1").getDisk().takeSnapshot();
    promotion.run();
    simulation.getHost("standby-0").losePower();
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    startStandbys(config, SURVIVORS);
    SURVIVORS.forEach(this::acceptAbsence);
    simulation.getNetwork().healAll();
    simulation.runFor(SETTLING_DURATION);
  }

  long countNewCuts() {
    long startEpoch = createReport("standby-1").watermark().epoch();
    simulation.runFor(Duration.ofSeconds(3));
    return createReport("standby-1").watermark().epoch() - startEpoch;
  }

  long countSealedSources() {
    return region.sources.stream()
        .filter(source -> region.getService(source.name).isSealed())
        .count();
  }

  /** Commits a planned switchover, of whose end the agents learn nothing. */
  void switchOverUnnoticed() {
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> message instanceof TimelineSealed ? List.of() : List.of(message));
    awaitCommand(
        platform -> {
          DecisionSession session = new DecisionSession(platform, config);
          SealRequester requester = session.requestSeal(1);
          CompletableFuture<SealEvidence> evidence = new CompletableFuture<>();
          platform
              .loop()
              .schedule(
                  SETTLING_DURATION.toNanos(),
                  () -> evidence.complete(requester.findEvidence().orElseThrow()));
          return evidence.thenCompose(
              seal ->
                  session.promoteTimeline(
                      new DecisionSession.PromotionRequest(
                          2, new UUID(2, 2), "simulation", seal, SETTLING_DURATION)));
        });
    simulation.getNetwork().partition(region.hosts, STANDBYS);
    simulation.getNetwork().setMessageFilter((_, message) -> List.of(message));
  }

  void promoteTimeline() {
    awaitCommand(
        platform ->
            new DecisionSession(platform, config)
                .promoteTimeline(
                    new DecisionSession.PromotionRequest(
                        2, new UUID(2, 2), "simulation", null, SETTLING_DURATION)));
  }

  void acceptAbsence(String name) {
    acceptAbsence(config, name, "standby-0");
  }
}
