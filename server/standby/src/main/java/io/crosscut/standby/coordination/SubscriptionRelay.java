package io.crosscut.standby.coordination;

import io.crosscut.platform.Connection;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.EpochProtocol.CloseRelay;
import io.crosscut.protocol.message.EpochProtocol.OpenRelay;
import io.crosscut.protocol.message.EpochProtocol.RelayedMessage;
import io.crosscut.protocol.session.Acceptor;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Forwards the subscription of an agent that cannot reach a coordinator, over that coordinator's
 * connection to this node. A relay ends with either connection, so it never omits a message.
 */
public final class SubscriptionRelay {
  private record Route(Connection agent, Connection coordinator) {}

  /** Fits two topologies, and keeps an agent from overflowing a coordinator's connection. */
  private static final long MAX_QUEUED_BYTES = 12 << 20;

  private final Map<String, Connection> coordinators = new HashMap<>();
  private final Map<Long, Route> routes = new LinkedHashMap<>();
  private long lastRelayId;

  /** Returns a session that passes all messages but the relay's to {@code session}. */
  public Acceptor.Session wrapAgentSession(
      String agent, Connection connection, Acceptor.Session session) {
    long id = ++lastRelayId;
    return new Acceptor.Session() {
      @Override
      public void onMessage(Message message) {
        switch (message) {
          case OpenRelay(_, String coordinator) -> {
            Connection target = coordinators.get(coordinator);
            if (target != null && routes.putIfAbsent(id, new Route(connection, target)) == null) {
              target.send(new OpenRelay(id, agent));
            }
          }
          case RelayedMessage(_, byte[] content) -> {
            Route route = routes.get(id);
            if (route != null) {
              forwardContent(id, content, route.coordinator);
            }
          }
          default -> session.onMessage(message);
        }
      }

      @Override
      public void onClose() {
        closeRoute(id);
        session.onClose();
      }
    };
  }

  /** Returns a session that passes all messages but the relay's to {@code session}. */
  Acceptor.Session wrapCoordinatorSession(
      String coordinator, Connection connection, Acceptor.Session session) {
    coordinators.put(coordinator, connection);
    return new Acceptor.Session() {
      @Override
      public void onMessage(Message message) {
        switch (message) {
          case RelayedMessage(long id, byte[] content) -> {
            Route route = routes.get(id);
            if (route != null && route.coordinator.equals(connection)) {
              forwardContent(id, content, route.agent);
            }
          }
          case CloseRelay(long id) -> closeOwnRoute(id);
          default -> session.onMessage(message);
        }
      }

      @Override
      public void onClose() {
        coordinators.remove(coordinator, connection);
        List.copyOf(routes.keySet()).forEach(this::closeOwnRoute);
        session.onClose();
      }

      private void closeOwnRoute(long id) {
        Route route = routes.get(id);
        if (route != null && route.coordinator.equals(connection)) {
          closeRoute(id);
        }
      }
    };
  }

  private void forwardContent(long id, byte[] content, Connection target) {
    if (target.getQueuedBytes() + content.length > MAX_QUEUED_BYTES) {
      closeRoute(id);
    } else {
      target.send(new RelayedMessage(id, content));
    }
  }

  private void closeRoute(long id) {
    Route route = routes.remove(id);
    if (route != null) {
      route.agent.close();
      route.coordinator.send(new CloseRelay(id));
    }
  }
}
