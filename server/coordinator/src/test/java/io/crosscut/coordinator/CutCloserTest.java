package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.consensus.GroupMember;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.marker.ClosureFindings;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.protocol.message.EpochProtocol.SubscribeEpochs;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A leader with one scripted agent, whose commands are committed only when the test says so. */
class CutCloserTest {
  private static final ClusterConfig CONFIG = SimulatedClusters.createConfig(1, 1, 100);

  private final Simulation simulation = new Simulation(1);
  private final List<byte[]> commands = new ArrayList<>();
  private CoordinatorState state;
  private CutCloser closer;
  private int positionCount = 1;

  @Test
  void repeatsALostCommandAndAppliesItOnce() throws IOException {
    startLeader();

    simulation.runFor(Duration.ofSeconds(3));

    assertThat(commands).hasSizeGreaterThan(1);
    for (byte[] command : commands) {
      state = new EpochStateMachine().applyCommand(state, command);
    }
    assertThat(state.getClosedCuts().listMarkers(CONFIG.agents().getFirst().source(), 1, 0))
        .hasSize(1);
  }

  @Test
  void reportsMarkersAboveTheCommandLimitUntilTheyShrink() throws IOException {
    positionCount = GroupMember.MAX_COMMAND_BYTES / Position.MAX_BYTES;
    startLeader();

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(commands.size()).isZero();
    assertThat(closer.findObstacle().orElseThrow()).contains(CONFIG.agents().getFirst().source());

    positionCount = 1;
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(commands).isNotEmpty();
    assertThat(closer.findObstacle()).isEmpty();
  }

  @Test
  @KnownBug(ids = "KB1853", failure = "commands for markers of 4 MiB")
  void closesACutWhoseMarkersExceedOneCommand() throws IOException {
    positionCount = GroupMember.MAX_COMMAND_BYTES / Position.MAX_BYTES;
    startLeader();

    simulation.runFor(Duration.ofSeconds(2));

    assertThat(commands.size()).as("commands for markers of 4 MiB").isPositive();
  }

  private void startLeader() throws IOException {
    EpochHistory history = EpochHistory.EMPTY;
    for (long epoch = 1; epoch <= 3; epoch++) {
      history = history.appendRecord(new EpochRecord(epoch, 0, 1, List.of()));
    }
    state = new CoordinatorState(1, Topology.fromConfig(CONFIG), history, null, null);
    simulation.getHost("leader").startProcess("leader", this::runLeader);
  }

  private void runLeader(Platform platform) {
    AgentSubscriptions agents =
        new AgentSubscriptions(platform.loop(), platform.clock(), 1, new IgnoringListener());
    closer = new CutCloser(platform, 1, agents, commands::add);
    agents.publishState(state, true);
    ScriptedAgent agent = new ScriptedAgent(platform);
    agent.session = agents.openSession(CONFIG.agents().getFirst().name(), agent);
    agent.session.onMessage(new SubscribeEpochs(0, 0, 1, 1));
    agent.session.onMessage(new JoinClosure(1, 1, 0, 1, true, 0, false));
    platform
        .loop()
        .scheduleRepeatedly(Duration.ofMillis(100).toNanos(), () -> closer.advanceClosure(state));
  }

  private final class ScriptedAgent implements Connection {
    private final Platform platform;
    Acceptor.Session session;

    ScriptedAgent(Platform platform) {
      this.platform = platform;
    }

    @Override
    public void send(Message message) {
      if (message instanceof ProposeMarker request) {
        List<Position> positions =
            Collections.nCopies(positionCount, new Position(new byte[Position.MAX_BYTES]));
        MarkerProposal reply =
            new MarkerProposal(
                request.closureId(),
                new Marker(request.lastEpoch(), positions),
                List.of(1L),
                DependencyToken.EMPTY.encodeBytes(),
                true,
                ClosureFindings.NONE,
                0,
                0,
                null,
                0);
        platform.loop().execute(() -> session.onMessage(reply));
      }
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public Optional<PeerIdentity> getPeerIdentity() {
      return Optional.empty();
    }

    @Override
    public void close() {}
  }

  private static final class IgnoringListener implements AgentSubscriptions.Listener {
    @Override
    public void onTopologyReported() {}

    @Override
    public void onChangeRequest(TopologyChange change, Connection connection) {}

    @Override
    public void onEpochQuery(long epoch, Connection connection) {}

    @Override
    public void onClosureMessage() {}
  }
}
