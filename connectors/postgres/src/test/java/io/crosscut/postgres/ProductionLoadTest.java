package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.crosscut.connector.external.ServerInspection.Finding;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a failing, frozen or killed agent costs the server. */
@Timeout(600)
class ProductionLoadTest {
  private static final String SENDER_QUERY = "SELECT count(*) FROM pg_stat_replication";
  private static final String BACKUP_QUERY =
      "SELECT array_agg(pid) FROM pg_stat_progress_basebackup WHERE phase LIKE '%checkpoint%'";

  private static final String SUMMARY_QUERY = "SELECT sum(hashtext(id || memo)) FROM payment";

  /** Each one affects the second file of the spool. */
  enum SpoolFault {
    NONE,
    LITTLE_SPACE,
    WRITE_ERROR,
    FLIPPED_BIT
  }

  @TempDir Path directory;
  private PostgresCluster cluster;
  private PostgresServer server;
  private TestBackup backup;

  @BeforeEach
  void startServer() throws Exception {
    cluster =
        PostgresCluster.startServer(directory, "wal_sender_timeout = 0", "checkpoint_timeout = 1d");
    server = cluster.getPrimary();
    backup = new TestBackup(cluster, directory);
  }

  @AfterEach
  void stopServer() throws IOException {
    backup.close();
    cluster.close();
  }

  @Test
  void spoolThatIsTooSmallCausesNoCheckpoint() throws Exception {
    String checkpointQuery = "SELECT checkpoint_lsn FROM pg_control_checkpoint()";
    String checkpointLsn = server.queryValue(checkpointQuery);
    Disk smallDisk =
        new ForwardingDisk(new SystemDisk()) {
          @Override
          public long getFreeBytes(Path path) {
            return 1 << 20;
          }
        };

    try (Source source =
        new PostgresConnector()
            .createSource(
                () -> backup.view, TestBackup.SOURCE_NAME, new SystemClock(), smallDisk)) {
      assertThatThrownBy(source::openSnapshot)
          .hasMessageContaining("choose a larger spool_directory");
    }

    assertThat(server.queryValue(checkpointQuery)).isEqualTo(checkpointLsn);
  }

  /** A shutdown waits for each WAL sender, and this server's own setting would never end one. */
  @Test
  void serverEndsTheStreamOfAFrozenAgentWhichThenContinues() throws Exception {
    backup.seedSource();
    backup.saveCut();

    server.waitUntil(() -> server.queryValue(SENDER_QUERY).equals("0"));

    server.executeSql("CREATE TABLE payment AS SELECT 1 AS id");
    assertThat(backup.startCopy(backup.saveCut()).queryValue("TABLE payment")).isEqualTo("1");
  }

  @Test
  void backlogIsShippedWithoutStreamingItAgain() throws Exception {
    Marker backlogEnd = scanBacklog(SpoolFault.NONE);

    server.executeSql("ALTER ROLE " + PostgresCluster.BACKUP_USER + " NOREPLICATION");

    assertThat(directory.resolve("spool")).isEmptyDirectory();
    assertThat(backup.startCopy(backup.saveCut(backlogEnd)).queryValue(SUMMARY_QUERY))
        .isEqualTo(server.queryValue(SUMMARY_QUERY));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
  void backlogIsStreamedAgainIfItsSpoolFails(SpoolFault fault) throws Exception {
    Marker backlogEnd = scanBacklog(fault);
    Marker start = backup.lastMarker;

    backup.saveCut(backlogEnd);

    List<byte[]> records = backup.listRecords(backlogEnd);
    try (PostgresSource other = backup.createSource()) {
      assertThat(records.subList(backup.listRecords(start).size(), records.size()))
          .usingElementComparator(Arrays::compare)
          .isEqualTo(TestBackup.readDelta(other.openCursor(start), backlogEnd));
    }
  }

  @Test
  void newBaseBackupEndsOneThatStillWaitsForItsCheckpoint() throws Exception {
    server.pauseBackgroundProcess("checkpointer");
    FutureTask<?> abandoned = startSnapshot(backup.source);
    server.waitUntil(() -> !server.queryValue(BACKUP_QUERY).equals("null"));
    String abandonedPids = server.queryValue(BACKUP_QUERY);

    try (PostgresSource successor = backup.createSource()) {
      FutureTask<?> next = startSnapshot(successor);
      server.waitUntil(
          () -> !server.queryValue(BACKUP_QUERY).matches("null|\\Q" + abandonedPids + "\\E"));

      assertThat(server.queryValue(BACKUP_QUERY)).doesNotContain(",");
      assertThatThrownBy(abandoned::get).hasCauseInstanceOf(IOException.class);
      server.getProcess().kill();
      assertThatThrownBy(next::get).hasCauseInstanceOf(IOException.class);
    }
  }

  @Test
  void settingThatAReloadMakesUnsafeIsAFindingOfTheConnectedServer() throws Exception {
    assertThat(backup.source.inspectConnectedServer()).isEmpty();

    server.changeSetting("max_slot_wal_keep_size", "-1");

    server.waitUntil(() -> !backup.source.inspectConnectedServer().isEmpty());
    assertThat(backup.source.inspectConnectedServer())
        .map(Finding::subject)
        .containsExactly("max_slot_wal_keep_size");
  }

  /**
   * Runs with {@code CROSSCUT_POSTGRES_VERSION=17} or later, which shows {@code inactive_since}.
   */
  @Test
  void slotDoesNotStayIdleWhileItsPositionIsRetained() throws Exception {
    assumeTrue(Integer.parseInt(server.queryValue("SHOW server_version_num")) >= 170_000);
    String idleQuery = "SELECT inactive_since FROM pg_replication_slots WHERE NOT active";

    try (SourceSnapshot _ = backup.source.openSnapshot()) {
      Set<String> idleTimes = new HashSet<>();
      server.waitUntil(() -> idleTimes.add(server.queryValue(idleQuery)) && idleTimes.size() == 3);
    }
  }

  /** Returns a marker after about 30 MB of WAL that is searched for tokens, but not shipped. */
  private Marker scanBacklog(SpoolFault fault) throws Exception {
    backup.seedSource();
    backup.replaceAgent(createSpoolDisk(fault));
    server.executeSql(
        "CREATE TABLE payment AS SELECT id, repeat(md5(id::text), 30) AS memo"
            + " FROM generate_series(1, 30000) id");
    Marker end = backup.proposeMarker();
    backup.readDependencies(backup.lastMarker, end);
    return end;
  }

  private static Disk createSpoolDisk(SpoolFault fault) {
    return new ForwardingDisk(new SystemDisk()) {
      private int fileCount;

      @Override
      public long getFreeBytes(Path path) {
        return fault == SpoolFault.LITTLE_SPACE ? 600L << 20 : 100L << 30;
      }

      @Override
      public DiskFile openForWriting(Path path) throws IOException {
        boolean isFaulty = ++fileCount == 2;
        return new ForwardingFile(super.openForWriting(path)) {
          @Override
          public void write(ByteBuffer source, long offset) throws IOException {
            if (isFaulty && fault != SpoolFault.NONE && fault != SpoolFault.FLIPPED_BIT) {
              throw new IOException("No space left on device");
            }
            super.write(source, offset);
          }

          @Override
          public void read(ByteBuffer destination, long offset) throws IOException {
            super.read(destination, offset);
            if (isFaulty && fault == SpoolFault.FLIPPED_BIT) {
              destination.put(1000, (byte) (destination.get(1000) ^ 1));
            }
          }
        };
      }
    };
  }

  private static FutureTask<?> startSnapshot(Source source) {
    FutureTask<?> snapshot = new FutureTask<>(source::openSnapshot);
    new Thread(snapshot).start();
    return snapshot;
  }
}
