package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.changeSetting;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.readRecords;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static io.crosscut.kafka.restore.CutContents.listValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every seeding of this topic takes longer than its {@code delete.retention.ms}. */
class CompactedSeedingTest {
  private static final String DELETED_VALUE = "balance of a closed account";

  /** Two of these exceed one fetch. */
  private static final String LARGE_VALUE = "x".repeat(700_000);

  @TempDir Path directory;
  private KafkaCluster cluster;
  private String topic;
  private TestBackup backup;
  private Producer<String, String> producer;

  @BeforeEach
  void createCompactedTopic() throws IOException {
    cluster = SharedClusters.getProduction();
    topic =
        createTopic(
            cluster,
            1,
            "cleanup.policy",
            "compact",
            "delete.retention.ms",
            "0",
            "min.cleanable.dirty.ratio",
            "0.0",
            "min.compaction.lag.ms",
            "3600000",
            "segment.ms",
            "1");
    backup = new TestBackup(directory, cluster, topic);
    producer = createProducer(cluster);
  }

  @AfterEach
  void closeClients() {
    producer.close();
    backup.close();
  }

  @Test
  void topicIsSeededBeforeAndAfterACompaction() throws Exception {
    sendRecord("first", "1");
    sendRecord("closed", DELETED_VALUE);
    sendRecord("second", "2");
    backup.seedSource();
    assertThat(listValues(backup, topic)).containsExactly("1", DELETED_VALUE, "2");

    sendRecord("closed", null);
    compactTombstone();
    backup.seedSource();

    assertThat(listValues(backup, topic)).startsWith("1", "2").doesNotContain(DELETED_VALUE);
  }

  @Test
  void seedingThatHasARecordAndMissesItsTombstoneFails() throws Exception {
    try (SourceSnapshot snapshot = compactDuringSnapshot()) {
      assertThatThrownBy(() -> backup.readSnapshot(snapshot))
          .hasMessageContaining("delete.retention.ms of 0");
    }
  }

  @Test
  @KnownBug(ids = "KB1311", failure = "was compacted during its seeding")
  void seedingThatTheCleanerOvertakesEnds() throws Exception {
    try (SourceSnapshot snapshot = compactDuringSnapshot()) {
      assertThatCode(() -> backup.readSnapshot(snapshot)).doesNotThrowAnyException();
    }
  }

  /** Returns a snapshot that has read a record, whose tombstone the cleaner has since removed. */
  private SourceSnapshot compactDuringSnapshot() throws Exception {
    sendRecord("closed", DELETED_VALUE);
    sendRecord("first", LARGE_VALUE);
    sendRecord("second", LARGE_VALUE);
    sendRecord("closed", null);
    sendRecord("third", "3");
    SourceSnapshot snapshot = backup.callSource(backup.getSource()::openSnapshot);
    AtomicBoolean hasRecord = new AtomicBoolean();
    while (!hasRecord.get()) {
      assertThat(
              snapshot.readRecords(
                  1,
                  (_, bytes, offset, length) ->
                      hasRecord.set(
                          new String(bytes, offset, length, StandardCharsets.ISO_8859_1)
                              .contains(DELETED_VALUE))))
          .isFalse();
    }
    compactTombstone();
    return snapshot;
  }

  private void sendRecord(String key, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, key, value)).get();
  }

  /** Each new record has its own key, so later passes of the cleaner remove nothing. */
  private void compactTombstone() throws Exception {
    changeSetting(cluster, topic, "min.compaction.lag.ms", "0");
    waitUntil(
        "the cleaner has removed the tombstone",
        () -> {
          sendRecord(UUID.randomUUID().toString(), "new segment");
          return readRecords(cluster, topic, 0).stream()
              .noneMatch(record -> record.key().equals("closed"));
        });
  }
}
