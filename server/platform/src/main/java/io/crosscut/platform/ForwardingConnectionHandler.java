package io.crosscut.platform;

/** Passes every event to another handler. A decorator overrides the events that it intercepts. */
public abstract class ForwardingConnectionHandler implements ConnectionHandler {
  private final ConnectionHandler delegate;

  protected ForwardingConnectionHandler(ConnectionHandler delegate) {
    this.delegate = delegate;
  }

  @Override
  public void onOpen(Connection connection) {
    delegate.onOpen(connection);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    delegate.onMessage(connection, message);
  }

  @Override
  public void onProgress(Connection connection) {
    delegate.onProgress(connection);
  }

  @Override
  public void onAuthenticationFailure(Connection connection, String reason) {
    delegate.onAuthenticationFailure(connection, reason);
  }

  @Override
  public void onClose(Connection connection) {
    delegate.onClose(connection);
  }
}
