package io.crosscut.platform;

/** Receives the events of connections on the event loop. */
public interface ConnectionHandler {
  void onOpen(Connection connection);

  void onMessage(Connection connection, Message message);

  /** Reports the TCP handshake, once before {@code onOpen}, and later any part of a message. */
  default void onProgress(Connection connection) {}

  /** One side has rejected the other's certificate. {@code onClose} follows. */
  default void onAuthenticationFailure(Connection connection, String reason) {}

  /** Called exactly once for each connection, as its last event. */
  void onClose(Connection connection);
}
