package io.crosscut.postgres;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.servers.postgres.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;

/** An application with the wrapper, one connection and its own context. */
final class TrackedClient implements AutoCloseable {
  final DependencyContext context = new DependencyContext();
  private final Connection connection;

  TrackedClient(PostgresServer server) throws SQLException {
    connection =
        new TrackingDataSource(server.createDataSource(PostgresServer.SUPERUSER), () -> context)
            .getConnection();
  }

  /** Returns the position that the context has afterwards, or null. */
  PositionDependency executeSql(String... statements) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
    for (ExternalDependency dependency : context.getToken().dependencies()) {
      if (dependency instanceof PositionDependency position) {
        return position;
      }
    }
    return null;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
