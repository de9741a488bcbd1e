package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** All coordinators restart with a new name for an agent, whose old process is partitioned. */
class AgentRenameTest {
  private static final String OLD_NAME = "agent-0";
  private static final String NEW_NAME = "renamed";

  private final CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
  private final Simulation simulation = cluster.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private long epochBeforeRestart;

  @BeforeEach
  void restartCoordinatorsWithRenamedAgent() {
    cluster.runUntilConverged();
    COORDINATORS.forEach(name -> cluster.getProcess(name).kill());
    simulation.runFor(Duration.ofSeconds(1));
    epochBeforeRestart = cluster.getLastEpoch();
    network.partition(List.of(cluster.config.getAgent(OLD_NAME).source()), COORDINATORS);
    ObjectNode tree = ConfigTrees.toTree(cluster.config);
    tree.withObject("/agent/0").put("name", NEW_NAME);
    cluster.config = ConfigTrees.fromTree(tree);
    simulation
        .getHost(NEW_NAME)
        .startProcess(
            NEW_NAME,
            platform -> {
              platform.disk().createDirectories(cluster.config.getAgent(NEW_NAME).dataDirectory());
              new FakeAgent().start(platform, cluster.config, NEW_NAME, _ -> {});
            });
    COORDINATORS.forEach(cluster::startNode);
  }

  @Test
  void timeWithoutALeaderDoesNotShortenTheWaitForTheOldName() {
    COORDINATORS.forEach(
        name -> network.partition(List.of(name), CoordinatorCluster.listPeers(name)));
    simulation.runFor(Duration.ofSeconds(10));
    COORDINATORS.forEach(name -> network.heal(List.of(name), CoordinatorCluster.listPeers(name)));
    awaitLeader();

    simulation.runFor(Duration.ofSeconds(4));
    assertThat(cluster.getLastEpoch())
        .as("last epoch without the old agent's promise")
        .isEqualTo(epochBeforeRestart);

    network.healAll();
    cluster.runUntilConverged();
  }

  @Test
  void opensAnEpochAlthoughNoLeaderLastsFiveSeconds() {
    for (int termCount = 0; termCount < 8; termCount++) {
      String leader = awaitLeader();
      simulation.runFor(Duration.ofSeconds(2));
      network.partition(List.of(leader), CoordinatorCluster.listPeers(leader));
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(awaitLeader()).isNotEqualTo(leader);
      network.heal(List.of(leader), CoordinatorCluster.listPeers(leader));
    }

    assertThat(cluster.getLastEpoch()).isGreaterThan(epochBeforeRestart);
  }

  private String awaitLeader() {
    simulation.runUntil(
        "a leader is elected", () -> cluster.findLeader().isPresent(), Duration.ofSeconds(10));
    return cluster.findLeader().orElseThrow();
  }
}
