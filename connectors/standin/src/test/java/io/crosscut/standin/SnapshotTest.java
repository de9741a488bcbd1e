package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standin.log.PublishedLog;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots and trimming on RocksDB. */
@Timeout(120)
final class SnapshotTest {
  private static final long BACKLOG_LIMIT_BYTES = 8_000_000;
  private static final int BLOB_BYTES = 2_100_000;

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(1);
  private TestCluster cluster;
  private StandinClient client;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory, 0.3);
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, BACKLOG_LIMIT_BYTES));
    client = cluster.createClient();
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void snapshotsUnderLoadEqualTheLogAndOutliveCompaction() throws Exception {
    // The unflushed log of a slow machine must not exceed the limit. Segments stay small.
    StandinSource source = startSource("queue");
    cluster.updateConfig(TestCluster.limitBacklog(cluster.config, 1L << 30));
    assertThat(source.needsSnapshot()).isFalse();
    StateCopy expected = new StateCopy();
    Map<SourceSnapshot, Map<String, Object>> expectedValues = new HashMap<>();
    Marker marker = null;
    Set<String> seenFiles = new HashSet<>();
    while (expectedValues.size() < 5 || listTableFiles().containsAll(seenFiles)) {
      CompletableFuture<?> writes =
          sendWrites(
              index ->
                  client.getQueue().publish(TestCluster.TOPIC, index % 2, "key", createValue()));
      client.getQueue().commitOffset(TestCluster.TOPIC, 1, "group-" + random.nextInt(9), 0).join();
      List<String> files = listTableFiles();
      SourceSnapshot snapshot = source.openSnapshot();
      if (LogPosition.fromMarker(snapshot.getMarker(1)).offset()
          > PublishedLog.getPosition(marker)) {
        expected.applyDelta(source, marker, snapshot.getMarker(1));
        expectedValues.put(snapshot, Map.copyOf(expected.values));
        seenFiles.addAll(files);
        marker = snapshot.getMarker(1);
        source.retainFrom(marker);
      } else {
        snapshot.close();
      }
      writes.join();
    }

    assertThat(source.needsSnapshot()).isTrue();
    assertThat(expected.values).containsKeys("0/1", "1/1");
    for (Map.Entry<SourceSnapshot, Map<String, Object>> entry : expectedValues.entrySet()) {
      SourceSnapshot snapshot = entry.getKey();
      assertThat(StateCopy.readSnapshot(snapshot).values).isEqualTo(entry.getValue());
      assertThat(snapshot.getEstimatedBytes()).isGreaterThan(1000L * entry.getValue().size());
    }
    // A running trimmer probes the pins of its last listing, which recreates their lock files.
    cluster.stopServer("queue");
    for (SourceSnapshot snapshot : expectedValues.keySet()) {
      snapshot.close();
    }
    assertThat(listNames("queue", "snapshots")).isEmpty();
  }

  @Test
  void reopenedSnapshotHasItsOriginalStateAfterLaterWrites() throws Exception {
    StandinSource source = startSource("db-0");
    sendWrites(index -> client.getDatabase().put(0, "key-" + index, createValue())).join();
    cluster.restartServer("db-0");
    try (SourceSnapshot original = source.openSnapshot()) {
      original.persistSnapshot(7, 2);
      assertThat(source.reopenSnapshot(7)).as("a snapshot that is in use").isNull();
      // For other processes, deleting the lock file has the effect of the holder's exit.
      Files.delete(
          cluster
              .getDirectory("db-0")
              .resolve("snapshots")
              .resolve(listNames("db-0", "snapshots").getLast()));
      sendWrites(index -> client.getDatabase().put(0, "key-" + index, createValue())).join();
      cluster.restartServer("db-0");

      try (SourceSnapshot reopened = cluster.openSource("db-0").reopenSnapshot(7)) {
        assertThat(reopened.getMarker(1)).isEqualTo(original.getMarker(1));
        assertThat(StateCopy.readSnapshot(reopened).values)
            .hasSize(100)
            .isEqualTo(StateCopy.readSnapshot(original).values);
      }
      assertThat(listNames("db-0", "snapshots")).allMatch(name -> name.endsWith(".lock"));
    }
  }

  @Test
  void snapshotNeedsNoRunningServiceAndIsExactAfterKills() throws Exception {
    StandinSource source = startSource("queue");
    cluster.stopServer("queue");
    Path configFile = directory.resolve("crosscut.toml");
    ConfigFiles.write(
        cluster.disk,
        configFile,
        TestCluster.replaceNodes(
            cluster.config, cluster.config.listSources(StandinConfig.class), List.of()));
    for (int round = 0; round < 2; round++) {
      long startPosition = readSnapshotPosition(source);
      Process server = ServerProcess.startProcess(configFile, "queue");
      try {
        while (readSnapshotPosition(source) < startPosition + BACKLOG_LIMIT_BYTES) {
          sendWrites(_ -> client.getQueue().publish(TestCluster.TOPIC, 0, "key", createValue()))
              .join();
        }
      } finally {
        server.destroyForcibly().waitFor();
      }
      StateCopy copy = copyState(source);
      // A clean stop flushes the whole log into the state. The seal prevents further expiry.
      source.setSealed(true);
      Marker marker = StateCopy.placeMarker(source, null);
      cluster.startServers("queue").stopServer("queue");
      source.setSealed(false);
      try (SourceSnapshot snapshot = source.openSnapshot()) {
        assertThat(StateCopy.readSnapshot(snapshot).values)
            .isEqualTo(copy.applyDelta(source, marker, snapshot.getMarker(1)).values);
      }
    }
  }

  @Test
  void obsoleteBlobsAreDeletedOnceReleasedAndUnpinned() throws Exception {
    StandinSource source = startSource("objects");
    ObjectStoreClient objects = client.getObjectStore();
    for (String key : List.of("deleted", "inlined", "overwritten", "unchanged")) {
      uploadBlob(key, 1000).join();
    }
    cluster.restartServer("objects");
    try (SourceSnapshot snapshot = source.openSnapshot()) {
      objects.delete("deleted").join();
      CompletableFuture.allOf(objects.put("inlined", new byte[1]), objects.delete("inlined"))
          .join();
      for (int index = 0; index < 2; index++) {
        uploadBlob("overwritten", BLOB_BYTES).join();
      }
      cluster.restartServer("objects");
      Marker marker = StateCopy.placeMarker(source, snapshot.getMarker(1));
      assertThat(listNames("objects", "blobs")).hasSize(6);
      source.retainFrom(marker);
      waitUntil(() -> listNames("objects", "blobs").size() == 5);

      StateCopy copy = StateCopy.readSnapshot(snapshot);
      assertThat(copy.referencedBlobIds).hasSize(4);
      copy.assertBlobsReadable(source);
    }
    waitUntil(() -> listNames("objects", "blobs").size() == 2);
    assertThat(objects.get("overwritten").join().orElseThrow()).hasSize(BLOB_BYTES);
    assertThat(objects.get("unchanged").join().orElseThrow()).hasSize(1000);
  }

  @Test
  void obsoleteBlobsCountTowardsTheLimitAndNoWriteWaitsForTheirDeletion() throws Exception {
    StandinSource source = startSource("objects");
    SourceCursor cursor = source.openCursor(null);
    CompletableFuture<Void> deletionStarted = new CompletableFuture<>();
    CompletableFuture<Void> deletionAllowed = new CompletableFuture<>();
    cluster.disk.beforeBlobDeletion =
        () -> {
          deletionStarted.complete(null);
          deletionAllowed.join();
        };
    try {
      while (!deletionStarted.isDone()) {
        uploadBlob("key", BLOB_BYTES).get(30, SECONDS);
      }
      uploadBlob("key", BLOB_BYTES).get(30, SECONDS);
    } finally {
      deletionAllowed.complete(null);
    }
    assertThatThrownBy(() -> cursor.readOpenEpoch(1, 1, new StateCopy()))
        .isInstanceOf(SourceTrimmedException.class);
    source.retainFrom(StateCopy.placeMarker(source, null));
    cluster.restartServer("objects");
    waitUntil(() -> listNames("objects", "blobs").size() == 1);
  }

  @Test
  void diskLevelsOffAndNoDeletedSegmentStaysOpen() throws Exception {
    Map<String, IntFunction<CompletableFuture<?>>> writers =
        Map.of(
            "queue",
                index ->
                    client.getQueue().publish(TestCluster.TOPIC, index % 2, "key", createValue()),
            // Each flush has a few keys that are never overwritten.
            "db-0",
                index ->
                    client
                        .getDatabase()
                        .put(0, "key-" + (index == 0 ? random.nextLong() : index), createValue()));
    for (Map.Entry<String, IntFunction<CompletableFuture<?>>> writer : writers.entrySet()) {
      StandinSource source = startSource(writer.getKey());
      cluster
          .getServer(writer.getKey())
          .updateConfig(TestCluster.limitBacklog(cluster.config, 1L << 30));
      Path dataDirectory = cluster.getDirectory(writer.getKey());
      Marker marker = null;
      Set<String> earlyFiles = new HashSet<>();
      // Ends only if every segment, table and value file of the first flushes gets deleted.
      while (earlyFiles.isEmpty()
          || !Collections.disjoint(earlyFiles, listDataFiles(writer.getKey()))) {
        sendWrites(writer.getValue()).join();
        Thread.sleep(20);
        Marker previous = marker;
        marker = StateCopy.placeMarker(source, previous);
        new StateCopy().applyDelta(source, previous, marker);
        source.retainFrom(marker);
        if (earlyFiles.isEmpty() && source.needsSnapshot()) {
          earlyFiles.addAll(listDataFiles(writer.getKey()));
        }
      }
      assertThat(earlyFiles).anyMatch(name -> name.endsWith(".blob"));
      cluster.stopServer(writer.getKey());
      source.verifyMarker(marker);
      assertThat(listOpenFiles())
          .filteredOn(path -> path.startsWith(dataDirectory.toString()))
          .isNotEmpty()
          .noneMatch(path -> path.endsWith("(deleted)"));
    }
  }

  @Test
  void snapshotAcceptsTheHistoryOfAWipedServiceOnceItHasRestarted() throws Exception {
    StandinSource source = startSource("db-0");
    client.getDatabase().put(0, "lost", new byte[1000]).join();
    Marker lostMarker = source.placeMarker(1, null);
    SourceCursor lostCursor = source.openCursor(null);
    cluster.stopServer("db-0");
    Files.move(cluster.getDirectory("db-0"), directory.resolve("lost"));
    assertThatThrownBy(source::openSnapshot).isInstanceOf(SourceDivergedException.class);
    cluster.startServers("db-0");
    assertThatThrownBy(() -> source.placeMarker(2, null))
        .isInstanceOf(SourceDivergedException.class);
    source.admitStreams(2, 5);
    assertThat(source.getHighestEpoch()).isEqualTo(5);

    assertThat(copyState(source).values).isEmpty();
    source.confirmHistory();
    client.getDatabase().put(1, "kept", new byte[1]).join();
    assertThat(copyState(source).values).containsOnlyKeys("1/0/kept");
    cluster.restartServer("db-0");
    assertThat(StateCopy.placeMarker(source, null).positions()).hasSize(2);
    assertThatThrownBy(() -> source.verifyMarker(lostMarker))
        .isInstanceOf(SourceDivergedException.class);
    assertThatThrownBy(() -> lostCursor.readOpenEpoch(9, 1, new StateCopy()))
        .isInstanceOf(SourceDivergedException.class);
  }

  /** Returns a snapshot plus the committed records after it. */
  static StateCopy copyState(StandinSource source) throws IOException {
    try (SourceSnapshot snapshot = source.openSnapshot()) {
      Marker base = snapshot.getMarker(source.getHighestEpoch());
      StateCopy copy =
          StateCopy.readSnapshot(snapshot)
              .applyDelta(source, base, StateCopy.placeMarker(source, base));
      copy.assertBlobsReadable(source);
      return copy;
    }
  }

  private static long readSnapshotPosition(StandinSource source) throws IOException {
    try (SourceSnapshot snapshot = source.openSnapshot()) {
      return LogPosition.fromMarker(snapshot.getMarker(1)).offset();
    } catch (SourceTrimmedException trimmedByServerWithoutAgent) {
      return 0;
    }
  }

  private StandinSource startSource(String name) throws IOException {
    StandinSource source = cluster.startServers(name).openSource(name);
    source.followTopology(TestCluster.createCommittedSource(cluster.config, name, 2, 1));
    source.admitStreams(2, 1);
    source.confirmHistory();
    cluster.restartServer(name);
    return source;
  }

  private CompletableFuture<?> uploadBlob(String key, int size) {
    return client.getObjectStore().upload(key, () -> new ByteArrayInputStream(new byte[size]));
  }

  /**
   * Returns incompressible bytes, on either side of the size from which RocksDB uses value files.
   */
  private byte[] createValue() {
    byte[] value = new byte[random.nextInt(1000, 8000)];
    random.nextBytes(value);
    return value;
  }

  private static CompletableFuture<?> sendWrites(IntFunction<CompletableFuture<?>> writer) {
    return CompletableFuture.allOf(
        IntStream.range(0, 100).mapToObj(writer).toArray(CompletableFuture<?>[]::new));
  }

  private List<String> listTableFiles() throws IOException {
    return listNames("queue", "state").stream().filter(name -> name.endsWith(".sst")).toList();
  }

  private List<String> listDataFiles(String name) throws IOException {
    return Stream.concat(listNames(name, "state").stream(), listNames(name, "log").stream())
        .filter(file -> file.matches("\\d+\\.(sst|blob)|\\d{19}\\.log"))
        .toList();
  }

  private List<String> listNames(String name, String subdirectory) throws IOException {
    return cluster.disk.listNames(cluster.getDirectory(name).resolve(subdirectory));
  }

  private List<String> listOpenFiles() throws IOException {
    Path descriptors = Path.of("/proc/self/fd");
    List<String> paths = new ArrayList<>();
    for (String name : cluster.disk.listNames(descriptors)) {
      try {
        paths.add(Files.readSymbolicLink(descriptors.resolve(name)).toString());
      } catch (NoSuchFileException closedSinceListing) {
        // The listing's own descriptor is one of these.
      }
    }
    return paths;
  }
}
