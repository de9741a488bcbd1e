package io.crosscut.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.epoch.EpochFeed;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

/**
 * An agent with markers has lost its subscription file, and first reaches a lagging coordinator.
 */
class EpochFeedTest {
  private static final long MARKER_EPOCH = 20;
  private static final Duration DELIVERY_TIME = Duration.ofSeconds(1);

  private final ClusterConfig config = SimulatedClusters.createConfig(1, 1, 100);
  private final Topology oldTopology =
      Topology.NONE.applyChange(DefineSources.fromConfig(config), 1, 1);
  private final Topology currentTopology =
      oldTopology.applyChange(
          DefineSources.fromConfig(SimulatedClusters.createConfig(2, 1, 100)), 1, 10);
  private final Simulation simulation = new Simulation(1);
  private final List<Object> events = new ArrayList<>();
  private SimulatedProcess coordinator;
  private SimulatedProcess agent;
  private Connection subscription;

  @Test
  void passesOnAndStoresNoTopologyBeforeARecordThatFollowsTheMarkers() throws IOException {
    startCoordinator();
    simulation
        .getHost("source-0")
        .getDisk()
        .openDirectly()
        .createDirectories(getAgent().dataDirectory());
    startAgent();

    sendMessage(new TopologyUpdate(oldTopology));
    sendMessage(new EpochsOpened(List.of(new EpochRecord(MARKER_EPOCH + 1, 0, 1, List.of()))));
    restartAgent();
    assertThat(events).isEmpty();

    List<EpochRecord> records = List.of(new EpochRecord(MARKER_EPOCH + 2, 0, 10, List.of()));
    sendMessage(new TopologyUpdate(oldTopology));
    sendMessage(new TopologyUpdate(currentTopology));
    sendMessage(new EpochsOpened(records));
    assertThat(events).containsExactly(currentTopology, records);

    events.clear();
    restartAgent();
    assertThat(events).containsExactly(currentTopology);
  }

  private AgentConfig getAgent() {
    return config.getAgent("agent-0");
  }

  private void startCoordinator() {
    CoordinatorConfig self = config.coordinators().getFirst();
    coordinator =
        simulation
            .getHost(self.name())
            .startProcess(
                self.name(),
                platform ->
                    Acceptor.listen(
                        platform,
                        self.address(),
                        Hello.create(config, Role.COORDINATOR, self.name()),
                        (_, connection) -> {
                          subscription = connection;
                          return Optional.of(_ -> {});
                        }));
  }

  private void startAgent() {
    agent =
        simulation
            .getHost("source-0")
            .startProcess(
                "agent-0",
                platform ->
                    new EpochFeed(platform, config, getAgent(), MARKER_EPOCH, new EventRecorder()));
    simulation.runFor(DELIVERY_TIME);
  }

  private void restartAgent() {
    agent.kill();
    startAgent();
  }

  private void sendMessage(Message message) {
    coordinator.getPlatform().loop().execute(() -> subscription.send(message));
    simulation.runFor(DELIVERY_TIME);
  }

  private final class EventRecorder implements EpochFeed.Listener {
    @Override
    public void readSourceEpoch(LongConsumer callback) {
      callback.accept(MARKER_EPOCH + 1);
    }

    @Override
    public void onTopology(Topology topology) {
      events.add(topology);
    }

    @Override
    public void onRecords(List<EpochRecord> records) {
      events.add(records);
    }
  }
}
