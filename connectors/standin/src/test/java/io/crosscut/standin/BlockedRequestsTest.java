package io.crosscut.standin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Clock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
  @KnownBug(ids = "KB138", failure = "write behind blocked reads")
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

  /**
   * The clock of the decision server runs ten times faster, which shortens its recovery timeout.
   */
  @Test
  @KnownBug(ids = "KB130", failure = "transfer of new keys.*aborted 10 times")
  void transferWithASlowPrepareCommits() throws Exception {
    DatabaseClient observer = cluster.createClient().getDatabase();
    cluster.startServers("db-1");
    try (StandinServer _ =
        StandinServer.start(
            cluster.config, "db-0", new AcceleratedClock(cluster.clock), new SystemDisk())) {
      // The read returns when db-0 has resolved its prepare.
      cluster.disk.beforeLogSync =
          () -> observer.get(0, "debit").completeOnTimeout(Optional.empty(), 60, SECONDS).join();
      CompletableFuture<?> transfer =
          client
              .getDatabase()
              .insertAtomically(
                  List.of(new Row(0, "debit", new byte[1]), new Row(2, "credit", new byte[1])));
      Throwable failure = catchThrowable(transfer::get);
      cluster.stopServer("db-1");

      assertThat(failure).as("failure of a transfer of new keys").isNull();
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

  private record AcceleratedClock(Clock delegate) implements Clock {
    @Override
    public long getMonotonicNanos() {
      return 10 * delegate.getMonotonicNanos();
    }

    @Override
    public long getWallMicros() {
      return delegate.getWallMicros();
    }

    @Override
    public UUID getBootId() {
      return delegate.getBootId();
    }
  }
}
