package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.log.CommitLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A data directory is served and backed up only on its own timeline. */
@Timeout(120)
final class TimelineGuardTest {
  private static final String NAME = "db-0";

  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startServer() throws Exception {
    cluster = new TestCluster(directory).startServers(NAME);
    cluster.createClient().getDatabase().put(0, "key", new byte[1]).get();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void serviceRefusesTheDirectoryOfAnotherTimeline() throws IOException {
    cluster.stopServer(NAME);
    cluster.updateConfig(withTimeline(cluster.config, 3));

    assertThatThrownBy(() -> cluster.startServers(NAME))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("belongs to timeline 1, but the configuration has timeline 3");
  }

  @Test
  void agentRefusesTheRunningServiceOfAnotherTimeline() {
    assertThatThrownBy(() -> cluster.openSource(() -> withTimeline(cluster.config, 3), NAME))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("belongs to timeline 1");
  }

  @Test
  void emptyDirectoryWithoutAnAgentIsRefusedAfterAPromotion() throws IOException {
    cluster.stopServer(NAME);
    cluster.updateConfig(withTimeline(cluster.config, 2));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.startServers("db-1"))
          .hasMessageContaining("its promoted directory");
    }
  }

  @Test
  void directoryWithoutATimelineServesOnALaterOneOnlyAfterItsAgentsConfirmation() throws Exception {
    // The control block keeps this confirmation, which is that of timeline 1.
    cluster.admitStreams(NAME, 2, 1);
    removeTimeline();
    ClusterConfig later = withTimeline(cluster.config, 3);
    FutureTask<StandinServer> start =
        new FutureTask<>(() -> StandinServer.start(later, NAME, cluster.clock, cluster.disk));
    Thread.ofPlatform().daemon().start(start);
    assertThatThrownBy(() -> start.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

    cluster.openSource(() -> later, NAME).confirmHistory();

    start.get().close();
    assertThat(readIdentity().timeline()).isEqualTo(3);
  }

  @Test
  void directoryWithoutATimelineServesOnTheFirstAndIsBoundOnConfirmation() throws Exception {
    removeTimeline();
    cluster.startServers(NAME);
    assertThat(cluster.createClient().getDatabase().get(0, "key").get()).isPresent();
    assertThat(readIdentity().timeline()).isZero();

    cluster.admitStreams(NAME, 2, 1);

    waitUntil(() -> readIdentity().timeline() == 1);
  }

  @Test
  void directoryThatNoPromotionHasWrittenDivergesFromAPromotedSource() throws IOException {
    StandinSource source = cluster.openSource(NAME);
    assertDivergence(source, 50, Long.MAX_VALUE);

    // The cuts that were saved from it are wrong too.
    source.placeMarker(70, null);
    assertDivergence(source, 60, 59);
  }

  @Test
  void promotedDirectoryWithMarkersOfAnEarlierTimelineDiverges() throws IOException {
    Path restored = cluster.getDirectory("db-1");
    Files.createDirectories(restored);
    DataDirectory.writeIdentity(
        cluster.disk,
        restored,
        cluster
            .config
            .getSource("db-1", StandinConfig.class)
            .getIdentity(cluster.config)
            .withTimeline(0));
    CommitLog.adoptRestoredDirectory(cluster.disk, restored, 2);
    StandinSource source = cluster.startServers("db-1").openSource("db-1");
    source.placeMarker(20, null);

    source.followTopology(createPromotedSource("db-1", 20));
    assertThatThrownBy(() -> source.followTopology(createPromotedSource("db-1", 21)))
        .isInstanceOf(SourceDivergedException.class);
  }

  private void assertDivergence(
      StandinSource source, long firstEpoch, long expectedLastValidEpoch) {
    assertThatThrownBy(() -> source.followTopology(createPromotedSource(NAME, firstEpoch)))
        .isInstanceOfSatisfying(
            SourceDivergedException.class,
            e -> assertThat(e.getLastValidEpoch()).isEqualTo(expectedLastValidEpoch));
  }

  private CommittedSource createPromotedSource(String name, long firstEpoch) {
    CommittedSource added = TestCluster.createCommittedSource(cluster.config, name, 2, firstEpoch);
    return new CommittedSource(
        added.definition(), added.streamFirstEpochs(), added.clusterSources(), true);
  }

  /** Stops the server, gives it an agent, and stores the identity as earlier releases did. */
  private void removeTimeline() throws IOException {
    cluster.stopServer(NAME);
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 1 << 30));
    DataDirectory.writeIdentity(
        cluster.disk, cluster.getDirectory(NAME), readIdentity().withTimeline(0));
  }

  private DataDirectory.Identity readIdentity() throws IOException {
    return DataDirectory.readIdentity(cluster.disk, cluster.getDirectory(NAME)).orElseThrow();
  }

  static ClusterConfig withTimeline(ClusterConfig config, int timeline) {
    return new ClusterConfig(
        config.clusterId(),
        timeline,
        null,
        null,
        null,
        config.getControlDirectory(),
        List.of(),
        List.of(),
        config.sources(),
        config.agents(),
        null,
        /* tls= */ null);
  }
}
