package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.assertFailsWith;
import static io.crosscut.standin.TestCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.RowChange;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.WriteResult;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class DatabaseTest {
  @TempDir Path directory;
  private TestCluster cluster;
  private DatabaseClient database;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory).startServers("db-0", "db-1");
    database = cluster.createClient().getDatabase();
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void putsGetsAndDeletesAcrossRestart() throws IOException {
    WriteResult first = database.put("a", encodeText("1")).join();
    database.put(2, "a/child", encodeText("2")).join();
    database
        .writeBatch(2, List.of(new RowChange("b", new byte[0]), new RowChange("a/child", null)))
        .join();
    cluster.restartServer("db-0");
    cluster.restartServer("db-1");

    assertThat(first.stream()).isEqualTo(database.getStream(database.getShard("a")));
    assertThat(database.get("a").join()).contains(encodeText("1"));
    assertThat(database.get(2, "b").join()).contains(new byte[0]);
    assertThat(database.get(2, "a/child").join()).isEmpty();
    assertThat(database.get(3, "b").join()).isEmpty();
    assertThat(database.delete("a").join().position()).isGreaterThan(first.position());
    assertThat(database.get("a").join()).isEmpty();
  }

  @Test
  void scansOneShardInPagesBoundedByCountAndSize() {
    List<String> expectedKeys = IntStream.range(10, 40).mapToObj(index -> "ké" + index).toList();
    expectedKeys.forEach(
        key ->
            database.put(0, key, new byte[key.endsWith("1") ? Limits.MAX_VALUE_BYTES : 3]).join());
    database.put(1, "ké00", new byte[1]).join();

    List<String> keys = new ArrayList<>();
    for (String startKey = ""; startKey != null; ) {
      Page<Row> page = database.scan(0, startKey, 7).join();
      assertThat(page.entries()).hasSizeBetween(1, 7);
      page.entries().forEach(row -> keys.add(row.key()));
      startKey = page.nextKey();
    }
    assertThat(keys).isEqualTo(expectedKeys);
  }

  @Test
  void refusesInputBeyondLimits() throws IOException {
    byte[] largestValue = new byte[Limits.MAX_VALUE_BYTES];
    List<Supplier<Future<?>>> calls =
        List.of(
            () -> database.put("k".repeat(Limits.MAX_KEY_BYTES + 1), new byte[0]),
            () -> database.put("k", new byte[Limits.MAX_VALUE_BYTES + 1]),
            () -> database.put(String.valueOf((char) 0xD800), new byte[0]),
            () -> database.put(4, "k", new byte[0]),
            () -> database.writeBatch(0, Collections.nCopies(5, new RowChange("k", largestValue))),
            () ->
                database.insertAtomically(
                    List.of(new Row(0, "k", new byte[0]), new Row(9, "k", new byte[0]))));
    calls.forEach(
        call -> assertThatThrownBy(call::get).isInstanceOf(IllegalArgumentException.class));

    RawClient client = cluster.connectRawClient("db-0", 1);
    assertThat(
            List.of(
                client.sendRequest(
                    1, Operation.WRITE_ROWS, "db/0", arguments -> arguments.writeBoolean(true)),
                client.sendRequest(
                    2,
                    Operation.WRITE_ROWS,
                    "db/0",
                    arguments ->
                        arguments
                            .writeBoolean(true)
                            .writeValue(new byte[] {-1, 'p'})
                            .writeBoolean(false)
                            .writeBoolean(false)),
                client.sendRequest(3, Operation.PUBLISH, "db/0", _ -> {}),
                client.sendRequest(
                    4, Operation.GET_ROW, "db/2", arguments -> arguments.writeKey("k"))))
        .allMatch(reply -> reply.failure().getCode() == Code.INVALID_REQUEST);
    assertThat(database.scan(0, "", 10).join().entries()).isEmpty();
  }

  @Test
  void refusesClientOfAnotherCluster() {
    ClusterConfig foreignConfig =
        TestCluster.createConfig(
            UUID.randomUUID(), directory, cluster.config.listSources(StandinConfig.class));
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(foreignConfig))) {
      assertFailsWith(client.getDatabase().put("k", new byte[0]), Code.INVALID_REQUEST);
    }
  }

  @Test
  void failsAfterOutageTimeoutAndRecoversAfterwards() throws IOException {
    cluster.stopServer("db-0");
    try (StandinClient client =
        new StandinClient(ServiceDirectories.fromConfig(cluster.config), Duration.ofMillis(300))) {
      assertFailsWith(client.getDatabase().put(0, "k", new byte[1]), Code.UNAVAILABLE);
      cluster.startServers("db-0");
      assertThat(client.getDatabase().get(0, "k").join()).isEmpty();
    }
  }

  @Test
  void insertsAllRowsOrNone() {
    assertThat(database.insertAtomically(createRows("a", 2, 0, 1)).join().stream())
        .isEqualTo("db/2");
    assertThat(database.scan(1, "", 9).join().entries()).extracting(Row::key).containsExactly("a");

    assertFailsWith(database.insertAtomically(createRows("a", 3, 0)), Code.CONFLICT);
    assertThat(database.get(3, "a").join()).isEmpty();
    database.insertAtomically(createRows("a", 3)).join();
    assertThat(database.get(3, "a").join()).contains(encodeText("a"));
  }

  @Test
  void readerNeverSeesHalfOfTransfer() {
    DatabaseClient reader = cluster.createClient().getDatabase();
    for (int index = 0; index < 100; index++) {
      String key = "transfer-" + index;
      CompletableFuture<WriteResult> transfer = database.insertAtomically(createRows(key, 0, 2, 3));
      while (reader.get(0, key).join().isEmpty()) {
        assertThat(transfer).isNotCompletedExceptionally();
      }
      assertThat(reader.get(2, key).join()).isPresent();
      assertThat(reader.scan(3, key, 1).join().entries()).extracting(Row::key).containsExactly(key);
    }
  }

  @Test
  void serversResolveTransactionsOfDeadDriverAfterRestart() throws Exception {
    UUID decided = UUID.randomUUID();
    UUID undecided = UUID.randomUUID();
    RawClient first = cluster.connectRawClient("db-0", 1);
    RawClient second = cluster.connectRawClient("db-1", 1);
    first.prepareRow(1, decided, 0, "decided");
    second.prepareRow(1, decided, 2, "decided");
    assertThat(first.decideCommit(2, decided, 2)).isTrue();
    first.prepareRow(3, undecided, 0, "undecided");
    second.prepareRow(2, undecided, 2, "undecided");
    cluster.restartServer("db-0");
    cluster.restartServer("db-1");

    assertFailsWith(database.put(2, "undecided", new byte[0]), Code.CONFLICT);
    CompletableFuture<Optional<byte[]>> waitingRead = database.get(2, "decided");
    assertThat(database.scan(2, "", 9).join().entries())
        .extracting(Row::key)
        .containsExactly("decided");
    assertThat(waitingRead.join()).isPresent();
    assertThat(database.scan(0, "", 9).join().entries())
        .extracting(Row::key)
        .containsExactly("decided");
    assertThat(cluster.connectRawClient("db-0", 1).decideCommit(4, undecided, 2))
        .as("late decision")
        .isFalse();
  }

  private static List<Row> createRows(String key, int... shards) {
    return IntStream.of(shards).mapToObj(shard -> new Row(shard, key, encodeText(key))).toList();
  }
}
