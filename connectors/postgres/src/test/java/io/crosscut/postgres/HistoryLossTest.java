package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.Lsn;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.servers.Commands;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One server crashes, returns with an old disk, discards its backlog, or has damaged data. */
class HistoryLossTest {
  private static final String SLOT_QUERY = "SELECT restart_lsn FROM pg_replication_slots";

  @TempDir Path directory;
  private PostgresCluster cluster;
  private PostgresServer server;
  private TestBackup backup;

  @BeforeEach
  void seedServer() throws Exception {
    cluster =
        PostgresCluster.startServer(
            directory, "wal_keep_size = 0", "max_slot_wal_keep_size = 32MB", "wal_buffers = 256kB");
    server = cluster.getPrimary();
    server.executeSql("CREATE TABLE payment (id int)");
    backup = new TestBackup(cluster, directory);
    backup.seedSource();
  }

  @AfterEach
  void stopServer() throws IOException {
    backup.close();
    cluster.close();
  }

  @Test
  void positionThatACrashDiscardedIsClamped() throws Exception {
    PositionDependency seen;
    try (TrackedClient client = new TrackedClient(server)) {
      client.executeSql("INSERT INTO payment VALUES (1)");
      // The WAL writer would flush the record.
      server.pauseBackgroundProcess("walwriter");
      // The start of this record leaves the WAL buffers, and the crash discards its end.
      seen =
          client.executeSql(
              "BEGIN", "SELECT pg_logical_emit_message(false, 'other', repeat('x', 1000000))");
      server.getProcess().kill();
    }
    server.start();
    backup.source.reconnect();

    Marker proposal = backup.proposeMarker();
    MarkerExtension extension = backup.source.extendMarker(proposal, List.of(seen));

    assertThat(WalPosition.decodeMarker(proposal).lsn()).isLessThan(seen.position());
    assertThat(extension).isEqualTo(new MarkerExtension(proposal, List.of(), List.of(seen)));
    server.executeSql("INSERT INTO payment VALUES (2)");
    assertThat(backup.startCopy(backup.saveCut()).queryValue("SELECT sum(id) FROM payment"))
        .isEqualTo("3");
  }

  /** With {@code isRead}, the dependency is that of a synchronous session that has read the row. */
  @ParameterizedTest
  @CsvSource({
    "SET LOCAL synchronous_commit = off, false",
    "ALTER ROLE application SET synchronous_commit = off, true"
  })
  void asynchronousCommitThatACrashLostIsMissing(String setting, boolean isRead) throws Exception {
    PositionDependency kept;
    PositionDependency lost;
    try (TrackedClient writer = new TrackedClient(server);
        TrackedClient reader = new TrackedClient(server)) {
      kept = writer.executeSql("BEGIN", setting, "INSERT INTO payment VALUES (1)", "COMMIT");
      backup.saveCut();
      server.pauseBackgroundProcess("walwriter");
      lost =
          writer.executeSql(
              "BEGIN",
              "SET LOCAL synchronous_commit = off",
              "INSERT INTO payment VALUES (2)",
              "COMMIT");
      lost = isRead ? reader.executeSql("SELECT * FROM payment") : lost;
      server.getProcess().kill();
    }
    server.start();
    backup.source.reconnect();
    assertThat(server.queryValue("SELECT sum(id) FROM payment")).isEqualTo("1");
    PositionDependency later;
    try (TrackedClient writer = new TrackedClient(server)) {
      later = writer.executeSql("INSERT INTO payment SELECT generate_series(1, 1000)");
    }

    // The WAL has passed the lost position again, and the agent that has seen the crash is gone.
    backup.saveCut();
    backup.replaceAgent();
    Marker proposal = backup.proposeMarker();
    assertThat(backup.source.extendMarker(proposal, List.of(kept, lost, later)).missing())
        .containsExactly(lost);
    assertThat(List.of(kept, lost, later))
        .map(WalPosition.decodeMarker(proposal)::findPresence)
        .containsExactly(Presence.PRESENT, Presence.LOST, Presence.PRESENT);
  }

  @Test
  void readOfAnotherSessionsLostCommitIsUnverifiable() throws Exception {
    PositionDependency committed;
    PositionDependency read;
    try (TrackedClient writer = new TrackedClient(server);
        TrackedClient reader = new TrackedClient(server)) {
      PositionDependency own = writer.executeSql("INSERT INTO payment VALUES (1)");
      // Other sessions can insert WAL between a commit and the read of its position.
      committed = new PositionDependency(own.streamId(), own.history(), own.position() + 800);
      server.pauseBackgroundProcess("walwriter");
      server.executeSql("SET synchronous_commit = off", "INSERT INTO payment VALUES (2)");
      read = reader.executeSql("SELECT * FROM payment");
      server.getProcess().kill();
    }
    server.start();
    backup.source.reconnect();
    assertThat(server.queryValue("SELECT sum(id) FROM payment")).isEqualTo("1");

    Marker proposal = backup.proposeMarker();

    assertThat(backup.source.extendMarker(proposal, List.of(committed, read)))
        .isEqualTo(new MarkerExtension(proposal, List.of(), List.of(committed, read)));
    assertThat(List.of(committed, read))
        .map(WalPosition.decodeMarker(proposal)::findPresence)
        .containsOnly(Presence.UNVERIFIABLE);
  }

  @Test
  void commitsThatSeveralRestartsBetweenTwoMarkersLostAreMissing() throws Exception {
    List<ExternalDependency> lost = List.of(loseCommitInACrash(), loseCommitInACrash());
    server.stop();
    server.start();
    backup.source.reconnect();

    assertThat(backup.source.extendMarker(backup.proposeMarker(), lost).missing()).isEqualTo(lost);

    // The markers of a new base know no earlier run.
    backup.seedSource();
    assertThat(backup.source.extendMarker(backup.proposeMarker(), lost).unverifiable())
        .isEqualTo(lost);
  }

  @Test
  void commitThatACrashLostBeforeASeedingIsMissing() throws Exception {
    List<ExternalDependency> lost = List.of(loseCommitInACrash());
    backup.source.reconnect();

    backup.seedWithoutLoss();

    assertThat(backup.source.extendMarker(backup.proposeMarker(), lost).missing()).isEqualTo(lost);
  }

  @Test
  void commitThatACrashLostIsMissingAlsoIfTheServerHasDiscardedThatWal() throws Exception {
    backup.source.close();
    List<ExternalDependency> lost = List.of(loseCommitInACrash());
    recycleSegments(4);
    assertThatThrownBy(backup::replaceAgent).isInstanceOf(SourceTrimmedException.class);

    backup.seedWithoutLoss();

    assertThat(backup.source.extendMarker(backup.proposeMarker(), lost).missing()).isEqualTo(lost);
  }

  /** The server keeps no trace of that crash. */
  @Test
  @KnownBug(ids = "KB2303", failure = "missing dependencies")
  void commitThatACrashLostIsMissingAfterItsWalIsDiscardedAndARestart() throws Exception {
    backup.source.close();
    List<ExternalDependency> lost = List.of(loseCommitInACrash());
    recycleSegments(4);
    server.stop();
    server.start();
    assertThatThrownBy(backup::replaceAgent).isInstanceOf(SourceTrimmedException.class);

    backup.seedWithoutLoss();

    assertThat(backup.source.extendMarker(backup.proposeMarker(), lost).missing())
        .as("missing dependencies")
        .isEqualTo(lost);
  }

  @Test
  void discardedPositionOfAnUnseenRunNeitherFlagsNorHidesALaterRead() throws Exception {
    backup.source.reconnect();
    server.stop();
    server.start();
    DependencyContext context;
    PositionDependency discarded;
    try (TrackedClient reader = new TrackedClient(server)) {
      context = reader.context;
      server.pauseBackgroundProcess("walwriter");
      discarded =
          reader.executeSql(
              "BEGIN", "SELECT pg_logical_emit_message(false, 'other', repeat('x', 1000000))");
      server.getProcess().kill();
    }
    server.start();
    Marker proposal = backup.proposeMarker();
    server.executeSql("INSERT INTO payment VALUES (1)");
    try (TrackedClient reader = new TrackedClient(server)) {
      PositionDependency laterRead = reader.executeSql("SELECT * FROM payment");
      assertThat(laterRead.position()).isLessThan(discarded.position());
      context.addDependency(laterRead);
    }

    MarkerExtension extension =
        backup.source.extendMarker(proposal, context.getToken().dependencies());

    assertThat(extension.missing()).isEmpty();
    assertThat(extension.unverifiable()).containsExactly(discarded);
    assertThat(
            backup
                .startCopy(backup.saveCut(extension.marker()))
                .queryValue("SELECT sum(id) FROM payment"))
        .isEqualTo("1");
  }

  @Test
  void positionOfAHistoryWhoseLossASeedingHasAcceptedIsNotMissingAgain() throws Exception {
    backup.source.reconnect();
    server.stop();
    Path image = directory.resolve("image");
    Commands.runCommand(
        new ProcessBuilder("cp", "-a", server.getDataDirectory().toString(), image.toString()),
        Duration.ofMinutes(5));
    server.start();
    PositionDependency lost;
    try (TrackedClient reader = new TrackedClient(server)) {
      PositionDependency read = reader.executeSql("SELECT * FROM payment");
      // The WAL of the next base backup must not reach the position.
      lost = new PositionDependency(read.streamId(), read.history(), read.position() + (1 << 30));
    }
    backup.saveCut();
    backup.source.reconnect();
    server.close();
    new SystemDisk().deleteRecursively(server.getDataDirectory());
    Files.move(image, server.getDataDirectory());
    server.start();
    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);

    backup.seedSource();
    backup.replaceAgent();
    backup.saveCut();
    backup.seedWithoutLoss();

    Marker proposal = backup.proposeMarker();
    assertThat(backup.source.extendMarker(proposal, List.of(lost)))
        .isEqualTo(new MarkerExtension(proposal, List.of(), List.of(lost)));
  }

  /** Returns after the restarted server has written past the lost commit's position. */
  private PositionDependency loseCommitInACrash() throws Exception {
    PositionDependency lost;
    try (TrackedClient writer = new TrackedClient(server)) {
      server.pauseBackgroundProcess("walwriter");
      lost = writer.executeSql("SET synchronous_commit = off", "INSERT INTO payment VALUES (-1)");
      server.getProcess().kill();
    }
    server.start();
    server.executeSql("INSERT INTO payment SELECT generate_series(1, 1000)");
    assertThat(server.queryValue("SELECT min(id) FROM payment")).isEqualTo("1");
    return lost;
  }

  @Test
  void serverIsEmptyUntilATableOfAnyDatabaseHasARow() throws Exception {
    server.executeSql("CREATE DATABASE other");
    assertThat(backup.source.isEmpty()).isTrue();

    server.runProgram("psql", "--dbname=other", "--command=CREATE TABLE item AS SELECT 1");
    assertThat(backup.source.isEmpty()).isFalse();

    server.executeSql("REVOKE CONNECT ON DATABASE other FROM PUBLIC");
    assertThatThrownBy(backup.source::isEmpty).hasMessageContaining("other");
  }

  @Test
  void oldDiskIsADivergenceAlsoAfterItHasPassedTheMarker() throws Exception {
    backup.source.reconnect();
    server.stop();
    Path image = directory.resolve("image");
    Commands.runCommand(
        new ProcessBuilder("cp", "-a", server.getDataDirectory().toString(), image.toString()),
        Duration.ofMinutes(5));
    server.start();
    server.executeSql("INSERT INTO payment SELECT generate_series(1, 1000)");
    backup.saveCut();
    backup.source.reconnect();
    server.close();
    new SystemDisk().deleteRecursively(server.getDataDirectory());
    Files.move(image, server.getDataDirectory());
    server.start();

    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);
    server.executeSql("INSERT INTO payment SELECT generate_series(1, 2000)");
    assertThatThrownBy(backup::proposeMarker).isInstanceOf(SourceDivergedException.class);
  }

  @Test
  void synchronousCommitThatAnOldDiskLostAfterTheLastMarkerIsNotConfirmed() throws Exception {
    backup.source.reconnect();
    Path image = directory.resolve("image");
    // The copy has the last marker and is of the same run, like a snapshot of the volume.
    server.getProcess().pause();
    Commands.runCommand(
        new ProcessBuilder("cp", "-a", server.getDataDirectory().toString(), image.toString()),
        Duration.ofMinutes(5));
    server.getProcess().resume();
    PositionDependency lost;
    try (TrackedClient writer = new TrackedClient(server)) {
      lost = writer.executeSql("INSERT INTO payment VALUES (1)");
    }
    server.close();
    new SystemDisk().deleteRecursively(server.getDataDirectory());
    Files.move(image, server.getDataDirectory());
    server.start();

    Marker proposal = backup.proposeMarker();

    assertThat(server.queryValue("SELECT count(*) FROM payment")).isEqualTo("0");
    assertThat(WalPosition.decodeMarker(proposal).findPresence(lost))
        .isEqualTo(Presence.UNVERIFIABLE);
    assertThat(backup.source.extendMarker(proposal, List.of(lost)).unverifiable())
        .containsExactly(lost);
  }

  /** KB2734. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskIsADivergenceAlsoIfTheServerHasDiscardedTheMarkersWal(boolean isImageOfACrash)
      throws Exception {
    backup.source.reconnect();
    Path image = directory.resolve("image");
    if (isImageOfACrash) {
      server.close();
    } else {
      server.stop();
    }
    Commands.runCommand(
        new ProcessBuilder("cp", "-a", server.getDataDirectory().toString(), image.toString()),
        Duration.ofMinutes(5));
    server.start();
    // Only one kind of evidence exists in each case: the recovery's end, or the transaction ids.
    for (int index = 0; index < (isImageOfACrash ? 1 : 20); index++) {
      backup.saveCut();
    }
    backup.source.close();
    server.close();
    new SystemDisk().deleteRecursively(server.getDataDirectory());
    Files.move(image, server.getDataDirectory());
    server.start();
    recycleSegments(5);

    try (PostgresSource next = backup.createSource()) {
      assertThatThrownBy(() -> next.openSuccessorSnapshot(backup.lastMarker))
          .isInstanceOf(SourceDivergedException.class)
          .hasMessageContaining("has restarted from before");
    }
  }

  @Test
  @KnownBug(ids = "KB2734", failure = "Expecting code to raise a throwable")
  void cleanOldDiskIsADivergenceAfterItHasPassedTheMarkersWalAndTransactionId() throws Exception {
    backup.source.reconnect();
    server.stop();
    Path image = directory.resolve("image");
    Commands.runCommand(
        new ProcessBuilder("cp", "-a", server.getDataDirectory().toString(), image.toString()),
        Duration.ofMinutes(5));
    server.start();
    server.executeSql("INSERT INTO payment VALUES (-1)");
    backup.saveCut();
    backup.source.close();
    String transactionId = server.queryValue("SELECT txid_current()");
    server.close();
    new SystemDisk().deleteRecursively(server.getDataDirectory());
    Files.move(image, server.getDataDirectory());
    server.start();
    // Each query uses one transaction id.
    server.waitUntil(
        () -> server.queryValue("SELECT txid_current() > " + transactionId).equals("t"));
    recycleSegments(5);
    assertThat(server.queryValue("SELECT min(id) FROM payment")).isEqualTo("1");

    try (PostgresSource next = backup.createSource()) {
      assertThatThrownBy(() -> next.openSuccessorSnapshot(backup.lastMarker).close())
          .isInstanceOf(SourceDivergedException.class);
    }
  }

  @Test
  void slotKeepsTheBacklogUpToItsLimit() throws Exception {
    releaseWal();
    recycleSegments(1);
    backup.replaceAgent();
    backup.saveCut();
    releaseWal();

    backup.source.close();
    recycleSegments(4);

    assertThat(server.queryValue("SELECT wal_status FROM pg_replication_slots")).isEqualTo("lost");
    assertThatThrownBy(backup::replaceAgent).isInstanceOf(SourceTrimmedException.class);
    backup.seedSource();
    releaseWal();
    recycleSegments(1);
    backup.replaceAgent();
    assertThat(backup.startCopy(backup.saveCut()).queryValue("SELECT count(*) FROM payment"))
        .isEqualTo("6");
  }

  @Test
  void damagedWalAndPagesAreNotBackedUp() throws Exception {
    String lsn = server.queryValue("SELECT pg_logical_emit_message(true, 'other', 'abcdefgh') - 9");
    // The server would rewrite a page that it is still filling.
    server.executeSql("SELECT pg_switch_wal()");
    backup.source.reconnect();
    flipByte(
        "pg_wal/" + server.queryValue("SELECT pg_walfile_name('" + lsn + "')"),
        Lsn.parseLsn(lsn) % (16 << 20));

    assertThatThrownBy(backup::saveCut)
        .isInstanceOf(SourceDamagedException.class)
        .hasMessageContaining("fails its checksum");

    server.executeSql("INSERT INTO payment VALUES (1)", "CHECKPOINT");
    String tableFile = server.queryValue("SELECT pg_relation_filepath('payment')");
    flipByte(tableFile, 8000);

    assertThatThrownBy(backup::seedSource)
        .isInstanceOf(SourceDamagedException.class)
        .hasMessageContaining(tableFile);
    assertThat(directory.resolve("spool")).isEmptyDirectory();
  }

  /** Waits until the slot retains only the WAL after the last marker. */
  private void releaseWal() throws IOException {
    backup.source.retainFrom(backup.lastMarker);
    String lsn = Lsn.formatLsn(WalPosition.decodeMarker(backup.lastMarker).lsn() - Long.BYTES);
    server.waitUntil(() -> server.queryValue(SLOT_QUERY).equals(lsn));
  }

  private void recycleSegments(int segmentCount) throws Exception {
    for (int index = 0; index < segmentCount; index++) {
      server.executeSql("SELECT pg_switch_wal()", "INSERT INTO payment VALUES (1)");
    }
    server.executeSql("CHECKPOINT");
  }

  private void flipByte(String path, long offset) throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(server.getDataDirectory().resolve(path).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(~value);
    }
  }
}
