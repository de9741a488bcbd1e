package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.crosscut.admin.StandbyClient;
import io.crosscut.admin.WatermarkReader;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.CatalogProtocol.AcceptAbsence;
import io.crosscut.protocol.message.CatalogProtocol.NodeReport;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.WriterProtocol.ShareMarkers;
import io.crosscut.protocol.message.WriterProtocol.WitnessMarker;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A writer's last markers reach only one standby, and another history continues with its peers.
 * {@link GenerationVerifier} compares all copies of a delta, and {@link EpochRecordChecker} those
 * of an epoch record.
 */
final class MarkerWitnessScenarioTest extends PaymentScenario {
  private static final List<String> ISOLATED_STANDBY = SimulatedClusters.STANDBYS.subList(0, 1);
  private static final List<String> PEERS = SimulatedClusters.STANDBYS.subList(1, 3);

  /** What a source's host restores. A container's volume keeps the host's boot id. */
  enum Rollback {
    DISK_WITH_REBOOT,
    VOLUME_WITH_SAME_SHARED_MEMORY,
    VOLUME_WITH_EMPTY_SHARED_MEMORY,
    DISK_WITH_MEMORY
  }

  /** What happens to the peers after they have witnessed markers that they do not store. */
  enum WitnessFault {
    NONE,
    RESTART,
    REBOOT
  }

  @BeforeEach
  void startSystem() {
    startWithoutClients();
    database.allowBreakReport();
  }

  @Test
  void twoCopiesDoNotShipDifferentDeltasForOneEpoch() {
    replaceWriterOfAnIsolatedStandby(List.of());

    assertAllStandbysContinueOneHistory();
  }

  @Test
  void twoCopiesDoNotShipDifferentDeltasAlthoughNoCoordinatorHearsTheFirst() {
    replaceWriterOfAnIsolatedStandby(region.coordinatorHosts);

    assertAllStandbysContinueOneHistory();
  }

  @ParameterizedTest
  @EnumSource
  void rollbackOfTheWholeRegionReopensNoEpochOfAnIsolatedStandby(Rollback rollback) {
    disconnectHosts(PEERS, ISOLATED_STANDBY);
    runAndRollBackRegion(rollback);
    startRegionWithoutIsolatedStandby();

    assertThatNoException().isThrownBy(() -> simulation.runFor(TIMEOUT));
  }

  @ParameterizedTest
  @EnumSource
  void witnessExposesTheLossOfAMarkerThatOnlyAnIsolatedStandbyStores(WitnessFault fault) {
    region.sources.forEach(ExpectedSource::allowBreakReport);
    dropMessagesOfIsolatedStandby(
        fault == WitnessFault.REBOOT
            ? Set.of(Frame.class, RepairReply.class)
            : Set.of(Frame.class, RepairReply.class, ShareMarkers.class));
    runAndRollBackRegion(Rollback.DISK_WITH_MEMORY);
    if (fault == WitnessFault.REBOOT) {
      PEERS.forEach(name -> simulation.getHost(name).losePower());
      PEERS.forEach(name -> system.getNode(name).startIfStopped());
      simulation.runFor(FAULT_DURATION);
    } else if (fault == WitnessFault.RESTART) {
      restartInTurn(PEERS);
    }
    startRegionWithoutIsolatedStandby();
    simulation.runFor(TIMEOUT);

    assertThat(region.getAgent(database).createReport().state()).isEqualTo(AgentState.DIVERGED);
  }

  @Test
  @KnownBug(ids = "KB18", failure = "rule 1: epoch \\d+ has the records")
  void recoveryWithoutAnIsolatedStandbyReopensNoneOfItsEpochs() {
    region.sources.forEach(ExpectedSource::allowBreakReport);
    dropMessagesOfIsolatedStandby(Set.of(Frame.class, RepairReply.class, ShareMarkers.class));
    runAndRollBackRegion(Rollback.DISK_WITH_REBOOT);
    disconnectHosts(ISOLATED_STANDBY, PEERS);
    PEERS.forEach(name -> simulation.getHost(name).losePower());
    PEERS.forEach(name -> system.getNode(name).startIfStopped());
    simulation.runFor(FAULT_DURATION);
    simulation
        .getHost("recovery")
        .startProcess(
            "recovery",
            platform -> {
              for (StandbyClient node : new WatermarkReader(platform, region.config).getNodes()) {
                var _ =
                    node.sendQuery(
                        new AcceptAbsence(ISOLATED_STANDBY.getFirst()), NodeReport.class, TIMEOUT);
              }
            });
    simulation.runFor(FAULT_DURATION);
    startRegionWithoutIsolatedStandby();

    assertThatNoException().isThrownBy(() -> simulation.runFor(TIMEOUT));
  }

  @Test
  void peersWitnessNoMarkerOfTheFormerWriterAfterTheyHaveElectedItsClone() {
    List<String> original = List.of(databaseHost.getName());
    dropMessagesOfIsolatedStandby(Set.of(WitnessMarker.class));
    simulation.getNetwork().partitionOneWay(original, PEERS);
    simulation.getNetwork().partitionOneWay(original, region.coordinatorHosts);
    disconnectHosts(List.of(CLONE), ISOLATED_STANDBY);
    SourceCopy clone = bootClone(copyDisk(database));
    clone.startAgent(databaseHost.getName());
    long openEpoch = region.findOpenEpoch();
    system.runUntil("the clone ships", () -> clone.getState() == AgentState.SHIPPING, TIMEOUT);

    // The isolated standby repeats its pending requests on the new connections.
    dropMessagesOfIsolatedStandby(Set.of());
    simulation.getNetwork().resetConnections(ISOLATED_STANDBY, PEERS);
    simulation.runFor(TIMEOUT);

    assertThat(system.checker.getAnnouncedEpoch()).isGreaterThan(openEpoch);
  }

  private void assertAllStandbysContinueOneHistory() {
    assertThat(tryAwaitNewCut()).as("a cut without the isolated standby").isTrue();

    simulation.getNetwork().heal(ISOLATED_STANDBY, PEERS);
    simulation.getNetwork().heal(ISOLATED_STANDBY, List.of(CLONE));
    simulation.runFor(TIMEOUT);

    awaitFreshCut();
    assertThat(getHistory(database).breaks()).as("breaks without a lost write").isEmpty();
  }

  private void dropMessagesOfIsolatedStandby(Set<Class<? extends Message>> types) {
    simulation
        .getNetwork()
        .setMessageFilter(
            (sender, message) ->
                ISOLATED_STANDBY.contains(sender.getHost().getName())
                        && types.contains(message.getClass())
                    ? List.of()
                    : List.of(message));
  }

  /** For a second, the region's messages reach no peer. It then returns to the start of that. */
  private void runAndRollBackRegion(Rollback rollback) {
    simulation.getNetwork().partitionOneWay(region.hosts, PEERS);
    Map<SimulatedHost, Runnable> rollbacks = new LinkedHashMap<>();
    for (String name : region.hosts) {
      SimulatedHost host = simulation.getHost(name);
      SimulatedDisk.Snapshot disk = host.getDisk().takeSnapshot();
      rollbacks.put(host, () -> host.rollBackDisk(disk));
    }
    region.sources.forEach(
        source -> rollbacks.put(region.getHost(source), prepareRollback(source, rollback)));
    simulation.runFor(SECOND);
    rollbacks.values().forEach(Runnable::run);
    disconnectHosts(region.hosts, PEERS);
  }

  /** Takes a snapshot of the host of {@code source}, and returns the action that restores it. */
  private Runnable prepareRollback(ExpectedSource source, Rollback rollback) {
    SimulatedHost host = region.getHost(source);
    SimulatedDisk.Snapshot disk = host.getDisk().takeSnapshot();
    return switch (rollback) {
      case DISK_WITH_REBOOT -> () -> host.rollBackDisk(disk);
      case VOLUME_WITH_SAME_SHARED_MEMORY -> () -> host.rollBackWithinBoot(disk);
      case VOLUME_WITH_EMPTY_SHARED_MEMORY ->
          () -> {
            host.rollBackWithinBoot(disk);
            ((SimulatedControlBlocks) region.getControlBlocks(source)).moveService(0);
          };
      case DISK_WITH_MEMORY -> new MemorySnapshot(region, source)::restoreHost;
    };
  }

  private void startRegionWithoutIsolatedStandby() {
    simulation.getNetwork().healAll();
    disconnectHosts(ISOLATED_STANDBY, system.listHosts());
    region.nodes.forEach(SimulatedNode::startIfStopped);
  }

  /** The original's last messages reach neither the peers nor {@code unreachableHosts}. */
  private void replaceWriterOfAnIsolatedStandby(List<String> unreachableHosts) {
    List<String> original = List.of(databaseHost.getName());
    SimulatedDisk.Snapshot disk = copyDisk(database);
    disconnectHosts(PEERS, ISOLATED_STANDBY);
    // The original keeps the peers' votes, because it still receives their messages.
    simulation.getNetwork().partitionOneWay(original, PEERS);
    simulation.getNetwork().partitionOneWay(original, unreachableHosts);
    simulation.runFor(SECOND);
    databaseHost.losePower();
    disconnectHosts(original, system.listHosts());
    disconnectHosts(List.of(CLONE), ISOLATED_STANDBY);
    bootClone(disk).startAgent(databaseHost.getName());
  }
}
