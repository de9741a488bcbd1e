package io.crosscut.s3;

import static io.crosscut.s3.TestBucket.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.externalclient.ExternalDependency;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.s3.bucket.Retries;
import io.crosscut.servers.ServerUser;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * Seeds and cuts a bucket under load, through takeovers and server faults. A writer puts a receipt
 * and then points a shared key to it. A reader copies that pointer to a key of its own. No cut may
 * have a pointer without its receipt.
 */
class BusyBucketTest {
  private static final int HOT_KEY_COUNT = 3;
  private static final int CUT_COUNT = 40;

  @TempDir Path directory;
  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final AtomicInteger receiptCount = new AtomicInteger();

  @Test
  void cutsStayClosedThroughARestartOfTheServer() throws Exception {
    ServerUser.transferOwnership(directory);
    try (S3Server server = S3Server.startServer(directory, true)) {
      runWorkload(server);
    }
  }

  private void runWorkload(S3Server server) throws Exception {
    try (TestBucket bucket = new TestBucket(server);
        PortReservation ports = new PortReservation();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      bucket.listingIntervalS = 1;
      // The agent must pass over a node that is down.
      bucket.endpoints.addFirst("https://" + ports.allocateAddress());
      S3Client client = bucket.openTrackedClient(bucket.openTracker());
      IntStream.range(0, HOT_KEY_COUNT)
          .forEach(index -> bucket.putText(bucket.plainClient, "pointer/" + index, "none"));
      List<Future<?>> tasks = new ArrayList<>();
      TestBackup backup;
      try {
        for (int seed = 0; seed < 4; seed++) {
          Random random = new Random(seed);
          tasks.add(threads.submit(() -> runClient(bucket, client, random)));
        }
        TestBucket.waitUntil(() -> receiptCount.get() > 20);
        backup = TestBackup.seedBucket(bucket);
        assertClosed(backup);
        for (int cutIndex = 0; cutIndex < CUT_COUNT; cutIndex++) {
          if (cutIndex == CUT_COUNT / 2) {
            server.restartServer();
          } else if (cutIndex % 15 == 14) {
            backup.source.close();
            backup.source = bucket.openSource();
          }
          cutWithReader(bucket, client, backup);
          assertClosed(backup);
        }
      } finally {
        isStopped.set(true);
      }
      for (Future<?> task : tasks) {
        task.get();
      }
      backup.cutAllItems();
      assertThat(backup.getTexts()).isEqualTo(bucket.readTexts());
    }
  }

  /** Plays a database row that is in the cut, and depends on a read after the proposal. */
  private static void cutWithReader(TestBucket bucket, S3Client client, TestBackup backup)
      throws IOException {
    String receiptKey =
        Retries.retryFor(
            Duration.ofMinutes(2),
            () -> {
              var proposed = backup.proposeMarker();
              DependencyContext reader = new DependencyContext();
              String pointer;
              try (DependencyContext.Scope _ = reader.makeCurrent()) {
                pointer = readPointer(bucket, client, "pointer/0");
              } catch (SdkException e) {
                throw new IOException(e);
              }
              List<ExternalDependency> required = reader.getToken().dependencies();
              backup.saveCut(proposed, required);
              return pointer;
            });
    if (!receiptKey.equals("none")) {
      assertThat(backup.getTexts()).containsKey(receiptKey);
    }
  }

  private static void assertClosed(TestBackup backup) throws IOException {
    Map<String, String> texts = backup.getTexts();
    texts.forEach(
        (key, text) -> {
          if (key.startsWith("pointer/") && !text.equals("none")) {
            assertThat(texts.containsKey(text)).as("%s refers to %s", key, text).isTrue();
          }
        });
    assertThat(backup.missing).isEmpty();
  }

  private void runClient(TestBucket bucket, S3Client client, Random random) {
    while (!isStopped.get()) {
      DependencyContext context = new DependencyContext();
      context.addDependency(createRow(1));
      try (DependencyContext.Scope _ = context.makeCurrent()) {
        String receiptKey = "receipt/" + receiptCount.incrementAndGet();
        bucket.putText(client, receiptKey, receiptKey);
        bucket.putText(client, "pointer/" + random.nextInt(HOT_KEY_COUNT), receiptKey);
        String pointer = readPointer(bucket, client, "pointer/" + random.nextInt(HOT_KEY_COUNT));
        bucket.putText(client, "pointer/copy-" + random.nextInt(20), pointer);
        bucket.deleteKey(client, "pointer/copy-" + random.nextInt(20));
        bucket.putText(bucket.plainClient, "untracked/" + random.nextInt(20), receiptKey);
        Thread.sleep(50);
      } catch (SdkException serverIsDown) {
        Thread.onSpinWait();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static String readPointer(TestBucket bucket, S3Client client, String key) {
    return client.getObjectAsBytes(request -> request.bucket(bucket.name).key(key)).asUtf8String();
  }
}
