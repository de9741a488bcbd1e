package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.CutClosure.MarkerExtension;
import io.crosscut.connector.external.WaitSupport.Presence;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Clock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.postgres.source.PostgresSource;
import io.crosscut.postgres.wal.WalPosition;
import io.crosscut.servers.ServerProcess;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresCluster.Replication;
import io.crosscut.servers.postgres.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailoverTest {
  private static final String SUM_QUERY = "SELECT sum(id) FROM payment";
  private static final String WAITING_QUERY =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @TempDir Path directory;
  private PostgresCluster cluster;
  private PostgresServer primary;
  private TestBackup backup;

  @AfterEach
  void stopCluster() throws IOException {
    backup.close();
    cluster.close();
  }

  @Test
  void backupFollowsTwoSynchronousFailovers() throws Exception {
    startCluster(2, Replication.SYNCHRONOUS, "wal_keep_size = 0");
    Marker proposal = backup.proposeMarker();
    PositionDependency acknowledged;
    PositionDependency unreplicated;
    try (TrackedClient client = new TrackedClient(primary)) {
      acknowledged = client.executeSql("INSERT INTO payment VALUES (1)");
      // No replica gets the WAL of this open transaction, but the client's position has it.
      primary.pauseBackgroundProcess("walwriter");
      unreplicated =
          client.executeSql("BEGIN", "INSERT INTO payment SELECT generate_series(100, 1100)");
      primary.getProcess().kill();
    }
    assertThatThrownBy(backup::proposeMarker).isNotInstanceOf(SourceDivergedException.class);
    backup.source.reconnect();
    assertThatThrownBy(backup::proposeMarker).hasMessageContaining("found no PostgreSQL primary");
    primary = cluster.promoteReplica();
    primary.executeSql("INSERT INTO payment VALUES (2)");
    // Only the slot on the former replica keeps the backlog.
    recycleWal();

    MarkerExtension extension =
        backup.source.extendMarker(proposal, List.of(acknowledged, unreplicated));
    assertThat(extension.missing()).isEmpty();
    Marker atFork = backup.saveCut(extension.marker());
    assertThat(WalPosition.decodeMarker(atFork).lsn()).isLessThan(unreplicated.position());
    try (TrackedClient reader = new TrackedClient(cluster.listReplicas().getFirst())) {
      awaitReplay(cluster.listReplicas().getFirst());
      PositionDependency readAfterFork = reader.executeSql(SUM_QUERY);
      assertThat(WalPosition.decodeMarker(backup.saveCut()).findPresence(readAfterFork))
          .isEqualTo(Presence.PRESENT);
    }
    primary.executeSql("INSERT INTO payment VALUES (4)");
    // Unlike a killed server, a paused one accepts connections and never answers.
    primary.getProcess().pause();
    FutureTask<Marker> blockedProposal = new FutureTask<>(backup::proposeMarker);
    new Thread(blockedProposal).start();
    primary = cluster.promoteReplica();
    // The promotion ends the call, and not its timeout.
    assertThatThrownBy(blockedProposal::get)
        .hasCauseInstanceOf(IOException.class)
        .hasMessageNotContaining("timeout_ms");
    primary.changeSetting("synchronous_standby_names", "");
    primary.executeSql("INSERT INTO payment VALUES (8)");
    backup.replaceAgent();
    Marker last = backup.saveCut();

    assertThat(WalPosition.decodeMarker(last).probe().timeline()).isEqualTo(3);
    assertThat(backup.startCopy(atFork).queryValue(SUM_QUERY)).isEqualTo("1");
    assertThat(backup.startCopy(last).queryValue(SUM_QUERY)).isEqualTo("15");
    assertThat(backup.startCopy(backup.seedSource()).queryValue(SUM_QUERY)).isEqualTo("15");
  }

  enum AdvancedReplica {
    RUNNING,
    UNREACHABLE,
    COPIED_AGAIN
  }

  @ParameterizedTest
  @EnumSource
  void commitThatOnlyAnotherQuorumMemberHadIsMissing(AdvancedReplica state) throws Exception {
    startCluster(2, Replication.SYNCHRONOUS);
    PostgresServer successor = cluster.listReplicas().getFirst();
    PostgresServer advanced = cluster.listReplicas().getLast();
    PositionDependency kept;
    PositionDependency lost;
    PositionDependency lostRead;
    try (TrackedClient client = new TrackedClient(primary);
        TrackedClient reader = new TrackedClient(advanced)) {
      kept = client.executeSql("INSERT INTO payment VALUES (1)");
      backup.saveCut();
      awaitReplay(successor);
      successor.disconnectFromPrimary();
      lost = client.executeSql("INSERT INTO payment VALUES (2)");
      awaitReplay(advanced);
      lostRead = reader.executeSql(SUM_QUERY);
      primary.getProcess().kill();
    }
    successor.promote();
    successor.executeSql("INSERT INTO payment SELECT generate_series(1, 1000)");
    if (state != AdvancedReplica.RUNNING) {
      advanced.close();
    }
    if (state == AdvancedReplica.COPIED_AGAIN) {
      new SystemDisk().deleteRecursively(advanced.getDataDirectory());
      advanced.createReplica(successor);
      advanced.start();
    }
    backup.source.reconnect();

    Marker proposal = backup.proposeMarker();

    assertThat(backup.source.extendMarker(proposal, List.of(kept, lost, lostRead)).missing())
        .containsExactly(lost, lostRead);
    assertThat(List.of(lost, lostRead))
        .map(WalPosition.decodeMarker(proposal)::findPresence)
        .containsOnly(Presence.LOST);
  }

  @Test
  void commitThatOnlyAnUnlistedReplicaHadIsMissing() throws Exception {
    startCluster(2, Replication.SYNCHRONOUS);
    PostgresServer successor = cluster.listReplicas().getFirst();
    PostgresServer unlisted = cluster.listReplicas().getLast();
    assertThat(backup.source.inspectServer()).isEmpty();
    backup.close();
    backup =
        new TestBackup(
            cluster,
            directory,
            TestBackup.createConfig(
                cluster, List.of(primary.getAddress(), successor.getAddress()), directory, 60_000));
    assertThat(backup.source.inspectServer())
        .singleElement()
        .matches(finding -> finding.remedy().equals("add every replica to addresses"));
    backup.seedSource();
    backup.saveCut();
    awaitReplay(successor);
    successor.disconnectFromPrimary();
    PositionDependency lost;
    PositionDependency lostRead;
    try (TrackedClient client = new TrackedClient(primary);
        TrackedClient reader = new TrackedClient(unlisted)) {
      lost = client.executeSql("INSERT INTO payment VALUES (2)");
      awaitReplay(unlisted);
      lostRead = reader.executeSql(SUM_QUERY);
      primary.getProcess().kill();
    }
    successor.promote();
    successor.executeSql("INSERT INTO payment SELECT generate_series(1, 1000)");
    backup.source.reconnect();

    assertThat(
            backup.source.extendMarker(backup.proposeMarker(), List.of(lost, lostRead)).missing())
        .containsExactly(lost, lostRead);
  }

  /** KB1014. The replica connects and gets a commit between the last cut and the failover. */
  @Test
  void readOnAReplicaThatNoCutKnowsIsNotConfirmedAfterAFailover() throws Exception {
    startCluster(2, Replication.SYNCHRONOUS);
    PostgresServer successor = cluster.listReplicas().getFirst();
    PostgresServer unknown = cluster.listReplicas().getLast();
    unknown.disconnectFromPrimary();
    primary.waitUntil(
        () ->
            primary
                .queryValue(
                    "SELECT count(*) FROM pg_stat_replication WHERE application_name = '%s'"
                        .formatted(unknown.getName()))
                .equals("0"));
    backup.close();
    backup =
        new TestBackup(
            cluster,
            directory,
            TestBackup.createConfig(
                cluster, List.of(primary.getAddress(), successor.getAddress()), directory, 60_000));
    backup.seedSource();
    awaitReplay(successor);
    successor.disconnectFromPrimary();
    unknown.followPrimary(primary);
    primary.executeSql("INSERT INTO payment VALUES (2)");
    awaitReplay(unknown);
    PositionDependency lostRead;
    try (TrackedClient reader = new TrackedClient(unknown)) {
      lostRead = reader.executeSql(SUM_QUERY);
    }
    primary.getProcess().kill();
    successor.promote();
    successor.executeSql("INSERT INTO payment SELECT generate_series(1, 1000)");
    backup.source.reconnect();

    MarkerExtension extension =
        backup.source.extendMarker(backup.proposeMarker(), List.of(lostRead));

    assertThat(extension.unverifiable()).containsExactly(lostRead);
    assertThat(WalPosition.decodeMarker(extension.marker()).findPresence(lostRead))
        .isEqualTo(Presence.UNVERIFIABLE);
  }

  /**
   * KB2731 and KB2732. The copy's WAL is that of a synchronous replica that was promoted at the
   * cut.
   */
  @Test
  void restoredCopyOfAReplicatedSourceIsADivergence() throws Exception {
    startCluster(1, Replication.SYNCHRONOUS);
    Marker cut = backup.saveCut();
    primary.executeSql("INSERT INTO payment VALUES (1)");
    awaitReplay(cluster.listReplicas().getFirst());
    PositionDependency droppedRead;
    try (TrackedClient reader = new TrackedClient(cluster.listReplicas().getFirst())) {
      droppedRead = reader.executeSql(SUM_QUERY);
    }
    PostgresServer copy = backup.startCopy(cut);
    PostgresConfig config =
        TestBackup.createConfig(cluster, List.of(copy.getAddress()), directory, 60_000);

    try (TestBackup next = new TestBackup(cluster, directory, config)) {
      assertThatThrownBy(() -> next.source.placeMarkers(9, 9, cut))
          .isInstanceOf(SourceDivergedException.class)
          .hasMessageContaining("was restored from a cut");
      assertThatThrownBy(() -> next.source.openSuccessorSnapshot(cut))
          .isInstanceOf(SourceDivergedException.class);
      next.seedSource();
      assertThat(next.source.extendMarker(next.proposeMarker(), List.of(droppedRead)).missing())
          .containsExactly(droppedRead);
    }
  }

  @Test
  @KnownBug(ids = "KB2731", failure = "Expecting code to raise a throwable")
  void restoredCopyWithAReplacedSettingsFileIsADivergence() throws Exception {
    startCluster(1, Replication.SYNCHRONOUS);
    Marker cut = backup.saveCut();
    primary.executeSql("INSERT INTO payment VALUES (1)");
    Path dataDirectory = backup.restoreCut(cut);
    Files.writeString(dataDirectory.resolve("postgresql.auto.conf"), "work_mem = '8MB'\n");
    PostgresServer copy = cluster.startCopy(dataDirectory);
    assertThat(copy.queryValue("SELECT count(*) FROM payment")).isEqualTo("0");
    PostgresConfig config =
        TestBackup.createConfig(cluster, List.of(copy.getAddress()), directory, 60_000);

    try (TestBackup next = new TestBackup(cluster, directory, config)) {
      assertThatThrownBy(() -> next.source.placeMarkers(9, 9, cut))
          .isInstanceOf(SourceDivergedException.class);
    }
  }

  /** The replica has no WAL beyond the cut, and reads a commit of the copy. */
  @Test
  @KnownBug(ids = "KB2806", failure = "missing dependencies")
  void readOnAnExistingReplicaThatFollowsARestoredCopyIsNoLoss() throws Exception {
    // These settings keep the replica from flushing a page, which updates its reported timeline.
    startCluster(
        1, Replication.ASYNCHRONOUS, "bgwriter_lru_maxpages = 0", "checkpoint_timeout = 1h");
    PostgresServer replica = cluster.listReplicas().getFirst();
    awaitReplay(replica);
    replica.disconnectFromPrimary();
    primary = backup.startCopy(backup.saveCut());
    replica.followPrimary(primary);
    backup.close();
    backup =
        new TestBackup(
            cluster,
            directory,
            TestBackup.createConfig(
                cluster, List.of(primary.getAddress(), replica.getAddress()), directory, 60_000));
    backup.seedSource();
    primary.executeSql("INSERT INTO payment VALUES (1)");
    awaitReplay(replica);
    assertThat(replica.queryValue(SUM_QUERY)).isEqualTo("1");
    PositionDependency read;
    try (TrackedClient reader = new TrackedClient(replica)) {
      read = reader.executeSql(SUM_QUERY);
    }

    assertThat(backup.source.extendMarker(backup.proposeMarker(), List.of(read)).missing())
        .as("missing dependencies")
        .isEmpty();
  }

  /** To the agent, the promoted replica looks like a failed one, which must not stop the cuts. */
  @Test
  @KnownBug(ids = "KB1203", failure = "Expecting code to raise a throwable")
  void deposedPrimaryGetsNoMarkerWhileItsSuccessorIsUnreachable() throws Exception {
    startCluster(1, Replication.ASYNCHRONOUS);
    PostgresServer successor = cluster.listReplicas().getFirst();
    backup.source.close();
    successor.promote();
    successor.executeSql("INSERT INTO payment VALUES (1)");
    successor.close();
    backup.replaceAgent();

    assertThatThrownBy(backup::proposeMarker).isInstanceOf(IOException.class);
  }

  @Test
  void readOnAFormerPrimaryWithoutARewindIsUntracked() throws Exception {
    startCluster(1, Replication.SYNCHRONOUS);
    PostgresServer former = primary;
    PostgresServer successor = cluster.listReplicas().getFirst();
    backup.saveCut();
    awaitReplay(successor);
    successor.disconnectFromPrimary();
    former.executeSql("SET synchronous_commit = local", "INSERT INTO payment VALUES (2)");
    former.getProcess().kill();
    successor.promote();
    successor.executeSql("INSERT INTO payment SELECT generate_series(1, 10000)");
    Files.writeString(former.getDataDirectory().resolve("standby.signal"), "");
    former.start();
    former.followPrimary(successor);
    assertThat(former.queryValue(SUM_QUERY)).isEqualTo("2");
    PositionDependency lostRead;
    try (TrackedClient reader = new TrackedClient(former)) {
      lostRead = reader.executeSql(SUM_QUERY);
    }
    backup.source.reconnect();

    MarkerExtension extension =
        backup.source.extendMarker(backup.proposeMarker(), List.of(lostRead));

    assertThat(extension.unverifiable()).containsExactly(lostRead);
    assertThat(WalPosition.decodeMarker(extension.marker()).findPresence(lostRead))
        .isEqualTo(Presence.UNVERIFIABLE);
  }

  @Test
  void markerWaitsForTheSynchronousReplica() throws Exception {
    startCluster(1, Replication.SYNCHRONOUS);
    // The agent's own stream matches this list, and must not confirm commits.
    primary.changeSetting("synchronous_standby_names", "ANY 1 (*)");
    backup.saveCut();
    PostgresServer replica = cluster.listReplicas().getFirst();
    replica.stop();

    FutureTask<Marker> proposal = new FutureTask<>(backup::proposeMarker);
    new Thread(proposal).start();
    primary.waitUntil(() -> primary.queryValue(WAITING_QUERY).equals("1"));
    assertThat(primary.queryValue("SELECT bool_and(flush_lsn IS NULL) FROM pg_stat_replication"))
        .isEqualTo("t");
    // The server reports a canceled wait as a successful commit.
    primary.executeSql(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    assertThatThrownBy(proposal::get).hasMessageContaining("canceling wait");

    PostgresConfig config = TestBackup.createConfig(cluster, directory, 1000);
    try (TestBackup shortTimeoutBackup = new TestBackup(cluster, directory, config)) {
      int[] timeoutCount = {0};
      primary.waitUntil(
          () -> {
            try {
              shortTimeoutBackup.source.readTail();
              throw new AssertionError("the tail has a commit that no replica has");
            } catch (IOException e) {
              return e.getMessage().contains("no synchronous replica") && ++timeoutCount[0] == 3;
            }
          });
    }
    assertThat(primary.queryValue(WAITING_QUERY)).isEqualTo("1");

    replica.start();
    backup.source.reconnect();
    backup.saveCut();
  }

  @Test
  void asynchronousFailoverIsADivergence() throws Exception {
    startCluster(1, Replication.ASYNCHRONOUS);
    PostgresServer replica = cluster.listReplicas().getFirst();
    Marker replicated = backup.saveCut();
    awaitReplay(replica);
    replica.disconnectFromPrimary();
    primary.executeSql("INSERT INTO payment VALUES (1)");
    Marker lost = backup.saveCut();
    primary.getProcess().kill();
    cluster.promoteReplica().executeSql("INSERT INTO payment SELECT generate_series(2, 100)");
    backup.source.reconnect();

    assertThatThrownBy(() -> backup.source.verifyMarker(lost))
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("the failover has lost commits");
    // An agent that has not seen the lost commit cannot rule it out.
    backup.source.verifyMarker(replicated);
    assertThatThrownBy(() -> backup.source.placeMarkers(9, 9, replicated))
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("not known to be synchronous");

    backup.seedSource();
    assertThat(backup.startCopy(backup.saveCut()).queryValue(SUM_QUERY)).isEqualTo("5049");
  }

  @Test
  void switchoverAfterAShutdownContinuesAndIgnoresTheOldPrimary() throws Exception {
    startCluster(1, Replication.ASYNCHRONOUS);
    primary.executeSql("INSERT INTO payment VALUES (1)");
    backup.source.reconnect();
    primary.stop();
    PostgresServer successor = cluster.promoteReplica();
    successor.executeSql("INSERT INTO payment VALUES (2)");
    Marker cut = backup.saveCut();
    primary.start();
    backup.source.reconnect();
    successor.getProcess().kill();

    assertThatThrownBy(backup::proposeMarker)
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("among the unreachable servers");

    successor.start();
    backup.source.reconnect();
    try (PostgresSource other = backup.createSource()) {
      other.verifyMarker(cut);
    }
    assertThat(backup.startCopy(backup.saveCut()).queryValue(SUM_QUERY)).isEqualTo("3");
  }

  @Test
  void deposedAsynchronousPrimaryIsNoticedWhileItRuns() throws Exception {
    startCluster(1, Replication.ASYNCHRONOUS);

    cluster.promoteReplica();

    primary.waitUntil(
        () -> {
          try {
            backup.saveCut();
            return false;
          } catch (SourceDivergedException e) {
            return true;
          } catch (IOException e) {
            backup.source.reconnect();
            return false;
          }
        });
  }

  @Test
  void seedingDoesNotAcceptAnAsynchronousFailover() throws Exception {
    startCluster(1, Replication.ASYNCHRONOUS);
    PostgresServer replica = cluster.listReplicas().getFirst();
    backup.saveCut();
    awaitReplay(replica);
    replica.disconnectFromPrimary();
    primary.executeSql("INSERT INTO payment VALUES (1)");
    primary.getProcess().kill();
    cluster.promoteReplica();
    backup.source.reconnect();

    assertThatThrownBy(backup::seedWithoutLoss)
        .isInstanceOf(SourceDivergedException.class)
        .hasMessageContaining("not known to be synchronous");
  }

  @Test
  void deposedPrimaryWithAnotherSynchronousReplicaGetsNoFurtherMarker() throws Exception {
    startCluster(2, Replication.SYNCHRONOUS);
    backup.close();
    try (PostgresSource source = createSourceWithStoppedClock()) {
      Marker previous = source.placeMarkers(1, 1, backup.lastMarker).getFirst();

      cluster.listReplicas().getFirst().promote();

      primary.executeSql("INSERT INTO payment VALUES (1)");
      assertThatThrownBy(() -> source.placeMarkers(2, 2, previous)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void extensionWaitsForNoReplica() throws Exception {
    startCluster(1, Replication.ASYNCHRONOUS);
    backup.close();
    ServerProcess replica = cluster.listReplicas().getFirst().getProcess();
    try (PostgresSource source = createSourceWithStoppedClock();
        TrackedClient writer = new TrackedClient(primary)) {
      Marker proposed = source.placeMarkers(1, 1, backup.lastMarker).getFirst();
      PositionDependency commit = writer.executeSql("INSERT INTO payment VALUES (1)");
      replica.pause();

      Marker extended = source.extendMarker(proposed, List.of(commit)).marker();

      assertThat(WalPosition.decodeMarker(extended).lsn())
          .isGreaterThanOrEqualTo(commit.position());
    } finally {
      replica.resume();
    }
  }

  /** This source neither polls a server nor takes one for silent. */
  private PostgresSource createSourceWithStoppedClock() {
    Clock clock =
        new Clock() {
          @Override
          public long getMonotonicNanos() {
            return 0;
          }

          @Override
          public UUID getBootId() {
            return new UUID(0, 0);
          }

          @Override
          public long getWallMicros() {
            return 0;
          }
        };
    return (PostgresSource)
        new PostgresConnector()
            .createSource(() -> backup.view, TestBackup.SOURCE_NAME, clock, new SystemDisk());
  }

  private void startCluster(int replicaCount, Replication replication, String... settings)
      throws Exception {
    cluster = PostgresCluster.startCluster(directory, replicaCount, replication, settings);
    primary = cluster.getPrimary();
    primary.executeSql("CREATE TABLE payment (id int)");
    backup = new TestBackup(cluster, directory);
    backup.seedSource();
    for (PostgresServer replica : cluster.listReplicas()) {
      replica.waitUntil(
          () -> replica.queryValue("SELECT count(*) FROM pg_replication_slots").equals("1"));
    }
  }

  private void awaitReplay(PostgresServer replica) throws Exception {
    String lsn = primary.queryValue("SELECT pg_current_wal_flush_lsn()");
    replica.waitUntil(
        () -> replica.queryValue("SELECT pg_last_wal_replay_lsn() >= '" + lsn + "'").equals("t"));
  }

  private void recycleWal() throws Exception {
    primary.executeSql("SELECT pg_switch_wal()");
    primary.executeSql("SELECT pg_logical_emit_message(true, 'other', '')", "CHECKPOINT");
  }
}
