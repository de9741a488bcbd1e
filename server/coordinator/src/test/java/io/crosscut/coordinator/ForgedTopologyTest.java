package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Message;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.message.EpochProtocol.WriterStatus;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.simulation.SimulatedClusters;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ForgedTopologyTest {
  @Test
  void agentCannotStopEpochsByReportingAnUncommittedSource() {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    String leader = cluster.runUntilConverged();
    Topology forged =
        cluster
            .agents
            .get("agent-0")
            .topology
            .applyChange(
                DefineSources.fromConfig(SimulatedClusters.createConfig(3, 1, 100)),
                1,
                cluster.getLastEpoch());
    cluster
        .simulation
        .getHost("source-0")
        .startProcess(
            "compromised-agent",
            platform -> {
              for (CoordinatorConfig coordinator : cluster.config.coordinators()) {
                Dialer dialer =
                    new Dialer(
                        platform,
                        new Endpoint(Role.COORDINATOR, coordinator.name(), coordinator.address()),
                        Hello.create(cluster.config, Role.AGENT, "agent-0"),
                        _ -> {});
                platform
                    .loop()
                    .schedule(
                        SECONDS.toNanos(1),
                        () -> {
                          assertThat(dialer.isConnected()).isTrue();
                          dialer.send(new WriterStatus(true));
                          dialer.send(new TopologyUpdate(forged));
                        });
              }
            });
    cluster.simulation.runFor(Duration.ofSeconds(2));
    cluster.getProcess(leader).kill();
    cluster.simulation.runFor(Duration.ofSeconds(2));
    long previousEpoch = cluster.getLastEpoch();

    cluster.simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getLastEpoch())
        .as("epochs after a forged topology")
        .isGreaterThan(previousEpoch);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agentCannotChangeAnotherSource(boolean losesCoordinatorDisks) {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    cluster.runUntilConverged();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.gapsAllowed = true;
    Topology committed = cluster.agents.get("agent-0").topology;
    long epoch = cluster.getLastEpoch() + 5;
    Topology forged =
        committed
            .applyChange(new ReportBreak("source-1", 1, 1, 1, "forged"), 1, epoch)
            .applyChange(
                DefineSources.fromConfig(SimulatedClusters.createConfig(3, 1, 100)), 1, epoch);

    sendAsAgent(cluster, List.of(new WriterStatus(true), new TopologyUpdate(forged)));
    if (losesCoordinatorDisks) {
      SimulatedClusters.COORDINATORS.forEach(name -> cluster.simulation.getHost(name).wipeDisk());
      cluster.startStoppedNodes();
    }
    cluster.runUntilEpochsOpen(30);

    assertThat(cluster.agents.values())
        .extracting(agent -> agent.topology.sources())
        .containsOnly(committed.sources());
    assertThat(cluster.standbys.values())
        .extracting(standby -> standby.topology.sources())
        .containsOnly(committed.sources());
  }

  @Test
  void agentCannotChangeAnotherSourceInTheFirstTopology() {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    cluster.gapsAllowed = true;
    Topology forged =
        Topology.fromConfig(cluster.config)
            .applyChange(new ReportBreak("source-1", 1, 1, 1, "forged"), 1, 2);
    sendAsAgent(cluster, List.of(new WriterStatus(true), new TopologyUpdate(forged)));
    cluster.runUntilEpochsOpen(30);
    assertThat(cluster.agents.get("agent-1").topology.sources())
        .as("breaks in the first topology")
        .allMatch(source -> source.breaks().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agentCannotOmitAnotherSourceFromTheFirstCuts(boolean addsSourceLater) {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    cluster.gapsAllowed = true;
    Topology forged = Topology.fromConfig(SimulatedClusters.createConfig(1, 1, 100));
    if (addsSourceLater) {
      forged = forged.applyChange(DefineSources.fromConfig(cluster.config), 1, 20);
    }

    sendAsAgent(cluster, List.of(new WriterStatus(true), new TopologyUpdate(forged)));
    cluster.runUntilEpochsOpen(30);

    assertThat(cluster.standbys.values())
        .extracting(standby -> standby.topology.sources())
        .containsOnly(Topology.fromConfig(cluster.config).sources());
  }

  @Test
  void recoversAChangeThatOnlyTheAgentOfItsSourceHasStored() {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    cluster.runUntilConverged();
    cluster.simulation.runFor(Duration.ofSeconds(1));
    cluster.gapsAllowed = true;
    cluster
        .simulation
        .getNetwork()
        .partition(SimulatedClusters.COORDINATORS, SimulatedClusters.STANDBYS);
    cluster.getProcess("agent-1").kill();
    FakeAgent agent = cluster.agents.get("agent-0");
    agent.feed.sendChange(new ReportBreak("source-0", 1, 1, 1, "lost disk"));
    cluster.runUntilEpochsOpen(5);
    Topology committed = agent.topology;
    assertThat(committed.listBreaksBefore(2)).hasSize(1);

    SimulatedClusters.COORDINATORS.forEach(name -> cluster.simulation.getHost(name).wipeDisk());
    cluster.simulation.getNetwork().healAll();
    cluster.startStoppedNodes();
    cluster.runUntilEpochsOpen(20);

    assertThat(cluster.agents.values()).extracting(node -> node.topology).containsOnly(committed);
    assertThat(cluster.standbys.values()).extracting(node -> node.topology).containsOnly(committed);
  }

  @Test
  void agentCannotExhaustEpochsOrIncarnations() {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    cluster.runUntilConverged();

    sendAsAgent(
        cluster, List.of(new SubscribeEpochs(Long.MAX_VALUE, 0, Long.MAX_VALUE, Long.MAX_VALUE)));
    SimulatedClusters.COORDINATORS.forEach(name -> cluster.getProcess(name).kill());
    cluster.startStoppedNodes();
    cluster.runUntilEpochsOpen(20);

    assertThat(cluster.records).hasSize((int) cluster.getLastEpoch());
  }

  /** Without a reseed, every agent would journal a marker for each skipped epoch. */
  @Test
  void sourcesReseedAfterOneNodeHasReportedADistantEpoch() {
    CoordinatorCluster cluster = new CoordinatorCluster(1, 100);
    cluster.runUntilConverged();
    cluster.gapsAllowed = true;

    cluster.standbys.get("standby-0").highestEpoch = 1L << 40;
    cluster.simulation.runFor(Duration.ofSeconds(3));

    assertThat(cluster.agents.get("agent-1").topology.sources())
        .extracting(SourceHistory::state)
        .containsOnly(SourceHistory.State.EPOCHS_SKIPPED);
  }

  /** Sends {@code messages} on each connection to a coordinator, with the key of agent-0. */
  private static void sendAsAgent(CoordinatorCluster cluster, List<Message> messages) {
    cluster
        .simulation
        .getHost("source-0")
        .startProcess(
            "compromised-agent",
            platform -> {
              for (CoordinatorConfig coordinator : cluster.config.coordinators()) {
                Dialer dialer =
                    new Dialer(
                        platform,
                        Endpoint.ofCoordinator(coordinator.name(), coordinator.address()),
                        Hello.create(cluster.config, Role.AGENT, "agent-0"),
                        _ -> {});
                platform
                    .loop()
                    .scheduleRepeatedly(
                        MILLISECONDS.toNanos(10), () -> messages.forEach(dialer::send));
              }
            });
  }
}
