package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
  @KnownBug(ids = "KB136", failure = "restart after the overwrite.*cannot read the state store")
  void serverRestartsAfterADamagedObjectIsOverwritten() throws Exception {
    try (StandinClient client = cluster.startServers("objects").createClient()) {
      client.getObjectStore().put(0, "receipt", TestCluster.createRandomBytes(20_000)).get();
    }
    cluster.stopServer("objects");
    try (Stream<Path> files = Files.list(cluster.getDirectory("objects").resolve("state"))) {
      flipBit(
          files.filter(file -> file.toString().endsWith(".blob")).findFirst().orElseThrow(),
          10_000);
    }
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
  }

  @Test
  @KnownBug(ids = "KB137", failure = "start at the named position.*after the end of its log")
  void serverStartsAtTheDiscardPositionThatItNames() throws Exception {
    Path dataDirectory = writeRowAndStopServer();
    // A flush between two checkpoints stores applied entries that follow its checkpoint.
    try (StateStore store = StateStore.open(dataDirectory, false)) {
      store.getWriter().putCheckpoint(Checkpoint.START);
      store.getWriter().flushStore();
    }
    flipBit(CommitLog.getLogDirectory(dataDirectory).resolve("0000000000000000000.log"), 20);
    assertThatThrownBy(() -> startAndStopServer(null))
        .hasMessageContaining("--discard-log-from 0'");

    assertThat(catchThrowable(() -> startAndStopServer(0L)))
        .as("failure of the start at the named position")
        .isNull();
  }

  @Test
  @KnownBug(ids = "KB27", failure = "refusal of another cluster_id")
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
  @KnownBug(ids = "KB27", failure = "refusal of reordered streams")
  void damagedLayoutDoesNotAdmitReorderedStreams() throws Exception {
    fillWithZeros(writeRowAndStopServer().resolve("layout"));
    cluster.config = cluster.replaceStreams("db-0", List.of("db/1", "db/0"));

    assertThat(catchThrowable(() -> startAndStopServer(null)))
        .as("refusal of reordered streams")
        .isNotNull();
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

  private static void flipBit(Path file, int offsetFromEnd) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length - offsetFromEnd] ^= 1;
    Files.write(file, content);
  }

  private static void fillWithZeros(Path file) throws IOException {
    Files.write(file, new byte[Math.toIntExact(Files.size(file))]);
  }
}
