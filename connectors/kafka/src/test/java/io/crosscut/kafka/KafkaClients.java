package io.crosscut.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Applications of a cluster, through the official client. */
public final class KafkaClients {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private KafkaClients() {}

  /** Creates a topic whose name no other test has. */
  public static String createTopic(KafkaCluster cluster, int partitionCount, String... settings)
      throws IOException {
    String name = "topic-" + UUID.randomUUID().toString().substring(0, 8);
    Map<String, String> configs = new HashMap<>();
    for (int index = 0; index < settings.length; index += 2) {
      configs.put(settings[index], settings[index + 1]);
    }
    cluster.createTopic(name, partitionCount, configs);
    return name;
  }

  public static Map<String, Object> createSettings(KafkaCluster cluster, String... settings) {
    Map<String, Object> configs = new HashMap<>();
    configs.put("bootstrap.servers", cluster.getBootstrapServers());
    configs.put("key.serializer", StringSerializer.class);
    configs.put("value.serializer", StringSerializer.class);
    configs.put("key.deserializer", StringDeserializer.class);
    configs.put("value.deserializer", StringDeserializer.class);
    configs.put("linger.ms", 0);
    configs.put("retry.backoff.ms", 10);
    configs.put("fetch.max.wait.ms", 20);
    configs.put("enable.auto.commit", false);
    configs.put("auto.offset.reset", "earliest");
    for (int index = 0; index < settings.length; index += 2) {
      configs.put(settings[index], settings[index + 1]);
    }
    return configs;
  }

  public static Producer<String, String> createProducer(KafkaCluster cluster, String... settings) {
    return new KafkaProducer<>(createSettings(cluster, settings));
  }

  public static Producer<String, String> createTransactionalProducer(
      KafkaCluster cluster, DependencyContext context) {
    Producer<String, String> producer =
        new TrackedProducer<>(
            createSettings(cluster, "transactional.id", UUID.randomUUID().toString()),
            null,
            null,
            () -> context);
    producer.initTransactions();
    return producer;
  }

  /** Sends each value to partition 0, and returns after the last acknowledgement. */
  public static void sendValues(Producer<String, String> producer, String topic, String... values)
      throws Exception {
    for (String value : values) {
      producer.send(new ProducerRecord<>(topic, 0, "key", value)).get();
    }
  }

  /** Reads a partition to its end, by default as a {@code read_uncommitted} consumer. */
  public static List<ConsumerRecord<String, String>> readRecords(
      KafkaCluster cluster, String topic, int partitionIndex, String... settings) {
    TopicPartition partition = new TopicPartition(topic, partitionIndex);
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (Consumer<String, String> consumer =
        new KafkaConsumer<>(createSettings(cluster, settings))) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      waitUntil(
          partition + " is read",
          () -> {
            consumer.poll(Duration.ofMillis(20)).forEach(records::add);
            return consumer.position(partition) >= endOffset;
          });
    }
    return records;
  }

  /** Returns {@code OFFSET=VALUE} for each record of partition 0. */
  public static List<String> readValues(KafkaCluster cluster, String topic, String... settings) {
    return readRecords(cluster, topic, 0, settings).stream()
        .map(record -> record.offset() + "=" + record.value())
        .toList();
  }

  public static void commitOffset(KafkaCluster cluster, String group, String topic, long offset)
      throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      admin
          .alterConsumerGroupOffsets(
              group, Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset, "meta")))
          .all()
          .get();
    }
  }

  public static OffsetAndMetadata readGroupOffset(KafkaCluster cluster, String group, String topic)
      throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      return admin
          .listConsumerGroupOffsets(group)
          .partitionsToOffsetAndMetadata()
          .get()
          .get(new TopicPartition(topic, 0));
    }
  }

  public static void deleteRecords(KafkaCluster cluster, String topic, long startOffset)
      throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      admin
          .deleteRecords(
              Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(startOffset)))
          .all()
          .get();
    }
  }

  public static String readSetting(KafkaCluster cluster, String topic, String key)
      throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try (Admin admin = cluster.createAdmin()) {
      return admin.describeConfigs(List.of(resource)).all().get().get(resource).get(key).value();
    }
  }

  public static void changeSetting(KafkaCluster cluster, String topic, String key, String value)
      throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      admin
          .incrementalAlterConfigs(
              Map.of(
                  new ConfigResource(ConfigResource.Type.TOPIC, topic),
                  List.of(
                      new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET))))
          .all()
          .get();
    }
    waitUntil(key + " is " + value, () -> readSetting(cluster, topic, key).equals(value));
  }

  public static void waitUntil(String description, Callable<Boolean> condition) {
    long startNanos = System.nanoTime();
    try {
      while (!condition.call()) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as("the wait until " + description)
            .isLessThan(TIMEOUT);
        Thread.sleep(5);
      }
    } catch (Exception e) {
      throw new AssertionError("failed to wait until " + description, e);
    }
  }
}
