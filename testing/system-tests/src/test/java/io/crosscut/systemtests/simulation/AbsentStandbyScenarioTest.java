package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator lets standbys 1 and 2 recover without standby 0 (rule 11). */
final class AbsentStandbyScenarioTest extends StandbyGroupScenario {
  private static final List<String> SURVIVORS = STANDBYS.subList(1, 3);

  private Platform platform;
  private List<StandbyClient> clients;
  private DecisionSession decisions;

  @BeforeEach
  void startGroup() throws IOException {
    simulation
        .getHost("operator")
        .startProcess(
            "operator",
            started -> {
              platform = started;
              clients = new WatermarkReader(platform, createConfig(1)).getNodes();
              decisions = new DecisionSession(platform, createConfig(1));
            });
    startStandbys(1, STANDBYS);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void twoSurvivorsPromoteOnceTheAbsenceIsAccepted(boolean wipesDisk, boolean rebootsPeer) {
    simulation.getHost("standby-0").losePower();
    if (wipesDisk) {
      simulation.getHost("standby-1").wipeDisk();
    }
    rebootStandbys(rebootsPeer ? SURVIVORS : List.of("standby-1"));
    assertThat(createReport("standby-1").recovering()).isTrue();
    assertThat(createReport("standby-1").obstacle()).contains("recover --without standby-0");

    acceptAbsence();

    assertThat(promoteTimeline().timeline()).isEqualTo(2);
  }

  @Test
  void twoEmptySurvivorsKeepWaiting() {
    simulation.getHost("standby-0").losePower();
    SURVIVORS.forEach(name -> simulation.getHost(name).wipeDisk());
    startStandbys(1, SURVIVORS);

    acceptAbsence();

    assertThat(SURVIVORS).map(this::createReport).allMatch(NodeReport::recovering);
  }

  @Test
  void returningLogOfALaterTermDoesNotUndoThePromotion() {
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    for (int electionCount = 0; electionCount < 8; electionCount++) {
      restartProcesses(STANDBYS.subList(0, 2));
    }
    Promotion promotion = promoteWithOldDisk(oldDisk);

    SURVIVORS.forEach(name -> simulation.getHost(name).losePower());
    startStandbys(1, STANDBYS);

    assertThat(STANDBYS)
        .map(this::createReport)
        .allMatch(report -> promotion.equals(report.promotion()) && !report.recovering());
  }

  @Test
  void returningStandbyKeepsAnnouncedCutsAboveTheFinalCut() throws IOException {
    storeAnnouncedCuts(STANDBYS, 0, Retention.NONE);
    startStandbys(1, STANDBYS);
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    storeAnnouncedCuts(STANDBYS.subList(0, 2), 5, Retention.NONE);
    assertThat(promoteWithOldDisk(oldDisk).finalWatermark().epoch()).isZero();

    for (int startCount = 0; startCount < 2; startCount++) {
      rebootStandbys(List.of("standby-0"));
      sendQuery(0, new ReadReport(createReport("standby-1").watermark(), 0, 100, false, 0));

      NodeReport report = sendQuery(0, new ReadLocalReport());
      assertThat(report.watermark().epoch()).isEqualTo(5);
      assertThat(report.recovering()).isTrue();
      assertThat(report.obstacle()).contains("a promotion has dropped", "restore --cut 5");
    }

    simulation.getHost("standby-0").wipeDisk();
    startStandbys(1, List.of("standby-0"));
    assertThat(createReport("standby-0").watermark().timeline()).isEqualTo(2);
  }

  @Test
  void returningStandbyKeepsAHoldThatWasPlacedInItsAbsence() throws IOException {
    storeAnnouncedCuts(STANDBYS, 20, Retention.NONE);
    startStandbys(1, STANDBYS);
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    storeAnnouncedCuts(STANDBYS.subList(0, 2), 20, new Retention(900, 0, List.of(5L), List.of()));
    recoverWithOldDisk(oldDisk);
    awaitResult(() -> decisions.holdCut(10));

    startStandbys(1, List.of("standby-0"));

    assertThat(createReport("standby-1").storage().retention().heldEpochs())
        .as("holds after the return")
        .contains(5L, 10L);
  }

  @Test
  void floorOfAReturningStandbyAboveTheFinalCutIsNotAdopted() throws IOException {
    storeAnnouncedCuts(STANDBYS, 0, Retention.NONE);
    startStandbys(1, STANDBYS);
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    storeAnnouncedCuts(STANDBYS.subList(0, 2), 5, new Retention(900, 3, List.of(), List.of()));
    assertThat(promoteWithOldDisk(oldDisk).finalWatermark().epoch()).isZero();

    startStandbys(1, List.of("standby-0"));

    assertThat(SURVIVORS)
        .map(name -> createReport(name).storage().retention().floorEpoch())
        .as("floors after the return")
        .containsOnly(0L);
  }

  private SimulatedDisk.Snapshot stopStandby2AndCopyDisk() {
    simulation.getHost("standby-2").losePower();
    return simulation.getHost("standby-1").getDisk().takeSnapshot();
  }

  private Promotion promoteWithOldDisk(SimulatedDisk.Snapshot oldDisk) {
    recoverWithOldDisk(oldDisk);
    return promoteTimeline();
  }

  private void recoverWithOldDisk(SimulatedDisk.Snapshot oldDisk) {
    simulation.getHost("standby-0").losePower();
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    startStandbys(1, SURVIVORS);
    acceptAbsence();
  }

  private void rebootStandbys(List<String> names) {
    names.forEach(name -> simulation.getHost(name).losePower());
    startStandbys(1, names);
  }

  private void acceptAbsence() {
    List.of(1, 2).forEach(index -> sendQuery(index, new AcceptAbsence("standby-0")));
    simulation.runFor(SETTLING_DURATION);
  }

  private Promotion promoteTimeline() {
    return awaitResult(
        () ->
            decisions.promoteTimeline(
                new DecisionSession.PromotionRequest(
                    2, new UUID(2, 2), "simulation", null, SETTLING_DURATION)));
  }

  private NodeReport sendQuery(int standbyIndex, Query query) {
    return awaitResult(
        () -> clients.get(standbyIndex).sendQuery(query, NodeReport.class, SETTLING_DURATION));
  }

  private <T> T awaitResult(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result =
        CompletableFuture.completedFuture(request).thenComposeAsync(Supplier::get, platform.loop());
    simulation.runUntil("the request has ended", result::isDone, Scenario.TIMEOUT);
    return result.join();
  }
}
