package io.crosscut.platform;

import java.util.Optional;

/** One end of a connection. Messages arrive in order; closing can lose any suffix of them. */
public interface Connection {
  /** Senders keep {@link #getQueuedBytes} below this. A connection that exceeds it is closed. */
  long MAX_QUEUED_BYTES = Message.MAX_BYTES + (16 << 20);

  /**
   * Queues {@code message} without blocking. Its byte arrays must not change afterwards. Does
   * nothing on a closed connection.
   */
  void send(Message message);

  /**
   * Returns the bytes that the operating system has not yet accepted, apart from a bounded batch
   * that waits for the queued tasks of the event loop. Senders must bound it.
   */
  long getQueuedBytes();

  /** Returns the sending side's TCP state, if the transport exposes it. */
  default Optional<TcpState> readTcpState() {
    return Optional.empty();
  }

  /** Returns the identity in the peer's certificate. Only a simulated network has none. */
  Optional<PeerIdentity> getPeerIdentity();

  /** Closes the connection. {@code onClose} follows in a later task. */
  void close();
}
