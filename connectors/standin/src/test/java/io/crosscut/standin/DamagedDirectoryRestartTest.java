package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.platform.UsageException;
import io.crosscut.platform.storage.RecordLog;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException.Code;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server restarts on a data directory with damaged files. */
@Timeout(180)
final class DamagedDirectoryRestartTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void serverRestartsAfterADamagedObjectIsOverwritten() throws Exception {
    try (StandinClient client = cluster.startServers("objects").createClient()) {
      client.getObjectStore().put(0, "receipt", TestCluster.createRandomBytes(20_000)).get();
    }
    cluster.stopServer("objects");
    flipBit(findStateFile("objects", ".blob"), 10_000);
    StandinServer server = cluster.startServers("objects").getServer("objects");
    try (StandinClient client = cluster.createClient()) {
      CompletableFuture.anyOf(
              client.getObjectStore().put(0, "receipt", new byte[1]).handle((_, _) -> true),
              CompletableFuture.supplyAsync(server::awaitFailure, Thread::startVirtualThread))
          .get();
    }
    cluster.stopServer("objects");

    assertThat(catchThrowable(() -> cluster.startServers("objects")))
        .as("failure of the restart after the overwrite")
        .isNull();
    assertThat(cluster.createClient().getObjectStore().get(0, "receipt").get().orElseThrow())
        .hasSize(1);
  }

  @Test
  void transferOfADamagedRowFailsAlone() throws Exception {
    DatabaseClient database = cluster.startServers("db-0").createClient().getDatabase();
    database.put(0, "damaged", TestCluster.createRandomBytes(20_000)).get();
    cluster.stopServer("db-0");
    flipBit(findStateFile("db-0", ".blob"), 10_000);
    cluster.startServers("db-0");
    database = cluster.createClient().getDatabase();

    TestCluster.assertFailsWith(
        database.insertAtomically(List.of(new Row(0, "damaged", new byte[1]))),
        Code.STORAGE_FAILURE);
    database.insertAtomically(List.of(new Row(0, "other", new byte[1]))).get();
  }

  @Test
  void queueStartsWithADamagedLastMessage() throws Exception {
    cluster
        .startServers("queue")
        .createClient()
        .getQueue()
        .publish(TestCluster.TOPIC, 0, "key", TestCluster.createRandomBytes(20_000))
        .get();
    cluster.stopServer("queue");
    flipBit(findStateFile("queue", ".blob"), 10_000);

    assertThat(catchThrowable(() -> cluster.startServers("queue")))
        .as("failure of the restart with a damaged last message")
        .isNull();
    QueueClient queue = cluster.createClient().getQueue();
    TestCluster.assertFailsWith(
        queue.publish(TestCluster.TOPIC, 0, "key", new byte[1]), Code.STORAGE_FAILURE);
    queue.publish(TestCluster.TOPIC, 1, "key", new byte[1]).get();

    cluster.stopServer("queue");
    flipBit(findStateFile("queue", ".blob"), 10_000);
    queue = cluster.startServers("queue").createClient().getQueue();
    assertThat(queue.publish(TestCluster.TOPIC, 0, "key", new byte[1]).get().offset()).isOne();
  }

  @Test
  void serverSkipsDamagedEntriesThatItsStateHas() throws Exception {
    Path dataDirectory = writeRowAndStopServer();
    resetCheckpoint(dataDirectory);
    flipBit(getSegment(dataDirectory), 20);

    DatabaseClient database = cluster.startServers("db-0").createClient().getDatabase();
    database.put(0, "later", new byte[1]).get();
    cluster.restartServer("db-0");

    assertThat(database.scan(0, "", 9).get().entries())
        .extracting(Row::key)
        .containsExactly("key", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverStartsAtTheDiscardPositionThatItNames(boolean isTruncated) throws Exception {
    Path dataDirectory = writeRowAndStopServer();
    resetCheckpoint(dataDirectory);
    long appliedPosition;
    try (StateStore store = StateStore.open(dataDirectory, false)) {
      appliedPosition = store.readAppliedCheckpoint().position();
    }
    try (RecordLog log =
        new RecordLog(
            cluster.disk, CommitLog.getLogDirectory(dataDirectory), 1 << 20, 0, _ -> {})) {
      log.append(new byte[100]);
      log.sync();
    }
    Path segment = getSegment(dataDirectory);
    byte[] content =
        Arrays.copyOf(Files.readAllBytes(segment), isTruncated ? 30 : (int) Files.size(segment));
    Arrays.fill(content, 20, content.length, (byte) 0);
    Files.write(segment, content);

    for (Long wrongPosition : new Long[] {null, 0L}) {
      assertThatThrownBy(() -> startAndStopServer(wrongPosition))
          .hasMessageContaining("--discard-log-from " + appliedPosition + "'");
      assertThat(segment).hasBinaryContent(content);
    }
    startAndStopServer(appliedPosition);

    assertThat(cluster.startServers("db-0").createClient().getDatabase().get(0, "key").get())
        .isPresent();
  }

  @Test
  void damagedIdentityDoesNotAdmitAnotherCluster() throws Exception {
    Path dataDirectory = writeRowAndStopServer();
    fillWithZeros(dataDirectory.resolve("identity"));
    fillWithZeros(dataDirectory.resolve("identity.copy"));
    cluster.config =
        TestCluster.createConfig(
            UUID.randomUUID(),
            cluster.config.getControlDirectory(),
            cluster.config.listSources(StandinConfig.class));

    assertThat(catchThrowable(() -> startAndStopServer(null)))
        .as("refusal of another cluster_id")
        .isNotNull();
  }

  @Test
  void damagedLayoutDoesNotAdmitReorderedStreams() throws Exception {
    fillWithZeros(writeRowAndStopServer().resolve("layout"));
    cluster.config = cluster.replaceStreams("db-0", List.of("db/1", "db/0"));

    assertThat(catchThrowable(() -> startAndStopServer(null)))
        .as("refusal of reordered streams")
        .isNotNull();
  }

  /** A flush between two checkpoints stores applied entries that follow its checkpoint. */
  static void resetCheckpoint(Path dataDirectory) throws IOException {
    try (StateStore store = StateStore.open(dataDirectory, false)) {
      store.getWriter().putCheckpoint(Checkpoint.START);
      store.getWriter().flushStore();
    }
  }

  static Path getSegment(Path dataDirectory) {
    return CommitLog.getLogDirectory(dataDirectory).resolve("0000000000000000000.log");
  }

  private Path findStateFile(String name, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(cluster.getDirectory(name).resolve("state"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "layout", "routing"})
  void fileWithoutAnIntactCopyIsRewrittenOnlyAfterAConfirmation(String fileName) throws Exception {
    Path dataDirectory = writeRowAndStopServer();
    fillWithZeros(dataDirectory.resolve(fileName));
    fillWithZeros(dataDirectory.resolve(fileName + ".copy"));
    Path confirmation = dataDirectory.resolve(fileName + ".rewrite");
    assertThat(catchThrowable(() -> startAndStopServer(null)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("create the empty file " + confirmation);

    Files.createFile(confirmation);
    startAndStopServer(null);

    assertThat(confirmation).doesNotExist();
    try (StandinClient client = cluster.startServers("db-0").createClient()) {
      assertThat(client.getDatabase().get(0, "key").get()).isPresent();
    }
  }

  private Path writeRowAndStopServer() throws Exception {
    try (StandinClient client = cluster.startServers("db-0").createClient()) {
      client.getDatabase().put(0, "key", new byte[100]).get();
    }
    cluster.stopServer("db-0");
    return cluster.getDirectory("db-0");
  }

  private void startAndStopServer(Long acceptedPosition) throws IOException {
    DamagedLogStart.startServer(
            cluster.config,
            "db-0",
            cluster.clock,
            cluster.disk,
            new MappedControlBlockDirectory(cluster.config.getControlDirectory()),
            acceptedPosition)
        .close();
  }

  static void flipBit(Path file, int offsetFromEnd) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length - offsetFromEnd] ^= 1;
    Files.write(file, content);
  }

  private static void fillWithZeros(Path file) throws IOException {
    Files.write(file, new byte[Math.toIntExact(Files.size(file))]);
  }
}
