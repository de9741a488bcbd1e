package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.changeSetting;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.deleteRecords;
import static io.crosscut.kafka.KafkaClients.readRecords;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.audit.ChangeCollector;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.kafka.cut.CompactedPrefixes;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class CompactedHistoryTest {
  /** The records of the keys fill two parts. */
  private static final int KEY_COUNT = 220;

  private static final String PADDING = "x".repeat(20_000);
  private static final long LIVE_BYTES = (long) KEY_COUNT * PADDING.length();

  /** Adds up the entries and the parts of a stream. */
  private static final class StreamSize extends ChangeCollector {
    long byteCount;

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) {
      byteCount += blob.size();
    }

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) {
      byteCount += value.remaining();
    }
  }

  @TempDir Path directory;
  private KafkaCluster cluster;
  private String topic;
  private TestBackup backup;

  @Test
  void copyOfTheCleanedLogReplacesItsHistory() throws Exception {
    cluster = SharedClusters.getProduction();
    topic =
        createTopic(
            cluster, 1, "cleanup.policy", "compact,delete", "min.cleanable.dirty.ratio", "0.0");
    try (TestBackup opened = new TestBackup(directory, cluster, topic)) {
      backup = opened;
      backup.seedSource();
      writeAndCompactHistory("first");
      long historyBytes = countStoredBytes();
      assertThat(historyBytes).isGreaterThan(5 * LIVE_BYTES);

      takeCutsUntil("a marker has a part", () -> getPrefixes().next() != null);
      backup.replaceAgent();
      backup.takeCut();
      assertThat(countStoredBytes()).as("bytes after a takeover").isEqualTo(historyBytes);

      takeCutsUntil("the history is freed", () -> countStoredBytes() < 2 * LIVE_BYTES);
      CompactedPrefixes first = getPrefixes();
      assertThat(first.prefixesByStream().values())
          .extracting(CompactedPrefixes.Prefix::partCount)
          .containsExactly(2);

      writeAndCompactHistory("second");
      takeCutsUntil("the first copy is freed", () -> countStoredBytes() < 2 * LIVE_BYTES);
      List<ConsumerRecord<String, String>> expected = readRecords(cluster, topic, 0);
      backup.restoreCut(null);
      assertThat(readRecords(SharedClusters.getDestination(), topic, 0))
          .extracting(CompactedHistoryTest::describeRecord)
          .isEqualTo(expected.stream().map(CompactedHistoryTest::describeRecord).toList());

      deleteRecords(cluster, topic, expected.getLast().offset() + 1);
      backup.takeCut();
      backup.takeCut();
      assertThat(countStoredBytes()).as("bytes after the retention").isZero();
    }
  }

  /** The cleaner skips the active segment, which ends only after the backup has read it. */
  private void writeAndCompactHistory(String name) throws Exception {
    try (Producer<String, String> producer = createProducer(cluster, "batch.size", "200000")) {
      for (int index = 0; index < 6 * KEY_COUNT; index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(topic, "key " + index % KEY_COUNT, name + index + PADDING));
      }
      // A copy ends after the last removed record.
      producer.send(new ProducerRecord<>(topic, "key " + (KEY_COUNT - 1), null)).get();
      backup.takeCut();
      // A record that is over segment.ms newer than the segment's first one starts the next.
      changeSetting(cluster, topic, "segment.ms", "1");
      waitUntil(
          "the cleaner has removed the overwritten records",
          () -> {
            producer.send(new ProducerRecord<>(topic, UUID.randomUUID().toString(), name)).get();
            return readRecords(cluster, topic, 0).stream()
                    .filter(record -> record.key().startsWith("key "))
                    .count()
                == KEY_COUNT;
          });
      changeSetting(cluster, topic, "segment.ms", "3600000");
      waitUntil(
          "the setting is applied",
          () -> KafkaClients.readSetting(cluster, topic, "segment.ms").equals("3600000"));
      backup.takeCut();
    }
  }

  private void takeCutsUntil(String description, Callable<Boolean> condition) {
    waitUntil(
        description,
        () -> {
          backup.advanceClock(Duration.ofMinutes(1));
          backup.storeUploads();
          backup.takeCut();
          return condition.call();
        });
  }

  private CompactedPrefixes getPrefixes() throws IOException {
    return CutCodec.decodeMarker(backup.getMarker()).compactedPrefixes();
  }

  private long countStoredBytes() throws IOException {
    List<String> topics =
        CutCodec.decodeMarker(backup.getMarker()).partitions().stream()
            .map(partition -> partition.id().topic())
            .toList();
    StreamSize size = new StreamSize();
    backup.scanStream(topics.indexOf(topic), size);
    return size.byteCount;
  }

  private static String describeRecord(ConsumerRecord<String, String> record) {
    return "%d %s %d %d"
        .formatted(
            record.offset(), record.key(), record.timestamp(), Objects.hashCode(record.value()));
  }
}
