package io.crosscut.postgresclient;

import io.crosscut.externalclient.DependencyContext;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Supplier;
import javax.sql.DataSource;

/**
 * Wraps a data source of the PostgreSQL JDBC driver, or a pool of its connections. Every reply adds
 * a WAL position to the {@link DependencyContext}, and every commit stores the context's token.
 *
 * <pre>{@code
 * DataSource dataSource = new TrackingDataSource(pool);
 * }</pre>
 */
public final class TrackingDataSource extends ForwardingDataSource implements DataSource {
  private final DataSource delegate;
  private final ConnectionFactory connections;

  /** Uses {@link DependencyContext#getCurrent}. */
  public TrackingDataSource(DataSource delegate) {
    this(delegate, DependencyContext::getCurrent);
  }

  /** Calls {@code contexts} for each statement and commit, on the thread that runs it. */
  public TrackingDataSource(DataSource delegate, Supplier<DependencyContext> contexts) {
    super(delegate);
    this.delegate = delegate;
    connections = new ConnectionFactory(contexts);
  }

  @Override
  public Connection getConnection() throws SQLException {
    return connections.wrapConnection(delegate.getConnection());
  }

  @Override
  public Connection getConnection(String user, String password) throws SQLException {
    return connections.wrapConnection(delegate.getConnection(user, password));
  }

  @Override
  public <T> T unwrap(Class<T> type) throws SQLException {
    return type.isInstance(this) ? type.cast(this) : delegate.unwrap(type);
  }

  @Override
  public boolean isWrapperFor(Class<?> type) throws SQLException {
    return type.isInstance(this) || delegate.isWrapperFor(type);
  }
}
