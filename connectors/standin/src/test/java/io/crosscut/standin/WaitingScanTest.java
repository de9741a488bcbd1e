package io.crosscut.standin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.wire.FrameWriter;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The decision shard's server is down, so only {@link #driver} resolves a transfer. */
@Timeout(120)
final class WaitingScanTest {
  /** Who commits a transfer, which decides whether the request has a lock timestamp. */
  enum Committer {
    DRIVER,
    RECOVERING_SERVER,
    DRIVER_OF_RELEASE_2
  }

  @TempDir Path directory;
  private TestCluster cluster;
  private DatabaseClient database;
  private RawClient driver;
  private long sequence;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory).startServers("db-1");
    database = cluster.createClient().getDatabase();
    driver = cluster.connectRawClient("db-1", 1);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void scanReturnsNoWriteWithoutTheTransferThatItDependsOn(Committer committer) throws IOException {
    UUID earlierId = UUID.randomUUID();
    UUID laterId = UUID.randomUUID();
    driver.prepareRow(++sequence, earlierId, 2, "earlier");
    CompletableFuture<Page<Row>> scan = startScan("", 9);
    driver.prepareRow(++sequence, laterId, 3, "debit");
    driver.prepareRow(++sequence, laterId, 2, "credit");
    HybridTimestamp lockTimestamp = readServerClock();
    commitPrepare(laterId, 3, committer, lockTimestamp);
    database.put(2, "receipt", database.get(3, "debit").join().orElseThrow()).join();

    resolvePrepare(earlierId, 2, true);
    // A correct scan may wait for the later transfer too.
    scan.thenApply(_ -> true).completeOnTimeout(false, 1, SECONDS).join();
    commitPrepare(laterId, 2, committer, lockTimestamp);

    assertThat(scan.join().entries().stream().map(Row::key).toList())
        .as("keys of a scan that has waited")
        .isIn(List.of("earlier"), List.of("credit", "earlier", "receipt"));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "99, 1", "99, 600000"})
  void pageHasTheCommittedRowsOfLaterTransfersInOrder(int maxCount, int valueBytes)
      throws IOException {
    // String order puts the last two keys the other way round.
    List<String> keys =
        List.of("b", "c", "d", "e", "f", "g", "h", "i", "j", "\uFF21", "\uD83D\uDE00");
    byte[] value = new byte[valueBytes];
    value[0] = 1;
    database.put(2, "c", value).join();
    database.put(2, keys.get(9), value).join();
    UUID earlierId = prepareRows(value, "earlier");
    CompletableFuture<Page<Row>> scan = startScan("b", maxCount);
    UUID abortedId = prepareRows(value, "bb");
    List<UUID> committedIds =
        List.of(
            prepareRows(value, keys.getLast(), "a", "d", "f", "h"),
            prepareRows(value, "b", "e", "g", "i", "j"));

    resolvePrepare(earlierId, 2, false);
    assertThat(scan).failsWithin(Duration.ofMillis(300));
    resolvePrepare(abortedId, 2, false);
    for (UUID id : committedIds) {
      resolvePrepare(id, 2, true);
    }

    int rowCount = valueBytes > 1 ? 2 : Math.min(maxCount, keys.size());
    assertThat(scan.join().entries())
        .allMatch(row -> Arrays.equals(row.value(), value))
        .extracting(Row::key)
        .isEqualTo(keys.subList(0, rowCount));
    assertThat(scan.join().nextKey()).isEqualTo(rowCount < keys.size() ? keys.get(rowCount) : null);
  }

  @Test
  void scanEndsAlthoughItsShardAlwaysHasAPrepare() throws IOException {
    UUID id = prepareRows(new byte[1], "key-0");
    CompletableFuture<Page<Row>> scan = startScan("", 99_999);

    for (int index = 1; !scan.isDone(); index++) {
      UUID nextId = prepareRows(new byte[1], "key-" + index);
      resolvePrepare(id, 2, true);
      id = nextId;
    }

    assertThat(scan.join().entries()).extracting(Row::key).contains("key-0");
  }

  @Test
  void scanWithASnapshotSurvivesARestart() throws IOException {
    UUID earlierId = prepareRows(new byte[1], "earlier");
    CompletableFuture<Page<Row>> scan = startScan("", 9);
    UUID laterId = prepareRows(new byte[1], "later");
    resolvePrepare(earlierId, 2, true);
    assertThat(scan).failsWithin(Duration.ofMillis(300));

    cluster.restartServer("db-1");
    driver = cluster.connectRawClient("db-1", 2);
    resolvePrepare(laterId, 2, true);

    assertThat(scan.join().entries()).extracting(Row::key).containsExactly("earlier", "later");
  }

  @Test
  void scanOfTheDecisionShardReturnsNoTransferWithoutAnEarlierWrite() throws IOException {
    assertScanOrdersWriteBeforeTransfer(2, Committer.DRIVER_OF_RELEASE_2);
  }

  @ParameterizedTest
  @EnumSource(names = {"DRIVER", "RECOVERING_SERVER"})
  void scanOfAnotherShardReturnsNoTransferWithoutAnEarlierWrite(Committer committer)
      throws IOException {
    assertScanOrdersWriteBeforeTransfer(0, committer);
  }

  /** The transfer's last prepare waits for the server of shard 0. */
  @Test
  void scanReturnsNoTransferOfTheClientLibraryWithoutAnEarlierWrite() throws Exception {
    UUID earlierId = prepareRows(new byte[1], "earlier");
    CompletableFuture<Page<Row>> scan = startScan("", 9);
    database.get(3, "absent").join();
    CompletableFuture<?> transfer =
        database.insertAtomically(
            List.of(
                new Row(3, "first", new byte[1]),
                new Row(2, "later", new byte[1]),
                new Row(0, "last", new byte[1])));
    TestCluster.waitUntil(
        () -> database.delete(2, "later").handle((_, conflict) -> conflict != null).join());
    resolvePrepare(earlierId, 2, true);
    // The scan takes its snapshot meanwhile.
    assertThat(scan).failsWithin(Duration.ofMillis(300));

    database.put(2, "write", new byte[1]).join();
    cluster.startServers("db-0");

    transfer.join();
    assertHasNoTransferWithoutTheWrite(scan.join());
  }

  /** A delete after the write can let the transfer prepare its last shard. */
  private void assertScanOrdersWriteBeforeTransfer(int decisionShard, Committer committer)
      throws IOException {
    UUID earlierId = prepareRows(new byte[1], "earlier");
    CompletableFuture<Page<Row>> scan = startScan("", 9);
    UUID laterId = prepareRows(decisionShard, new byte[1], "later");
    resolvePrepare(earlierId, 2, true);
    // The scan takes its snapshot meanwhile.
    scan.thenApply(_ -> true).completeOnTimeout(false, 2, SECONDS).join();

    database.put(2, "write", new byte[1]).join();
    commitPrepare(laterId, 2, committer, readServerClock());

    assertHasNoTransferWithoutTheWrite(scan.join());
  }

  private static void assertHasNoTransferWithoutTheWrite(Page<Row> page) {
    assertThat(page.entries().stream().map(Row::key).toList())
        .as("keys of a scan during a write and a later decision")
        .isIn(
            List.of("earlier"), List.of("earlier", "write"), List.of("earlier", "later", "write"));
  }

  private UUID prepareRows(byte[] value, String... keys) throws IOException {
    return prepareRows(0, value, keys);
  }

  private UUID prepareRows(int decisionShard, byte[] value, String... keys) throws IOException {
    UUID id = UUID.randomUUID();
    Reply reply =
        driver.sendRequest(
            ++sequence,
            Operation.PREPARE,
            database.getStream(2),
            arguments ->
                arguments
                    .writeUuid(id)
                    .writeInt(decisionShard)
                    .writeList(List.of(keys), key -> arguments.writeKey(key).writeValue(value)));
    assertThat(reply.failure()).isNull();
    return id;
  }

  /** Returns once the server has received the scan of shard 2. */
  private CompletableFuture<Page<Row>> startScan(String startKey, int maxCount) {
    CompletableFuture<Page<Row>> scan = database.scan(2, startKey, maxCount);
    database.get(2, "absent").join();
    return scan;
  }

  private HybridTimestamp readServerClock() throws IOException {
    return driver
        .sendRequest(
            ++sequence, Operation.GET_ROW, "db/2", arguments -> arguments.writeKey("absent"))
        .clock();
  }

  private void commitPrepare(UUID id, int shard, Committer committer, HybridTimestamp lockTimestamp)
      throws IOException {
    sendResolution(
        shard,
        arguments -> {
          arguments.writeUuid(id).writeBoolean(true);
          switch (committer) {
            case DRIVER -> arguments.writeBoolean(true).writeTimestamp(lockTimestamp);
            case RECOVERING_SERVER -> arguments.writeBoolean(false);
            case DRIVER_OF_RELEASE_2 -> {}
          }
        });
  }

  private void resolvePrepare(UUID id, int shard, boolean isCommitted) throws IOException {
    sendResolution(shard, arguments -> arguments.writeUuid(id).writeBoolean(isCommitted));
  }

  private void sendResolution(int shard, Consumer<FrameWriter> argumentWriter) throws IOException {
    Reply reply =
        driver.sendRequest(
            ++sequence, Operation.RESOLVE, database.getStream(shard), argumentWriter);
    assertThat(reply.failure()).isNull();
  }
}
