package io.crosscut.standin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Page;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The decision shard's server is down, so only {@link #driver} resolves a transfer. */
@Timeout(120)
final class WaitingScanTest {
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

  @Test
  void scanReturnsNoWriteWithoutTheTransferThatItDependsOn() throws IOException {
    UUID earlierId = UUID.randomUUID();
    UUID laterId = UUID.randomUUID();
    driver.prepareRow(++sequence, earlierId, 2, "earlier");
    CompletableFuture<Page<Row>> scan = startScan("", 9);
    driver.prepareRow(++sequence, laterId, 3, "debit");
    driver.prepareRow(++sequence, laterId, 2, "credit");
    resolvePrepare(laterId, 3, true);
    database.put(2, "receipt", database.get(3, "debit").join().orElseThrow()).join();

    resolvePrepare(earlierId, 2, true);
    // A correct scan may wait for the later transfer too.
    scan.thenApply(_ -> true).completeOnTimeout(false, 1, SECONDS).join();
    resolvePrepare(laterId, 2, true);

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
    assertScanOrdersWriteBeforeTransfer(2);
  }

  @Test
  @KnownBug(ids = "KB302", failure = "keys of a scan during a write and a later decision")
  void scanOfAnotherShardReturnsNoTransferWithoutAnEarlierWrite() throws IOException {
    assertScanOrdersWriteBeforeTransfer(0);
  }

  /** A delete after the write can let the transfer prepare its last shard. */
  private void assertScanOrdersWriteBeforeTransfer(int decisionShard) throws IOException {
    UUID earlierId = prepareRows(new byte[1], "earlier");
    CompletableFuture<Page<Row>> scan = startScan("", 9);
    UUID laterId = prepareRows(decisionShard, new byte[1], "later");
    resolvePrepare(earlierId, 2, true);
    // The scan takes its snapshot meanwhile.
    scan.thenApply(_ -> true).completeOnTimeout(false, 2, SECONDS).join();

    database.put(2, "write", new byte[1]).join();
    resolvePrepare(laterId, 2, true);

    assertThat(scan.join().entries().stream().map(Row::key).toList())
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

  private void resolvePrepare(UUID id, int shard, boolean isCommitted) throws IOException {
    Reply reply =
        driver.sendRequest(
            ++sequence,
            Operation.RESOLVE,
            database.getStream(shard),
            arguments -> arguments.writeUuid(id).writeBoolean(isCommitted));
    assertThat(reply.failure()).isNull();
  }
}
