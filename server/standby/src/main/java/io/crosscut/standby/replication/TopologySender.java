package io.crosscut.standby.replication;

import io.crosscut.platform.Message;
import io.crosscut.protocol.message.TopologyProtocol.TopologyUpdate;
import io.crosscut.protocol.topology.Topology;
import java.util.function.Consumer;

/** Sends each new topology once on a connection, ahead of the watermarks that depend on it. */
final class TopologySender {
  private Topology sentTopology = Topology.NONE;

  void sendIfNewer(Topology topology, Consumer<Message> connection) {
    if (topology.isNewerThan(sentTopology)) {
      connection.accept(new TopologyUpdate(topology));
      sentTopology = topology;
    }
  }

  /** Starts over for a new connection. */
  void resetSentTopology() {
    sentTopology = Topology.NONE;
  }
}
