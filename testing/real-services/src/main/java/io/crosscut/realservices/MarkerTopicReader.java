package io.crosscut.realservices;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.s3.S3Config;
import io.crosscut.s3.log.MarkerNode;
import io.crosscut.s3client.BucketNames;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Keeps a copy of the bucket's marker topic, because the loss of the region destroys it. */
final class MarkerTopicReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  /** A record of the topic, and when this process received it. */
  record ObservedNode(
      MarkerNode.@Nullable Link parent, List<MarkerNode.Entry> entries, long observedNanos) {}

  private final Map<Long, ObservedNode> nodesByOffset = new HashMap<>();
  private final CompletableFuture<Map<Long, ObservedNode>> result = new CompletableFuture<>();
  private volatile boolean isFinishing;

  MarkerTopicReader(S3Config config) {
    Thread.ofPlatform()
        .daemon()
        .name("marker-topic")
        .start(
            () -> {
              try {
                readTopic(config);
                result.complete(nodesByOffset);
              } catch (IOException | RuntimeException e) {
                result.completeExceptionally(e);
              }
            });
  }

  /** Reads up to the topic's present end, stops, and returns the nodes by offset. */
  Map<Long, ObservedNode> finishReading() throws IOException {
    isFinishing = true;
    try {
      return result.orTimeout(DRAIN_TIMEOUT.toMillis(), MILLISECONDS).join();
    } catch (CompletionException e) {
      throw new IOException("cannot read the bucket's marker topic: " + e.getCause(), e);
    }
  }

  @Override
  public void close() {
    result.cancel(false);
  }

  private void readTopic(S3Config config) throws IOException {
    TopicPartition partition =
        new TopicPartition(new BucketNames(config.bucket()).getMarkerTopic(), 0);
    Consumer<String, byte[]> consumer =
        new KafkaConsumer<>(
            QueueDriver.createConsumerSettings(
                QueueDriver.createClientSettings(config.journalServers()), null));
    try {
      consumer.assign(List.of(partition));
      long endOffset = Long.MAX_VALUE;
      for (long nextOffset = 0; nextOffset < endOffset && !result.isDone(); ) {
        for (ConsumerRecord<String, byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          MarkerNode node = MarkerNode.decodeNode(record.value());
          nodesByOffset.put(
              record.offset(), new ObservedNode(node.parent(), node.entries(), System.nanoTime()));
          nextOffset = record.offset() + 1;
        }
        if (isFinishing && endOffset == Long.MAX_VALUE) {
          endOffset =
              requireNonNull(consumer.endOffsets(List.of(partition), DRAIN_TIMEOUT).get(partition));
        }
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
