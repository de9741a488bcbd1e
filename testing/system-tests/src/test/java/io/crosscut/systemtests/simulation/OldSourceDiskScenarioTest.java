package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.admin.decision.SealEvidence;
import io.crosscut.admin.decision.SealRequester;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A source host returns with an old disk while the backup cannot simply record the break. */
final class OldSourceDiskScenarioTest extends Scenario {
  private PrimaryRegion region;
  private ExpectedSource source;
  private SimulatedDisk.Snapshot oldDisk;

  /** The {@link TokenChecker} evaluates the write's token against each reading. */
  @Test
  void finalCutConfirmsNoTokenOfAnUnreportedOldDisk() throws IOException {
    startSystem(1);
    rollBackSource(region, source, oldDisk);
    system.getNode(source.name).startIfStopped();
    Write write = sendWrite();
    operator.promoteTimeline();
    long finalEpoch = awaitPromotion().finalWatermark().epoch();
    system.runUntilReplicated(finalEpoch + 1, TIMEOUT);
    simulation.runFor(FAULT_DURATION);

    assertThat(write.replyClock.epoch()).isLessThan(finalEpoch);
    assertThat(source.listBreaks(system.checker.expected.getTopology())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void coordinatorsDetectADiskThatHasEveryShippedMarker(boolean restartsWitnesses)
      throws IOException {
    startSystem(1);
    simulation.getNetwork().partition(region.hosts, SimulatedClusters.STANDBYS);
    // Until the connections time out, the partition only delays what the agent sends.
    simulation.getNetwork().resetConnections(region.hosts, SimulatedClusters.STANDBYS);
    simulation.runFor(Duration.ofSeconds(1));
    oldDisk = copyDisk(source);
    assertThat(sendWrite().acknowledgedAtNanos).isNotEqualTo(Write.NEVER);
    if (restartsWitnesses) {
      simulation.runFor(Duration.ofSeconds(1));
      region.coordinatorHosts.forEach(name -> simulation.getHost(name).losePower());
    }
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.getNetwork().healAll();

    reseedWhenDiverged(source);
    awaitFreshCut();
    system.checker.flags.checkLateFlags();
  }

  /** A promotion can precede the report of the divergence, and take such a cut. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void cutsBetweenHearingAnOldDiskAndTheReportOfItsBreakHaveAnAlert(int group) throws IOException {
    startSystem(group);
    List<String> lateHost = List.of(region.getHost(getSource(1)).getName());
    simulation.getNetwork().partition(lateHost, region.coordinatorHosts);
    simulation.runFor(Duration.ofMillis(600));
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().healAll();
    simulation.runFor(Duration.ofMillis(900));

    CutFlags flags = system.getLatestReading().createFlags(system.checker.expected.getTopology());
    assertThat(getHistory(source).isCurrentGenerationBroken()).isFalse();
    assertThat(flags.listAlerts(system.checker.getAnnouncedEpoch())).isNotEmpty();
    assertThat(system.checker.flags.areLateFlagsPresent(flags)).isTrue();
    reseedWhenDiverged(source);
    awaitFreshCut();
  }

  /** Every delta has expired, and each standby has been rebuilt from its peers' bases. */
  @Test
  void basesDetectAnOldDisk() throws IOException {
    startSystem(
        SystemParameters.createBuilder()
            .withActiveSourceCount(1)
            .withClientCount(1)
            .withRetentionS(0.2)
            .withDiskLimitBytes(2_000_000L)
            .build(),
        ClusterLayout.ONE_GROUP,
        5);
    region = system.getPrimary();
    source = getSource(0);
    oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(1));
    rollBackSource(region, source, oldDisk);
    simulation.runFor(FAULT_DURATION);
    long savedEpoch = system.checker.getSavedEpoch();
    system.runUntil(
        "only the newest cut is left",
        () -> system.checker.expected.getRetention().floorEpoch() == savedEpoch,
        Duration.ofSeconds(60));
    for (String standby : SimulatedClusters.STANDBYS) {
      simulation.getHost(standby).wipeDisk();
      system.checker.recordDiskLoss(standby);
      system.getNode(standby).startIfStopped();
      simulation.runFor(FAULT_DURATION);
    }
    region.nodes.forEach(SimulatedNode::startIfStopped);

    reseedWhenDiverged(source);
    awaitFreshCut();
    assertThat(getHistory(source).breaks().getFirst().lastClosedEpoch())
        .isGreaterThan(savedEpoch - 4);
  }

  /** The standbys restart, so only the catalog log knows that the promotion was planned. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void agentSealsADiskFromBeforeAFinishedSwitchover(int group) throws IOException {
    startSystem(group);
    operator.switchTimeline();
    assertThat(awaitPromotion().sealed()).isTrue();
    system.getLayout().listStandbys().forEach(name -> simulation.getHost(name).losePower());
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);

    assertThat(sendWrite().acknowledgedAtNanos).isEqualTo(Write.NEVER);
    assertThat(region.getService(source.name).isSealed()).isTrue();
  }

  @Test
  void unplannedPromotionSealsNoOldDisk() throws IOException {
    startSystem(1);
    operator.promoteTimeline();
    awaitPromotion();
    rollBackSource(region, source, oldDisk);
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);

    assertThat(sendWrite().acknowledgedAtNanos).isNotEqualTo(Write.NEVER);
  }

  /** The operator has found a sealed cut, and is delayed before the fence. */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void switchoverFailsIfAnOldDiskTookAWriteBeforeTheFence(int group, boolean startsAgent)
      throws IOException {
    startSystem(group);
    Platform platform =
        simulation.getHost("operator").startProcess("operator", _ -> {}).getPlatform();
    DecisionSession session = new DecisionSession(platform, region.config);
    SealRequester requester = session.requestSeal(1);
    simulation.runFor(Duration.ofSeconds(1));
    SealEvidence evidence = requester.findEvidence().orElseThrow();
    assertThat(system.checker.expected.isCutSealed(system.checker.getAnnouncedEpoch())).isTrue();
    rollBackSource(region, source, oldDisk);
    system.getNode(source.name).startIfStopped();
    assertThat(sendWrite().acknowledgedAtNanos).isNotEqualTo(Write.NEVER);
    if (startsAgent) {
      region.nodes.forEach(SimulatedNode::startIfStopped);
    }
    simulation.runFor(Duration.ofSeconds(1));

    CompletableFuture<Promotion> promotion =
        session.promoteTimeline(
            new DecisionSession.PromotionRequest(
                2, new UUID(0, 0), "test", evidence, FAULT_DURATION));
    system.runUntil("the promotion has ended", promotion::isDone, TIMEOUT);

    assertThatThrownBy(promotion::join).hasMessageContaining("has not confirmed");
    assertThat(system.getLayout().listStandbys())
        .allMatch(name -> system.checker.getImage(name).getState().timeline() == 1);
  }

  /** No model client uses {@link #source}, so no token raises its epoch. */
  private void startSystem(int group) {
    startSystem(
        SystemParameters.createBuilder().withActiveSourceCount(1).withClientCount(1).build(),
        ClusterLayout.create(group, group, 1),
        5);
    region = system.getPrimary();
    source = getSource(0);
    oldDisk = copyDisk(source);
    assertThat(sendWrite().acknowledgedAtNanos).isNotEqualTo(Write.NEVER);
  }

  /** Sends a new client's write after 500 ms, and runs for a further 500 ms. */
  private Write sendWrite() {
    simulation.runFor(Duration.ofMillis(500));
    ByteWriter record = new ByteWriter();
    new MutationWriter(record).put(ByteBuffer.allocate(1), ByteBuffer.allocate(1));
    Write write =
        new Write(source.name, 0, Arrays.copyOf(record.getArray(), record.getSize()), List.of());
    region.getService(source.name).submitWrite(write, HybridTimestamp.ZERO, _ -> {});
    simulation.runFor(Duration.ofMillis(500));
    return write;
  }
}
