package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed schedules that random faults reach too rarely, or that need a disk to stay small. */
final class LifeCycleScenarioTest extends Scenario {
  private static final long DISK_LIMIT_BYTES = 16_000_000;
  private static final long BACKLOG_LIMIT_BYTES = 1_000_000;

  /** The load writes more than {@link #DISK_LIMIT_BYTES} in this time, also without one source. */
  private static final Duration DISK_FILLING_TIME = Duration.ofSeconds(25);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumesAfterOtherSourcesRanAheadBeyondTheDiskLimit(boolean losesDisk) throws IOException {
    startSystem(1);
    ExpectedSource source = system.getPrimary().sources.getFirst();
    if (losesDisk) {
      system.getPrimary().recordBreak(source);
      system.getPrimary().getHost(source).wipeDisk();
    }
    system.getPrimary().getHost(source).losePower();
    simulation.runFor(DISK_FILLING_TIME);

    system.listNodes().forEach(SimulatedNode::startIfStopped);
    if (losesDisk) {
      reseedWhenDiverged(source);
    }
    awaitFreshCut();
  }

  @Test
  void savesCutsAsSpaceExpiresWhenTheRetentionExceedsTheDisk() {
    startSystem(18);
    system.runUntil(
        "the standbys are full",
        () -> getLossWindow().compareTo(FAULT_DURATION) > 0,
        DISK_FILLING_TIME);
    assertThat(system.getLatestReading().reports())
        .allMatch(
            report -> report.storage().full() && report.storage().usedBytes() <= DISK_LIMIT_BYTES);

    system.runUntilReplicated(system.checker.getSavedEpoch() + 50, DISK_FILLING_TIME);
  }

  /** One of the three is the catalog's leader, which decides when the floor moves. */
  @ParameterizedTest
  @ValueSource(strings = {"standby-0", "standby-1", "standby-2"})
  void expiresCutsWhileOneStandbyIsFull(String standby) {
    startSystem(1);
    system.setDiskLimit(standby, 1000);
    simulation.runFor(FAULT_DURATION);
    awaitExpiry(system.checker.getSavedEpoch());

    system.setDiskLimit(standby, DISK_LIMIT_BYTES);
    awaitFreshCut();
  }

  @Test
  void detectsOldSourceDiskWhileTheOnlyStandbyWithItsMarkersIsDown() throws IOException {
    startSystem(60);
    ExpectedSource source = system.getPrimary().sources.getFirst();
    SimulatedHost host = system.getPrimary().getHost(source);
    system.getNode("standby-1").getProcess().kill();
    simulation.runFor(Duration.ofMillis(10));
    SimulatedDisk.Snapshot oldDisk = host.getDisk().takeSnapshot();

    simulation.runFor(Duration.ofSeconds(1));

    system.getNode("standby-2").getProcess().kill();
    wipeStandby("standby-0");
    system.getPrimary().recordBreak(source);
    host.rollBackDisk(oldDisk);
    system.getPrimary().nodes.forEach(SimulatedNode::startIfStopped);
    system.getNode("standby-1").startIfStopped();
    simulation.runFor(FAULT_DURATION);

    system.getNode("standby-2").startIfStopped();
    reseedWhenDiverged(source);
    awaitFreshCut();
    system.checker.flags.checkLateFlags();
  }

  @Test
  void staysSealedWhenAFencedStandbyLosesItsDisk() {
    startSystem(60);
    isolateFromPromotion("standby-2");
    operator.switchTimeline();
    awaitPromotion();

    system.getNode("standby-1").getProcess().kill();
    wipeStandby("standby-0");
    simulation.getNetwork().resetConnections(List.of("standby-0"), List.of("standby-2"));
    simulation.getNetwork().heal(List.of("standby-0"), List.of("standby-2"));
    simulation.runFor(FAULT_DURATION);

    system.checker.savedCuts.checkCutIsLossless(
        operator.findPromotion().orElseThrow().finalWatermark().epoch());
  }

  @Test
  void reseedsWithoutABreakWhenOnlyTheAgentLosesItsDirectory() {
    startSystem(60);
    ExpectedSource source = system.getPrimary().sources.getFirst();
    assertThat(new DiskLossFaults(system).tryLoseAgentDirectory(source)).isTrue();
    simulation.runFor(Duration.ofSeconds(1));

    system.listNodes().forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();
    assertThat(source.listBreaks(system.checker.expected.getTopology())).isEmpty();
  }

  @Test
  void freesAGenerationThatOnlyAnUnfencedStandbyKnew() {
    startSystem(1);
    isolateFromPromotion("standby-2");
    simulation
        .getNetwork()
        .partition(system.getPrimary().coordinatorHosts, List.of("standby-0", "standby-1"));
    operator.reseedSource(system.getPrimary().sources.getFirst());
    simulation.runFor(Duration.ofSeconds(1));
    operator.promoteTimeline();
    simulation.runFor(FAULT_DURATION);

    simulation.getNetwork().healAll();
    awaitFreshCut();
    system.runUntilFreed(system.checker.getSavedEpoch(), TIMEOUT);
  }

  @Test
  void promotesWhenNoStandbyHasReceivedTheLastTopologyChange() {
    startSystem(60);
    simulation
        .getNetwork()
        .partition(system.getPrimary().coordinatorHosts, SimulatedClusters.STANDBYS);
    operator.reseedSource(system.getPrimary().sources.getFirst());
    simulation.runFor(Duration.ofSeconds(1));

    operator.promoteTimeline();
    awaitPromotion();
    awaitFreshCut();
  }

  @Test
  void keepsTheFloorAndTheHoldsWhenTwoCatalogMembersLoseTheirLogs() throws IOException {
    startSystem(1);
    system.getNode("standby-2").getProcess().kill();
    long heldEpoch = system.checker.getAnnouncedEpoch();
    operator.getOperator().holdCut(heldEpoch);
    awaitExpiry(heldEpoch + 1);
    assertThat(system.checker.heldEpochs).containsExactly(heldEpoch);

    for (String name : List.of("standby-0", "standby-1")) {
      system.getNode(name).getProcess().kill();
      simulation
          .getHost(name)
          .getDisk()
          .openDirectly()
          .deleteRecursively(
              system.getPrimary().config.getStandby(name).dataDirectory().resolve("catalog"));
    }
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    operator.getOperator().holdCut(heldEpoch + 1);
    system.runUntil("the catalog has answered", operator::isIdle, TIMEOUT);

    assertThat(system.checker.heldEpochs).containsExactly(heldEpoch);
    awaitExpiry(system.checker.getSavedEpoch());
  }

  @Test
  void detectsAStandbyDiskFromBeforeAPromotion() {
    startSystem(60);
    SimulatedNode victim = system.getNode("standby-1");
    SimulatedDisk.Snapshot oldDisk = victim.host.getDisk().takeSnapshot();
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().partition(List.of("standby-0"), List.of(victim.name));
    operator.promoteTimeline();
    awaitPromotion();
    system.runUntilReplicated(system.checker.getSavedEpoch() + 1, TIMEOUT);
    system.getNode("standby-0").getProcess().kill();
    simulation.runFor(FAULT_DURATION);

    system.getNode("standby-2").getProcess().kill();
    victim.host.rollBackDisk(oldDisk);
    system.checker.recordDiskLoss(victim.name);
    simulation.getNetwork().healAll();
    simulation.getNetwork().partition(system.getPrimary().hosts, SimulatedClusters.STANDBYS);
    victim.startIfStopped();
    system.getNode("standby-0").startIfStopped();
    long rollbackNanos = simulation.getNowNanos();
    simulation.runFor(FAULT_DURATION.plusSeconds(1));

    assertThat(system.getConfirmedReadStartNanos()).isPositive().isLessThanOrEqualTo(rollbackNanos);
  }

  private void awaitExpiry(long epoch) {
    system.runUntil(
        "cut " + epoch + " has expired",
        () -> system.checker.expected.getRetention().floorEpoch() > epoch,
        TIMEOUT);
  }

  private void isolateFromPromotion(String standby) {
    simulation.getNetwork().partition(List.of(standby), system.listPromotionHosts());
  }

  private void startSystem(double retentionS) {
    startSystem(
        SystemParameters.createBuilder()
            .withSourceCount(3)
            .withActiveSourceCount(3)
            .withMaxThinkTimeMs(40)
            .withValueBytes(16_000)
            .withLinkBytesPerSecond(4_000_000)
            .withRetentionS(retentionS)
            .withDiskLimitBytes(DISK_LIMIT_BYTES)
            .withBacklogLimitBytes(BACKLOG_LIMIT_BYTES)
            .build(),
        ClusterLayout.ONE_GROUP,
        20);
  }

  private void wipeStandby(String name) {
    simulation.getHost(name).wipeDisk();
    system.checker.recordDiskLoss(name);
    system.getNode(name).startIfStopped();
  }
}
