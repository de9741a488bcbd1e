package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.CommittedSource;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Edits of a queue's streams that the topology has not committed, or has committed otherwise. */
@Timeout(120)
final class StreamEditTest {
  private static final String NAME = "queue";
  private static final String PAYOUTS = "queue/payouts/0";
  private static final String REFUNDS = "queue/refunds/0";

  @TempDir Path directory;
  private TestCluster cluster;
  private long sessionCount;

  @BeforeEach
  void startServer() throws Exception {
    cluster = new TestCluster(directory);
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 1 << 30));
    cluster.startServers(NAME);
    cluster.admitStreams(NAME, 2, 1);
    awaitPublication("queue/payments/0");
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void editThatWasNeverAppliedChangesNoFile() throws Exception {
    byte[] layout = Files.readAllBytes(cluster.getDirectory(NAME).resolve("layout"));
    byte[] routing = Files.readAllBytes(cluster.getDirectory(NAME).resolve("routing"));
    cluster.updateConfig(addStreams(REFUNDS));
    cluster.restartServer(NAME);

    assertThat(cluster.getDirectory(NAME).resolve("layout")).hasBinaryContent(layout);
    assertThat(cluster.getDirectory(NAME).resolve("routing")).hasBinaryContent(routing);
    cluster.updateConfig(addStreams());
    cluster.restartServer(NAME);
    assertThat(publishMessage(REFUNDS).failure().getCode())
        .isEqualTo(StandinException.Code.INVALID_REQUEST);
  }

  @Test
  void committedStreamHasMarkersButNoIndexBeforeItsAdmission() throws Exception {
    cluster.updateConfig(addStreams(REFUNDS));
    StandinSource source = cluster.openSource(NAME);
    source.followTopology(createCommittedSource(cluster.config));
    cluster.restartServer(NAME);

    assertThat(source.placeMarker(10, null).positions()).hasSize(3);
    assertThat(
            DirectoryLayout.read(cluster.disk, cluster.getDirectory(NAME)).orElseThrow().streams())
        .doesNotContain(REFUNDS);
  }

  @Test
  void storedStreamThatWasNeverServedIsDiscarded() throws Exception {
    cluster.stopServer(NAME);
    ClusterConfig edited = addStreams(REFUNDS);
    List<String> streams = edited.getSource(NAME).streams();
    new DirectoryLayout("queue", streams, false).write(cluster.disk, cluster.getDirectory(NAME));
    RoutingGuard.updateRouting(
        cluster.disk, cluster.getDirectory(NAME), streams, ServiceDirectories.fromConfig(edited));

    cluster.updateConfig(addStreams(PAYOUTS, REFUNDS, "queue/refunds/1"));
    cluster.startServers(NAME);

    assertStreamIndex(applyTopology(cluster.config), REFUNDS, 3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "queue/refunds/0 queue/refunds/1 queue/payouts/0",
        "queue/refunds/0 queue/refunds/1 queue/other/0",
        "queue/payouts/0 queue/refunds/0",
        "queue/payouts/0 queue/refunds/0 queue/refunds/1 queue/refunds/2"
      })
  void newStreamWaitsUntilTheConfigurationMatchesTheTopology(String staleStreams) throws Exception {
    cluster.updateConfig(addStreams(staleStreams.split(" ")));
    ClusterConfig applied = addStreams(PAYOUTS, REFUNDS, "queue/refunds/1");
    StandinSource source = applyTopology(applied);
    // A start checks for admitted streams before it accepts a request.
    cluster.restartServer(NAME);
    assertThat(publishMessage(REFUNDS).failure())
        .isNotNull()
        .hasMessageContaining("crosscut topology show");

    cluster.updateConfig(applied);

    assertStreamIndex(source, REFUNDS, 3);
  }

  @Test
  void servedStreamsInAnotherOrderDivergeUntilASnapshotMapsThem() throws Exception {
    serveWithoutAgent(REFUNDS, PAYOUTS);
    awaitPublication(REFUNDS);
    cluster.updateConfig(addStreams(PAYOUTS, REFUNDS));
    cluster.restartServer(NAME);
    StandinSource source = cluster.openSource(NAME);
    CommittedSource committed = createCommittedSource(cluster.config);
    assertThatThrownBy(() -> source.followTopology(committed))
        .isInstanceOfSatisfying(
            SourceDivergedException.class, e -> assertThat(e.getLastValidEpoch()).isEqualTo(9));

    try (SourceSnapshot snapshot = source.openSnapshot()) {
      assertThat(StateCopy.readSnapshot(snapshot).values.keySet())
          .map(key -> key.substring(0, 1))
          .containsExactly("0", "2", "3", "3");
    }
    source.followTopology(committed);
    assertStreamIndex(applyTopology(cluster.config), REFUNDS, 3);
  }

  @Test
  void damagedLayoutIsRebuiltInTheOrderOfTheStreamMapping() throws Exception {
    serveWithoutAgent(REFUNDS, "queue/audits/0", PAYOUTS);
    List<String> servedStreams = cluster.config.getSource(NAME).streams();
    cluster.updateConfig(addStreams(PAYOUTS, REFUNDS, "queue/audits/0"));
    StandinSource source = cluster.openSource(NAME);
    assertThatThrownBy(() -> source.followTopology(createCommittedSource(cluster.config)))
        .isInstanceOf(SourceDivergedException.class);
    source.openSnapshot().close();
    Path layoutFile = cluster.getDirectory(NAME).resolve("layout");
    byte[] content = Files.readAllBytes(layoutFile);
    Arrays.fill(content, 20, 36, (byte) 0);
    Files.write(layoutFile, content);

    cluster.restartServer(NAME);

    assertThat(
            DirectoryLayout.read(cluster.disk, cluster.getDirectory(NAME)).orElseThrow().streams())
        .isEqualTo(servedStreams);
  }

  @Test
  void servedStreamUnderAnotherNameIsReseededOnlyOnceTheTopologyHasIt() throws Exception {
    serveWithoutAgent(REFUNDS);
    StandinSource source = cluster.openSource(NAME);
    assertThatThrownBy(() -> source.followTopology(createCommittedSource(addStreams(PAYOUTS))))
        .isInstanceOf(SourceDivergedException.class);
    assertThatThrownBy(source::openSnapshot).hasMessageContaining("crosscut topology apply");

    cluster.updateConfig(addStreams(PAYOUTS, REFUNDS));
    assertThatThrownBy(() -> source.followTopology(createCommittedSource(cluster.config)))
        .isInstanceOf(SourceDivergedException.class);
    source.openSnapshot().close();

    assertStreamIndex(applyTopology(cluster.config), REFUNDS, 3);
    assertStreamIndex(applyTopology(cluster.config), PAYOUTS, 2);
  }

  @Test
  void servedStreamWithAnotherRoutingDivergesUntilItsRoutingIsDeleted() throws Exception {
    serveWithoutAgent(REFUNDS);
    ClusterConfig applied = addStreams(REFUNDS, "queue/refunds/1");
    assertThatThrownBy(() -> applyTopology(applied))
        .hasMessageContaining("hashes keys over 1 streams");

    cluster.stopServer(NAME);
    Files.delete(cluster.getDirectory(NAME).resolve("routing"));
    Files.delete(cluster.getDirectory(NAME).resolve("routing.copy"));
    cluster.updateConfig(applied);
    cluster.startServers(NAME);

    assertStreamIndex(applyTopology(applied), "queue/refunds/1", 3);
  }

  /** Returns the configuration with an agent, and with {@code streams} after the first two. */
  private ClusterConfig addStreams(String... streams) {
    return TestCluster.limitBacklog(
        cluster.replaceStreams(
            NAME,
            Stream.concat(Stream.of("queue/payments/0", "queue/payments/1"), Stream.of(streams))
                .toList()),
        1 << 30);
  }

  private void serveWithoutAgent(String... streams) throws Exception {
    ClusterConfig edited = addStreams(streams);
    cluster.updateConfig(
        TestCluster.replaceNodes(edited, edited.listSources(StandinConfig.class), List.of()));
    for (String stream : streams) {
      awaitPublication(stream);
    }
  }

  /** The added streams start in epoch 10. */
  private static CommittedSource createCommittedSource(ClusterConfig applied) {
    SourceTopology definition = applied.getSource(NAME).toSourceTopology();
    return new CommittedSource(
        definition,
        IntStream.range(0, definition.streams().size())
            .mapToObj(index -> index < 2 ? 1L : 10L)
            .toList(),
        List.of(definition),
        false);
  }

  /** Does what a new agent process does with the topology of {@code applied}. */
  private StandinSource applyTopology(ClusterConfig applied) throws IOException {
    StandinSource source = cluster.openSource(NAME);
    source.followTopology(createCommittedSource(applied));
    source.admitStreams(applied.getSource(NAME).streams().size(), 10);
    return source;
  }

  private void assertStreamIndex(StandinSource source, String stream, int expectedIndex)
      throws Exception {
    Marker previous = StateCopy.placeMarker(source, null);
    awaitPublication(stream);
    assertThat(
            new StateCopy()
                .applyDelta(source, previous, StateCopy.placeMarker(source, previous))
                .values
                .keySet())
        .singleElement()
        .asString()
        .startsWith(expectedIndex + "/");
  }

  private void awaitPublication(String stream) throws Exception {
    waitUntil(() -> publishMessage(stream).failure() == null);
  }

  private Reply publishMessage(String stream) throws IOException {
    try (RawClient client = new RawClient(cluster.config, NAME, ++sessionCount)) {
      return client.sendRequest(
          1,
          Operation.PUBLISH,
          stream,
          arguments -> arguments.writeKey("key").writeValue(new byte[1]));
    }
  }
}
