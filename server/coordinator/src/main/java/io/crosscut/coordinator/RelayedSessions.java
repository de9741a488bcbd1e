package io.crosscut.coordinator;

import io.crosscut.platform.Connection;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.protocol.message.EpochProtocol.CloseRelay;
import io.crosscut.protocol.message.EpochProtocol.OpenRelay;
import io.crosscut.protocol.message.EpochProtocol.RelayedMessage;
import io.crosscut.protocol.message.TopologyProtocol.ChangeTopology;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.session.Dialer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The subscriptions of agents that reach this coordinator only through one standby. A standby may
 * not change the topology, so neither may they.
 */
final class RelayedSessions {
  private static final int MAX_SESSION_COUNT = 4096;

  private final EventLoop loop;
  private final AgentSubscriptions agents;
  private final Dialer standby;
  private final Map<Long, RelayedConnection> connections = new LinkedHashMap<>();

  RelayedSessions(EventLoop loop, AgentSubscriptions agents, Dialer standby) {
    this.loop = loop;
    this.agents = agents;
    this.standby = standby;
  }

  void handleMessage(Message message) {
    switch (message) {
      case OpenRelay(long id, String agent) when connections.size() < MAX_SESSION_COUNT ->
          connections.computeIfAbsent(id, _ -> new RelayedConnection(id, agent));
      case RelayedMessage relayed ->
          findConnection(relayed.relayId()).ifPresent(target -> target.receiveMessage(relayed));
      case CloseRelay(long id) -> findConnection(id).ifPresent(Connection::close);
      default -> {}
    }
  }

  /** Follows the end of the connection to the standby. */
  void closeSessions() {
    List.copyOf(connections.values()).forEach(Connection::close);
  }

  private Optional<RelayedConnection> findConnection(long id) {
    return Optional.ofNullable(connections.get(id));
  }

  private final class RelayedConnection implements Connection {
    private final long id;
    private final Acceptor.Session session;
    private boolean closed;

    RelayedConnection(long id, String agent) {
      this.id = id;
      session = agents.openSession(agent, this);
    }

    void receiveMessage(RelayedMessage relayed) {
      relayed
          .decodeContent()
          .filter(content -> !(content instanceof ChangeTopology))
          .ifPresentOrElse(session::onMessage, this::close);
    }

    @Override
    public void send(Message message) {
      if (!closed) {
        standby.send(RelayedMessage.wrapMessage(id, message));
      }
    }

    @Override
    public long getQueuedBytes() {
      return standby.getQueuedBytes();
    }

    @Override
    public Optional<PeerIdentity> getPeerIdentity() {
      return Optional.empty();
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        connections.remove(id);
        standby.send(new CloseRelay(id));
        loop.execute(session::onClose);
      }
    }
  }
}
