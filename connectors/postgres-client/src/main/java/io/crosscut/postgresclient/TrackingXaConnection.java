package io.crosscut.postgresclient;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.ConnectionEvent;
import javax.sql.ConnectionEventListener;
import javax.sql.StatementEventListener;
import javax.sql.XAConnection;
import javax.transaction.xa.XAResource;

/** Shares one tracker between the handles and the {@link XAResource} of a connection. */
final class TrackingXaConnection implements XAConnection, ConnectionEventListener {
  private final XAConnection delegate;
  private final TransactionTracker tracker;
  private final XAResource resource;

  /** A pool finds its connection by an event's source, so events are repeated with this one. */
  private final List<ConnectionEventListener> listeners = new CopyOnWriteArrayList<>();

  TrackingXaConnection(XAConnection delegate, TransactionTracker tracker) throws SQLException {
    this.delegate = delegate;
    this.tracker = tracker;
    resource = new TrackingXaResource(delegate.getXAResource(), tracker);
    delegate.addConnectionEventListener(this);
  }

  @Override
  public XAResource getXAResource() {
    return resource;
  }

  @Override
  public Connection getConnection() throws SQLException {
    return new ConnectionProxy(delegate.getConnection(), tracker).getProxy();
  }

  @Override
  public void close() throws SQLException {
    delegate.close();
  }

  @Override
  public void addConnectionEventListener(ConnectionEventListener listener) {
    listeners.add(listener);
  }

  @Override
  public void removeConnectionEventListener(ConnectionEventListener listener) {
    listeners.remove(listener);
  }

  @Override
  public void addStatementEventListener(StatementEventListener listener) {
    delegate.addStatementEventListener(listener);
  }

  @Override
  public void removeStatementEventListener(StatementEventListener listener) {
    delegate.removeStatementEventListener(listener);
  }

  @Override
  public void connectionClosed(ConnectionEvent event) {
    listeners.forEach(listener -> listener.connectionClosed(new ConnectionEvent(this)));
  }

  @Override
  public void connectionErrorOccurred(ConnectionEvent event) {
    ConnectionEvent repeated = new ConnectionEvent(this, event.getSQLException());
    listeners.forEach(listener -> listener.connectionErrorOccurred(repeated));
  }
}
