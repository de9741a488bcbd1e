package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.postgresclient.TrackingDataSource;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each SQL script with the driver alone, and requires the same result with the wrapper. */
class SqlScriptTest {
  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static PostgresServer server;

  private final DependencyContext context = new DependencyContext();
  private final DataSource driver = server.createDataSource(PostgresServer.SUPERUSER);
  private final DataSource wrapper = new TrackingDataSource(driver, () -> context);

  @BeforeAll
  static void startServer() throws Exception {
    cluster = PostgresCluster.startServer(directory, "wal_level = logical", "autovacuum = off");
    server = cluster.getPrimary();
    server.executeSql(
        "CREATE TABLE account AS SELECT 100 AS balance",
        """
        CREATE FUNCTION create_temporary_slot() RETURNS name LANGUAGE sql AS $$
          SELECT slot_name
          FROM pg_create_logical_replication_slot('slot_' || pg_backend_pid(), 'pgoutput', true)
        $$
        """);
  }

  @AfterAll
  static void stopServer() throws IOException {
    cluster.close();
  }

  @Test
  @KnownBug(ids = "KB2301", failure = "balance with the wrapper")
  void lockAfterAScriptThatFetchesFromAHeldCursorGivesTheNewestData() throws SQLException {
    assertThat(readBalanceAfterFetchAndUpdate(driver, 90)).isEqualTo(90);

    assertThat(readBalanceAfterFetchAndUpdate(wrapper, 80))
        .as("balance with the wrapper")
        .isEqualTo(80);
  }

  @Test
  @KnownBug(ids = "KB2802", failure = "cannot create logical replication slot in transaction")
  void scriptCreatesALogicalSlotThroughAFunction() throws SQLException {
    String script = "BEGIN; SELECT create_temporary_slot(); COMMIT";
    executeScript(driver, script);

    assertThatCode(() -> executeScript(wrapper, script)).doesNotThrowAnyException();
  }

  /** Another session commits {@code newBalance} between the FETCH and the LOCK. */
  private static int readBalanceAfterFetchAndUpdate(DataSource dataSource, int newBalance)
      throws SQLException {
    try (Connection connection = dataSource.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("DECLARE page CURSOR WITH HOLD FOR SELECT 1");
      statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; FETCH 1 FROM page");
      server.executeSql("UPDATE account SET balance = " + newBalance);
      statement.execute("LOCK TABLE account IN SHARE MODE");
      try (ResultSet row = statement.executeQuery("SELECT balance FROM account")) {
        assertThat(row.next()).isTrue();
        return row.getInt(1);
      }
    }
  }

  private static void executeScript(DataSource dataSource, String script) throws SQLException {
    try (Connection connection = dataSource.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(script);
    }
  }
}
