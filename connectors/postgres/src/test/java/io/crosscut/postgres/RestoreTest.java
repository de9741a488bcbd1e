package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.platform.Disk;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.base.BackupDirectory;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    server.executeSql("CREATE TABLE payment (id int PRIMARY KEY)");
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

  /** Expiry can then replace a base without the primary. See journal/postgres-expiry.md. */
  @Test
  void deltasAlsoContinueABaseThatWasMadeByReplayingTheBackup() throws Exception {
    Marker first = backup.seedSource();
    server.executeSql(
        "INSERT INTO payment VALUES (1)",
        "SELECT pg_switch_wal()",
        "CHECKPOINT",
        "INSERT INTO payment VALUES (2)");
    Marker floor = backup.saveCut();
    server.executeSql("INSERT INTO payment VALUES (4)");
    Marker cut = backup.saveCut();
    Path replayed = backup.restoreCut(floor);
    Files.move(replayed.resolve("recovery.signal"), replayed.resolve("standby.signal"));
    Files.writeString(replayed.resolve("postgresql.auto.conf"), "hot_standby = on\n");
    long redoLsn;
    try (PostgresServer standby = cluster.startCopy(replayed)) {
      standby.waitUntil(() -> standby.queryValue("SELECT sum(id) FROM payment").equals("3"));
      standby.executeSql("CHECKPOINT");
      redoLsn = Lsn.parseLsn(standby.queryValue("SELECT redo_lsn FROM pg_control_checkpoint()"));
      standby.stop();
    }

    Path output = backup.createOutputDirectory();
    Path partial = output.resolve("ledger.postgres-partial");
    try (BackupDirectory rebased = new BackupDirectory(new SystemDisk(), partial)) {
      // The two metadata keys, and the WAL entries from the segment of the restartpoint on.
      List<byte[]> records = backup.listRecords(cut);
      for (int index = 0; index < records.size(); index++) {
        byte[] record = records.get(index);
        if (index < 2 || readEntryOffset(record) >= redoLsn - redoLsn % (16 << 20)) {
          MutationReader.visitMutations(record, 0, record.length, rebased);
        }
      }
      rebased.syncState();
      assertThat(rebased.getWalStartLsn()).isGreaterThan(WalPosition.decodeMarker(first).lsn());
    }
    new SystemDisk().deleteRecursively(replayed.resolve("pg_wal"));
    Files.createDirectory(replayed.resolve("pg_wal"));
    Files.delete(replayed.resolve("postgresql.auto.conf"));
    Files.move(replayed, partial.resolve("files"), StandardCopyOption.REPLACE_EXISTING);
    try (RestoreTarget target = TestBackup.openTarget(output)) {
      target.completeRestore(backup.view);
    }

    try (PostgresServer copy = cluster.startCopy(output.resolve(TestBackup.SOURCE_NAME))) {
      assertThat(copy.queryValue("SELECT sum(id) FROM payment")).isEqualTo("7");
    }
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

  /** Returns -1 for a record that is no append. */
  private static long readEntryOffset(byte[] record) throws IOException {
    ByteWriter append = new ByteWriter();
    new MutationWriter(append).append(0, ByteBuffer.allocate(0), ByteBuffer.allocate(0));
    ByteReader input = new ByteReader(record, 0, record.length);
    return input.readByte() == append.getArray()[0] ? input.readVarLong() : -1;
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
