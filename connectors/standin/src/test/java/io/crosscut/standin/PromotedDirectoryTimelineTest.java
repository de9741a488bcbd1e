package io.crosscut.standin;

import static io.crosscut.platform.storage.DataDirectory.Identity.ANY_TIMELINE;
import static io.crosscut.standin.TestCluster.waitUntil;
import static io.crosscut.standin.TimelineGuardTest.withTimeline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.Marker;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.epoch.StoredTopologies;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.SourceProgress;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.protocol.topology.TopologyChange.DefineSources;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.store.RestoredStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The evidence by which a promoted data directory is accepted on timeline 3. */
@Timeout(120)
final class PromotedDirectoryTimelineTest {
  private static final String NAME = "db-0";
  private static final int TIMELINE = 3;
  private static final long PLACED_EPOCH = 20;

  @TempDir Path directory;
  private TestCluster cluster;
  private ClusterConfig configWithoutAgents;
  private ClusterConfig configWithAgents;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
    configWithoutAgents = withTimeline(cluster.config, TIMELINE);
    configWithAgents = withTimeline(TestCluster.limitBacklog(cluster.config, 1 << 30), TIMELINE);
    cluster.updateConfig(configWithAgents);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void directoryInItsPromotionOutputStartsWithoutAnAgentDirectory() throws Exception {
    createPromotedDirectory(ANY_TIMELINE);
    placeMarker();
    writeOutputConfig(TIMELINE);

    assertThat(isStartBlocked()).isFalse();
    assertThat(DataDirectory.hasTimeline(cluster.disk, cluster.getDirectory(NAME))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 10", "3, 2, 10", "3, 3, 50"})
  void startBlocksIfTheOutputOrTheAgentContradictsTheTimeline(
      int outputTimeline, int agentTimeline, long firstEpoch) throws Exception {
    createPromotedDirectory(ANY_TIMELINE);
    placeMarker();
    writeOutputConfig(outputTimeline);
    writeAgentTopology(agentTimeline, firstEpoch);

    assertThat(isStartBlocked()).isTrue();
  }

  /** An agent of protocol version 3 never stores {@code CONFIRMED_TIMELINE}. */
  @Test
  void journaledMarkerEndsABlockedStart() throws Exception {
    createPromotedDirectory(ANY_TIMELINE);
    Marker marker = placeMarker();
    FutureTask<StandinServer> start = startUntilReadyOrBlocked();
    assertThat(start).isNotDone();

    try (MarkerJournal journal = new MarkerJournal(cluster.disk, writeAgentTopology(TIMELINE, 1))) {
      journal.append(List.of(new MarkerEntry(PLACED_EPOCH + 1, marker, null, 0)));
    }

    waitUntil(start::isDone);
    start.get().close();
  }

  @Test
  void directoryWithoutMarkersInTheOutputOfAnotherTimelineIsRefused() throws IOException {
    createPromotedDirectory(ANY_TIMELINE);
    writeOutputConfig(2);

    assertThatThrownBy(() -> cluster.startServers(NAME))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("cannot prove that it is the output of the promotion to timeline 3");
    try (StandinSource source =
        new StandinConnector()
            .createSource(() -> configWithAgents, NAME, cluster.clock, cluster.disk)) {
      assertThat(source.isReady()).as("the log is published").isFalse();
    }
  }

  /** The epochs of a separate backup start at 1, below those of the original standbys. */
  @Test
  void directoryOfThisTimelineMayHaveMarkersOfAnotherBackup() throws IOException {
    createPromotedDirectory(TIMELINE);
    placeMarker();

    assertThatCode(() -> startPromotedSource(PLACED_EPOCH + 1)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"2, false", "1, true"})
  void movedDirectoryStartsWithoutAnAgentDirectory(int cutTimeline, boolean expectsBlock)
      throws Exception {
    createPromotedDirectory(ANY_TIMELINE);
    writeRestoredCut(cutTimeline);
    writeOutputConfig(TIMELINE);
    placeMarker();
    Files.delete(directory.resolve(ConfigFiles.FILE_NAME));

    assertThat(isStartBlocked()).isEqualTo(expectsBlock);
  }

  @Test
  @KnownBug(ids = "KB194", failure = "start of a later-added source blocks")
  void laterAddedSourceStartsWithoutAnAgentDirectory() throws Exception {
    cluster.updateConfig(withTimeline(configWithoutAgents, 1));
    var _ = cluster.startServers(NAME).openSource(NAME).placeMarker(PLACED_EPOCH, null);
    cluster.stopServer(NAME);
    cluster.updateConfig(configWithAgents);
    StandinConfig standin = cluster.config.getSource(NAME, StandinConfig.class);
    DataDirectory.writeIdentity(
        cluster.disk,
        standin.dataDirectory(),
        standin.getIdentity(cluster.config).withTimeline(ANY_TIMELINE));

    assertThat(isStartBlocked()).as("the start of a later-added source blocks").isFalse();
  }

  @Test
  void movedOutputOfAnotherPromotionIsRefused() throws IOException {
    createPromotedDirectory(ANY_TIMELINE);
    writeRestoredCut(1);

    assertThatThrownBy(() -> startPromotedSource(50))
        .hasMessageContaining("has a cut of timeline 1");
  }

  /** The promotion to timeline 4 can have the same cut. */
  @Test
  void movedOutputOfThisPromotionStartsOnlyAfterItsAdoption() throws IOException {
    createPromotedDirectory(ANY_TIMELINE);
    writeRestoredCut(TIMELINE - 1);
    assertThatThrownBy(() -> startPromotedSource(50))
        .hasMessageContaining("crosscut adopt --source db-0");

    adoptDirectory();

    assertThatCode(() -> startPromotedSource(50)).doesNotThrowAnyException();
  }

  @Test
  void directoryOfAnotherTimelineOrOfNoPromotionIsNotAdopted() throws IOException {
    assertThatThrownBy(this::adoptDirectory).hasMessageContaining("not the output of a promotion");

    createPromotedDirectory(TIMELINE - 1);

    assertThatThrownBy(this::adoptDirectory).hasMessageContaining("belongs to timeline 2");
  }

  @Test
  void directoryThatWasMovedIntoALaterOutputIsRefused() throws IOException {
    createPromotedDirectory(ANY_TIMELINE);
    writeRestoredCut(1);
    writeOutputConfig(TIMELINE);

    assertThat(catchThrowable(() -> startPromotedSource(50)))
        .as("error for the output of another promotion")
        .isNotNull();
  }

  private void adoptDirectory() throws IOException {
    TimelineGuard.adoptDirectory(
        cluster.config, cluster.config.getSource(NAME, StandinConfig.class), cluster.disk);
  }

  private void writeRestoredCut(int cutTimeline) throws IOException {
    SourceProgress progress =
        new SourceProgress(new SequenceId(NAME, cutTimeline, 1, 0), 10, 0, new long[2], 0);
    try (RestoredStore store =
            new RestoredStore(cluster.disk, cluster.getDirectory(NAME), false, false);
        SourceWriter.Batch batch = store.createBatch()) {
      batch.commitRecords(BinaryCodec.encode(progress, SourceProgress.class));
      store.syncRecords();
    }
  }

  private void createPromotedDirectory(int identityTimeline) throws IOException {
    StandinConfig standin = cluster.config.getSource(NAME, StandinConfig.class);
    DataDirectory.writeIdentity(
        cluster.disk,
        Files.createDirectories(standin.dataDirectory()),
        standin.getIdentity(cluster.config).withTimeline(identityTimeline));
    CommitLog.adoptRestoredDirectory(cluster.disk, standin.dataDirectory(), 2);
  }

  /** Leaves the server stopped, and the identity unchanged, as a build of protocol 3 does. */
  private Marker placeMarker() throws IOException {
    cluster.updateConfig(configWithoutAgents);
    Path dataDirectory = cluster.getDirectory(NAME);
    var identity = DataDirectory.readIdentity(cluster.disk, dataDirectory).orElseThrow();
    adoptDirectory();
    Marker marker = cluster.startServers(NAME).openSource(NAME).placeMarker(PLACED_EPOCH, null);
    cluster.stopServer(NAME);
    DataDirectory.writeIdentity(cluster.disk, dataDirectory, identity);
    cluster.updateConfig(configWithAgents);
    return marker;
  }

  private void writeOutputConfig(int timeline) throws IOException {
    ConfigFiles.write(
        cluster.disk,
        directory.resolve(ConfigFiles.FILE_NAME),
        withTimeline(configWithoutAgents, timeline));
  }

  /** Returns the agent's data directory. */
  private Path writeAgentTopology(int timeline, long firstEpoch) throws IOException {
    Path agentDirectory =
        Files.createDirectories(configWithAgents.findAgentOf(NAME).orElseThrow().dataDirectory());
    StoredTopologies.writeTopology(
        cluster.disk,
        agentDirectory,
        Topology.fromConfig(withTimeline(configWithAgents, 1))
            .applyChange(DefineSources.fromConfig(configWithAgents), timeline, firstEpoch));
    return agentDirectory;
  }

  private void startPromotedSource(long firstEpoch) throws IOException {
    CommittedSource added = TestCluster.createCommittedSource(cluster.config, NAME, 2, firstEpoch);
    cluster
        .startServers(NAME)
        .openSource(NAME)
        .followTopology(
            new CommittedSource(
                added.definition(), added.streamFirstEpochs(), added.clusterSources(), true));
  }

  /** Starts and closes the server, and returns whether the start needed a confirmation. */
  private boolean isStartBlocked() throws Exception {
    FutureTask<StandinServer> start = startUntilReadyOrBlocked();
    boolean isBlocked = !start.isDone();
    if (isBlocked) {
      cluster.openSource(NAME).confirmHistory();
    }
    start.get().close();
    return isBlocked;
  }

  /** Detects a blocked start by its stack trace, because a timeout would depend on the load. */
  private FutureTask<StandinServer> startUntilReadyOrBlocked() throws Exception {
    FutureTask<StandinServer> start =
        new FutureTask<>(
            () -> StandinServer.start(configWithAgents, NAME, cluster.clock, cluster.disk));
    Thread thread = Thread.ofPlatform().daemon().start(start);
    waitUntil(
        () ->
            start.isDone()
                || Stream.of(thread.getStackTrace())
                    .map(StackTraceElement::getMethodName)
                    .toList()
                    .containsAll(List.of("awaitEvidence", "sleepFor")));
    return start;
  }
}
