package io.crosscut.admin;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/** Matches one standby's replies of type {@code R} with their requests, on the event loop. */
public final class RequestChannel<R> {
  private record PendingRequest<R>(
      Message message, Consumer<R> callback, Consumer<String> failureCallback) {}

  private final Dialer dialer;
  private final Function<Message, Optional<Map.Entry<Long, R>>> replyParser;
  private final Map<Long, PendingRequest<R>> pendingRequests = new LinkedHashMap<>();
  private long nextId;
  private boolean connectFailed;
  private volatile boolean hasConnection;

  /** {@code replyParser} returns the request id and the content of a message that is a reply. */
  public RequestChannel(
      Platform platform,
      StandbyConfig standby,
      Hello hello,
      Function<Message, Optional<Map.Entry<Long, R>>> replyParser) {
    this.replyParser = replyParser;
    dialer =
        new Dialer(
            platform, Endpoint.ofStandby(standby.name(), standby.address()), hello, new Listener());
  }

  /** Returns whether the latest attempt to connect has failed or was refused. */
  public boolean isUnreachable() {
    return connectFailed || dialer.getRefusal().isPresent();
  }

  /** Returns whether the standby accepts the connection. */
  public boolean isConnected() {
    return dialer.isConnected() && !isUnreachable();
  }

  /** Returns whether a request would be sent at once. Any thread may call it. */
  boolean hasConnection() {
    return hasConnection;
  }

  /**
   * Sends the message that {@code requestFactory} creates for a new id, and returns that id. Passes
   * the cause to {@code failureCallback} if the connection fails before the reply.
   */
  public long sendRequest(
      LongFunction<Message> requestFactory,
      Consumer<R> callback,
      Consumer<String> failureCallback) {
    long id = nextId++;
    Message message = requestFactory.apply(id);
    pendingRequests.put(id, new PendingRequest<>(message, callback, failureCallback));
    dialer.send(message);
    return id;
  }

  /** Fails request {@code id} if it is pending. The standby's refusal replaces {@code cause}. */
  void failRequest(long id, String cause) {
    PendingRequest<R> pending = pendingRequests.remove(id);
    if (pending != null) {
      pending
          .failureCallback()
          .accept(dialer.getRefusal().map(reason -> "refused, because " + reason).orElse(cause));
    }
  }

  private void failAllRequests(String cause) {
    List.copyOf(pendingRequests.keySet()).forEach(id -> failRequest(id, cause));
  }

  private void completeRequest(long id, R content) {
    PendingRequest<R> pending = pendingRequests.remove(id);
    if (pending != null) {
      pending.callback().accept(content);
    }
  }

  private final class Listener implements Dialer.Listener {
    @Override
    public void onConnected() {
      connectFailed = false;
      hasConnection = true;
      pendingRequests.values().forEach(pending -> dialer.send(pending.message()));
    }

    @Override
    public void onMessage(Message message) {
      replyParser
          .apply(message)
          .ifPresent(reply -> completeRequest(reply.getKey(), reply.getValue()));
    }

    @Override
    public void onDisconnected() {
      hasConnection = false;
      failAllRequests("the connection was lost");
    }

    @Override
    public void onConnectFailed() {
      connectFailed = true;
      failAllRequests("cannot connect");
    }
  }
}
