package io.crosscut.bench.emulation;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose messages, and whose close by either side, pass through an {@link EventQueue}.
 * As in TCP, a partition loses nothing: what it delayed arrives when it ends.
 */
final class EmulatedConnection implements Connection, ConnectionHandler {
  /** What a socket accepts while nothing is acknowledged. */
  private static final long SEND_BUFFER_BYTES = 256 << 10;

  /** What may be in flight on a delayed connection. Twice as much delayed input closes it. */
  private static final long WINDOW_BYTES = 32 << 20;

  private final EventLoop loop;
  private final ConnectionHandler handler;
  private final EventQueue outgoing;
  private final EventQueue incoming;
  private @Nullable Connection socket;
  private boolean closed;

  EmulatedConnection(
      EventLoop loop, ConnectionHandler handler, EventQueue outgoing, EventQueue incoming) {
    this.loop = loop;
    this.handler = handler;
    this.outgoing = outgoing;
    this.incoming = incoming;
  }

  @Override
  public void send(Message message) {
    if (socket != null && !closed) {
      outgoing.submitMessage(message, socket::send);
    }
  }

  @Override
  public long getQueuedBytes() {
    long acceptedBytes = outgoing.isBlocked() ? SEND_BUFFER_BYTES : WINDOW_BYTES;
    return Math.max(0, outgoing.getDelayedBytes() - acceptedBytes)
        + (socket == null ? 0 : socket.getQueuedBytes());
  }

  @Override
  public Optional<PeerIdentity> getPeerIdentity() {
    return requireNonNull(socket).getPeerIdentity();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      loop.execute(() -> handler.onClose(this));
      if (socket != null) {
        outgoing.submitAction(socket::close);
      }
    }
  }

  @Override
  public void onOpen(Connection opened) {
    socket = opened;
    handler.onOpen(this);
  }

  @Override
  public void onMessage(Connection sender, Message message) {
    if (incoming.getDelayedBytes() > 2 * WINDOW_BYTES) {
      close();
    }
    if (!closed) {
      incoming.submitMessage(message, this::deliverMessage);
    }
  }

  @Override
  public void onProgress(Connection sender) {
    if (socket == null) {
      handler.onProgress(sender);
    } else if (!closed && !incoming.isBlocked()) {
      handler.onProgress(this);
    }
  }

  @Override
  public void onAuthenticationFailure(Connection sender, String reason) {
    if (!closed) {
      handler.onAuthenticationFailure(this, reason);
    }
  }

  @Override
  public void onClose(Connection sender) {
    if (socket == null) {
      close();
    } else {
      incoming.submitAction(this::close);
    }
  }

  private void deliverMessage(Message message) {
    if (!closed) {
      handler.onMessage(this, message);
    }
  }
}
