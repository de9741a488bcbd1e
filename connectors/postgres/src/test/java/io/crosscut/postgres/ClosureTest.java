package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.externalclient.StreamIds;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests what closure rounds need: tokens, untracked commits, extensions and repeatable deltas. */
class ClosureTest {
  private static final ItemDependency RECEIPT = new ItemDependency(1, "receipt");
  private static final String INSERT = "INSERT INTO payment VALUES ('x')";

  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static PostgresServer server;
  private static TestBackup backup;
  private TrackedClient client;

  @BeforeAll
  static void seedServer() throws Exception {
    cluster =
        PostgresCluster.startServer(
            directory, "autovacuum = off", "wal_level = logical", "wal_compression = on");
    server = cluster.getPrimary();
    server.executeSql("CREATE TABLE payment (note text)");
    backup = new TestBackup(cluster, directory);
    backup.seedSource();
  }

  @AfterAll
  static void stopServer() throws IOException {
    backup.close();
    cluster.close();
  }

  @BeforeEach
  void startEpoch() throws Exception {
    backup.saveCutAndReadDependencies();
    client = new TrackedClient(server);
    client.context.addDependency(RECEIPT);
  }

  @AfterEach
  void closeClient() throws Exception {
    client.close();
  }

  @Test
  void tokenIsFoundAlsoIfItSpansPages() throws Exception {
    List<ItemDependency> items =
        IntStream.range(0, 20).mapToObj(id -> new ItemDependency(id, "k".repeat(2000))).toList();
    items.forEach(client.context::addDependency);

    PositionDependency position = client.executeSql(INSERT);

    TestBackup.Dependencies found = backup.saveCutAndReadDependencies();
    assertThat(found.dependencies).containsAll(items).contains(RECEIPT);
    assertThat(found.untrackedCount).isZero();
    assertThat(backup.source.listStreamIds())
        .containsExactlyInAnyOrder(
            position.streamId(),
            position.computeRunStreamId(),
            StreamIds.computeRunStreamId(position.streamId(), 0));
  }

  /** The WAL names no session, so it cannot link those commits to the token before them. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX CONCURRENTLY ON payment (note)",
        "DO $$ BEGIN INSERT INTO payment VALUES (1); COMMIT; END $$",
        "BEGIN; INSERT INTO payment VALUES (1); COMMIT; BEGIN; DELETE FROM payment; COMMIT"
      })
  @KnownBug(ids = "KB1005", failure = "untracked commits")
  void statementWithSeveralTransactionsIsTracked(String sql) throws Exception {
    try (TrackedClient client = new TrackedClient(server)) {
      client.executeSql(sql);
    }

    assertThat(backup.saveCutAndReadDependencies().untrackedCount).as("untracked commits").isZero();
  }

  @Test
  void eachCommitWithoutTheWrapperIsUntracked() throws Exception {
    server.executeSql(
        INSERT,
        "BEGIN; SAVEPOINT inner_work; " + INSERT + "; COMMIT",
        "COPY payment FROM PROGRAM 'echo copied'",
        "CREATE TABLE other ()",
        "BEGIN; DROP TABLE other; PREPARE TRANSACTION 'untracked'",
        "COMMIT PREPARED 'untracked'");

    assertThat(backup.saveCutAndReadDependencies().untrackedCount).isEqualTo(5);
  }

  @Test
  void maintenanceAndRollbacksAreNotUntracked() throws Exception {
    client.executeSql(INSERT);
    // The checkpoint gives the next change of each page a compressed image.
    server.executeSql(
        "BEGIN; " + INSERT + "; ROLLBACK",
        "CHECKPOINT",
        "VACUUM ANALYZE",
        "SELECT pg_logical_emit_message(true, 'other', repeat('x', 2000000))");
    backup.source.reconnect();

    assertThat(backup.saveCutAndReadDependencies().untrackedCount).isZero();
  }

  @Test
  void transactionThatSpansCutsIsCountedAtItsCommit() throws Exception {
    client.executeSql("BEGIN", "SAVEPOINT inner_work", "CREATE TABLE spanning ()");
    server.executeSql("BEGIN; " + INSERT + "; PREPARE TRANSACTION 'spanning'");
    assertThat(backup.saveCutAndReadDependencies().untrackedCount).isZero();
    client.executeSql("DROP TABLE spanning", "PREPARE TRANSACTION 'tracked'");
    assertThat(backup.saveCutAndReadDependencies().dependencies).contains(RECEIPT);

    client.executeSql("COMMIT PREPARED 'tracked'");
    server.executeSql("COMMIT PREPARED 'spanning'");

    Marker start = backup.lastMarker;
    assertThat(backup.saveCutAndReadDependencies().untrackedCount).isOne();
    assertThat(backup.readDependencies(start, backup.lastMarker).untrackedCount).isOne();
    backup.replaceAgent();
    assertThat(backup.readDependencies(start, backup.lastMarker).untrackedCount).isOne();
  }

  @Test
  void newAgentKnowsTheTokenOfACommitThatFollowsItsFirstMarker() throws Exception {
    // The message makes the search for the token start within a record.
    server.executeSql(
        "SELECT pg_switch_wal()",
        "SELECT pg_logical_emit_message(true, 'other', repeat('x', 5000000))");
    try (Connection connection = server.createDataSource(PostgresServer.SUPERUSER).getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; %s; SELECT pg_logical_emit_message(false, 'crosscut', xidsend(pg_current_xact_id()::xid) || decode('%s', 'hex'))"
              .formatted(INSERT, HexFormat.of().formatHex(DependencyToken.EMPTY.encodeBytes())));
      backup.saveCut();
      backup.replaceAgent();
      statement.execute("COMMIT");
    }

    assertThat(backup.saveCutAndReadDependencies().untrackedCount).isZero();
  }

  @Test
  void incompleteAndInvalidTokensAreUntracked() throws Exception {
    client.context.recordOmission();
    client.executeSql(INSERT);
    server.executeSql("SELECT pg_logical_emit_message(false, 'crosscut', 'not a token')");

    assertThat(backup.saveCutAndReadDependencies().untrackedCount).isEqualTo(2);
  }

  @Test
  void markerIsExtendedOnlyToItsDependency() throws Exception {
    PositionDependency earlier = client.executeSql(INSERT);
    Marker proposal = backup.proposeMarker();
    PositionDependency required = client.executeSql(INSERT);
    client.context.addDependency(RECEIPT);
    client.executeSql(INSERT);

    assertThat(backup.source.extendMarker(proposal, List.of(earlier)))
        .isEqualTo(new MarkerExtension(proposal, List.of()));
    MarkerExtension extension = backup.source.extendMarker(proposal, List.of(earlier, required));

    assertThat(extension.missing()).isEmpty();
    assertThat(WalPosition.decodeMarker(extension.marker()).lsn()).isEqualTo(required.position());
    assertThat(backup.readDependencies(proposal, extension.marker()).dependencies)
        .containsExactly(earlier);
    backup.saveCut(extension.marker());
    assertThat(backup.saveCutAndReadDependencies().dependencies).contains(RECEIPT);
  }

  @Test
  void falseDependenciesAreMissingOrRoundedToARecord() throws Exception {
    Marker proposal = backup.proposeMarker();
    PositionDependency real = client.executeSql(INSERT);
    List<ExternalDependency> impossible =
        List.of(
            new ItemDependency(real.streamId(), "item"),
            new PositionDependency(real.streamId(), 1, real.position() + 1_000_000),
            new PositionDependency(real.streamId(), 0, Long.MAX_VALUE),
            new PositionDependency(real.streamId(), 9, 1));
    PositionDependency withinRecord =
        new PositionDependency(real.streamId(), 1, real.position() - 11);

    assertThat(backup.source.extendMarker(proposal, impossible))
        .isEqualTo(new MarkerExtension(proposal, impossible));
    Marker rounded = backup.source.extendMarker(proposal, List.of(withinRecord)).marker();
    assertThat(WalPosition.decodeMarker(rounded).lsn()).isEqualTo(real.position());
  }

  @Test
  void anotherAgentReadsTheSameRecordsOfALargeDelta() throws Exception {
    Marker start = backup.lastMarker;
    int startCount = backup.listRecords(start).size();
    server.executeSql(
        "SELECT pg_logical_emit_message(false, 'other', repeat('x', 20000000))",
        "INSERT INTO payment SELECT 'x' FROM generate_series(1, 10000)");
    backup.source.reconnect();
    backup.readOpenEpoch();
    client.executeSql(INSERT);
    Marker end = backup.saveCut();
    List<byte[]> records = backup.listRecords(end);

    try (PostgresSource other = backup.createSource()) {
      assertThat(TestBackup.readDelta(other.openCursor(start), end))
          .containsExactlyElementsOf(records.subList(startCount, records.size()));
    }
  }

  @Test
  void openEpochIsNotReadBeyondItsProposal() throws Exception {
    Marker proposal = backup.proposeMarker();
    server.executeSql("INSERT INTO payment SELECT 'x' FROM generate_series(1, 10000)");
    backup.source.reconnect();

    backup.readOpenEpoch();

    try (PostgresSource other = backup.createSource()) {
      SourceCursor unaware = other.openCursor(backup.lastMarker);
      unaware.readOpenEpoch(proposal.epoch(), Integer.MAX_VALUE, (_, _, _, _) -> {});
      assertThatThrownBy(() -> TestBackup.readDelta(unaware, proposal))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("has passed marker");
    }
    backup.saveCut(proposal);
  }
}
