package io.crosscut.postgres;

import static java.lang.Long.parseLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Address;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.restore.PostgresRecovery;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.BaseState;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresPrograms;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.ds.PGSimpleDataSource;

/** Restores cuts, and checks them through the server's own programs. */
class RestoreTest {
  private static final String BALANCE_QUERY =
      """
      SELECT count(DISTINCT total) FROM (
        SELECT sum(abalance) FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers
        UNION ALL SELECT sum(bbalance) FROM pgbench_branches
        UNION ALL SELECT COALESCE(sum(delta), 0) FROM pgbench_history) totals (total)
      """;

  @TempDir static Path directory;
  private static PostgresCluster cluster;
  private static PostgresServer server;
  private final Map<Marker, String> paymentCountsByCut = new HashMap<>();
  private TestBackup backup;

  @BeforeAll
  static void startServer() throws Exception {
    cluster =
        PostgresCluster.startServer(
            directory,
            "max_replication_slots = 20",
            "wal_compression = on",
            "archive_mode = on",
            "archive_command = 'true'");
    server = cluster.getPrimary();
  }

  @AfterAll
  static void stopServer() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createBackup() throws Exception {
    server.executeSql("DROP SCHEMA public CASCADE", "CREATE SCHEMA public");
    server.executeSql(
        "CREATE TABLE payment (id int PRIMARY KEY)",
        // Each backup leaves its slot behind.
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots"
            + " WHERE (SELECT count(*) FROM pg_replication_slots) > 10 AND NOT active"
            + " AND restart_lsn < (SELECT max(restart_lsn) FROM pg_replication_slots)");
    backup = new TestBackup(cluster, directory);
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @Test
  void cutsOfABusyServerHaveEqualBalancesAndPassAmcheck() throws Exception {
    server.runProgram("pgbench", "--initialize", "--quiet");
    List<Marker> cuts = new ArrayList<>();
    long acknowledgedCount;
    try (ServerProcess _ =
        ServerProcess.startServer(
            "pgbench",
            server.createCommand(
                "pgbench", "--no-vacuum", "--client=2", "--rate=500", "--time=900"),
            directory.resolve("pgbench.log"))) {
      server.waitUntil(() -> countHistory(server) > 0);
      cuts.add(backup.seedSource());
      long seededCount = countHistory(server);
      server.executeSql("CREATE INDEX ON pgbench_accounts (abalance)", "CHECKPOINT");
      do {
        acknowledgedCount = countHistory(server);
        backup.source.readTail();
        backup.readOpenEpoch();
        backup.saveCut();
      } while (acknowledgedCount < seededCount + 300);
      cuts.add(backup.lastMarker);
    }

    for (Marker cut : cuts) {
      try (PostgresServer copy = backup.startCopy(cut)) {
        assertThat(copy.queryValue(BALANCE_QUERY)).isEqualTo("1");
        assertThat(countHistory(copy))
            .isGreaterThanOrEqualTo(cut.equals(cuts.getLast()) ? acknowledgedCount : 1);
        assertThat(copy.runProgram("pg_amcheck", "--install-missing", "--heapallindexed"))
            .isEmpty();
      }
    }
  }

  @Test
  void drillScansEveryDatabaseAndFindsAReplayThatEndsEarly() throws Exception {
    server.executeSql("CREATE DATABASE \"-a 'b\"", "CREATE TABLE \"a $$ b\" (id int)");
    try {
      server.executeSql("CREATE PUBLICATION changes FOR ALL TABLES");
      backup.seedSource();
      server.executeSql("INSERT INTO payment SELECT generate_series(1, 50)");
      Marker cut = backup.saveCut();
      long cutLsn = WalPosition.decodeMarker(cut).lsn();
      String searchPath = PostgresPrograms.findOrInstall().binaryDirectory().toString();

      assertThat(new PostgresRecovery(backup.restoreCut(cut), cutLsn, searchPath).verifyRecovery())
          .contains(Lsn.formatLsn(cutLsn), "read 50 rows of 2 tables", "each of 3 databases");

      Path damagedCopy = backup.restoreCut(cut);
      String[] location =
          server
              .queryValue(
                  "SELECT file_name || ' ' || file_offset FROM pg_walfile_name_offset('%s')"
                      .formatted(Lsn.formatLsn(cutLsn - Long.BYTES)))
              .split(" ", -1);
      try (RandomAccessFile segment =
          new RandomAccessFile(damagedCopy.resolve("pg_wal", location[0]).toFile(), "rw")) {
        segment.seek(Long.parseLong(location[1]));
        int intactByte = segment.read();
        segment.seek(Long.parseLong(location[1]));
        segment.write(~intactByte);
      }
      assertThatThrownBy(new PostgresRecovery(damagedCopy, cutLsn, searchPath)::verifyRecovery)
          .hasMessageContaining("but the cut ends at " + Lsn.formatLsn(cutLsn));
    } finally {
      server.executeSql("DROP DATABASE \"-a 'b\"", "DROP PUBLICATION IF EXISTS changes");
    }
  }

  @Test
  void onlyTheOwnerCanAccessTheFilesOfACopy() throws Exception {
    try (Stream<Path> paths = Files.walk(backup.restoreCut(backup.seedSource()))) {
      for (Path path : paths.filter(path -> !Files.isSymbolicLink(path)).toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
            .as("mode of %s", path)
            .endsWith("------");
      }
    }
  }

  /** Neither the WAL nor a base backup has its value. */
  @Test
  void unloggedSequenceContinuesInTheCopy() throws Exception {
    server.executeSql(
        "CREATE UNLOGGED SEQUENCE payment_id",
        "INSERT INTO payment SELECT nextval('payment_id') FROM generate_series(1, 100)");

    try (PostgresServer copy = backup.startCopy(backup.seedSource())) {
      assertThat(Long.parseLong(copy.queryValue("SELECT nextval('payment_id')")))
          .as("next value of the copy's sequence")
          .isGreaterThan(100);
    }
  }

  @Test
  void unloggedSequencesOfAnExtendedCutContinueAfterATakeover() throws Exception {
    server.executeSql(
        "CREATE UNLOGGED SEQUENCE payment_id",
        "CREATE UNLOGGED TABLE staging (id serial)",
        "SELECT setval('staging_id_seq', 7, false)",
        "CREATE UNLOGGED SEQUENCE unused_id",
        "SELECT setval('unused_id', 7, false)",
        "CREATE DATABASE other");
    PGSimpleDataSource other = server.createDataSource(PostgresServer.SUPERUSER);
    other.setDatabaseName("other");
    try (Connection connection = other.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE UNLOGGED SEQUENCE \"a?b\" INCREMENT -1");
      backup.seedSource();
      backup.replaceAgent();
      statement.execute("SELECT nextval('\"a?b\"') FROM generate_series(1, 3)");
    }
    backup.saveCut();
    Marker extended;
    try (TrackedClient migration = new TrackedClient(server);
        TrackedClient client = new TrackedClient(server)) {
      server.executeSql("INSERT INTO payment SELECT -nextval('staging_id_seq')");
      migration.executeSql("BEGIN", "DROP TABLE staging");
      Marker proposal = backup.proposeMarker();
      PositionDependency commit =
          client.executeSql(
              "INSERT INTO payment SELECT nextval('payment_id') FROM generate_series(1, 100)");
      extended = backup.saveCut(backup.source.extendMarker(proposal, List.of(commit)).marker());
    }
    // The agent's session in that database must not make this fail.
    server.executeSql("DROP DATABASE other");
    backup.saveCut();

    try (PostgresServer copy = backup.startCopy(extended)) {
      assertThat(copy.queryValue("SELECT nextval('payment_id')")).isEqualTo("101");
      // The last read preceded the value 7, so the locked sequence skips half of its range.
      assertThat(copy.queryValue("SELECT nextval('staging_id_seq')"))
          .isEqualTo(Integer.toString(7 + (Integer.MAX_VALUE - 7) / 2 + 1));
      assertThat(copy.queryValue("SELECT nextval('unused_id')")).isEqualTo("7");
      PGSimpleDataSource otherCopy = copy.createDataSource(PostgresServer.SUPERUSER);
      otherCopy.setDatabaseName("other");
      try (Connection connection = otherCopy.getConnection();
          Statement statement = connection.createStatement();
          ResultSet row = statement.executeQuery("SELECT nextval('\"a?b\"')")) {
        assertThat(row.next()).isTrue();
        assertThat(row.getLong(1)).isEqualTo(-4);
      }
    }
  }

  @Test
  void unloggedSequenceThatFollowsTheSeedingIsFound() throws Exception {
    backup.seedSource();
    server.executeSql("CREATE UNLOGGED SEQUENCE payment_id", "SELECT setval('payment_id', 100)");

    backup.saveCut();

    try (PostgresServer copy = backup.startCopy(backup.lastMarker)) {
      assertThat(copy.queryValue("SELECT nextval('payment_id')")).isEqualTo("101");
    }
  }

  /** KB2805. */
  @Test
  void estimatedSequenceFollowsItsDatabaseToAnotherTablespace() throws Exception {
    Path location = Files.createDirectory(directory.resolve("moved-" + UUID.randomUUID()));
    ServerUser.transferOwnership(location);
    server.executeSql(
        "CREATE TABLESPACE moved LOCATION '" + location + "'", "CREATE DATABASE moved");
    try {
      try (Connection connection = RandomWorkload.openConnection(server, "moved");
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE UNLOGGED SEQUENCE payment_id; SELECT setval('payment_id', 100)");
      }
      backup.seedSource();
      backup.replaceAgent();
      server.executeSql(
          "ALTER DATABASE moved CONNECTION LIMIT 0", "ALTER DATABASE moved SET TABLESPACE moved");

      try (PostgresServer copy = backup.startCopy(backup.saveCut());
          Connection restored = RandomWorkload.openConnection(copy, "moved");
          Statement query = restored.createStatement();
          ResultSet row = query.executeQuery("SELECT nextval('payment_id')")) {
        assertThat(row.next()).isTrue();
        assertThat(row.getLong(1)).isGreaterThan(100);
      }
    } finally {
      server.executeSql("DROP DATABASE moved", "DROP TABLESPACE moved");
    }
  }

  /** KB2703. No cut has the sequences of a template. */
  @Test
  void replayedUnloggedSequenceWithoutAValueIsReadable() throws Exception {
    backup.seedSource();
    try (Connection connection = RandomWorkload.openConnection(server, "template1");
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE UNLOGGED SEQUENCE payment_id START 5");
      Marker cut = backup.saveCut();
      statement.execute("DROP SEQUENCE payment_id");

      try (PostgresServer copy = backup.startCopy(cut);
          Connection restored = RandomWorkload.openConnection(copy, "template1");
          Statement query = restored.createStatement();
          ResultSet row = query.executeQuery("SELECT nextval('payment_id')")) {
        assertThat(row.next()).isTrue();
        assertThat(row.getLong(1)).isEqualTo(5);
      }
    }
  }

  /** The server takes the next values for logged already, so its WAL lacks them. */
  @Test
  @KnownBug(ids = "KB2644", failure = "next value of the copy's sequence")
  void sequenceContinuesInTheCopyAfterSetLogged() throws Exception {
    backup.seedSource();
    server.executeSql(
        "CREATE UNLOGGED SEQUENCE payment_id",
        "SELECT nextval('payment_id')",
        "ALTER SEQUENCE payment_id SET LOGGED",
        "INSERT INTO payment VALUES (nextval('payment_id'))");

    try (PostgresServer copy = backup.startCopy(backup.saveCut())) {
      assertThat(Long.parseLong(copy.queryValue("SELECT nextval('payment_id')")))
          .as("next value of the copy's sequence")
          .isGreaterThan(2);
    }
  }

  /** The connection limit applies to the agent's role, and not to the test's superuser. */
  @Test
  @KnownBug(ids = "KB1802", failure = "next value of the copy's sequence")
  void unloggedSequenceOfADatabaseThatTheAgentHasNeverOpenedContinuesInTheCopy() throws Exception {
    server.executeSql("CREATE DATABASE limited CONNECTION LIMIT 0");
    try {
      try (Connection connection = RandomWorkload.openConnection(server, "limited");
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE UNLOGGED SEQUENCE payment_id");
        statement.execute(
            "CREATE TABLE payment AS SELECT nextval('payment_id') AS id FROM generate_series(1,"
                + " 100)");
      }

      try (PostgresServer copy = backup.startCopy(backup.seedSource());
          Connection restored = RandomWorkload.openConnection(copy, "limited");
          Statement query = restored.createStatement();
          ResultSet row =
              query.executeQuery("SELECT (SELECT max(id) FROM payment), nextval('payment_id')")) {
        assertThat(row.next()).isTrue();
        assertThat(row.getLong(1)).isEqualTo(100);
        assertThat(row.getLong(2)).as("next value of the copy's sequence").isGreaterThan(100);
      }
    } finally {
      server.executeSql("DROP DATABASE limited");
    }
  }

  @Test
  @KnownBug(ids = "KB1706", failure = "Expecting code to raise a throwable")
  void pgCtlFailsIfTheRecoveryDoesNotEnd() throws Exception {
    Path copy = backup.restoreCut(backup.seedSource());
    Files.writeString(
        copy.resolve("postgresql.auto.conf"),
        "listen_addresses = ''\nunix_socket_directories = '"
            + directory
            + "'\nrecovery_end_command = 'sleep 600'\n");
    ServerUser.transferOwnership(copy);
    String dataOption = "--pgdata=" + copy;
    try {
      assertThatThrownBy(
              () ->
                  server.runProgram("pg_ctl", "start", dataOption, "--log=" + copy.resolve("log")))
          .isInstanceOf(IOException.class);
    } finally {
      server.runProgram("pg_ctl", "stop", dataOption, "--mode=immediate");
    }
  }

  /** Release 8636c883 documented that role. */
  @Test
  void roleWithoutPgReadAllDataSavesARestorableCut() throws Exception {
    server.executeSql(
        "CREATE UNLOGGED SEQUENCE payment_id",
        "REVOKE pg_read_all_data FROM " + PostgresCluster.BACKUP_USER);
    try {
      backup.seedSource();
      server.executeSql("INSERT INTO payment VALUES (nextval('payment_id'))");
      Marker cut = backup.saveCut();

      try (PostgresServer copy = backup.startCopy(cut)) {
        assertThat(copy.queryValue("SELECT array_agg(id) FROM payment")).isEqualTo("{1}");
        assertThat(Integer.parseInt(copy.queryValue("SELECT nextval('payment_id')")))
            .isGreaterThan(1);
        assertThat(describeCopy(copy))
            .contains(copy.queryValue("SELECT pg_relation_filepath('payment_id')"));
      }
    } finally {
      server.executeSql("GRANT pg_read_all_data TO " + PostgresCluster.BACKUP_USER);
    }
  }

  @Test
  void copyHasExactlyTheCommitsOfItsCut() throws Exception {
    backup.seedSource();
    Marker proposal = backup.proposeMarker();
    PositionDependency firstCommit;
    try (TrackedClient client = new TrackedClient(server)) {
      // An asynchronous commit is beyond the flush position, and the next one follows it at once.
      client.executeSql("SET synchronous_commit = off");
      try (TrackedClient next = new TrackedClient(server)) {
        next.executeSql("BEGIN", "INSERT INTO payment VALUES (2)");
        firstCommit = client.executeSql("INSERT INTO payment VALUES (1)");
        next.executeSql("COMMIT");
      }
    }
    Marker extended =
        backup.saveCut(backup.source.extendMarker(proposal, List.of(firstCommit)).marker());
    server.executeSql("SELECT pg_switch_wal()", "INSERT INTO payment VALUES (3)");
    Marker last = backup.saveCut();

    try (PostgresServer copy = backup.startCopy(extended)) {
      assertThat(copy.queryValue("SELECT array_agg(id) FROM payment")).isEqualTo("{1}");
    }
    try (PostgresServer copy = backup.startCopy(last)) {
      assertThat(copy.queryValue("SELECT count(*) FROM payment")).isEqualTo("3");
    }
  }

  @Test
  void copyIsAnOrdinaryPrimaryThatCannotReachProduction() throws Exception {
    server.executeSql(
        "CREATE UNLOGGED TABLE cache AS SELECT 1 AS id",
        "BEGIN; INSERT INTO payment VALUES (1); PREPARE TRANSACTION 'before base'");
    backup.seedSource();
    server.executeSql(
        "COMMIT PREPARED 'before base'",
        "BEGIN; INSERT INTO payment VALUES (2); PREPARE TRANSACTION 'in doubt'");
    Marker cut = backup.saveCut();
    server.executeSql("COMMIT PREPARED 'in doubt'");

    try (PostgresServer copy = backup.startCopy(cut)) {
      assertThat(copy.queryValue("SHOW archive_mode")).isEqualTo("off");
      assertThat(copy.queryValue("SELECT count(*) FROM cache")).isEqualTo("0");
      assertThat(describeCopy(copy)).contains("unlogged tables are empty");
      assertThat(copy.queryValue("SELECT array_agg(id) FROM payment")).isEqualTo("{1}");
      assertThat(copy.queryValue("SELECT gid FROM pg_prepared_xacts")).isEqualTo("in doubt");
      copy.executeSql("COMMIT PREPARED 'in doubt'", "INSERT INTO payment VALUES (3)");
      copy.stop();
      copy.start();
      assertThat(copy.queryValue("SELECT count(*) FROM payment")).isEqualTo("3");
      assertThat(copy.queryValue("SHOW recovery_target_timeline")).isEqualTo("latest");
      assertThat(copy.getDataDirectory().resolve("postgresql.conf.production"))
          .content()
          .contains("archive_command = 'true'");
    }
  }

  @Test
  void newTablespaceNeedsABaseAndIsRestoredInsideTheCopy() throws Exception {
    backup.seedSource();
    Path location = Files.createDirectory(directory.resolve("tablespace"));
    ServerUser.transferOwnership(location);
    server.executeSql(
        "CREATE TABLESPACE archive LOCATION '" + location + "'",
        "CREATE TABLE old_payment TABLESPACE archive AS SELECT 1 AS id");

    assertThatThrownBy(backup::saveCut)
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageContaining("creates a tablespace");

    backup.seedSource();
    server.executeSql("INSERT INTO old_payment VALUES (2)");
    try (PostgresServer copy = backup.startCopy(backup.saveCut())) {
      copy.executeSql("INSERT INTO old_payment VALUES (4)", "CHECKPOINT");
      assertThat(copy.queryValue("SELECT sum(id) FROM old_payment")).isEqualTo("7");
      assertThat(copy.getDataDirectory().resolve("crosscut_tablespaces")).isNotEmptyDirectory();

      // After a failover, the copy is production.
      PostgresConfig config =
          TestBackup.createConfig(cluster, List.of(copy.getAddress()), directory, 60_000);
      try (TestBackup next = new TestBackup(cluster, directory, config);
          PostgresServer secondCopy = next.startCopy(next.seedSource())) {
        assertThat(secondCopy.queryValue("SELECT sum(id) FROM old_payment")).isEqualTo("7");
      }
    }
    assertThat(server.queryValue("SELECT sum(id) FROM old_payment")).isEqualTo("3");
    server.executeSql("DROP TABLE old_payment", "DROP TABLESPACE archive");
  }

  @Test
  void interruptedRestoreCannotStartAndResumes() throws Exception {
    backup.seedSource();
    server.executeSql("INSERT INTO payment VALUES (1)");
    Marker cut = backup.saveCut();
    server.executeSql("INSERT INTO payment VALUES (2)");
    List<byte[]> laterRecords = backup.listRecords(backup.saveCut());
    List<byte[]> records = backup.listRecords(cut);
    int syncedCount = records.size() / 2;
    Path output = backup.createOutputDirectory();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      SourceWriter writer = backup.openWriter(target);
      TestBackup.commitBatch(writer, records.subList(0, syncedCount), new byte[] {1});
      writer.syncRecords();
      // These writes survive the process, but its progress does not.
      TestBackup.commitBatch(
          writer, laterRecords.subList(syncedCount, laterRecords.size()), new byte[] {2});
    }
    assertThatThrownBy(() -> cluster.startCopy(output.resolve("ledger.postgres-partial/files")))
        .hasMessageContaining("exited with code");

    try (RestoreTarget target = TestBackup.openTarget(output)) {
      assertThat(target.listSourceNames()).containsExactly(TestBackup.SOURCE_NAME);
      SourceWriter writer = backup.openWriter(target);
      assertThat(writer.readProgress()).containsExactly(1);
      TestBackup.commitBatch(writer, records.subList(syncedCount, records.size()), new byte[] {3});
      writer.syncRecords();
    }
    completeDespiteFailures(output);
    assertThat(output.toFile().list()).containsExactly(TestBackup.SOURCE_NAME);

    try (PostgresServer copy = cluster.startCopy(output.resolve(TestBackup.SOURCE_NAME))) {
      assertThat(copy.queryValue("SELECT array_agg(id) FROM payment")).isEqualTo("{1}");
      assertThat(copy.getDataDirectory().resolve("postgresql.conf.production"))
          .content()
          .contains("archive_command");
    }
  }

  /** KB2732 and KB2733. */
  @Test
  void resumedPromotionHasItsNewPortAndNoTimelineOfTheDroppedHistory() throws Exception {
    List<byte[]> records = backup.listRecords(backup.seedSource());
    Path output = backup.createOutputDirectory();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      SourceWriter writer = backup.openWriter(target);
      TestBackup.commitBatch(writer, records, new byte[0]);
      writer.syncRecords();
      for (int port : List.of(1111, 2222)) {
        PostgresConfig config =
            TestBackup.createConfig(
                cluster, List.of(new Address("127.0.0.1", port)), directory, 60_000);
        target.completeRestore(new TestBackup.View(backup.view.clusterId(), List.of(config), 2));
      }
    }

    try (PostgresServer copy = cluster.startCopy(output.resolve(TestBackup.SOURCE_NAME));
        TrackedClient client = new TrackedClient(copy)) {
      SoftAssertions.assertSoftly(
          softly -> {
            softly
                .assertThat(copy.getDataDirectory().resolve("postgresql.conf"))
                .content()
                .contains("port = 2222");
            softly.assertThat(copy.getDataDirectory().resolve("pg_wal/00000012.history")).exists();
          });
      // KB2804. A replica on timeline 1 requests this file before it follows the copy.
      assertThat(copy.getDataDirectory().resolve("pg_wal/00000002.history")).exists();
      PostgresConfig config =
          TestBackup.createConfig(cluster, List.of(copy.getAddress()), directory, 60_000);
      try (TestBackup next = new TestBackup(cluster, directory, config)) {
        next.seedSource();
        PositionDependency kept = client.executeSql("INSERT INTO payment VALUES (1)");
        PositionDependency dropped =
            new PositionDependency(kept.streamId(), 7L << 33 | 2, kept.position());

        assertThat(next.source.extendMarker(next.proposeMarker(), List.of(kept, dropped)).missing())
            .containsExactly(dropped);
        try (PostgresServer secondCopy = next.startCopy(next.saveCut())) {
          assertThat(countPayments(secondCopy)).isEqualTo("1");
        }
      }
    }
  }

  @Test
  void persistedSnapshotIsReopenedAndRestoredByteForByte() throws Exception {
    SourceSnapshot snapshot = backup.source.openSnapshot();
    snapshot.persistSnapshot(7, 1);
    List<byte[]> records = TestBackup.readSnapshot(snapshot);
    server.executeSql("INSERT INTO payment VALUES (1)", "CHECKPOINT");

    try (PostgresSource successor = backup.createSource();
        SourceSnapshot reopened = successor.reopenSnapshot(7)) {
      assertThat(reopened.getMarker(1)).isEqualTo(snapshot.getMarker(1));
      assertThat(joinRecords(TestBackup.readSnapshot(reopened)).equals(joinRecords(records)))
          .isTrue();
      assertThat(successor.reopenSnapshot(8)).isNull();
    }
    assertThat(directory.resolve("spool")).isEmptyDirectory();

    ByteWriter scanned = new ByteWriter();
    try (RestoreTarget target = TestBackup.openTarget(backup.createOutputDirectory())) {
      SourceWriter writer = backup.openWriter(target);
      TestBackup.commitBatch(writer, records, new byte[0]);
      writer.scanStream(0, new MutationWriter(scanned));
    }
    assertThat(scanned.asByteBuffer().equals(joinRecords(records))).isTrue();
  }

  @Test
  void seedingKeepsTheSpoolOfAnotherRunningAgent() throws Exception {
    try (SourceSnapshot first = backup.source.openSnapshot();
        PostgresSource other = backup.createSource();
        SourceSnapshot _ = other.openSnapshot()) {
      assertThat(directory.resolve("spool").toFile().list()).hasSize(2);
      assertThat(TestBackup.readSnapshot(first)).isNotEmpty();
    }
  }

  @Test
  void copyStartsIfProductionKeepsItsConfigurationElsewhere() throws Exception {
    Marker cut = backup.seedSource();
    Path output = backup.createOutputDirectory();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      SourceWriter writer = backup.openWriter(target);
      TestBackup.commitBatch(writer, backup.listRecords(cut), new byte[0]);
      writer.syncRecords();
      for (String name : List.of("postgresql.conf", "pg_hba.conf", "pg_ident.conf")) {
        Files.delete(output.resolve("ledger.postgres-partial/files").resolve(name));
      }
      target.completeRestore(backup.view);
    }

    try (PostgresServer copy = cluster.startCopy(output.resolve(TestBackup.SOURCE_NAME))) {
      assertThat(copy.queryValue("SELECT count(*) FROM payment")).isEqualTo("0");
    }
  }

  @Test
  void newBaseReplacesTheWalWithoutAGapAlsoIfAnotherAgentTakesOver() throws Exception {
    backup.close();
    backup =
        new TestBackup(
            cluster,
            directory,
            TestBackup.createConfig(
                cluster, cluster.listAddresses(), directory, 60_000, 1_000_000L));
    server.executeSql(
        "CREATE TABLE dropped AS SELECT 1",
        "CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 20000)");
    String droppedFile = server.queryValue("SELECT pg_relation_filepath('dropped')");
    backup.seedSource();
    server.executeSql("DROP TABLE dropped");

    Marker withFirstPart = saveCutsUntil(bases -> bases.next() != null);
    long abandonedId = decodeBases(withFirstPart).next().id();
    backup.storeUpload();
    // The next agent must ship this marker's part without having its file.
    Marker proposal = backup.proposeMarker();
    assertThat(decodeBases(proposal).addedParts()).hasSize(1);
    backup.replaceAgent();
    backup.saveCut(proposal);
    Marker first = saveCutsUntil(bases -> bases.current().id() != 0);
    long firstId = decodeBases(first).current().id();
    assertThat(firstId).isNotEqualTo(abandonedId);
    Marker second = saveCutsUntil(bases -> bases.current().id() != firstId);

    for (Marker cut : List.of(withFirstPart, first)) {
      try (PostgresServer copy = backup.startCopy(cut)) {
        assertThat(countPayments(copy)).isEqualTo(paymentCountsByCut.get(cut));
      }
    }
    Path output = backup.createOutputDirectory();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      SourceWriter writer = backup.openWriter(target);
      backup.writeBlobs(writer);
      TestBackup.commitBatch(writer, backup.listRecords(second), new byte[0]);
      writer.syncRecords();
    }
    Path partial = output.resolve("ledger.postgres-partial");
    BaseState.Base base = decodeBases(second).current();
    assertThat(partial.resolve("parts").toFile().list()).hasSize(base.partCount());
    assertThat(Stream.of(partial.resolve("wal").toFile().list()).map(name -> parseLong(name, 16)))
        .allMatch(segmentLsn -> segmentLsn >= base.startLsn());
    completeDespiteFailures(output);
    assertThat(output.resolve("ledger").resolve(droppedFile)).doesNotExist();
    try (PostgresServer copy = cluster.startCopy(output.resolve("ledger"))) {
      assertThat(countPayments(copy)).isEqualTo(paymentCountsByCut.get(second));
    }
    backup.source.retainFrom(second);
    backup.close();
    server.waitUntil(() -> directory.resolve("spool").toFile().list().length == 0);
  }

  /** Writes, stores one part and saves a cut, until a cut's base backups meet {@code condition}. */
  private Marker saveCutsUntil(Predicate<BaseState> condition) throws Exception {
    Marker start = backup.lastMarker;
    for (int index = 0; index < 3; index++) {
      server.executeSql("SELECT pg_switch_wal()", "SELECT pg_current_xact_id()");
    }
    while (!condition.test(decodeBases(backup.lastMarker))) {
      assertThat(backup.lastMarker.epoch() - start.epoch()).isLessThan(3000);
      // An immediate checkpoint also ends the delays of a spread one.
      server.executeSql(
          "INSERT INTO payment VALUES (" + backup.lastMarker.epoch() + ")", "CHECKPOINT");
      backup.source.retainFrom(backup.lastMarker);
      backup.storeUpload();
      paymentCountsByCut.put(backup.saveCut(), countPayments(server));
      Thread.sleep(50);
    }
    return backup.lastMarker;
  }

  private static String describeCopy(PostgresServer copy) {
    return new PostgresConnector()
        .describeManualStarts(copy.getDataDirectory().getParent())
        .getFirst();
  }

  private static BaseState decodeBases(Marker marker) {
    return WalPosition.decodeMarker(marker).bases();
  }

  private static String countPayments(PostgresServer target) throws Exception {
    return target.queryValue("SELECT count(*) FROM payment");
  }

  @Test
  void recordCannotWriteOutsideTheOutput() throws Exception {
    ByteWriter record = new ByteWriter();
    new MutationWriter(record)
        .put(StandardCharsets.UTF_8.encode("../../escaped\0"), ByteBuffer.allocate(0));
    Path output = backup.createOutputDirectory();
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      List<byte[]> records = List.of(Arrays.copyOf(record.getArray(), record.getSize()));

      assertThatThrownBy(
              () -> TestBackup.commitBatch(backup.openWriter(target), records, new byte[0]))
          .isInstanceOf(CorruptDataException.class);
    }
    assertThat(output.resolve("escaped")).doesNotExist();
  }

  /** Fails the first attempt after one rename, the second after two, and so on. */
  private void completeDespiteFailures(Path output) throws IOException {
    for (int attempt = 1; ; attempt++) {
      int[] remainingRenames = {attempt};
      Disk disk =
          new ForwardingDisk(new SystemDisk()) {
            @Override
            public void rename(Path source, Path target) throws IOException {
              super.rename(source, target);
              if (--remainingRenames[0] == 0) {
                throw new IOException("injected failure");
              }
            }
          };
      try (RestoreTarget target = new PostgresConnector().openRestoreTarget(disk, output, true)) {
        target.completeRestore(backup.view);
        assertThat(attempt).isGreaterThan(3);
        return;
      } catch (IOException e) {
        assertThat(e).hasMessage("injected failure");
      }
    }
  }

  private static ByteBuffer joinRecords(List<byte[]> records) {
    ByteWriter joined = new ByteWriter();
    records.forEach(record -> joined.writeBytes(record, 0, record.length));
    return joined.asByteBuffer();
  }

  private static long countHistory(PostgresServer target) throws Exception {
    return Long.parseLong(target.queryValue("SELECT count(*) FROM pgbench_history"));
  }
}
