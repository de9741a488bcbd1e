package io.crosscut.kafka.restore;

import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.readGroupOffset;
import static io.crosscut.kafka.KafkaClients.readRecords;
import static io.crosscut.kafka.KafkaClients.readSetting;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.kafka.KafkaClients;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.SharedClusters;
import io.crosscut.kafka.TestBackup;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.kafka.cut.TopicDefaults;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.CompressionType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores what production has accepted into a destination with other defaults. */
@Timeout(600)
class RestoredContentTest {
  @TempDir Path directory;
  private KafkaCluster production;
  private KafkaCluster destination;
  private String topic;
  private TestBackup backup;

  @BeforeEach
  void createSource() throws IOException {
    production = SharedClusters.getProduction();
    destination = SharedClusters.getDestination();
    topic = createTopic(production, 1);
    backup = new TestBackup(directory, production, topic);
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @Test
  void topicKeepsTheSettingsThatItInheritsFromItsBroker() throws Exception {
    backup.seedSource();

    assertThat(backup.restoreCut(null)).isEmpty();

    waitUntilSettingsApply();
    assertThat(readSetting(destination, topic, "retention.ms"))
        .isEqualTo(Long.toString(Duration.ofDays(30).toMillis()));
    for (String key : TopicDefaults.VALUES.keySet()) {
      assertThat(readSetting(destination, topic, key))
          .as(key)
          .isEqualTo(readSetting(production, topic, key));
    }
  }

  @Test
  void cutOfAnEarlierReleaseWithoutARetentionLosesNoRecord() {
    CutState state = CutState.createEmpty("cluster");
    state.topics().put(topic, new CutState.Topic(UUID.randomUUID(), 1, new TreeMap<>()));

    RestoredTopic planned =
        RestoredTopic.planTopic(
            state,
            topic,
            new KafkaConfig.RestoreOptions(null, null, Map.of()),
            1,
            Duration.ofHours(2));

    assertThat(planned.settings()).containsEntry("retention.ms", "-1");
    assertThat(planned.warnings()).singleElement().asString().contains("retention.ms -1");
  }

  /** The cut has 5 MB of history, of which production's cleaner would leave two records. */
  @Test
  void retentionBytesDeletesNoLiveKeyOfACompactedTopic() throws Exception {
    try (Producer<String, String> producer = createProducer(production);
        Producer<String, String> compressing =
            createProducer(production, "compression.type", "gzip")) {
      // Its own batch and its age give this record its own segment, at the destination only.
      long timestampMs = System.currentTimeMillis() - Duration.ofDays(8).toMillis();
      compressing.send(new ProducerRecord<>(topic, 0, timestampMs, "old", "live")).get();
      for (int index = 0; index < 50; index++) {
        sendValues(producer, topic, "x".repeat(100_000));
      }
    }
    backup.seedSource();
    KafkaClients.changeSetting(production, topic, "cleanup.policy", "compact,delete");
    KafkaClients.changeSetting(production, topic, "retention.bytes", "1500000");
    backup.replaceAgent();
    backup.takeCut();

    List<String> warnings = backup.restoreCut(null);

    waitUntilSettingsApply();
    waitUntilCleanerHasRun();
    assertThat(readValues(destination, topic)).hasSize(51).startsWith("0=live");
    assertThat(warnings).singleElement().asString().contains("retention.bytes of topic " + topic);
    assertThat(backup.loadInto(TestBackup.createConfig(destination, null), backup))
        .as("the warnings of a repeated command")
        .isEqualTo(warnings);
  }

  @Test
  void groupOffsetOutsideTheLogIsNamed() throws Exception {
    commitOffset(production, topic, topic, 7);
    backup.seedSource();

    assertThat(backup.restoreCut(null))
        .singleElement()
        .asString()
        .endsWith("group '%1$s' in %1$s-0 from 7 to 0".formatted(topic));
  }

  @Test
  void loweredMinimumOfInSyncReplicasIsNamed() {
    CutState state = CutState.createEmpty("cluster");
    Map<String, String> settings = Map.of("min.insync.replicas", "2", "retention.ms", "-1");
    state.topics().put(topic, new CutState.Topic(UUID.randomUUID(), 3, new TreeMap<>(settings)));

    RestoredTopic planned =
        RestoredTopic.planTopic(
            state, topic, new KafkaConfig.RestoreOptions(null, 1, Map.of()), 3, Duration.ZERO);

    assertThat(planned.settings()).containsEntry("min.insync.replicas", "1");
    assertThat(planned.warnings()).singleElement().asString().contains("lowered from 2 to its 1");
  }

  @Test
  void groupThatHasResetItselfGetsNoOffset() throws Exception {
    commitOffset(production, topic, topic, 0);
    // The constructor refuses the offset, which librdkafka sends.
    OffsetAndMetadata reset =
        new OffsetAndMetadata(0) {
          @Override
          public long offset() {
            return -1;
          }
        };
    try (Admin admin = production.createAdmin()) {
      admin
          .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), reset))
          .all()
          .get();
    }
    assertThat(readGroupOffset(production, topic, topic)).isNull();
    backup.seedSource();

    backup.restoreCut(null);

    assertThat(readGroupOffset(destination, topic, topic)).isNull();
  }

  @Test
  void groupWithTheEmptyIdKeepsItsOffset() throws Exception {
    try (Producer<String, String> producer = createProducer(production)) {
      sendValues(producer, topic, "first", "second");
    }
    commitOffset(production, "", topic, 1);
    backup.seedSource();

    backup.restoreCut(null);

    assertThat(readGroupOffset(destination, "", topic).offset()).isEqualTo(1);
  }

  @Test
  void recordsKeepTimestampsBefore1970() throws Exception {
    List<Long> timestampsMs = List.of(-86_400_000L, -1L, System.currentTimeMillis(), -2L);
    try (PartitionAppender appender = openProductionLog()) {
      for (CompressionType compression : CompressionType.values()) {
        BatchBuilder batch = new BatchBuilder(compression);
        for (long timestampMs : timestampsMs) {
          batch.addEmptyRecord(timestampMs);
        }
        appender.appendBatch(batch.buildBatch(), timestampsMs.size());
      }
    }
    backup.seedSource();

    backup.restoreCut(null);

    assertThat(readTimestamps(destination))
        .hasSize(timestampsMs.size() * CompressionType.values().length)
        .startsWith(timestampsMs.toArray(Long[]::new))
        .isEqualTo(readTimestamps(production));
  }

  @Test
  void headerNameThatIsNotUtf8KeepsItsBytes() throws Exception {
    // A null key and value, and one header with a name in Latin-1 and a null value.
    byte[] content = {1, 1, 2, 8, 'c', 'a', 'f', (byte) 0xe9, 1};
    try (PartitionAppender appender = openProductionLog()) {
      BatchBuilder batch = new BatchBuilder(CompressionType.NONE);
      batch.addRecord(System.currentTimeMillis(), ByteBuffer.wrap(content));
      appender.appendBatch(batch.buildBatch(), 1);
    }
    backup.seedSource();

    backup.restoreCut(null);

    // The official consumer would decode the name.
    Path segment = destination.getDataDirectory(0).resolve(topic + "-0/00000000000000000000.log");
    assertThat(Files.readAllBytes(segment)).endsWith(content);
  }

  /** Writes what the official producer refuses. */
  private PartitionAppender openProductionLog() throws Exception {
    try (Admin admin = production.createAdmin()) {
      Uuid topicId =
          admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).topicId();
      return new PartitionAppender(
          TestBackup.createConfig(production, null), new PartitionId(topic, 0), topicId);
    }
  }

  private List<Long> readTimestamps(KafkaCluster cluster) {
    return readRecords(cluster, topic, 0).stream().map(ConsumerRecord::timestamp).toList();
  }

  private void waitUntilSettingsApply() {
    waitUntil(
        "the settings are applied",
        () -> !readSetting(destination, topic, "retention.ms").equals("-1"));
  }

  /** Each pass applies the retention of all compacted topics, so two have a whole one between. */
  private void waitUntilCleanerHasRun() throws Exception {
    for (int passIndex = 0; passIndex < 2; passIndex++) {
      String probe =
          createTopic(destination, 1, "cleanup.policy", "compact,delete", "retention.ms", "1");
      try (Producer<String, String> producer = createProducer(destination)) {
        sendValues(producer, probe, "expired");
      }
      try (Admin admin = destination.createAdmin()) {
        TopicPartition partition = new TopicPartition(probe, 0);
        waitUntil(
            "the cleaner has deleted a record",
            () ->
                admin
                        .listOffsets(Map.of(partition, OffsetSpec.earliest()))
                        .partitionResult(partition)
                        .get()
                        .offset()
                    > 0);
      }
    }
  }
}
