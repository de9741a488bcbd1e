package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.server.PrimarySession;
import io.crosscut.postgres.wal.WalCopier;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Production has settings on which a recovery depends, or changes them after the base backup. */
@Timeout(600)
class ChangedSettingsTest {
  @TempDir Path directory;
  private PostgresCluster cluster;
  private PostgresServer server;
  private TestBackup backup;

  @BeforeEach
  void startServer() throws Exception {
    cluster =
        PostgresCluster.startServer(
            directory, "max_connections = 25", "max_prepared_transactions = 0");
    server = cluster.getPrimary();
    server.executeSql("CREATE TABLE payment (id int)");
    backup = new TestBackup(cluster, directory);
  }

  @AfterEach
  void stopServer() throws IOException {
    backup.close();
    cluster.close();
  }

  @Test
  void copyHasTheHighestLimitsSinceTheBaseBackup() throws Exception {
    backup.seedSource();
    restartServer("max_prepared_transactions = 40");
    List<String> statements = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      statements.add(
          index, "BEGIN; INSERT INTO payment VALUES (1); PREPARE TRANSACTION '" + index + "'");
      statements.add("COMMIT PREPARED '" + index + "'");
    }
    server.executeSql(statements.toArray(String[]::new));
    restartServer("max_prepared_transactions = 1");

    assertThat(backup.startCopy(backup.saveCut()).queryValue("SELECT count(*) FROM payment"))
        .isEqualTo("30");
  }

  @Test
  void copyOfAServerWithLargeSegmentsStarts() throws Exception {
    server.executeSql("ALTER SYSTEM SET min_wal_size = '320MB'");
    server.stop();
    server.runProgram("pg_resetwal", "--wal-segsize=64", server.getDataDirectory().toString());
    server.start();

    assertThat(backup.startCopy(backup.seedSource()).queryValue("SHOW wal_segment_size"))
        .isEqualTo("64MB");
  }

  @Test
  void recoveryFileOfAnEarlierRestoreDoesNotKeepProductionsSettings() throws Exception {
    server.executeSql("ALTER SYSTEM SET archive_command = 'true'");
    Files.writeString(server.getDataDirectory().resolve("crosscut-recovery.conf"), "");
    ServerUser.transferOwnership(server.getDataDirectory());

    Path copy = backup.restoreCut(backup.seedSource());

    assertThat(copy.resolve("postgresql.auto.conf"))
        .content()
        .matches("crosscut\\.restored_at = '.*'\n");
    assertThat(copy.resolve("crosscut-recovery.conf")).content().contains("restore_command");
  }

  @Test
  void minimalWalNeedsANewBaseAndAStoredCutWithItIsRefused() throws Exception {
    Marker base = backup.seedSource();
    backup.source.close();
    // A slot's thread can still recreate it, and the server refuses minimal WAL with any slot.
    server.executeSql(
        "ALTER SYSTEM SET wal_level = minimal", "ALTER SYSTEM SET max_wal_senders = 0");
    server.stop();
    new SystemDisk().deleteRecursively(server.getDataDirectory().resolve("pg_replslot"));
    Files.createDirectory(server.getDataDirectory().resolve("pg_replslot"));
    server.start();
    server.executeSql("CREATE TABLE bulk AS SELECT generate_series(1, 1000) AS id");
    restartServer("wal_level = replica", "max_wal_senders = 10");
    backup.replaceAgent();
    Marker proposal = backup.proposeMarker();

    assertThatThrownBy(() -> backup.saveCut(proposal))
        .isInstanceOf(SourceTrimmedException.class)
        .hasMessageContaining("wal_level = minimal");

    List<byte[]> records = new ArrayList<>(backup.listRecords(base));
    records.addAll(readUncheckedWal(base, proposal));
    try (RestoreTarget target = TestBackup.openTarget(backup.createOutputDirectory())) {
      SourceWriter writer = backup.openWriter(target);
      TestBackup.commitBatch(writer, records, new byte[0]);
      writer.syncRecords();
      assertThatThrownBy(() -> target.completeRestore(backup.view))
          .hasMessageContaining("source 'ledger': production ran with wal_level = minimal");
    }
    assertThat(backup.startCopy(backup.seedSource()).queryValue("SELECT count(*) FROM bulk"))
        .isEqualTo("1000");
  }

  /** Returns the records that an agent without the check has shipped. */
  private List<byte[]> readUncheckedWal(Marker start, Marker end) throws IOException {
    List<byte[]> records = new ArrayList<>();
    long endLsn = WalPosition.decodeMarker(end).lsn();
    try (PrimarySession session =
        PrimarySession.openSession(
            TestBackup.createConfig(cluster, directory, 60_000),
            server.getAddress(),
            new SystemClock(),
            new SystemDisk())) {
      for (long lsn = WalPosition.decodeMarker(start).lsn(); lsn < endLsn; ) {
        byte[] wal =
            new byte
                [(int) Math.min(endLsn - lsn, WalCopier.BLOCK_BYTES - lsn % WalCopier.BLOCK_BYTES)];
        session.readWal(lsn, wal, wal.length);
        ByteWriter record = new ByteWriter();
        new MutationWriter(record).append(lsn, ByteBuffer.allocate(0), ByteBuffer.wrap(wal));
        records.add(Arrays.copyOf(record.getArray(), record.getSize()));
        lsn += wal.length;
      }
    }
    return records;
  }

  private void restartServer(String... settings) throws Exception {
    for (String setting : settings) {
      server.executeSql("ALTER SYSTEM SET " + setting);
    }
    backup.source.reconnect();
    server.stop();
    server.start();
  }
}
