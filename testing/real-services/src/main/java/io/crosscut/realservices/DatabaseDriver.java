package io.crosscut.realservices;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.postgres.PostgresConfig;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.servers.postgres.PostgresCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.postgresql.ds.PGSimpleDataSource;

/** A pool of connections to the PostgreSQL primary, one for each of its threads. */
final class DatabaseDriver implements AutoCloseable {
  private static final int CONNECTION_COUNT = 32;

  /** Connection failures, rollbacks, a lack of resources, a shutdown, and a read-only server. */
  private static final Pattern TRANSIENT_STATE = Pattern.compile("(08|40|53|57)...|25006");

  private final DataSource dataSource;
  private final boolean isTracked;
  private final Set<Connection> connections = ConcurrentHashMap.newKeySet();
  private final RequestRunner runner =
      new RequestRunner("database", CONNECTION_COUNT, DatabaseDriver::isTransient);

  @SuppressWarnings("ThreadLocalUsage") // The threads end with this object.
  private final ThreadLocal<Session> sessions = ThreadLocal.withInitial(Session::new);

  @FunctionalInterface
  private interface Query<T> {
    T runQuery(Connection connection) throws SQLException;
  }

  /** The connection of one thread, and its row of the table {@code writer}. */
  private final class Session {
    private final long writerId = new SecureRandom().nextLong();
    private long sequence;
    private @Nullable Connection connection;

    <T> T runQuery(Query<T> query) throws SQLException {
      if (connection == null) {
        connection = dataSource.getConnection();
        connections.add(connection);
      }
      try {
        return query.runQuery(connection);
      } catch (SQLException e) {
        try (Connection failed = connection) {
          connections.remove(failed);
          connection = null;
          throw e;
        }
      }
    }
  }

  DatabaseDriver(PostgresConfig config, boolean isTracked) throws IOException {
    this.isTracked = isTracked;
    DataSource plain = createDataSource(config);
    dataSource = isTracked ? new TrackingDataSource(plain) : plain;
  }

  /** Returns connections of the application's role to the primary, without the wrapper. */
  static DataSource createDataSource(PostgresConfig config) throws IOException {
    int timeoutS = (int) RequestRunner.selectTimeout(config.addresses().size()).toSeconds();
    PGSimpleDataSource dataSource = new PGSimpleDataSource();
    dataSource.setUrl(
        "jdbc:postgresql://"
            + Sources.joinAddresses(config.addresses())
            + "/"
            + config.getDatabaseName());
    dataSource.setUser(PostgresCluster.APPLICATION_USER);
    dataSource.setPassword(Files.readString(requireNonNull(config.passwordFile())).strip());
    dataSource.setTargetServerType("primary");
    dataSource.setHostRecheckSeconds(timeoutS);
    dataSource.setConnectTimeout(timeoutS);
    dataSource.setSocketTimeout(timeoutS);
    dataSource.setSslMode("disable");
    return dataSource;
  }

  /** Writes in one transaction. A null element of {@code payloads} deletes its row. */
  CompletableFuture<Acknowledgement> writeRows(
      DependencyContext context, int[] shards, String[] keys, byte[][] payloads) {
    return runner.submitRequest(
        context,
        isRetry -> {
          Session session = sessions.get();
          session.sequence += isRetry ? 0 : 1;
          // In a context of its own, the wrapper's position after the commit can be read.
          DependencyContext.PendingWrite write = context.startWrite();
          DependencyContext writeContext = new DependencyContext();
          writeContext.mergeToken(write.getToken());
          long lsn;
          try (DependencyContext.Scope _ = writeContext.makeCurrent()) {
            lsn =
                session.runQuery(
                    connection -> {
                      try (PreparedStatement statement =
                          connection.prepareStatement("SELECT write_rows(?, ?, ?, ?, ?, ?)")) {
                        statement.setLong(1, session.writerId);
                        statement.setLong(2, session.sequence);
                        statement.setBoolean(3, isRetry);
                        statement.setObject(4, shards);
                        statement.setObject(5, keys);
                        statement.setObject(6, payloads);
                        try (ResultSet result = statement.executeQuery()) {
                          result.next();
                          return result.getLong(1);
                        }
                      }
                    });
          }
          if (!isTracked) {
            return Acknowledgement.createExact(lsn);
          }
          DependencyToken token = writeContext.getToken();
          if (!token.isComplete()) {
            throw new SQLException("the connection failed after the commit", "08006");
          }
          PositionDependency position = (PositionDependency) token.dependencies().getFirst();
          write.recordAcknowledgement(position);
          return new Acknowledgement(lsn, position.position(), 0);
        });
  }

  CompletableFuture<Optional<byte[]>> getRow(DependencyContext context, int shard, String key) {
    return runner.submitRequest(
        context,
        _ ->
            sessions
                .get()
                .runQuery(
                    connection -> {
                      try (PreparedStatement statement =
                          connection.prepareStatement(
                              "SELECT payload FROM record WHERE shard = ? AND key = ?")) {
                        statement.setInt(1, shard);
                        statement.setString(2, key);
                        try (ResultSet result = statement.executeQuery()) {
                          return result.next() ? Optional.of(result.getBytes(1)) : Optional.empty();
                        }
                      }
                    }));
  }

  @Override
  public void close() {
    runner.close();
    for (Connection connection : connections) {
      try {
        connection.abort(Runnable::run);
      } catch (SQLException _) {
        // The connection has failed already.
      }
    }
  }

  private static boolean isTransient(Exception failure) {
    return failure instanceof SQLException error
        && TRANSIENT_STATE.matcher(String.valueOf(error.getSQLState())).matches();
  }
}
