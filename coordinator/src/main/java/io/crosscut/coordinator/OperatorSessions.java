package io.crosscut.coordinator;

import io.crosscut.core.net.Acceptor;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.TopologyProtocol.ChangeTopology;
import io.crosscut.core.protocol.TopologyProtocol.TopologyUpdate;
import io.crosscut.core.topology.Topology;
import io.crosscut.core.topology.TopologyChange;
import io.crosscut.core.topology.TopologyChange.DefineSources;
import io.crosscut.core.topology.TopologyChange.RequestReseed;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;

/** Shows operators the leader's topology, and receives their changes. */
final class OperatorSessions {
  private final BiConsumer<TopologyChange, Connection> changeListener;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private Topology topology = Topology.NONE;

  OperatorSessions(BiConsumer<TopologyChange, Connection> changeListener) {
    this.changeListener = changeListener;
  }

  /** Sets what operators see. A follower may lag, so it passes {@link Topology#NONE}. */
  void publishTopology(Topology committed) {
    if (!committed.equals(topology)) {
      topology = committed;
      connections.forEach(this::sendTopology);
    }
  }

  Acceptor.Session openSession(Connection connection) {
    connections.add(connection);
    sendTopology(connection);
    return new Acceptor.Session() {
      @Override
      public void onMessage(Message message) {
        if (message instanceof ChangeTopology(TopologyChange change)
            && (change instanceof DefineSources || change instanceof RequestReseed)) {
          changeListener.accept(change, connection);
        }
      }

      @Override
      public void onClose() {
        connections.remove(connection);
      }
    };
  }

  private void sendTopology(Connection connection) {
    if (!topology.equals(Topology.NONE)) {
      connection.send(new TopologyUpdate(topology));
    }
  }
}
