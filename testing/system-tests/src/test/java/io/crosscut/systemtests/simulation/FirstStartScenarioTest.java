package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.Agent;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A new cluster starts although its nodes are paused and disconnected during the first epochs. */
final class FirstStartScenarioTest {
  private static final ClusterConfig CONFIG = SimulatedClusters.createConfig(1, 1, 100);

  private Agent agent;

  @Test
  void agentShipsAfterPausesAndConnectionResets() {
    assertThat(LongStream.rangeClosed(1, 100).filter(seed -> !reachesShipping(seed)))
        .as("the seeds in which the agent never ships")
        .isEmpty();
  }

  private boolean reachesShipping(long seed) {
    agent = null;
    Simulation simulation = new Simulation(seed);
    RandomGenerator random = simulation.getRandom();
    List<String> primaryHosts = SimulatedClusters.listPrimaryHosts(CONFIG);
    List<String> hosts = new ArrayList<>(primaryHosts);
    hosts.addAll(STANDBYS);
    simulation
        .getNetwork()
        .setLatency(
            primaryHosts, STANDBYS, Duration.ofMillis(random.nextInt(40)), Duration.ofMillis(2));
    List<String> startOrder = new ArrayList<>(hosts);
    Collections.shuffle(startOrder, random);
    List<SimulatedProcess> processes = new ArrayList<>();
    for (String host : startOrder) {
      processes.add(
          simulation.getHost(host).startProcess(host, platform -> startNode(platform, host)));
      simulation.runFor(Duration.ofMillis(random.nextInt(400)));
    }
    for (int index = 0; index < 8; index++) {
      simulation.runFor(Duration.ofMillis(random.nextInt(300)));
      SimulatedProcess process = processes.get(random.nextInt(processes.size()));
      String host = process.getHost().getName();
      if (!random.nextBoolean()) {
        simulation
            .getNetwork()
            .resetConnections(
                List.of(host), hosts.stream().filter(other -> !other.equals(host)).toList());
      } else if (!process.isPaused()) {
        process.pause();
        simulation.schedule(random.nextLong(Duration.ofSeconds(3).toNanos()), process::resume);
      }
    }
    return simulation.tryRunUntil(
        () -> agent != null && agent.createReport().state() == AgentState.SHIPPING,
        Duration.ofSeconds(25));
  }

  private void startNode(Platform platform, String host) throws IOException {
    if (COORDINATORS.contains(host)) {
      var _ = Coordinator.start(platform, CONFIG, host);
    } else if (STANDBYS.contains(host)) {
      var _ = Standby.start(platform, CONFIG, host, SimulatedSystem.RESERVE_OPTIONS);
    } else {
      ExternalSource source =
          new ExternalSource(new ExternalServer(host, 1, /* hasItems= */ false));
      agent = Agent.start(platform, CONFIG, "agent-0", new HostIdentity("h", List.of()), source);
    }
  }
}
