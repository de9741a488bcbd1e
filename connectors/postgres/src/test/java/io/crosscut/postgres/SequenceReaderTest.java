package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Clock;
import io.crosscut.postgres.server.SequenceReader;
import io.crosscut.postgres.server.ServerConnections;
import io.crosscut.postgres.server.SqlConnection;
import io.crosscut.postgres.wal.UnloggedSequence;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

class SequenceReaderTest {
  private static final class ManualClock implements Clock {
    long nowNanos;

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public long getWallMicros() {
      throw new UnsupportedOperationException();
    }

    @Override
    public UUID getBootId() {
      throw new UnsupportedOperationException();
    }
  }

  @TempDir Path directory;
  private final ManualClock clock = new ManualClock();
  private List<UnloggedSequence> sequences = List.of();

  /** KB2561. A database's limit refuses a session with the SQLSTATE of max_connections. */
  @Test
  void sessionInAnotherDatabaseSurvivesAConnectionLimitButYieldsToADrop() throws Exception {
    try (PostgresCluster cluster = PostgresCluster.startServer(directory)) {
      PostgresServer server = cluster.getPrimary();
      server.executeSql("CREATE DATABASE other");
      PGSimpleDataSource other = server.createDataSource(PostgresServer.SUPERUSER);
      other.setDatabaseName("other");
      PostgresConfig config = TestBackup.createConfig(cluster, directory, 60_000);
      try (SqlConnection primary =
              ServerConnections.openSqlConnection(config, cluster.listAddresses().getFirst());
          SequenceReader reader = new SequenceReader(() -> config, clock)) {
        try (Connection connection = other.getConnection();
            Statement statement = connection.createStatement()) {
          statement.execute("CREATE UNLOGGED SEQUENCE payment_id");
          sequences = reader.readAllSequences(primary);
          statement.execute("ALTER DATABASE other CONNECTION LIMIT 0");
          statement.execute("SELECT setval('payment_id', 100)");
        }

        readAfterInterval(reader, primary);

        assertThat(sequences).map(UnloggedSequence::lastValue).containsExactly(100L);

        FutureTask<Boolean> drop =
            new FutureTask<>(
                () -> {
                  server.executeSql("DROP DATABASE other");
                  return true;
                });
        Thread.startVirtualThread(drop);
        // These reads keep the session from reaching idle_session_timeout.
        server.waitUntil(
            () -> {
              readAfterInterval(reader, primary);
              return drop.isDone();
            });
        assertThat(drop.get()).isTrue();
        readAfterInterval(reader, primary);
        assertThat(sequences).isEmpty();
      }
    }
  }

  /** KB2561 and KB2565. A read that waited for the lock would leave a session behind. */
  @Test
  void databaseThatRefusesOrBlocksASessionGetsAnEstimateUntilItIsReadable() throws Exception {
    try (PostgresCluster cluster = PostgresCluster.startServer(directory)) {
      PostgresServer server = cluster.getPrimary();
      server.executeSql("CREATE DATABASE other");
      PGSimpleDataSource other = server.createDataSource(PostgresServer.SUPERUSER);
      other.setDatabaseName("other");
      PostgresConfig config = TestBackup.createConfig(cluster, directory, 60_000);
      try (SqlConnection primary =
              ServerConnections.openSqlConnection(config, cluster.listAddresses().getFirst());
          SequenceReader reader = new SequenceReader(() -> config, clock)) {
        try (Connection connection = other.getConnection();
            Statement statement = connection.createStatement()) {
          statement.execute("CREATE UNLOGGED SEQUENCE payment_id");
          sequences = reader.readAllSequences(primary);
          reader.close();
          statement.execute("ALTER DATABASE other CONNECTION LIMIT 0");
          statement.execute("SELECT setval('payment_id', 100)");
        }
        readAfterInterval(reader, primary);
        assertThat(sequences).map(UnloggedSequence::lastValue).containsExactly(1 + (1L << 30));

        server.executeSql("ALTER DATABASE other CONNECTION LIMIT -1");
        try (Connection connection =
                server.createDataSource(PostgresServer.SUPERUSER).getConnection();
            Statement statement = connection.createStatement()) {
          statement.execute("BEGIN; ALTER DATABASE other RENAME TO renamed");
          readAfterInterval(reader, primary);
          assertThat(sequences).map(UnloggedSequence::lastValue).containsExactly(1 + (1L << 30));
          assertThat(server.queryValue("SELECT count(*) FROM pg_locks WHERE NOT granted"))
              .isEqualTo("0");
          statement.execute("ROLLBACK");
        }
        readAfterInterval(reader, primary);
        assertThat(sequences).map(UnloggedSequence::lastValue).containsExactly(100L);

        // KB2704. The cut of the first read after a rewrite can still have the earlier file.
        String earlierPath = sequences.getFirst().path();
        try (Connection connection = other.getConnection();
            Statement statement = connection.createStatement()) {
          statement.execute("ALTER SEQUENCE payment_id CACHE 2");
        }
        readAfterInterval(reader, primary);
        assertThat(sequences).map(UnloggedSequence::path).hasSize(2).contains(earlierPath);
        readAfterInterval(reader, primary);
        assertThat(sequences).map(UnloggedSequence::path).hasSize(1).doesNotContain(earlierPath);

        // KB2803.
        server.executeSql("ALTER DATABASE other ALLOW_CONNECTIONS false");
        readAfterInterval(reader, primary);
        assertThat(sequences).map(UnloggedSequence::lastValue).containsExactly(100 + (1L << 30));
      }
    }
  }

  @Test
  void lineWithoutAFallbackKeepsItsEncoding() throws IOException {
    String text = "base/5/1 8192 7 false\nbase/5/2 8192 7 true 9\nbase/5/3 8192 9 true estimated\n";

    assertThat(UnloggedSequence.encodeText(UnloggedSequence.decodeText(text))).isEqualTo(text);
  }

  @Test
  void fallbackStaysWithinTheLimit() {
    assertThat(UnloggedSequence.computeFallbackValue(Long.MIN_VALUE, 1L << 62, Long.MAX_VALUE))
        .isEqualTo(Long.MIN_VALUE / 2);
    assertThat(UnloggedSequence.computeFallbackValue(-1, -3, -14)).isEqualTo(-7);
    assertThat(UnloggedSequence.computeFallbackValue(5, 1, 5)).isEqualTo(5);
  }

  private void readAfterInterval(SequenceReader reader, SqlConnection primary) throws IOException {
    clock.nowNanos += Duration.ofSeconds(3).toNanos();
    sequences = reader.readSequences(primary, sequences);
  }
}
