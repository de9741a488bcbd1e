package io.crosscut.standin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.StandinException.Code;
import io.crosscut.standinclient.WriteResult;
import io.crosscut.standinclient.wire.Operation;
import io.crosscut.standinclient.wire.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One request waits for a long time, while its server works. */
@Timeout(180)
final class BlockedRequestsTest {
  /** Far below {@code Limits.MAX_PENDING_REQUESTS}. */
  private static final int READ_COUNT = 17_000;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  @TempDir Path directory;
  private final CompletableFuture<Integer> contentEnd = new CompletableFuture<>();
  private TestCluster cluster;
  private StandinClient client;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new TestCluster(directory);
    client = cluster.createClient();
  }

  @AfterEach
  void stopCluster() throws IOException {
    contentEnd.complete(-1);
    cluster.close();
  }

  @Test
  void readsOfAnInDoubtRowDoNotBlockOtherWrites() throws Exception {
    cluster.startServers("db-1");
    DatabaseClient database = client.getDatabase();
    database.put(2, "other", new byte[1]).get();
    cluster.connectRawClient("db-1", 1).prepareRow(1, UUID.randomUUID(), 2, "locked");
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int index = 0; index < READ_COUNT; index++) {
      reads.add(database.get(2, "locked"));
    }

    assertThat(database.put(2, "other", new byte[1]))
        .as("write behind blocked reads, of which there are %d", reads.size())
        .succeedsWithin(TIMEOUT);
  }

  /** Each commit of the second server takes longer than the first one waits for a driver. */
  @Test
  void transferWithASlowPrepareCommits() throws Exception {
    cluster.startServers("db-1");
    try (StandinServer _ =
        StandinServer.start(cluster.config, "db-0", cluster.clock, new SystemDisk())) {
      cluster.disk.beforeLogSync =
          () -> new CompletableFuture<>().completeOnTimeout(null, 4, SECONDS).join();

      CompletableFuture<?> transfer =
          client
              .getDatabase()
              .insertAtomically(
                  List.of(new Row(0, "debit", new byte[1]), new Row(2, "credit", new byte[1])));
      Throwable failure = catchThrowable(transfer::get);

      cluster.disk.beforeLogSync = () -> {};
      assertThat(failure).as("failure of a transfer of new keys").isNull();
      assertThat(client.getDatabase().get(0, "debit").get()).isPresent();
      assertThat(client.getDatabase().get(2, "credit").get()).isPresent();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leaseEndsWhenItsDriverIsSilentOrDisconnected(boolean disconnects) throws Exception {
    cluster.startServers("db-0");
    RawClient driver = prepareWithLease();
    if (disconnects) {
      driver.close();
    }

    assertThat(client.getDatabase().get(0, "key").get()).isEmpty();
  }

  @Test
  void leaseEndsWhenItsDriverReadsNoReplies() throws Exception {
    cluster.startServers("db-0");
    client.getDatabase().put(0, "large", new byte[1 << 20]).get();
    RawClient driver = prepareWithLease();
    // The pauses let the backlog of replies stop the reception of the later requests.
    for (int sequence = 2; sequence < 100; sequence++) {
      driver.writeRequest(sequence, Operation.GET_ROW, "db/0", fields -> fields.writeKey("large"));
      Thread.sleep(10);
    }

    assertThat(client.getDatabase().get(0, "key").get()).isEmpty();
  }

  private RawClient prepareWithLease() throws IOException {
    RawClient driver = cluster.connectRawClient("db-0", 1);
    Reply reply =
        driver.sendRequest(
            1,
            Operation.PREPARE,
            "db/0",
            arguments ->
                arguments
                    .writeUuid(UUID.randomUUID())
                    .writeInt(0)
                    .writeList(
                        List.of("key"), key -> arguments.writeKey(key).writeValue(new byte[1]))
                    .writeInt(Integer.MAX_VALUE));
    assertThat(reply.failure()).isNull();
    return driver;
  }

  @Test
  void transferAboveTheMemoryForPreparesCommits() throws Exception {
    cluster.config =
        cluster.replaceStreams(
            "db-1", IntStream.range(2, 42).mapToObj(shard -> "db/" + shard).toList());
    DatabaseClient database = cluster.startServers("db-1").createClient().getDatabase();
    byte[] value = new byte[900_000];
    value[1] = 1;

    database
        .insertAtomically(
            IntStream.range(0, 160)
                .mapToObj(index -> new Row(2 + index / 4, "key-" + index, value))
                .toList())
        .get();

    assertThat(database.get(41, "key-159").get()).contains(value);
  }

  @Test
  void transfersBeyondTheWindowFailOnlyOnTheirOwnServers() throws Exception {
    cluster.startServers("db-0");
    try (StandinClient writer = createClient(Duration.ofSeconds(5))) {
      DatabaseClient database = writer.getDatabase();
      List<CompletableFuture<WriteResult>> blocked =
          IntStream.range(0, 100_000)
              .mapToObj(
                  index ->
                      database.insertAtomically(List.of(new Row(2, "key-" + index, new byte[1]))))
              .toList();

      database.insertAtomically(List.of(new Row(0, "key", new byte[1]))).get();

      TestCluster.assertFailsWith(blocked.getLast(), Code.UNAVAILABLE);
    }
  }

  @Test
  void readOfAnInDoubtRowFailsAtItsDeadline() throws Exception {
    cluster.startServers("db-1");
    cluster.connectRawClient("db-1", 1).prepareRow(1, UUID.randomUUID(), 2, "locked");
    try (StandinClient reader = createClient(Duration.ofSeconds(5))) {
      for (CompletableFuture<?> read :
          List.of(reader.getDatabase().get(2, "locked"), reader.getDatabase().scan(2, "", 1))) {
        TestCluster.assertFailsWith(read, Code.UNAVAILABLE);
        assertThat(catchThrowable(read::get)).hasMessageContaining("unfinished transfer");
      }
    }
  }

  @Test
  void longPollOutlastsTheOutageTimeout() throws Exception {
    cluster.startServers("queue");
    try (StandinClient consumer = createClient(Duration.ofSeconds(3))) {
      assertThat(
              consumer
                  .getQueue()
                  .consume(TestCluster.TOPIC, 0, 0, 1, Duration.ofSeconds(8))
                  .get()
                  .messages())
          .isEmpty();
    }
  }

  @Test
  void writeToAServerWhoseDiskHangsFailsAfterTheOutageTimeout() throws Exception {
    cluster.startServers("db-0");
    try (StandinClient writer = createClient(Duration.ofSeconds(5))) {
      writer.getDatabase().put(0, "key", new byte[1]).get();
      cluster.disk.beforeLogSync = contentEnd::join;

      TestCluster.assertFailsWith(
          writer.getDatabase().put(0, "key", new byte[1]), Code.UNAVAILABLE);
    }
  }

  @Test
  void closeFailsAnUploadWhoseContentBlocks() throws Exception {
    cluster.startServers("objects");
    CompletableFuture<?> upload = startBlockedUpload();

    client.close();

    assertThat(upload.handle((_, failure) -> String.valueOf(failure)))
        .as("blocked upload of a closed client")
        .succeedsWithin(TIMEOUT)
        .asString()
        .contains("closed");
  }

  @Test
  void cancellationDeletesAnUploadWhoseContentBlocks() throws Exception {
    cluster.startServers("objects");
    CompletableFuture<?> upload = startBlockedUpload();
    Path uploadDirectory = cluster.getDirectory("objects").resolve("uploads");
    assertThat(uploadDirectory).isNotEmptyDirectory();

    upload.cancel(true);

    TestCluster.waitUntil(() -> cluster.disk.listNames(uploadDirectory).isEmpty());
  }

  @Test
  void cancelledUploadsWhoseContentBlocksDelayNoLaterUpload() throws Exception {
    cluster.startServers("objects");
    for (int index = 0; index < 64; index++) {
      startBlockedUpload().cancel(true);
    }

    assertThat(client.getObjectStore().upload("later", InputStream::nullInputStream))
        .succeedsWithin(Duration.ofMinutes(1));
    contentEnd.complete(-1);
    assertThat(client.getObjectStore().get("key").get()).isEmpty();
  }

  private CompletableFuture<?> startBlockedUpload() throws Exception {
    CountDownLatch readStart = new CountDownLatch(1);
    CompletableFuture<?> upload =
        client
            .getObjectStore()
            .upload(
                "key",
                () ->
                    new InputStream() {
                      @Override
                      public int read() {
                        readStart.countDown();
                        return contentEnd.join();
                      }

                      @Override
                      public int read(byte[] buffer, int offset, int length) {
                        return read();
                      }
                    });
    readStart.await();
    return upload;
  }

  private StandinClient createClient(Duration outageTimeout) {
    return new StandinClient(ServiceDirectories.fromConfig(cluster.config), outageTimeout);
  }
}
