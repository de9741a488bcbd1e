package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedClusters;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every copy of a committed topology change is lost before a standby has received it. */
final class LostTopologyScenarioTest extends Scenario {
  @Test
  void streamOfALostChangeHasTakenNoWrite() {
    startSystem(
        SystemParameters.createBuilder().withGrowingTopology(true).build(),
        ClusterLayout.ONE_GROUP,
        10);
    PrimaryRegion region = system.getPrimary();
    ExpectedSource extended = getSource(1);
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    disconnectHosts(List.of(region.getHost(getSource(0)).getName()), region.coordinatorHosts);
    operator.growTopology();
    simulation.runFor(FAULT_DURATION);

    DiskLossFaults diskLosses = new DiskLossFaults(system);
    assertThat(diskLosses.tryLoseAgentDirectory(extended)).isTrue();
    assertThat(diskLosses.tryWipeAllCoordinators()).isTrue();
    simulation.getNetwork().healAll();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);

    awaitFreshCut();
    assertThat(getHistory(extended).definition().streams()).hasSize(2);
    assertThat(extended.getLineage().writes).isNotEmpty().allMatch(write -> write.streamIndex < 2);
  }

  private void disconnectHosts(List<String> hosts, List<String> otherHosts) {
    simulation.getNetwork().partition(hosts, otherHosts);
    simulation.getNetwork().resetConnections(hosts, otherHosts);
  }
}
