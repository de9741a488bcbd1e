package io.crosscut.standby.replication;

import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.net.Dialer;
import io.crosscut.core.net.Endpoint;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.platform.Platform;
import io.crosscut.core.protocol.Message;
import io.crosscut.core.protocol.ReplicationProtocol.RepairReply;
import io.crosscut.core.protocol.ReplicationProtocol.RepairRequest;
import io.crosscut.core.protocol.SessionProtocol.Hello;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A connection that knows its unanswered repair requests. While it is open, each gets a reply, so
 * repeating one would only add a reply of megabytes to a queue that is already slow.
 */
final class RepairConnection implements Dialer.Listener {
  private record StripeKey(SequenceId sequence, int stripe) {}

  private final Clock clock;
  private final Dialer dialer;
  private final Consumer<Message> listener;
  private final Map<StripeKey, Long> sendTimesNanos = new HashMap<>();
  private long replyNanos;

  RepairConnection(Platform platform, Endpoint peer, Hello hello, Consumer<Message> listener) {
    clock = platform.clock();
    this.listener = listener;
    dialer = new Dialer(platform, peer, hello, this);
  }

  Dialer getDialer() {
    return dialer;
  }

  /** Returns how long the latest reply on the present connection took, or 0. */
  long getReplyNanos() {
    return replyNanos;
  }

  /** Returns whether a request for the same stripe as {@code request} is unanswered. */
  boolean isPending(RepairRequest request) {
    return sendTimesNanos.containsKey(new StripeKey(request.sequence(), request.stripe()));
  }

  /** Sends {@code request} unless it {@link #isPending} or there is no connection. */
  boolean trySendRequest(RepairRequest request) {
    if (!dialer.isConnected() || isPending(request)) {
      return false;
    }
    sendTimesNanos.put(
        new StripeKey(request.sequence(), request.stripe()), clock.getMonotonicNanos());
    dialer.send(request);
    return true;
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof RepairReply reply) {
      Long sentAtNanos = sendTimesNanos.remove(new StripeKey(reply.sequence(), reply.stripe()));
      if (sentAtNanos != null) {
        replyNanos = clock.getMonotonicNanos() - sentAtNanos;
      }
    }
    listener.accept(message);
  }

  @Override
  public void onDisconnected() {
    sendTimesNanos.clear();
    replyNanos = 0;
  }
}
