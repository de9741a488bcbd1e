package io.crosscut.kafka.restore;

import static io.crosscut.kafka.KafkaClients.changeSetting;
import static io.crosscut.kafka.KafkaClients.createProducer;
import static io.crosscut.kafka.KafkaClients.createTopic;
import static io.crosscut.kafka.KafkaClients.readRecords;
import static io.crosscut.kafka.KafkaClients.readSetting;
import static io.crosscut.kafka.KafkaClients.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.kafka.SharedClusters;
import io.crosscut.kafka.TestBackup;
import io.crosscut.servers.kafka.KafkaCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Backs up a generated history, restores it into a destination with other defaults, and compares
 * both through the official clients. {@code -Dfuzz.seed} and {@code -Dfuzz.scale} select the seeds.
 */
class RoundTripFuzzTest {
  private static final String MAX_BATCH_BYTES = "4000000";
  private static final String CENTURY_MS = Long.toString(Duration.ofDays(36_500).toMillis());

  /** What an application can see of a record. */
  private record Message(
      long offset, long timestampMs, String key, Integer valueHash, String headers) {}

  @TempDir Path directory;
  private Random random;
  private KafkaCluster production;
  private String topic;
  private List<TopicPartition> partitions;
  private boolean isCompacted;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("fuzz.seed", 0);
    return LongStream.range(firstSeed, firstSeed + 6L * Integer.getInteger("fuzz.scale", 1));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void copyEqualsProduction(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    production = SharedClusters.getProduction();
    KafkaCluster destination = SharedClusters.getDestination();
    isCompacted = random.nextInt(3) == 0;
    int partitionCount = random.nextInt(1, 4);
    topic =
        createTopic(
            production,
            partitionCount,
            "retention.ms",
            CENTURY_MS,
            "max.message.bytes",
            MAX_BATCH_BYTES,
            "compression.type",
            chooseValue("producer", "producer", "zstd", "uncompressed"),
            "message.timestamp.type",
            chooseValue("CreateTime", "CreateTime", "LogAppendTime"),
            "message.timestamp.after.max.ms",
            CENTURY_MS);
    partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    try (TestBackup backup = new TestBackup(directory, production, topic);
        Admin admin = production.createAdmin();
        Admin destinationAdmin = destination.createAdmin()) {
      backup.seedSource();
      writeHistory(backup, admin);
      List<String> groups = commitOffsets(admin);
      backup.takeCut();
      List<List<Message>> expected = readMessages(production, "read_committed");
      // Production may compact only what the backup and this test have read.
      if (isCompacted) {
        changeSetting(
            production, topic, "cleanup.policy", chooseValue("compact", "compact,delete"));
      }
      backup.replaceAgent();
      backup.takeCut();

      assertThat(backup.restoreCut(null)).isEmpty();

      waitUntil(
          "the settings are applied",
          () -> readSetting(destination, topic, "retention.ms").equals(CENTURY_MS));
      assertThat(readSettings(destinationAdmin)).isEqualTo(readSettings(admin));
      List<List<Message>> restored = readMessages(destination, "read_uncommitted");
      for (TopicPartition partition : partitions) {
        requireSameMessages(
            restored.get(partition.partition()), expected.get(partition.partition()));
        assertThat(readEndOffset(destinationAdmin, partition))
            .isEqualTo(readEndOffset(admin, partition));
      }
      for (String group : groups) {
        assertThat(readOffsets(destinationAdmin, group)).isEqualTo(readOffsets(admin, group));
      }
      // A long range of seeds would otherwise exhaust the brokers' files.
      admin.deleteTopics(List.of(topic)).all().get();
      destinationAdmin.deleteTopics(List.of(topic)).all().get();
    }
  }

  private void writeHistory(TestBackup backup, Admin admin) throws Exception {
    try (Producer<String, String> plain = createRandomProducer();
        Producer<String, String> first = createRandomProducer("transactional.id", topic + "-1");
        Producer<String, String> second = createRandomProducer("transactional.id", topic + "-2")) {
      List<Producer<String, String>> transactional = List.of(first, second);
      transactional.forEach(Producer::initTransactions);
      transactional.forEach(Producer::beginTransaction);
      for (int stepCount = random.nextInt(40); stepCount > 0; stepCount--) {
        Producer<String, String> producer = transactional.get(random.nextInt(2));
        switch (random.nextInt(12)) {
          case 0, 1, 2 -> sendRecords(plain);
          case 3, 4, 5 -> sendRecords(producer);
          case 6, 7 -> {
            endTransaction(producer);
            producer.beginTransaction();
          }
          case 8 -> backup.takeCut();
          case 9 -> backup.seedSource();
          case 10 -> backup.replaceAgent();
          default -> deleteOldRecords(backup, admin);
        }
      }
      transactional.forEach(this::endTransaction);
    }
    waitUntil(
        "every control record is written",
        () ->
            admin
                .describeTransactions(List.of(topic + "-1", topic + "-2"))
                .all()
                .get()
                .values()
                .stream()
                .allMatch(transaction -> transaction.topicPartitions().isEmpty()));
  }

  private Producer<String, String> createRandomProducer(String... extraSettings) {
    List<String> settings = new ArrayList<>(List.of(extraSettings));
    settings.addAll(List.of("max.request.size", MAX_BATCH_BYTES));
    settings.addAll(List.of("linger.ms", chooseValue("0", "60000")));
    settings.addAll(
        List.of("compression.type", chooseValue("none", "gzip", "snappy", "lz4", "zstd")));
    return createProducer(production, settings.toArray(String[]::new));
  }

  private void sendRecords(Producer<String, String> producer) throws Exception {
    List<Future<?>> results = new ArrayList<>();
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      long nowMs = System.currentTimeMillis();
      ProducerRecord<String, String> record =
          new ProducerRecord<>(
              topic,
              random.nextInt(partitions.size()),
              chooseValue(nowMs, nowMs, 0L, nowMs / 2, nowMs + Duration.ofDays(400).toMillis()),
              chooseValue(isCompacted ? "key" : null, "", "clé", "\0", "k".repeat(40_000)),
              random.nextInt(40) == 0
                  ? "x".repeat(random.nextInt(500_000, 3_000_000))
                  : chooseValue(null, "", Long.toString(random.nextLong())));
      for (int headerCount = random.nextInt(3); headerCount > 0; headerCount--) {
        record
            .headers()
            .add(
                chooseValue("", "tête", "crosscut-token"),
                chooseValue(null, new byte[0], new byte[] {-1, 0}));
      }
      results.add(producer.send(record));
    }
    producer.flush();
    for (Future<?> result : results) {
      result.get();
    }
  }

  private void endTransaction(Producer<String, String> producer) {
    if (random.nextBoolean()) {
      producer.commitTransaction();
    } else {
      producer.abortTransaction();
    }
  }

  /** The new start can be inside a batch or a transaction. */
  private void deleteOldRecords(TestBackup backup, Admin admin) throws Exception {
    TopicPartition partition = partitions.get(random.nextInt(partitions.size()));
    long startOffset = chooseOffset(admin, partition);
    backup.takeCut();
    admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(startOffset))).all().get();
  }

  private List<String> commitOffsets(Admin admin) throws Exception {
    List<String> groups = List.of(topic, "grüppe/ " + topic);
    for (String group : groups) {
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      for (TopicPartition partition : partitions) {
        offsets.put(
            partition,
            new OffsetAndMetadata(
                chooseOffset(admin, partition), chooseValue("", "é".repeat(2000))));
      }
      admin.alterConsumerGroupOffsets(group, offsets).all().get();
    }
    return groups;
  }

  /** The destination's cleaner may have removed tombstones and replaced records. */
  private void requireSameMessages(List<Message> restored, List<Message> expected) {
    if (!isCompacted) {
      assertThat(restored).isEqualTo(expected);
      return;
    }
    Map<String, Message> lastByKey = new HashMap<>();
    expected.forEach(message -> lastByKey.put(message.key, message));
    lastByKey.values().removeIf(message -> message.valueHash == null);
    assertThat(expected.containsAll(restored)).as("only production's records").isTrue();
    assertThat(restored.containsAll(lastByKey.values())).as("every live key").isTrue();
  }

  private List<List<Message>> readMessages(KafkaCluster cluster, String isolationLevel) {
    return partitions.stream()
        .map(
            partition ->
                readRecords(
                        cluster, topic, partition.partition(), "isolation.level", isolationLevel)
                    .stream()
                    .map(
                        record ->
                            new Message(
                                record.offset(),
                                record.timestamp(),
                                record.key() == null
                                    ? null
                                    : Integer.toString(record.key().hashCode())
                                        + ":"
                                        + record.key().length(),
                                record.value() == null ? null : record.value().hashCode(),
                                Arrays.toString(record.headers().toArray())))
                    .toList())
        .toList();
  }

  private Map<String, String> readSettings(Admin admin) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
    Map<String, String> settings = new HashMap<>();
    config.entries().forEach(entry -> settings.put(entry.name(), entry.value()));
    return settings;
  }

  private long chooseOffset(Admin admin, TopicPartition partition) throws Exception {
    long startOffset = readOffset(admin, partition, OffsetSpec.earliest());
    // One draw, so that the broker's timing changes no later choice.
    return startOffset
        + (long) (random.nextDouble() * (readEndOffset(admin, partition) - startOffset + 1));
  }

  @SafeVarargs
  private <T> T chooseValue(T... values) {
    return values[random.nextInt(values.length)];
  }

  private static Map<TopicPartition, OffsetAndMetadata> readOffsets(Admin admin, String group)
      throws Exception {
    return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get();
  }

  private static long readEndOffset(Admin admin, TopicPartition partition) throws Exception {
    return readOffset(admin, partition, OffsetSpec.latest());
  }

  private static long readOffset(Admin admin, TopicPartition partition, OffsetSpec offset)
      throws Exception {
    return admin.listOffsets(Map.of(partition, offset)).partitionResult(partition).get().offset();
  }
}
