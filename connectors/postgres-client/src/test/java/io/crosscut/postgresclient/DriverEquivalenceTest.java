package io.crosscut.postgresclient;

import static io.crosscut.servers.postgres.PostgresCluster.APPLICATION_USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Requires the same results, errors and timeouts with the wrapper as with the driver alone. */
@Timeout(300)
class DriverEquivalenceTest {
  private static final int CALL_COUNT = 150;

  /** {@code #} becomes a small number, so that keys collide. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO payment VALUES (#)",
          "INSERT INTO payment VALUES (#, #) RETURNING id",
          "DELETE FROM payment WHERE id = #",
          "SELECT id, code FROM payment ORDER BY id",
          "SELECT balance FROM account",
          "SELECT balance FROM account",
          "SELECT 1 / (# - 1)",
          "SELECT FROM absent",
          "BEGIN",
          "BEGIN ISOLATION LEVEL REPEATABLE READ",
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ",
          "SET CONSTRAINTS ALL IMMEDIATE",
          "SET LOCAL work_mem = '2MB'; SHOW transaction_isolation",
          "SHOW transaction_isolation",
          "LOCK TABLE payment",
          "LOCK TABLE absent",
          "NOTIFY channel",
          "",
          "COMMIT",
          "COMMIT AND CHAIN",
          "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ",
          "ROLLBACK",
          "ROLLBACK AND CHAIN",
          "SAVEPOINT s",
          "SAVEPOINT s",
          "RELEASE s",
          "ROLLBACK TO s",
          "SAVEPOINT s; INSERT INTO payment VALUES (#)",
          "ROLLBACK TO s; SELECT balance FROM account",
          "ROLLBACK TO s; COMMIT",
          "ROLLBACK; INSERT INTO payment VALUES (#)",
          "BEGIN; INSERT INTO payment VALUES (#); COMMIT",
          "SET work_mem = '2MB'; INSERT INTO payment VALUES (#)",
          "CALL pay(#)",
          "CALL pay_and_commit(#)",
          "DO $$ BEGIN INSERT INTO payment VALUES (#); END $$",
          "VACUUM payment");

  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static PostgresServer primary;

  private final DependencyContext context = new DependencyContext();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        PostgresCluster.startCluster(
            directory,
            0,
            PostgresCluster.Replication.ASYNCHRONOUS,
            "autovacuum = off",
            "fsync = off");
    primary = cluster.getPrimary();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @BeforeEach
  void createTables() throws SQLException {
    primary.executeSql(
        "DROP TABLE IF EXISTS payment, account",
        "SET ROLE " + APPLICATION_USER,
        "CREATE TABLE payment (id int PRIMARY KEY, code int UNIQUE DEFERRABLE INITIALLY DEFERRED)",
        "CREATE TABLE account AS SELECT 100 AS balance",
        "CREATE OR REPLACE PROCEDURE pay(id int) LANGUAGE sql AS 'INSERT INTO payment VALUES (id)'",
        "CREATE OR REPLACE PROCEDURE pay_and_commit(id int) LANGUAGE plpgsql"
            + " AS 'BEGIN INSERT INTO payment VALUES (id); COMMIT; END'");
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("fuzz.seed", 0);
    return LongStream.range(firstSeed, firstSeed + 10L * Integer.getInteger("fuzz.scale", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void seededCallsHaveTheDriversResults(long seed) throws Exception {
    List<String> expected = runSeededCalls(primary.createDataSource(APPLICATION_USER), seed);
    createTables();

    List<String> actual = runSeededCalls(createWrappedDataSource(), seed);

    for (int index = 0; index < expected.size(); index++) {
      assertThat(actual.get(index))
          .as("the call after %s", expected.subList(Math.max(0, index - 8), index))
          .isEqualTo(expected.get(index));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ROLLBACK TO s;"})
  void committingScriptReadsTheCommitThatItsLockWaitsFor(String rollback) throws Exception {
    try (Connection connection = createWrappedDataSource().getConnection();
        Connection blocker = primary.createDataSource(APPLICATION_USER).getConnection()) {
      blocker.setAutoCommit(false);
      runSql(blocker, "UPDATE account SET balance = 90");
      runSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT s");
      if (!rollback.isEmpty()) {
        assertThatThrownBy(() -> runSql(connection, "LOCK account NOWAIT"))
            .isInstanceOf(SQLException.class);
      }
      String script = rollback + "LOCK account; SELECT balance FROM account; COMMIT";
      FutureTask<List<String>> read = new FutureTask<>(() -> runSql(connection, script));
      new Thread(read).start();

      waitForLockWait();
      blocker.commit();

      assertThat(read.get()).contains("90");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET CONSTRAINTS ALL DEFERRED",
        "COMMIT AND CHAIN",
        "COMMIT; BEGIN",
        "NOTIFY channel",
        "FETCH 1 FROM page",
        "SAVEPOINT s; SET LOCAL work_mem = '2MB'"
      })
  void lockBeforeTheFirstQueryGivesTheNewestData(String sql) throws SQLException {
    try (Connection connection = createWrappedDataSource().getConnection()) {
      runSql(connection, "SET default_transaction_isolation = 'repeatable read'");
      runSql(connection, "DECLARE page CURSOR WITH HOLD FOR SELECT 1");
      connection.setAutoCommit(false);
      runSql(connection, sql);
      primary.executeSql("UPDATE account SET balance = 90");

      runSql(connection, "LOCK TABLE account IN SHARE MODE");

      assertThat(runSql(connection, "SELECT balance FROM account")).containsExactly("90");
    }
    assertThat(context.getToken().isComplete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT * FROM account", "UPDATE account SET balance = balance + 1 RETURNING *"})
  void preparedStatementSurvivesAnAddedColumn(String sql) throws SQLException {
    try (Connection connection = createWrappedDataSource().getConnection();
        PreparedStatement statement = connection.prepareStatement(sql)) {
      // The driver's default prepareThreshold is 5.
      for (int count = 0; count < 6; count++) {
        statement.execute();
      }
      primary.executeSql("ALTER TABLE account ADD COLUMN note text");

      assertThat(statement.executeQuery().getMetaData().getColumnCount()).isEqualTo(2);
    }
    assertThat(primary.queryValue("SELECT balance FROM account"))
        .isEqualTo(sql.startsWith("UPDATE") ? "107" : "100");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void timeoutAndCancelEndADeferredCheck(boolean hasTimeout) throws Exception {
    try (Connection connection = createWrappedDataSource().getConnection();
        Statement statement = connection.createStatement();
        Connection blocker = primary.createDataSource(APPLICATION_USER).getConnection()) {
      blocker.setAutoCommit(false);
      runSql(blocker, "INSERT INTO payment VALUES (1, 7)");
      // Only a lost cancellation reaches this timeout, whose error is another one.
      runSql(connection, "SET lock_timeout = '30s'");
      statement.setQueryTimeout(hasTimeout ? 1 : 0);
      FutureTask<Boolean> insert =
          new FutureTask<>(() -> statement.execute("INSERT INTO payment VALUES (2, 7)"));
      new Thread(insert).start();

      if (!hasTimeout) {
        waitForLockWait();
        statement.cancel();
      }

      assertThatThrownBy(insert::get)
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("57014"));
      statement.setQueryTimeout(0);
      assertThat(runSql(connection, "SELECT count(*) FROM payment")).containsExactly("0");
    }
  }

  @Test
  void errorOfOneThreadUndoesNoAcknowledgedStatementOfAnother() throws Exception {
    CountDownLatch commitStarted = new CountDownLatch(1);
    CountDownLatch commitReleased = new CountDownLatch(1);
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    DataSource dataSource =
        new TrackingDataSource(
            primary.createDataSource(APPLICATION_USER),
            () -> {
              // The wrapper asks for the context between a statement and its COMMIT.
              if (isFirstCall.getAndSet(false)) {
                commitStarted.countDown();
                awaitLatch(commitReleased);
              }
              return context;
            });
    primary.executeSql("INSERT INTO payment VALUES (1, 7)");
    try (Connection connection = dataSource.getConnection()) {
      FutureTask<?> failing =
          new FutureTask<>(() -> runSql(connection, "INSERT INTO payment VALUES (2, 7)"));
      FutureTask<?> succeeding =
          new FutureTask<>(() -> runSql(connection, "INSERT INTO payment VALUES (3, 8)"));
      new Thread(failing).start();
      commitStarted.await();
      Thread other = new Thread(succeeding);
      other.start();
      primary.waitUntil(() -> succeeding.isDone() || other.getState() == Thread.State.WAITING);

      commitReleased.countDown();

      assertThatThrownBy(failing::get).hasMessageContaining("duplicate key");
      succeeding.get();
    }
    assertThat(primary.queryValue("SELECT array_agg(id ORDER BY id) FROM payment"))
        .isEqualTo("{1,3}");
  }

  @Test
  void autocommitBatchRunsVacuum() throws SQLException {
    try (Connection connection = createWrappedDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      statement.addBatch("VACUUM payment");
      statement.addBatch("INSERT INTO payment VALUES (1)");

      assertThat(statement.executeBatch()).containsExactly(0, 1);
    }
  }

  private DataSource createWrappedDataSource() {
    return new TrackingDataSource(primary.createDataSource(APPLICATION_USER), () -> context);
  }

  /** Returns each call with its outcome. */
  private static List<String> runSeededCalls(DataSource dataSource, long seed) throws Exception {
    Random random = new Random(seed);
    List<String> outcomes = new ArrayList<>();
    try (Connection connection = dataSource.getConnection();
        Connection other = primary.createDataSource(APPLICATION_USER).getConnection()) {
      if (random.nextBoolean()) {
        runSql(connection, "SET default_transaction_isolation = 'repeatable read'");
      }
      for (int index = 0; index < CALL_COUNT; index++) {
        // The balance shows when a transaction has taken its snapshot.
        runSql(other, "UPDATE account SET balance = balance + 1");
        int callKind = random.nextInt(20);
        String number = Integer.toString(random.nextInt(6));
        String sql =
            STATEMENTS
                .get(random.nextInt(STATEMENTS.size()))
                .replaceFirst("#", number)
                .replace("#", Integer.toString(random.nextInt(3)));
        String outcome;
        try {
          outcome = runCall(connection, callKind, sql, number);
        } catch (SQLException e) {
          outcome = e.getClass().getSimpleName() + " " + e.getSQLState();
        }
        outcomes.add(
            "%ncall %d, '%s', autocommit %b: %s"
                .formatted(callKind, sql, connection.getAutoCommit(), outcome));
      }
    }
    outcomes.add(primary.queryValue("SELECT concat(array_agg(id ORDER BY id)) FROM payment"));
    return outcomes;
  }

  private static String runCall(Connection connection, int callKind, String sql, String number)
      throws SQLException, IOException {
    switch (callKind) {
      case 0 -> connection.setAutoCommit(!connection.getAutoCommit());
      case 1 -> connection.commit();
      case 2 -> connection.rollback();
      case 3 -> {
        try (Statement statement = connection.createStatement()) {
          statement.addBatch("INSERT INTO payment VALUES (1" + number + ", 0)");
          statement.addBatch("DELETE FROM payment WHERE id >= " + number + " AND code = 1");
          return Arrays.toString(statement.executeBatch());
        }
      }
      case 4 -> {
        return Long.toString(
            connection
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY payment FROM STDIN", new StringReader(number + "\t1\n")));
      }
      case 5 -> {
        StringWriter rows = new StringWriter();
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY account TO STDOUT", rows);
        return rows.toString();
      }
      default -> {
        return runSql(connection, sql).toString();
      }
    }
    return "done";
  }

  /** Returns the values of all result sets, and the update counts. */
  private static List<String> runSql(Connection connection, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      for (boolean hasRows = statement.execute(sql);
          hasRows || statement.getUpdateCount() >= 0;
          hasRows = statement.getMoreResults()) {
        if (!hasRows) {
          values.add("count " + statement.getUpdateCount());
          continue;
        }
        ResultSet rows = statement.getResultSet();
        while (rows.next()) {
          for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
            values.add(rows.getString(column));
          }
        }
      }
    }
    return values;
  }

  private static void waitForLockWait() throws Exception {
    primary.waitUntil(
        () -> primary.queryValue("SELECT count(*) FROM pg_locks WHERE NOT granted").equals("1"));
  }

  private static void awaitLatch(CountDownLatch latch) {
    try {
      latch.await();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
