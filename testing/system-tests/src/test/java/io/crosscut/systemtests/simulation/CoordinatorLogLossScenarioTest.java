package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a source's writer tells coordinators that have lost their log what it had accepted. */
final class CoordinatorLogLossScenarioTest extends Scenario {
  private static final String CLONE = "clone";

  /** Shorter than the time after which a copy replaces a source that reaches no witness. */
  private static final Duration COPY_RUN = Duration.ofMillis(1500);

  private PrimaryRegion region;
  private ExpectedSource source;
  private SimulatedHost host;
  private SimulatedDisk.Snapshot oldDisk;

  /** No model client uses {@link #source}, so no token reveals its epoch. */
  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withActiveSourceCount(1).withClientCount(1).build(),
        ClusterLayout.ONE_GROUP,
        5);
    region = system.getPrimary();
    source = getSource(0);
    host = region.getHost(source);
    oldDisk = copyDisk(source);
    simulation.runFor(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void promiseOfACopyReopensNoEpochThatOnlyTheWriterHasAccepted(boolean isImage) {
    disconnectHosts(List.of(region.getHost(getSource(1)).getName()), region.coordinatorHosts);
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    simulation.runFor(Duration.ofSeconds(1));
    system.getNode("agent-0").getProcess().kill();
    wipeCoordinators();
    simulation.getNetwork().healAll();

    SourceCopy copy =
        isImage ? startImage() : SourceCopy.startSecondAgent(region, source, "/data/second");
    simulation.runFor(COPY_RUN);
    long openEpoch = region.findOpenEpoch();
    copy.stop();
    region.nodes.forEach(SimulatedNode::startIfStopped);

    awaitFreshCut();
    assertThat(openEpoch).isZero();
  }

  @Test
  void promiseOfAnImageDoesNotCountWhileOnlyTheStandbysHearTheWriter() {
    disableRelays();
    disconnectHosts(List.of(host.getName()), region.coordinatorHosts);
    wipeCoordinators();

    startImage();
    simulation.runFor(FAULT_DURATION);
    assertThat(region.findOpenEpoch()).isZero();
    simulation.getNetwork().healAll();

    awaitFreshCut();
  }

  /** The agent needs the topology to be elected, and no coordinator may send it a committed one. */
  @Test
  void agentWithAnEmptyDirectoryIsElectedBeforeTheNewIncarnation() {
    assertThat(new DiskLossFaults(system).tryLoseAgentDirectory(source)).isTrue();
    wipeCoordinators();

    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);

    awaitFreshCut();
    assertThat(getHistory(source).breaks()).isEmpty();
  }

  @Test
  void epochsContinueAfterARestartOfThePrimaryRegionWhileTheLinkIsDown() {
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    long openEpoch = region.findOpenEpoch();
    region.hosts.forEach(name -> simulation.getHost(name).losePower());

    region.nodes.forEach(SimulatedNode::startIfStopped);

    system.runUntil("epochs open", () -> region.findOpenEpoch() > openEpoch + 10, TIMEOUT);
  }

  @Test
  void epochIsReopenedAfterEveryDiskWithItsRecordIsLost() {
    DiskLossFaults diskLosses = new DiskLossFaults(system);
    SimulatedHost standby = storeRecordsOnOneStandby();

    assertThat(diskLosses.tryLoseStandbyDisk(standby)).isTrue();
    loseRecordsInPrimary(diskLosses);
    simulation.getNetwork().healAll();
    system.listNodes().forEach(SimulatedNode::startIfStopped);

    reseedWhenDiverged(source);
    awaitFreshCut();
  }

  /** {@link EpochRecordChecker} compares the records on all standbys. */
  @Test
  void epochGetsNoSecondRecordWhileAnUnreachableStandbyHasTheFirst() {
    DiskLossFaults diskLosses = new DiskLossFaults(system);
    SimulatedHost standby = storeRecordsOnOneStandby();

    loseRecordsInPrimary(diskLosses);
    simulation.getNetwork().healAll();
    disconnectHosts(List.of(standby.getName()), system.listHosts());
    system.listNodes().forEach(SimulatedNode::startIfStopped);

    assertThatNoException().isThrownBy(() -> simulation.runFor(TIMEOUT));
    assertThat(region.coordinators.values())
        .flatMap(coordinator -> coordinator.createReport().awaitedStandbys())
        .containsExactly(standby.getName());

    simulation.getNetwork().healAll();
    reseedWhenDiverged(source);
    awaitFreshCut();
  }

  /**
   * The coordinators keep their logs, so only the empty directory shows that epochs may be lost.
   */
  @Test
  void emptyAgentThatReachesAFollowerFirstMakesTheLeaderWait() {
    String standby = SimulatedClusters.STANDBYS.getFirst();
    disconnectHosts(List.of(standby), system.listHosts());
    simulation.runFor(FAULT_DURATION);
    assertThat(new DiskLossFaults(system).tryLoseAgentDirectory(source)).isTrue();
    region.coordinatorHosts.forEach(name -> simulation.getHost(name).losePower());
    region.coordinatorHosts.forEach(name -> system.getNode(name).startIfStopped());
    simulation.runFor(FAULT_DURATION);
    disconnectHosts(
        List.of(host.getName()),
        region.coordinatorHosts.stream()
            .filter(name -> region.coordinators.get(name).createReport().state().equals("leader"))
            .toList());
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(TIMEOUT);

    assertThat(region.coordinators.values())
        .flatMap(coordinator -> coordinator.createReport().awaitedStandbys())
        .containsExactly(standby);
    simulation.getNetwork().healAll();
    awaitFreshCut();
  }

  /** Returns the only standby with the records that only the agent of {@link #source} accepts. */
  private SimulatedHost storeRecordsOnOneStandby() {
    simulation.runFor(Duration.ofSeconds(1));
    disconnectHosts(List.of(region.getHost(getSource(1)).getName()), region.coordinatorHosts);
    simulation.runFor(Duration.ofMillis(300));
    List<String> standbys = SimulatedClusters.STANDBYS;
    String standby = standbys.getFirst();
    List<String> peers = standbys.subList(1, 3);
    simulation.getNetwork().partition(peers, List.of(standby));
    // The writer keeps the peers' votes, because it still receives their messages.
    simulation.getNetwork().partitionOneWay(List.of(host.getName()), peers);
    simulation.runFor(Duration.ofSeconds(1));
    disconnectHosts(peers, system.listHosts());
    return simulation.getHost(standby);
  }

  private void loseRecordsInPrimary(DiskLossFaults diskLosses) {
    assertThat(diskLosses.tryLoseSourceDisk(source)).isTrue();
    assertThat(diskLosses.tryWipeAllCoordinators()).isTrue();
  }

  private SourceCopy startImage() {
    SourceCopy image = SourceCopy.bootClone(system, source, oldDisk, CLONE);
    image.startAgent(host.getName());
    return image;
  }

  private void wipeCoordinators() {
    region.coordinatorHosts.forEach(name -> simulation.getHost(name).wipeDisk());
    region.coordinators.clear();
    region.coordinatorHosts.forEach(name -> system.getNode(name).startIfStopped());
  }

  private void disconnectHosts(List<String> hosts, List<String> otherHosts) {
    simulation.getNetwork().partition(hosts, otherHosts);
    simulation.getNetwork().resetConnections(hosts, otherHosts);
  }
}
