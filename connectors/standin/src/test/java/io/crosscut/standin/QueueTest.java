package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static io.crosscut.standin.TestCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.PublishResult;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.FrameReader;
import io.crosscut.standinclient.wire.Operation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
final class QueueTest {
  @TempDir Path directory;

  @Test
  void keepsOffsetsAndGroupOffsetsAcrossRestart() throws IOException {
    try (TestCluster cluster = new TestCluster(directory).startServers("queue")) {
      QueueClient queue = cluster.createClient().getQueue();
      List<CompletableFuture<PublishResult>> results =
          IntStream.range(0, 5)
              .mapToObj(index -> queue.publish(TOPIC, 1, "k" + index, encodeText("v" + index)))
              .toList();
      assertThat(results)
          .extracting(result -> result.join().offset())
          .containsExactly(0L, 1L, 2L, 3L, 4L);
      queue.commitOffset(TOPIC, 1, "billing", 3).join();
      TestCluster.assertFailsWith(
          queue.commitOffset(TOPIC, 1, "billing", 6), StandinException.Code.INVALID_REQUEST);
      cluster.restartServer("queue");

      assertThat(queue.fetchOffset(TOPIC, 1, "billing").join()).hasValue(3);
      assertThat(queue.fetchOffset(TOPIC, 0, "billing").join()).isEmpty();
      MessageBatch batch = queue.consume(TOPIC, 1, 2, 2, Duration.ZERO).join();
      assertThat(batch.messages()).extracting(QueueMessage::key).containsExactly("k2", "k3");
      assertThat(batch.messages().getLast().value()).isEqualTo(encodeText("v3"));
      assertThat(batch.endOffset()).isEqualTo(5);
      assertThat(queue.publish(TOPIC, 1, "k", new byte[0]).join().offset()).isEqualTo(5);
    }
  }

  @Test
  void longPollEndsWithMessageOrTimeout() throws IOException {
    try (TestCluster cluster = new TestCluster(directory).startServers("queue")) {
      QueueClient queue = cluster.createClient().getQueue();
      int partition = queue.getPartition(TOPIC, "k");
      CompletableFuture<MessageBatch> poll =
          queue.consume(TOPIC, partition, 0, 9, Duration.ofSeconds(20));
      assertThat(queue.consume(TOPIC, partition, 0, 9, Duration.ofMillis(100)).join().messages())
          .isEmpty();
      assertThat(poll).isNotDone();

      queue.publish(TOPIC, "k", new byte[1]).join();
      assertThat(poll).succeedsWithin(Duration.ofSeconds(10));
      assertThat(poll.join().messages()).hasSize(1);
    }
  }

  @Test
  void expiresMessagesAndNeverReusesTheirOffsets() throws Exception {
    try (TestCluster cluster = new TestCluster(directory, 0.5).startServers("queue")) {
      QueueClient queue = cluster.createClient().getQueue();
      long startNanos = System.nanoTime();
      queue.publish(TOPIC, 0, "a", new byte[1]).join();
      queue.publish(TOPIC, 0, "b", new byte[1]).join();
      TestCluster.waitUntil(
          () -> queue.consume(TOPIC, 0, 0, 9, Duration.ZERO).join().startOffset() == 2);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(Duration.ofMillis(500));
      cluster.restartServer("queue");

      assertThat(queue.consume(TOPIC, 0, 0, 9, Duration.ZERO).join())
          .isEqualTo(new MessageBatch(List.of(), 2, 2));
      assertThat(queue.publish(TOPIC, 0, "c", new byte[1]).join().offset()).isEqualTo(2);
    }
  }

  @Test
  void recognizesRetryOfSessionThatLeftTheCache() throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers("queue")) {
      assertThat(publishFirstMessage(cluster, 1)).isZero();
      try (ExecutorService threads = Executors.newFixedThreadPool(32)) {
        threads.invokeAll(
            LongStream.rangeClosed(2, 1100)
                .<Callable<Long>>mapToObj(
                    sessionId -> () -> publishFirstMessage(cluster, sessionId))
                .toList());
      }
      assertThat(publishFirstMessage(cluster, 1101)).isEqualTo(1100);

      assertThat(publishFirstMessage(cluster, 1)).isZero();
      cluster.restartServer("queue");
      assertThat(publishFirstMessage(cluster, 1101)).isEqualTo(1100);
    }
  }

  private static long publishFirstMessage(TestCluster cluster, long sessionId) throws IOException {
    try (RawClient client = new RawClient(cluster.config, "queue", sessionId)) {
      FrameReader fields =
          client
              .sendRequest(
                  1,
                  Operation.PUBLISH,
                  "queue/payments/0",
                  arguments -> arguments.writeKey("k").writeValue(new byte[1]))
              .fields();
      fields.readLong();
      return fields.readLong();
    }
  }
}
