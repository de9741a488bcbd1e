package io.crosscut.catalog.decision;

import io.crosscut.core.config.NodeConfig.StandbyConfig;
import io.crosscut.core.net.Dialer;
import io.crosscut.core.net.Endpoint;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.DecisionProtocol.DecisionReply;
import io.crosscut.core.protocol.DecisionProtocol.DecisionRequest;
import io.crosscut.core.protocol.DecisionProtocol.Operation;
import io.crosscut.core.protocol.DecisionProtocol.Outcome;
import io.crosscut.core.protocol.DecisionProtocol.Unavailable;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Sends operations to one standby, on the event loop. */
final class DecisionChannel {
  private record PendingRequest(DecisionRequest request, Consumer<Outcome> callback) {}

  private final String name;
  private final Dialer dialer;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private long nextId;
  private boolean connectFailed;

  DecisionChannel(Platform platform, StandbyConfig standby, Hello hello) {
    name = standby.name();
    dialer =
        new Dialer(platform, Endpoint.ofStandby(name, standby.address()), hello, new Listener());
  }

  String getName() {
    return name;
  }

  /** Returns whether the latest attempt to connect has failed or was refused. */
  boolean isUnreachable() {
    return connectFailed || dialer.getRefusal().isPresent();
  }

  /** Passes the reply to {@code callback}, or {@link Unavailable} if the connection fails first. */
  void sendOperation(Operation operation, Consumer<Outcome> callback) {
    DecisionRequest request = new DecisionRequest(nextId++, operation);
    pendingRequests.put(request.id(), new PendingRequest(request, callback));
    dialer.send(request);
  }

  private final class Listener implements Dialer.Listener {
    @Override
    public void onConnected() {
      connectFailed = false;
      pendingRequests.values().forEach(pending -> dialer.send(pending.request()));
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof DecisionReply(long id, Outcome outcome)) {
        PendingRequest pending = pendingRequests.remove(id);
        if (pending != null) {
          pending.callback().accept(outcome);
        }
      }
    }

    @Override
    public void onDisconnected() {
      failRequests("the connection was lost");
    }

    @Override
    public void onConnectFailed() {
      connectFailed = true;
      failRequests("cannot connect");
    }

    private void failRequests(String cause) {
      Unavailable outcome =
          new Unavailable(
              dialer.getRefusal().map(reason -> "refused, because " + reason).orElse(cause));
      List<PendingRequest> failedRequests = List.copyOf(pendingRequests.values());
      pendingRequests.clear();
      failedRequests.forEach(pending -> pending.callback().accept(outcome));
    }
  }
}
