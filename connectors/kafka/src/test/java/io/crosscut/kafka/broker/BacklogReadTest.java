package io.crosscut.kafka.broker;

import static io.crosscut.kafka.KafkaClients.callBrokers;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.kafka.SharedClusters;
import io.crosscut.kafka.TestBackup;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogReadTest {
  private static final int PARTITION_COUNT = 8;
  private static final int DELTA_COUNT = 50;
  private static final int RECORD_BYTES = 20_000;
  private static final long BACKLOG_BYTES = (long) PARTITION_COUNT * DELTA_COUNT * RECORD_BYTES;

  /** Each delta has one record of each partition, and the cache holds a quarter of them all. */
  @Test
  void backlogThatExceedsTheCacheIsFetchedOnlyAFewTimes() throws IOException {
    KafkaCluster cluster = SharedClusters.getProduction();
    String topic = createBacklog(cluster, PARTITION_COUNT, DELTA_COUNT, RECORD_BYTES);
    try (ClusterClient client = new ClusterClient(TestBackup.createConfig(cluster, null))) {
      ClusterLayout layout = callBrokers(() -> client.refreshLayout(List.of(topic)));
      LogReader reader = new LogReader(client, BACKLOG_BYTES / 4);
      // The first delta loads classes, and shows the sizes of the records.
      readDelta(reader, layout, 0);
      long startBytes = countReadBytes();

      for (int offset = 1; offset < DELTA_COUNT; offset++) {
        readDelta(reader, layout, offset);
      }

      assertThat(countReadBytes() - startBytes).isBetween(BACKLOG_BYTES / 2, 2 * BACKLOG_BYTES);
    }
  }

  /** The closures read a backlog for its tokens, long before the link takes it. */
  @Test
  void backlogThatTheClosuresHaveReadIsNotFetchedAgain(@TempDir Path directory) throws IOException {
    KafkaCluster cluster = SharedClusters.getProduction();
    String topic = createBacklog(cluster, PARTITION_COUNT, DELTA_COUNT, RECORD_BYTES);
    AtomicLong shippedBytes = new AtomicLong();
    try (ClusterClient client = new ClusterClient(TestBackup.createConfig(cluster, null));
        LogReader reader =
            new LogReader(
                client,
                BACKLOG_BYTES / 16,
                new BatchSpool(new SystemDisk(), directory.resolve("scratch")))) {
      ClusterLayout layout = callBrokers(() -> client.refreshLayout(List.of(topic)));
      for (int offset = 0; offset < DELTA_COUNT; offset++) {
        readDelta(reader, layout, offset);
      }
      // Reads of the spool count as the thread's, so a closed connection proves their source.
      client.close();

      for (int offset = 0; offset < DELTA_COUNT; offset++) {
        shippedBytes.addAndGet(readDelta(reader, layout, offset));
      }

      assertThat(shippedBytes).hasValueBetween(BACKLOG_BYTES, BACKLOG_BYTES * 101 / 100);
    }
  }

  /** A limit of 1 MiB would return each batch with most of the next one. */
  @Test
  void largeBatchesAreFetchedWithoutPartsOfTheNext() throws IOException {
    int batchCount = 12;
    int recordBytes = 550_000;
    KafkaCluster cluster = SharedClusters.getProduction();
    String topic = createBacklog(cluster, 1, batchCount, recordBytes);
    try (ClusterClient client = new ClusterClient(TestBackup.createConfig(cluster, null))) {
      ClusterLayout layout = callBrokers(() -> client.refreshLayout(List.of(topic)));
      LogReader reader = new LogReader(client, 64 << 20);
      readDelta(reader, layout, 0);
      long startBytes = countReadBytes();
      long batchBytes = 0;

      for (int offset = 1; offset < batchCount; offset++) {
        batchBytes += readDelta(reader, layout, offset);
      }

      assertThat(countReadBytes() - startBytes).isBetween(batchBytes, batchBytes * 6 / 5);
    }
  }

  /** Returns a topic whose batches have one record each. */
  private static String createBacklog(
      KafkaCluster cluster, int partitionCount, int batchCount, int recordBytes)
      throws IOException {
    String topic = createTopic(cluster, partitionCount);
    try (Producer<String, String> producer = createProducer(cluster)) {
      for (int index = 0; index < partitionCount * batchCount; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    topic, index % partitionCount, "key", "x".repeat(recordBytes)));
      }
    }
    return topic;
  }

  /** Returns the bytes of the batches at {@code offset}. */
  private static long readDelta(LogReader reader, ClusterLayout layout, long offset)
      throws IOException {
    // In an agent, the fetches of each closure do this.
    reader.trimCache();
    AtomicLong byteCount = new AtomicLong();
    reader.readAllBatches(
        layout.listPartitions().stream()
            .map(
                partition ->
                    new LogScan(
                        partition,
                        LogPrefix.createAt(offset),
                        offset + 1,
                        LogScan.GapPolicy.FAIL,
                        (batch, _) -> byteCount.addAndGet(batch.bytes().remaining())))
            .toList());
    return byteCount.get();
  }

  /** The client reads its sockets on the calling thread. */
  private static long countReadBytes() throws IOException {
    String counter = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
    return Long.parseLong(counter.substring("rchar: ".length()));
  }
}
