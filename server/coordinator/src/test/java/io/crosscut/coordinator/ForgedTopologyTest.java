package io.crosscut.coordinator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.message.EpochProtocol.WriterStatus;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.simulation.SimulatedClusters;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
}
