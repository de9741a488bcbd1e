package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.Answer;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.CatalogProtocol.Query;
import io.crosscut.protocol.message.CatalogProtocol.ReadLocalReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadReport;
import io.crosscut.protocol.message.CatalogProtocol.ReadStart;
import io.crosscut.protocol.message.CatalogProtocol.ReadTopology;
import io.crosscut.protocol.message.ConsensusProtocol;
import io.crosscut.protocol.message.DecisionProtocol.CheckPromotion;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.standby.store.FrameStore;
import io.crosscut.standby.store.NodeState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator lets standbys 1 and 2 recover without standby 0 (rule 11). */
final class AbsentStandbyScenarioTest extends StandbyGroupScenario {
  private static final List<String> SURVIVORS = STANDBYS.subList(1, 3);

  private Platform platform;
  private WatermarkReader reader;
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
              reader = new WatermarkReader(platform, createConfig(1));
              clients = reader.getNodes();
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

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void floorOfAStandbyThatReturnsBeforeTheCommitIsNotAdopted(boolean restartsSurvivors)
      throws IOException {
    recoverWithoutCuts(new Retention(900, 3, List.of(), List.of()));

    promoteWithDelayedCommit(
        () -> {
          startStandbys(1, List.of("standby-0"));
          if (restartsSurvivors) {
            SURVIVORS.forEach(name -> restartProcesses(List.of(name)));
          }
        });

    assertThat(SURVIVORS)
        .map(name -> createReport(name).storage().retention().floorEpoch())
        .as("floors after the commit")
        .containsOnly(0L);
  }

  @ParameterizedTest
  @CsvSource({"0", "3"})
  void standbyThatReturnsBeforeTheCommitKeepsTheDroppedCuts(long floorEpoch) throws IOException {
    recoverWithoutCuts(new Retention(900, floorEpoch, List.of(), List.of()));

    promoteWithDelayedCommit(() -> startStandbys(1, List.of("standby-0")));

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      NodeReport report = sendQuery(0, new ReadLocalReport());
      assertThat(report.watermark().epoch()).as("after %d restarts", restartCount).isEqualTo(5);
      assertThat(report.obstacle()).contains("a promotion has dropped", "restore --cut 5");
      restartProcesses(List.of("standby-0"));
    }
  }

  @Test
  void standbyThatMeetsOnePeerBeforeTheCommitKeepsTheDroppedCuts() throws IOException {
    recoverWithoutCuts(new Retention(900, 0, List.of(), List.of()));
    simulation.getNetwork().partition(List.of("standby-0"), List.of("standby-2"));

    promoteWithDelayedCommit(() -> startStandbys(1, List.of("standby-0")));

    NodeReport report = sendQuery(0, new ReadLocalReport());
    assertThat(report.watermark().epoch()).isEqualTo(5);
    assertThat(report.obstacle()).contains("a promotion has dropped", "restore --cut 5");
  }

  @Test
  void standbyWithEarlierRecoveriesReleasesNoHoldOfItsPeers() throws IOException {
    recoverWithOldDisk(recoverWithoutStandby2(20, () -> awaitResult(() -> decisions.holdCut(5))));
    awaitResult(() -> decisions.holdCut(10));

    startStandbys(1, List.of("standby-0"));

    assertThat(STANDBYS)
        .map(name -> createReport(name).storage().retention().heldEpochs())
        .as("holds after the return")
        .containsOnly(List.of(5L, 10L));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void holdOfADroppedCutIsNotImported(boolean returnsBeforeCommit) throws IOException {
    recoverWithoutCuts(new Retention(900, 0, List.of(4L), List.of()));

    if (returnsBeforeCommit) {
      promoteWithDelayedCommit(() -> startStandbys(1, List.of("standby-0")));
    } else {
      assertThat(promoteTimeline().finalWatermark().epoch()).isZero();
      startStandbys(1, List.of("standby-0"));
    }

    assertThat(SURVIVORS)
        .flatMap(name -> createReport(name).storage().retention().heldEpochs())
        .as("holds after the return")
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void forgottenPromotionDoesNotEndTheTimeline(boolean returnsAtOnce) throws IOException {
    SimulatedDisk.Snapshot oldDisk = promoteWithoutStandby2();
    simulation.getHost("standby-0").losePower();
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    startStandbys(1, SURVIVORS);
    if (returnsAtOnce) {
      // No leader can commit the recovery count.
      simulation
          .getNetwork()
          .setMessageFilter(
              (_, message) -> message instanceof ConsensusProtocol ? List.of() : List.of(message));
    }
    acceptAbsence();

    startStandbys(1, List.of("standby-0"));

    assertThat(SURVIVORS).map(name -> createReport(name).timeline()).containsOnly(1);
    assertStandby0IsExcluded();
  }

  @ParameterizedTest
  @CsvSource({"2", "3"})
  void forgottenPromotionIsNotMergedWithAnotherOfItsTimeline(int lastTimeline) throws IOException {
    recoverWithOldDisk(promoteWithoutStandby2());
    for (int timeline = 2; timeline <= lastTimeline; timeline++) {
      promoteTimeline(timeline, new UUID(3, timeline));
    }
    storeCutsOfSecondTimeline();

    startStandbys(1, List.of("standby-0"));

    assertThat(SURVIVORS)
        .map(this::createReport)
        .allMatch(report -> !report.recovering() && report.watermark().epoch() == 0);
    assertStandby0IsExcluded();
  }

  @Test
  void readerIgnoresANodeThatHasNotLearnedOfItsDroppedPromotion() throws IOException {
    SimulatedDisk.Snapshot oldDisk = promoteWithoutStandby2();
    simulation.getNetwork().partition(List.of("standby-0"), SURVIVORS);
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    startStandbys(1, SURVIVORS);
    acceptAbsence();
    // Standby 0 then gives the first answer.
    simulation
        .getNetwork()
        .setLatency(List.of("operator"), SURVIVORS, Duration.ofMillis(50), Duration.ZERO);
    assertThat(createReport("standby-0").recovering()).isFalse();

    WatermarkReader.Reading reading = awaitResult(() -> reader.readWatermark(0, Duration.ZERO));

    assertThat(reading.watermark().timeline()).isEqualTo(1);
    assertThat(reading.confirmed()).isTrue();
  }

  @Test
  void nodeThatReachesNoPeerServesNoDataOfADroppedPromotion() throws IOException {
    SimulatedDisk.Snapshot oldDisk = promoteWithoutStandby2();
    simulation.getNetwork().partition(List.of("standby-0"), SURVIVORS);
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    startStandbys(1, SURVIVORS);
    acceptAbsence();
    simulation.getNetwork().partition(List.of("standby-0"), List.of("operator"));
    promoteTimeline(2, new UUID(3, 2));
    simulation.getNetwork().heal(List.of("standby-0"), List.of("operator"));
    simulation.runFor(SETTLING_DURATION);
    awaitResult(() -> reader.readWatermark(0, Duration.ZERO));
    ReadStart query = new ReadStart(new SequenceId("source", 2, 1, 0), 1);

    List<CompletableFuture<Answer>> answers =
        clients.stream()
            .map(client -> client.sendQuery(query, Answer.class, SETTLING_DURATION))
            .toList();
    simulation.runFor(SETTLING_DURATION.multipliedBy(2));

    assertThat(answers)
        .map(CompletableFuture::isCompletedExceptionally)
        .as("refusals by standby")
        .containsExactly(true, false, false);
    assertThat(sendQuery(0, new ReadLocalReport()).timeline()).isEqualTo(2);
  }

  @Test
  void servicesOfADroppedPromotionAreRefusedOnTheNextTimeline() throws IOException {
    recoverWithoutCuts(Retention.NONE);
    Dialer dropped = dialAsCoordinator("coordinator-0", new UUID(9, 2));
    Dialer promoted = dialAsCoordinator("coordinator-1", new UUID(2, 2));

    promoteWithDelayedCommit(
        () -> {
          simulation.runFor(SETTLING_DURATION);
          assertThat(dropped.getRefusal().orElse("")).contains("does not have the promotion");
        });

    assertThat(dropped.getRefusal().orElse("")).contains("'crosscut recover' has dropped");
    assertThat(promoted.getRefusal()).isEmpty();
  }

  private Dialer dialAsCoordinator(String name, UUID promotionId) {
    ClusterConfig config = createConfig(2).withPromotionId(promotionId);
    return awaitResult(
        () ->
            CompletableFuture.completedFuture(
                new Dialer(
                    platform,
                    Endpoint.ofStandby("standby-1", config.getStandby("standby-1").address()),
                    Hello.create(config, Role.COORDINATOR, name),
                    _ -> {})));
  }

  @Test
  void laggingStandbyAdoptsAPromotionOfTheStandbyThatItHasOmitted() {
    simulation.getHost("standby-0").losePower();
    rebootStandbys(SURVIVORS);
    acceptAbsence();
    killProcesses(List.of("standby-2"));
    startStandbys(1, List.of("standby-0"));
    sendQuery(0, new AcceptAbsence("standby-2"));
    simulation.runFor(SETTLING_DURATION);
    promoteTimeline();
    simulation.getHost("standby-1").losePower();

    startStandbys(1, List.of("standby-2"));

    assertThat(List.of("standby-0", "standby-2"))
        .map(this::createReport)
        .allMatch(report -> !report.recovering() && report.watermark().timeline() == 2);
  }

  @Test
  void emptyDiskDoesNotAdoptADroppedPromotion() throws IOException {
    recoverWithOldDisk(promoteWithoutStandby2());
    startStandbys(1, List.of("standby-0"));

    simulation.getHost("standby-2").losePower();
    simulation.getHost("standby-1").wipeDisk();
    startStandbys(1, List.of("standby-1"));

    assertThat(createReport("standby-1").timeline()).isZero();
  }

  @Test
  void returningStandbyWithAHigherRecoveryCountDoesNotExcludeItsPeers() throws IOException {
    SimulatedDisk.Snapshot oldDisk = recoverWithoutStandby2();
    Retention omittedRetention = createReport("standby-0").storage().retention();
    Promotion promotion = promoteWithOldDisk(oldDisk);
    simulation.runFor(SETTLING_DURATION);
    assertThat(createReport("standby-1").storage().retention().getPolicy().recoveryCount())
        .isLessThan(omittedRetention.getPolicy().recoveryCount());

    startStandbys(1, List.of("standby-0"));

    assertThat(STANDBYS)
        .map(this::createReport)
        .allMatch(report -> !report.recovering() && promotion.equals(report.promotion()));
    assertThat(awaitResult(() -> reader.readWatermark(0, Duration.ZERO)).watermark().timeline())
        .isEqualTo(2);
  }

  @Test
  void forgottenPromotionOfAStandbyWithEarlierRecoveriesDoesNotEndTheTimeline() throws IOException {
    SimulatedDisk.Snapshot oldDisk = recoverWithoutStandby2();
    promoteTimeline();
    recoverWithOldDisk(oldDisk);
    SURVIVORS.forEach(name -> restartProcesses(List.of(name)));
    assertThat(SURVIVORS).map(name -> createReport(name).timeline()).containsOnly(1);

    startStandbys(1, List.of("standby-0"));

    assertThat(SURVIVORS)
        .map(name -> createReport(name).timeline())
        .as("timelines after the return")
        .containsOnly(1);
  }

  @Test
  void returningStandbyWithAKnownPromotionIsAdmitted() {
    promoteTimeline();
    simulation.getHost("standby-0").losePower();
    rebootStandbys(SURVIVORS);
    acceptAbsence();
    promoteTimeline(3, new UUID(3, 3));

    startStandbys(1, List.of("standby-0"));

    assertThat(createReport("standby-0").recovering()).isFalse();
    assertThat(createReport("standby-0").watermark().timeline()).isEqualTo(3);
  }

  /** Raises the recovery count of standbys 0 and 1, and returns the earlier disk of standby 1. */
  private SimulatedDisk.Snapshot recoverWithoutStandby2() throws IOException {
    return recoverWithoutStandby2(0, () -> {});
  }

  /** Starts with the cuts up to {@code savedEpoch}, and runs {@code task} at the end. */
  private SimulatedDisk.Snapshot recoverWithoutStandby2(long savedEpoch, Runnable task)
      throws IOException {
    storeAnnouncedCuts(STANDBYS, savedEpoch, Retention.NONE);
    startStandbys(1, STANDBYS);
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    for (int recoveryCount = 0; recoveryCount < 4; recoveryCount++) {
      rebootStandbys(STANDBYS.subList(0, 2));
      List.of(0, 1).forEach(index -> sendQuery(index, new AcceptAbsence("standby-2")));
      simulation.runFor(SETTLING_DURATION);
    }
    task.run();
    return oldDisk;
  }

  /** Returns the disk of standby 1 from before the promotion. */
  private SimulatedDisk.Snapshot promoteWithoutStandby2() throws IOException {
    storeAnnouncedCuts(STANDBYS, 0, Retention.NONE);
    startStandbys(1, STANDBYS);
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    promoteTimeline();
    return oldDisk;
  }

  /** Stores on standby 0, which must be down, that it has saved the cuts 1 to 5 of timeline 2. */
  private void storeCutsOfSecondTimeline() throws IOException {
    Retention retention = createReport("standby-0").storage().retention();
    try (FrameStore store = openStore("standby-0")) {
      store.appendMetadata(
          new NodeState(2, new Watermark(2, IntervalSet.ofRange(1, 5), null), false, Map.of()),
          Topology.fromConfig(createConfig(1)),
          retention);
      store.commit();
    }
  }

  private void assertStandby0IsExcluded() {
    NodeReport report = createReport("standby-0");
    assertThat(report.recovering()).isTrue();
    assertThat(report.timeline()).isEqualTo(2);
    assertThat(report.obstacle()).contains("timeline 2, which 'crosscut recover' has dropped");
    assertThatThrownBy(() -> sendQuery(0, new ReadTopology()))
        .hasCauseInstanceOf(IOException.class);

    simulation.getNetwork().setMessageFilter((_, message) -> List.of(message));
    simulation.getHost("standby-0").wipeDisk();
    startStandbys(1, List.of("standby-0"));
    assertThat(createReport("standby-0").recovering()).isFalse();
  }

  private void promoteTimeline(int timeline, UUID ownerId) {
    awaitResult(
        () ->
            decisions.promoteTimeline(
                new DecisionSession.PromotionRequest(
                    timeline, ownerId, "simulation", null, SETTLING_DURATION)));
    simulation.runFor(SETTLING_DURATION);
  }

  /** Leaves standby 0 as the only node that has cuts 1 to 5 and {@code retention}. */
  private void recoverWithoutCuts(Retention retention) throws IOException {
    storeAnnouncedCuts(STANDBYS, 0, Retention.NONE);
    startStandbys(1, STANDBYS);
    SimulatedDisk.Snapshot oldDisk = stopStandby2AndCopyDisk();
    storeAnnouncedCuts(STANDBYS.subList(0, 2), 5, retention);
    recoverWithOldDisk(oldDisk);
  }

  /** Runs {@code task} between the fence and the commit of a promotion of cut 0. */
  private void promoteWithDelayedCommit(Runnable task) {
    AtomicBoolean isCommitRequested = new AtomicBoolean();
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> {
              if (message instanceof DecisionRequest(long id, CommitPromotion _, _, _)) {
                isCommitRequested.set(true);
                // The reply is Unavailable, so the session repeats its request.
                return List.of(new DecisionRequest(id, new CheckPromotion(2), 0, false));
              }
              return List.of(message);
            });
    CompletableFuture<Promotion> promotion =
        startRequest(() -> requestPromotion(SETTLING_DURATION.multipliedBy(5)));
    simulation.runUntil("the final cut is chosen", isCommitRequested::get, Scenario.TIMEOUT);
    task.run();
    simulation.getNetwork().setMessageFilter((_, message) -> List.of(message));
    assertThat(awaitResult(() -> promotion).finalWatermark().epoch()).isZero();
    simulation.runFor(SETTLING_DURATION);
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
    return awaitResult(() -> requestPromotion(SETTLING_DURATION));
  }

  private CompletableFuture<Promotion> requestPromotion(Duration timeout) {
    return decisions.promoteTimeline(
        new DecisionSession.PromotionRequest(2, new UUID(2, 2), "simulation", null, timeout));
  }

  private NodeReport sendQuery(int standbyIndex, Query query) {
    return awaitResult(
        () -> clients.get(standbyIndex).sendQuery(query, NodeReport.class, SETTLING_DURATION));
  }

  private <T> CompletableFuture<T> startRequest(Supplier<CompletableFuture<T>> request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(Supplier::get, platform.loop());
  }

  private <T> T awaitResult(Supplier<CompletableFuture<T>> request) {
    CompletableFuture<T> result = startRequest(request);
    simulation.runUntil("the request has ended", result::isDone, Scenario.TIMEOUT);
    return result.join();
  }
}
