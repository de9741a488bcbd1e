package io.crosscut.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.external.WaitSupport.MarkerContent;
import io.crosscut.connector.source.Marker;
import io.crosscut.externalclient.PositionDependency;
import io.crosscut.servers.postgres.PostgresCluster;
import io.crosscut.servers.postgres.PostgresCluster.Replication;
import io.crosscut.servers.postgres.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two shards come from one image, so they share their system identifier and stream id. */
@Timeout(600)
class ClonedShardTest {
  @TempDir Path directory;

  @Test
  void eachSourceClaimsOnlyThePositionsOfItsOwnServers() throws Exception {
    try (PostgresCluster cluster =
        PostgresCluster.startCluster(directory, 2, Replication.ASYNCHRONOUS)) {
      PostgresServer primary = cluster.getPrimary();
      PostgresServer replica = cluster.listReplicas().getFirst();
      PostgresServer clone = cluster.listReplicas().getLast();
      clone.stop();
      Files.delete(clone.getDataDirectory().resolve("standby.signal"));
      clone.start();
      try (TestBackup first = createBackup(cluster, primary, replica);
          TestBackup second = createBackup(cluster, clone)) {
        first.seedSource();
        second.seedSource();
        List<PositionDependency> firstPositions =
            List.of(readPosition(primary), readPosition(replica));
        PositionDependency secondPosition = readPosition(clone);
        assertThat(firstPositions)
            .allMatch(position -> position.streamId() == secondPosition.streamId());

        // The agent polls the replica on a thread of its own.
        replica.waitUntil(
            () -> {
              first.saveCut();
              return first
                  .source
                  .listStreamIds()
                  .contains(firstPositions.getLast().computeRunStreamId());
            });

        assertClaims(first, firstPositions, List.of(secondPosition));
        assertClaims(second, List.of(secondPosition), firstPositions);
        // The markers carry the runs that have ended to the next agent.
        replica.stop();
        first.source.reconnect();
        primary.stop();
        primary.start();
        first.replaceAgent();
        assertClaims(first, firstPositions, List.of(secondPosition));
      }
    }
  }

  private TestBackup createBackup(PostgresCluster cluster, PostgresServer... servers) {
    return new TestBackup(
        cluster,
        directory,
        TestBackup.createConfig(
            cluster,
            Arrays.stream(servers).map(PostgresServer::getAddress).toList(),
            directory,
            60_000));
  }

  private static PositionDependency readPosition(PostgresServer server) throws Exception {
    try (TrackedClient client = new TrackedClient(server)) {
      return client.executeSql("SELECT 1");
    }
  }

  private static void assertClaims(
      TestBackup backup, List<PositionDependency> own, List<PositionDependency> foreign)
      throws Exception {
    Marker cut = backup.saveCut();
    MarkerContent content = new PostgresConnector().decodeContent(cut);
    assertThat(own).allMatch(content::claimsDependency);
    assertThat(foreign).noneMatch(content::claimsDependency);
    assertThat(backup.source.listStreamIds())
        .containsAll(own.stream().map(PositionDependency::computeRunStreamId).toList())
        .doesNotContainAnyElementsOf(
            foreign.stream().map(PositionDependency::computeRunStreamId).toList());
  }
}
