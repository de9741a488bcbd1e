package io.crosscut.postgresclient;

import io.crosscut.externalclient.DependencyContext;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Supplier;
import javax.sql.XAConnection;
import javax.sql.XADataSource;

/** Does for a transaction manager's {@link XADataSource} what {@link TrackingDataSource} does. */
public final class TrackingXaDataSource extends ForwardingDataSource implements XADataSource {
  private final XADataSource delegate;
  private final ConnectionFactory connections;

  /** Uses {@link DependencyContext#getCurrent}. */
  public TrackingXaDataSource(XADataSource delegate) {
    this(delegate, DependencyContext::getCurrent);
  }

  /** Calls {@code contexts} for each statement, prepare and commit, on the thread that runs it. */
  public TrackingXaDataSource(XADataSource delegate, Supplier<DependencyContext> contexts) {
    super(delegate);
    this.delegate = delegate;
    connections = new ConnectionFactory(contexts);
  }

  @Override
  public XAConnection getXAConnection() throws SQLException {
    return wrapConnection(delegate.getXAConnection());
  }

  @Override
  public XAConnection getXAConnection(String user, String password) throws SQLException {
    return wrapConnection(delegate.getXAConnection(user, password));
  }

  private XAConnection wrapConnection(XAConnection connection) throws SQLException {
    try (Connection handle = connection.getConnection()) {
      return new TrackingXaConnection(connection, connections.createTracker(handle));
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }
}
