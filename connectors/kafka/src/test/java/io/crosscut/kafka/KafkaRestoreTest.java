package io.crosscut.kafka;

import static io.crosscut.kafka.KafkaClients.changeSetting;
import static io.crosscut.kafka.KafkaClients.commitOffset;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createSettings;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.createTransactionalProducer;
import static io.crosscut.kafka.KafkaClients.deleteRecords;
import static io.crosscut.kafka.KafkaClients.readGroupOffset;
import static io.crosscut.kafka.KafkaClients.readRecords;
import static io.crosscut.kafka.KafkaClients.readSetting;
import static io.crosscut.kafka.KafkaClients.readValues;
import static io.crosscut.kafka.KafkaClients.sendValues;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.external.ServerInspection;
import io.crosscut.connector.restore.StagedSource;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafka.source.KafkaSource;
import io.crosscut.kafkaclient.KafkaDependencies;
import io.crosscut.platform.UsageException;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class KafkaRestoreTest {
  private static final KafkaConfig.RestoreOptions RENUMBERING =
      new KafkaConfig.RestoreOptions(false, null, Map.of());

  @TempDir Path directory;
  private KafkaCluster cluster;
  private KafkaCluster destination;
  private String topic;
  private TestBackup backup;

  @BeforeEach
  void createSource() throws IOException {
    cluster = SharedClusters.getProduction();
    destination = SharedClusters.getDestination();
    topic = createTopic(cluster, 2, "retention.ms", "86400000");
    backup = new TestBackup(directory, cluster, topic);
  }

  @AfterEach
  void closeBackup() {
    backup.close();
  }

  @Test
  void recordsKeepKeysValuesHeadersAndTimestamps() throws Exception {
    backup.seedSource();
    for (String compression : List.of("none", "gzip", "snappy", "lz4", "zstd")) {
      try (Producer<String, String> producer =
          createProducer(cluster, "compression.type", compression)) {
        ProducerRecord<String, String> record =
            new ProducerRecord<>(topic, 1, System.currentTimeMillis() - 5000, "clé", compression);
        record.headers().add("twice", new byte[] {1}).add("twice", null);
        producer.send(record).get();
        producer.send(new ProducerRecord<>(topic, 1, "tombstone", null)).get();
        producer.send(new ProducerRecord<>(topic, 1, null, "x".repeat(700_000))).get();
      }
      if (compression.equals("snappy")) {
        changeSetting(cluster, topic, "message.timestamp.type", "LogAppendTime");
      }
    }
    backup.replaceAgent();
    backup.takeCut();

    assertThat(backup.restoreCut(null)).isEmpty();

    assertThat(describeRecords(destination)).hasSize(15).isEqualTo(describeRecords(cluster));
    waitUntil(
        "the settings are applied",
        () -> readSetting(destination, topic, "message.timestamp.type").equals("LogAppendTime"));
    assertThat(readSetting(destination, topic, "retention.ms")).isEqualTo("86400000");
    assertThat(readSetting(destination, topic, "max.message.bytes"))
        .isEqualTo(readSetting(cluster, topic, "max.message.bytes"));
  }

  @Test
  void offsetsSurviveRetentionAndTransactions() throws Exception {
    takeCutWithGaps();

    backup.restoreCut(null);

    assertThat(readValues(destination, topic)).containsExactly("2=kept", "3=committed", "7=plain");
    assertThat(readValues(destination, topic, "isolation.level", "read_committed"))
        .isEqualTo(readValues(destination, topic));
    assertThat(readGroupOffset(destination, topic, topic))
        .isEqualTo(new OffsetAndMetadata(5, "meta"));
    assertThat(readGroupOffset(destination, "expired-" + topic, topic).offset()).isEqualTo(2);
    try (Producer<String, String> producer = createProducer(destination)) {
      assertThat(producer.send(new ProducerRecord<>(topic, 0, "key", "new")).get().offset())
          .isEqualTo(9);
    }
  }

  @Test
  void renumberingMapsAGroupToTheFirstSurvivingRecord() throws Exception {
    takeCutWithGaps();

    backup.restoreCut(RENUMBERING);

    assertThat(readValues(destination, topic)).containsExactly("0=kept", "1=committed", "2=plain");
    assertThat(readGroupOffset(destination, topic, topic).offset()).isEqualTo(2);
    assertThat(readGroupOffset(destination, "expired-" + topic, topic).offset()).isZero();
  }

  @Test
  void oldCutDoesNotExpireAtOnce() throws Exception {
    backup.seedSource();
    backup.setCutEndTime(Instant.now().minus(Duration.ofDays(30)));

    assertThat(backup.restoreCut(null)).anyMatch(warning -> warning.contains(topic));

    waitUntil(
        "the settings are applied",
        () -> !readSetting(destination, topic, "retention.ms").equals("-1"));
    assertThat(Duration.ofMillis(Long.parseLong(readSetting(destination, topic, "retention.ms"))))
        .isBetween(Duration.ofDays(31), Duration.ofDays(32));
  }

  @Test
  void interruptedLoadIsMarkedAndThenReplacesForeignRecords() throws Exception {
    takeCutWithGaps();
    TestBackup.deleteSharedTopic();
    KafkaConfig table = TestBackup.createConfig(destination, null, topic);
    StagedSource failing =
        (StagedSource)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {StagedSource.class},
                (_, method, arguments) -> {
                  // Streams 1 and 2 are the partitions of the topic.
                  if (arguments != null && arguments[0].equals(2)) {
                    throw new IOException("injected failure");
                  }
                  return method.invoke(backup, arguments);
                });
    assertThatThrownBy(() -> backup.loadInto(table, failing))
        .hasMessageContaining("The destination is incomplete");
    try (Admin admin = destination.createAdmin()) {
      waitUntil(
          "the broker lists the topic", () -> admin.listTopics().names().get().contains(topic));
    }
    assertThat(readGroupOffset(destination, topic, topic)).isNull();
    try (KafkaSource restored = new KafkaSource(() -> table);
        Producer<String, String> producer = createProducer(destination)) {
      assertThat(KafkaClients.callBrokers(restored::inspectServer))
          .anyMatch(finding -> finding.subject().equals("crosscut-incomplete-restore-bus"));
      producer.send(new ProducerRecord<>(topic, 1, "key", "too early")).get();

      backup.loadInto(table, backup);
      backup.loadInto(table, backup);

      assertThat(readValues(destination, topic))
          .containsExactly("2=kept", "3=committed", "7=plain");
      assertThat(readRecords(destination, topic, 1)).isEmpty();
      waitUntil(
          "the restore is no longer marked",
          () ->
              KafkaClients.callBrokers(restored::inspectServer).stream()
                  .noneMatch(finding -> finding.severity() == ServerInspection.Severity.ERROR));
    }
  }

  @Test
  void repeatedLoadRestoresADeletedTopicAndKeepsAForeignOne() throws Exception {
    takeCutWithGaps();
    backup.restoreCut(null);
    KafkaConfig table = TestBackup.createConfig(destination, null);
    KafkaClients.deleteTopic(destination, topic);
    destination.createTopic(topic, 1, Map.of());
    assertThatThrownBy(() -> backup.loadInto(table, backup))
        .hasMessageContaining("a client has created topic " + topic);
    KafkaClients.deleteTopic(destination, topic);

    backup.loadInto(table, backup);

    assertThat(readValues(destination, topic)).containsExactly("2=kept", "3=committed", "7=plain");
  }

  @Test
  void unsafeDestinationsAreRefusedBeforeTheFirstWrite() throws Exception {
    takeCutWithGaps();
    KafkaConfig production = TestBackup.createConfig(cluster, null);
    assertThatThrownBy(() -> backup.restoreInto(production))
        .hasMessageContaining("has a broker of production's source 'bus'");
    assertThatThrownBy(() -> new KafkaConnector().loadSource(backup, production, directory))
        .hasMessageContaining("is the backed-up cluster");
    assertThatThrownBy(() -> backup.restoreCut(new KafkaConfig.RestoreOptions(null, 3, Map.of())))
        .hasMessageContaining("InvalidReplicationFactor");
    try (Consumer<String, String> member =
        new KafkaConsumer<>(createSettings(destination, "group.id", topic))) {
      member.subscribe(List.of(createTopic(destination, 1)));
      waitUntil(
          "the consumer has joined",
          () -> member.poll(Duration.ofMillis(20)).isEmpty() && !member.assignment().isEmpty());
      assertThatThrownBy(() -> backup.restoreCut(null)).hasMessageContaining("has members");
    }
    try (Admin admin = destination.createAdmin()) {
      assertThat(admin.listTopics().names().get())
          .doesNotContain(
              topic, KafkaDependencies.COMMIT_TOKEN_TOPIC, "crosscut-incomplete-restore-bus");
    }
    destination.createTopic(topic, 1, Map.of());
    assertThatThrownBy(() -> backup.restoreCut(null))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("already has the topics [" + topic + "]");
  }

  /** Offsets 0 and 1 expire, 4 is a commit, 5 and 6 are aborted, and 8 is undecided. */
  private void takeCutWithGaps() throws Exception {
    backup.seedSource();
    try (Producer<String, String> batching = createProducer(cluster, "linger.ms", "60000");
        Producer<String, String> plain = createProducer(cluster);
        Producer<String, String> transactional =
            createTransactionalProducer(cluster, new DependencyContext())) {
      for (String value : List.of("expired", "expired", "kept")) {
        var _ = batching.send(new ProducerRecord<>(topic, 0, "key", value));
      }
      batching.flush();
      transactional.beginTransaction();
      sendValues(transactional, topic, "committed");
      transactional.commitTransaction();
      transactional.beginTransaction();
      sendValues(transactional, topic, "aborted");
      transactional.abortTransaction();
      transactional.beginTransaction();
      // This returns only after the abort is written.
      transactional.send(new ProducerRecord<>(topic, 1, "key", "undecided")).get();
      sendValues(plain, topic, "plain");
      sendValues(transactional, topic, "undecided");
      commitOffset(cluster, topic, topic, 5);
      commitOffset(cluster, "expired-" + topic, topic, 1);
      backup.takeCut();
      deleteRecords(cluster, topic, 2);
      backup.takeCut();
      backup.takeCut();
      transactional.abortTransaction();
    }
  }

  private List<String> describeRecords(KafkaCluster source) {
    return readRecords(source, topic, 1).stream()
        .map(
            record ->
                Arrays.asList(
                        record.offset(),
                        record.timestamp(),
                        record.key(),
                        Objects.hashCode(record.value()),
                        Arrays.toString(record.headers().toArray()))
                    .toString())
        .toList();
  }
}
