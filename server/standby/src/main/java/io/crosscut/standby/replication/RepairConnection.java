package io.crosscut.standby.replication;

import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.RepairReply;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Dialer;
import io.crosscut.protocol.session.Endpoint;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A connection that knows its unanswered repair requests. While it is open, each gets a reply, so
 * repeating one would only add a reply of megabytes to a queue that is already slow.
 */
final class RepairConnection implements Dialer.Listener {
  private record StripeKey(SequenceId sequence, int stripe) {}

  private final Dialer dialer;
  private final Consumer<Message> listener;
  private final Set<StripeKey> pendingStripes = new HashSet<>();

  RepairConnection(Platform platform, Endpoint peer, Hello hello, Consumer<Message> listener) {
    this.listener = listener;
    dialer = new Dialer(platform, peer, hello, this);
  }

  Dialer getDialer() {
    return dialer;
  }

  /** Returns whether a request for the same stripe as {@code request} is unanswered. */
  boolean isPending(RepairRequest request) {
    return pendingStripes.contains(new StripeKey(request.sequence(), request.stripe()));
  }

  /** Sends {@code request} unless it {@link #isPending} or there is no connection. */
  boolean trySendRequest(RepairRequest request) {
    if (!dialer.isConnected()
        || !pendingStripes.add(new StripeKey(request.sequence(), request.stripe()))) {
      return false;
    }
    dialer.send(request);
    return true;
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof RepairReply reply) {
      pendingStripes.remove(new StripeKey(reply.sequence(), reply.stripe()));
    }
    listener.accept(message);
  }

  @Override
  public void onDisconnected() {
    pendingStripes.clear();
  }
}
