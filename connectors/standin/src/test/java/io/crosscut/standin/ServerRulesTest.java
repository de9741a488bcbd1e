package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceCursor;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.PublishResult;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.WriteResult;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rules 2 to 4 and the control block, through real sockets and files. */
@Timeout(60)
final class ServerRulesTest {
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
  void everyKindOfReplyCarriesOpenEpoch() throws IOException {
    cluster.startServers();
    StandinClient writer = cluster.createClient();
    writer.getDatabase().put(0, "old", new byte[1]).join();
    writer.getQueue().publish(TOPIC, 0, "old", new byte[1]).join();
    Consumer<FrameWriter> message = arguments -> arguments.writeKey("k").writeValue(new byte[1]);
    RawClient retrier = cluster.connectRawClient("queue", 1);
    assertThat(
            retrier.sendRequest(1, Operation.PUBLISH, "queue/payments/0", message).clock().epoch())
        .isEqualTo(1);
    List<Function<StandinClient, CompletableFuture<?>>> operations =
        List.of(
            client -> client.getDatabase().get(0, "old"),
            client -> client.getDatabase().get(0, "absent"),
            client -> client.getDatabase().scan(0, "", 1),
            client ->
                client
                    .getDatabase()
                    .insertAtomically(List.of(new Row(0, "old", new byte[0])))
                    .exceptionally(_ -> null),
            client -> client.getQueue().consume(TOPIC, 0, 0, 1, Duration.ZERO),
            client -> client.getQueue().fetchOffset(TOPIC, 0, "group"),
            client -> client.getObjectStore().get("absent"),
            client -> client.getObjectStore().list(0, "", 1));
    List<StandinClient> clients = new ArrayList<>();
    for (Function<StandinClient, CompletableFuture<?>> operation : operations) {
      // Connects first, because the reply to the handshake carries the clock too.
      clients.add(cluster.createClient());
      operation.apply(clients.getLast()).join();
    }
    for (String name : TestCluster.NAMES) {
      cluster.openSource(name).placeMarker(1, null);
    }

    for (int index = 0; index < operations.size(); index++) {
      operations.get(index).apply(clients.get(index)).join();
      assertThat(clients.get(index).getCausalContext().getTimestamp().epoch())
          .as("operation %d", index)
          .isEqualTo(2);
    }
    assertThat(
            retrier.sendRequest(1, Operation.PUBLISH, "queue/payments/0", message).clock().epoch())
        .isEqualTo(2);
  }

  @Test
  void tokenKeepsDependentWriteOutOfCutOnAnotherServer() throws IOException {
    cluster.startServers("db-0", "queue");
    StandinClient first = cluster.createClient();
    StandinClient second = cluster.createClient();
    PublishResult independent = second.getQueue().publish(TOPIC, 0, "k", new byte[1]).join();
    Marker databaseMarker = cluster.openSource("db-0").placeMarker(1, null);
    WriteResult cause = first.getDatabase().put(0, "k", new byte[1]).join();
    second.getCausalContext().importToken(first.getCausalContext().exportToken());
    PublishResult effect = second.getQueue().publish(TOPIC, 0, "k", new byte[1]).join();

    assertThat(cause.position()).isGreaterThan(LogPosition.fromMarker(databaseMarker).offset());
    assertThat(LogPosition.fromMarker(cluster.openSource("queue").placeMarker(1, null)).offset())
        .isBetween(independent.position(), effect.position() - 1);
  }

  @Test
  void writeIsInvisibleDuringItsSyncAndThenCarriesEpochOpenedMeanwhile() throws IOException {
    cluster.startServers("db-0");
    StandinClient writer = cluster.createClient();
    CompletableFuture<Void> syncStarted = new CompletableFuture<>();
    CompletableFuture<Void> syncAllowed = new CompletableFuture<>();
    cluster.disk.beforeLogSync =
        () -> {
          syncStarted.complete(null);
          syncAllowed.join();
        };
    CompletableFuture<WriteResult> write = writer.getDatabase().put(0, "k", new byte[1]);
    Marker marker;
    try {
      syncStarted.join();
      assertThat(cluster.createClient().getDatabase().get(0, "k").join()).isEmpty();
      marker = cluster.openSource("db-0").placeMarker(1, null);
      assertThat(write).isNotDone();
    } finally {
      syncAllowed.complete(null);
    }
    assertThat(write.join().position()).isGreaterThan(LogPosition.fromMarker(marker).offset());
    assertThat(writer.getCausalContext().getTimestamp().epoch()).isEqualTo(2);
  }

  @Test
  void sourceNoticesDeletedControlBlockAndFollowsItsReplacement() throws IOException {
    cluster.startServers("db-0");
    StandinSource source = cluster.openSource("db-0");
    Files.delete(
        cluster
            .config
            .getControlDirectory()
            .resolve(ControlBlockDirectory.getBlockName(cluster.config, "db-0", cluster.clock)));
    assertThat(source.isReady()).isFalse();
    cluster.restartServer("db-0");
    WriteResult write = cluster.createClient().getDatabase().put(0, "k", new byte[1]).join();

    assertThatThrownBy(() -> source.placeMarker(1, null))
        .hasMessageContaining("deleted or replaced");
    assertThat(source.isReady()).isTrue();
    assertThat(LogPosition.fromMarker(source.placeMarker(1, null)).offset())
        .isGreaterThanOrEqualTo(write.position());
  }

  @Test
  void sourceRefusesMarkersOfAbandonedControlDirectoryAndFollowsTheEdit() throws IOException {
    cluster.startServers("db-0");
    AtomicReference<ClusterConfig> agentConfig = new AtomicReference<>(cluster.config);
    StandinSource source = cluster.openSource(agentConfig::get, "db-0");
    cluster.stopServer("db-0");
    cluster.updateConfig(
        TestCluster.createConfig(
            cluster.config.clusterId(),
            directory.resolve("other-control"),
            cluster.config.listSources(StandinConfig.class)));
    cluster.startServers("db-0");
    WriteResult write = cluster.createClient().getDatabase().put(0, "k", new byte[1]).join();

    assertThatThrownBy(() -> source.placeMarker(1, null))
        .isInstanceOf(SourceReplacedException.class);
    assertThat(source.isReady()).isFalse();
    agentConfig.set(cluster.config);
    assertThat(source.isReady()).isTrue();
    assertThat(LogPosition.fromMarker(source.placeMarker(1, null)).offset())
        .isGreaterThanOrEqualTo(write.position());
  }

  @Test
  void sourceRefusesMarkersOfAbandonedDataDirectory() throws IOException {
    cluster.startServers("db-0");
    AtomicReference<ClusterConfig> agentConfig = new AtomicReference<>(cluster.config);
    StandinSource source = cluster.openSource(agentConfig::get, "db-0");
    cluster.stopServer("db-0");
    try (TestCluster moved = new TestCluster(directory.resolve("moved"))) {
      agentConfig.set(moved.config);
    }

    assertThatThrownBy(() -> source.placeMarker(1, null))
        .isInstanceOf(SourceReplacedException.class)
        .hasMessageContaining("data_directory");
    assertThat(source.isReady()).isFalse();
  }

  @Test
  void emptyDataDirectoryInSameBootDiverges() throws IOException {
    cluster.startServers("db-0");
    DatabaseClient database = cluster.createClient().getDatabase();
    database.put(0, "k", new byte[1]).join();
    SourceCursor cursor = cluster.openSource("db-0").openCursor(null);
    cluster.stopServer("db-0");
    Files.move(cluster.getDirectory("db-0"), directory.resolve("lost"));
    cluster.startServers("db-0");
    database.put(0, "k", new byte[2]).join();

    assertThatThrownBy(() -> cursor.readOpenEpoch(1, 1 << 20, (_, _, _, _) -> {}))
        .isInstanceOf(SourceDivergedException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "cache, db/0 db/1, service 'cache'",
    "queue, db/0 db/1, does not belong to service",
    "database, db/0 db/01, is invalid",
    "database, db/0 db/2, 'db/1'' is missing'",
    "database, db/0 db/1 db/2 db/3 db/4, name further ones from db/added/4",
    "database, db/1 db/0 db/2 db/3, in this order"
  })
  void refusesInvalidConfiguration(String service, String streams, String expectedMessage)
      throws IOException {
    cluster.startServers("db-0").stopServers();
    StandinConfig standin =
        new StandinConfig(
            "db-0",
            service,
            cluster.config.getSource("db-0", StandinConfig.class).address(),
            cluster.getDirectory("db-0"),
            List.of(streams.split(" ")),
            null);
    ClusterConfig config =
        TestCluster.createConfig(
            cluster.config.clusterId(), cluster.config.getControlDirectory(), List.of(standin));

    assertThatThrownBy(() -> StandinServer.start(config, "db-0", cluster.clock, cluster.disk))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
    cluster.startServers("db-0");
  }
}
