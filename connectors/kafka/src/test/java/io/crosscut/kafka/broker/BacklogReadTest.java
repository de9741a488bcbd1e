package io.crosscut.kafka.broker;

import static io.crosscut.kafka.KafkaClients.callBrokers;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.kafka.SharedClusters;
import io.crosscut.kafka.TestBackup;
import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class BacklogReadTest {
  private static final int PARTITION_COUNT = 8;
  private static final int DELTA_COUNT = 50;
  private static final int RECORD_BYTES = 20_000;
  private static final long BACKLOG_BYTES = (long) PARTITION_COUNT * DELTA_COUNT * RECORD_BYTES;

  /** Each delta has one record of each partition, and the cache holds a quarter of them all. */
  @Test
  void backlogThatExceedsTheCacheIsFetchedOnlyAFewTimes() throws IOException {
    KafkaCluster cluster = SharedClusters.getProduction();
    String topic = createTopic(cluster, PARTITION_COUNT);
    try (Producer<String, String> producer = createProducer(cluster)) {
      for (int index = 0; index < PARTITION_COUNT * DELTA_COUNT; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    topic, index % PARTITION_COUNT, "key", "x".repeat(RECORD_BYTES)));
      }
    }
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

  private static void readDelta(LogReader reader, ClusterLayout layout, long offset)
      throws IOException {
    // In an agent, the fetches of each closure do this.
    reader.trimCache();
    reader.readAllBatches(
        layout.listPartitions().stream()
            .map(
                partition ->
                    new LogScan(
                        partition,
                        LogPrefix.createAt(offset),
                        offset + 1,
                        LogScan.GapPolicy.FAIL,
                        (_, _) -> {}))
            .toList());
  }

  /** The client reads its sockets on the calling thread. */
  private static long countReadBytes() throws IOException {
    String counter = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
    return Long.parseLong(counter.substring("rchar: ".length()));
  }
}
