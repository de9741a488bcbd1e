package io.crosscut.platform;

/** Ordered message connections. All calls and callbacks happen on the event loop. */
public interface Network {
  /**
   * Senders keep the queued bytes of all connections below this, which is half of a node's direct
   * memory. Beyond it, the connection with the longest queue is closed.
   */
  long MAX_QUEUED_BYTES = 128 << 20;

  /** Accepts connections until the node stops. Failure to bind {@code address} stops the node. */
  void listen(Address address, ConnectionHandler handler);

  /** Starts one connection attempt. A failed attempt calls only {@code onClose}. */
  void connect(Address address, ConnectionHandler handler);

  /** Acts like {@link #connect} for the node {@code name}, which may have left {@code address}. */
  default void connectToNode(String name, Address address, ConnectionHandler handler) {
    connect(address, handler);
  }
}
