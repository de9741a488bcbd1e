package io.crosscut.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.platform.Futures;
import io.crosscut.servers.kafka.KafkaCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.regex.Pattern;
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
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Applications of a cluster, through the official client. */
public final class KafkaClients {
  /** A call of the connector that sends requests. */
  @FunctionalInterface
  public interface BrokerCall<T> {
    T getResult() throws IOException;
  }

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern UNAVAILABLE_BROKER =
      Pattern.compile("did not answer within|has fenced it|is unreachable|has no leader");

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

  /**
   * Makes the leader of partition 0 refuse every batch. It reports a setting before its log applies
   * it, so this probes with a record whose timestamp the log refuses after the check of its size.
   */
  public static void refuseWrites(KafkaCluster cluster, String topic) throws Exception {
    changeSetting(cluster, topic, "max.message.bytes", "1");
    try (Producer<String, String> producer =
        createProducer(cluster, "enable.idempotence", "false")) {
      long timestampMs = System.currentTimeMillis() + Duration.ofDays(365).toMillis();
      waitUntil(
          topic + " refuses a record for its size",
          () ->
              catchThrowable(
                          producer.send(new ProducerRecord<>(topic, 0, timestampMs, "key", "probe"))
                              ::get)
                      .getCause()
                  instanceof RecordTooLargeException);
    }
  }

  /** Deletes {@code topic} if it exists, and waits until the broker has applied that. */
  public static void deleteTopic(KafkaCluster cluster, String topic) throws Exception {
    try (Admin admin = cluster.createAdmin()) {
      try {
        admin.deleteTopics(List.of(topic)).all().get();
      } catch (ExecutionException e) {
        assertThat(e).hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
      }
      waitUntil(topic + " is deleted", () -> !admin.listTopics().names().get().contains(topic));
    }
  }

  /**
   * Repeats {@code call} while a broker is slow, unreachable or not yet a leader, as an agent does.
   * Every other failure is thrown at once.
   */
  public static <T> T callBrokers(BrokerCall<T> call) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return call.getResult();
      } catch (IOException e) {
        boolean isTransient =
            e.getClass() == IOException.class
                && (e.getCause() instanceof RetriableException
                    || UNAVAILABLE_BROKER.matcher(e.getMessage()).find());
        if (!isTransient || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw e;
        }
        Futures.sleepFor(Duration.ofMillis(25));
      }
    }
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
