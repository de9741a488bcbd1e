package io.crosscut.realservices;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.client.Acknowledgement;
import io.crosscut.externalclient.DependencyContext;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafkaclient.TrackedConsumer;
import io.crosscut.kafkaclient.TrackedProducer;
import io.crosscut.platform.Address;
import io.crosscut.standinclient.QueueMessage;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/**
 * One Kafka producer, a consumer for each partition that a group reads, and one for its offsets.
 */
final class QueueDriver implements AutoCloseable {
  /** A poll of a killed client delays that of its successor by at most this. */
  private static final Duration MAX_POLL_TIMEOUT = Duration.ofMillis(500);

  private final Map<String, Object> commonSettings;
  private final boolean isTracked;
  private final Producer<String, byte[]> producer;
  private final RequestRunner sender = new RequestRunner("queue-sender", 1, _ -> false);
  private final Map<Object, ConsumerThread> consumers = new ConcurrentHashMap<>();

  /** A consumer and the only thread that uses it. */
  private record ConsumerThread(Consumer<String, byte[]> consumer, RequestRunner runner) {}

  QueueDriver(KafkaConfig config, boolean isTracked) {
    this.isTracked = isTracked;
    commonSettings = createClientSettings(config.bootstrapServers());
    Map<String, Object> settings = new HashMap<>(commonSettings);
    settings.put("linger.ms", 0);
    // The idempotent producer retries a record until it is acknowledged.
    settings.put("delivery.timeout.ms", Integer.MAX_VALUE);
    settings.put("max.block.ms", Integer.MAX_VALUE);
    settings.put("max.request.size", RealServers.MAX_MESSAGE_BYTES);
    producer =
        isTracked
            ? new TrackedProducer<>(settings, new StringSerializer(), new ByteArraySerializer())
            : new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
  }

  static Map<String, Object> createClientSettings(List<Address> brokers) {
    return Map.of(
        "bootstrap.servers",
        Sources.joinAddresses(brokers),
        "request.timeout.ms",
        (int) RequestRunner.selectTimeout(brokers.size()).toMillis(),
        "reconnect.backoff.max.ms",
        200,
        "retry.backoff.max.ms",
        200,
        "enable.metrics.push",
        false);
  }

  /** Returns the settings of a consumer that commits only when it is told to. */
  static Map<String, Object> createConsumerSettings(
      Map<String, Object> clientSettings, @Nullable String group) {
    Map<String, Object> settings = new HashMap<>(clientSettings);
    settings.put("key.deserializer", StringDeserializer.class);
    settings.put("value.deserializer", ByteArrayDeserializer.class);
    settings.put("enable.auto.commit", false);
    settings.put("auto.offset.reset", "earliest");
    if (group != null) {
      settings.put("group.id", group);
    }
    return settings;
  }

  CompletableFuture<Acknowledgement> publishMessage(
      DependencyContext context, String topic, int partition, String key, byte[] payload) {
    CompletableFuture<Acknowledgement> reply = new CompletableFuture<>();
    return sender
        .submitRequest(
            context,
            _ -> {
              Future<?> _ =
                  producer.send(
                      new ProducerRecord<>(topic, partition, key, payload),
                      (metadata, failure) -> {
                        if (failure == null) {
                          long position = metadata.offset() + 1;
                          reply.complete(
                              new Acknowledgement(position, position, metadata.offset()));
                        } else {
                          reply.completeExceptionally(failure);
                        }
                      });
              return true;
            })
        .thenCompose(_ -> reply);
  }

  CompletableFuture<List<QueueMessage>> pollMessages(
      DependencyContext context,
      ChainSpec.Consume source,
      int partition,
      long offset,
      Duration timeout) {
    TopicPartition topicPartition = new TopicPartition(source.topic(), partition);
    ConsumerThread reader =
        consumers.computeIfAbsent(List.of(source, partition), _ -> createConsumer(null));
    return reader.runner.submitRequest(
        context,
        _ -> {
          if (reader.consumer.assignment().isEmpty()) {
            reader.consumer.assign(List.of(topicPartition));
            reader.consumer.seek(topicPartition, offset);
          } else if (reader.consumer.position(topicPartition) != offset) {
            reader.consumer.seek(topicPartition, offset);
          }
          return reader
              .consumer
              .poll(timeout.compareTo(MAX_POLL_TIMEOUT) < 0 ? timeout : MAX_POLL_TIMEOUT)
              .records(topicPartition)
              .stream()
              .map(message -> new QueueMessage(message.offset(), message.key(), message.value()))
              .toList();
        });
  }

  CompletableFuture<OptionalLong> fetchOffset(
      DependencyContext context, ChainSpec.Consume source, int partition) {
    TopicPartition topicPartition = new TopicPartition(source.topic(), partition);
    ConsumerThread member = getGroupMember(source);
    return member.runner.submitRequest(
        context,
        _ -> {
          OffsetAndMetadata offset =
              member.consumer.committed(Set.of(topicPartition)).get(topicPartition);
          return offset == null ? OptionalLong.empty() : OptionalLong.of(offset.offset());
        });
  }

  CompletableFuture<Acknowledgement> commitOffset(
      DependencyContext context, ChainSpec.Consume source, int partition, long offset) {
    ConsumerThread member = getGroupMember(source);
    return member.runner.submitRequest(
        context,
        _ -> {
          member.consumer.commitSync(
              Map.of(new TopicPartition(source.topic(), partition), new OffsetAndMetadata(offset)));
          return Acknowledgement.createExact(offset);
        });
  }

  @Override
  public void close() {
    sender.close();
    producer.close(Duration.ZERO);
    for (ConsumerThread thread : consumers.values()) {
      thread.consumer.wakeup();
      thread.runner.close(() -> thread.consumer.close(CloseOptions.timeout(Duration.ZERO)));
    }
  }

  private ConsumerThread getGroupMember(ChainSpec.Consume source) {
    return consumers.computeIfAbsent(source, _ -> createConsumer(source.group()));
  }

  private ConsumerThread createConsumer(@Nullable String group) {
    Map<String, Object> settings = createConsumerSettings(commonSettings, group);
    return new ConsumerThread(
        isTracked ? new TrackedConsumer<>(settings) : new KafkaConsumer<>(settings),
        new RequestRunner("queue-consumer", 1, failure -> failure instanceof RetriableException));
  }
}
