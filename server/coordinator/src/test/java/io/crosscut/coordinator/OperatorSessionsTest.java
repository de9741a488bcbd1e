package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OperatorSessionsTest {
  private static final Topology TOPOLOGY = new Topology(1, 5, List.of());

  private final OperatorSessions sessions = new OperatorSessions((_, _) -> {});
  private final List<Message> sentMessages = new ArrayList<>();

  @BeforeEach
  void connectBeforeOneCommit() {
    sessions.publishTopology(TOPOLOGY, 10);
    var _ = sessions.openSession(new RecordingConnection());
    sessions.publishTopology(TOPOLOGY, 11);
  }

  @Test
  void deposedLeaderSendsNoTopology() {
    sessions.publishTopology(TOPOLOGY, 11);
    sessions.publishTopology(Topology.NONE, 12);
    sessions.publishTopology(Topology.NONE, 13);

    assertThat(sentMessages).isEmpty();
  }

  @Test
  void confirmedLeaderSendsEachTopologyOnce() {
    Topology changed = new Topology(1, 14, List.of());
    sessions.publishTopology(TOPOLOGY, 12);
    sessions.publishTopology(TOPOLOGY, 13);
    sessions.publishTopology(changed, 14);

    assertThat(sentMessages)
        .containsExactly(new TopologyUpdate(TOPOLOGY), new TopologyUpdate(changed));
  }

  private final class RecordingConnection implements Connection {
    @Override
    public void send(Message message) {
      sentMessages.add(message);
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
}
