package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyContext;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KafkaConsumer} that adds what it reads and commits to a {@link DependencyContext},
 * before the application sees it. So a cut that has the application's next write has those records
 * too.
 */
public final class TrackedConsumer<K, V> extends KafkaConsumer<K, V> {
  private final ClientTracker tracker;

  /** Takes the settings of a {@link KafkaConsumer}, as a map or as {@code Properties}. */
  public TrackedConsumer(Map<?, ?> configs) {
    this(configs, null, null);
  }

  /** A null deserializer is created from {@code configs}. */
  public TrackedConsumer(
      Map<?, ?> configs,
      @Nullable Deserializer<K> keyDeserializer,
      @Nullable Deserializer<V> valueDeserializer) {
    this(configs, keyDeserializer, valueDeserializer, DependencyContext::getCurrent);
  }

  /** Calls {@code contextSupplier} on the thread that calls this consumer. */
  public TrackedConsumer(
      Map<?, ?> configs,
      @Nullable Deserializer<K> keyDeserializer,
      @Nullable Deserializer<V> valueDeserializer,
      Supplier<DependencyContext> contextSupplier) {
    this(new ClientTracker(configs, contextSupplier), keyDeserializer, valueDeserializer);
  }

  private TrackedConsumer(
      ClientTracker tracker,
      @Nullable Deserializer<K> keyDeserializer,
      @Nullable Deserializer<V> valueDeserializer) {
    super(tracker.createClientConfigs(), keyDeserializer, valueDeserializer);
    this.tracker = tracker;
  }

  /** Returns a new context that depends only on {@code record}. Any thread may call it. */
  public DependencyContext createContext(ConsumerRecord<K, V> record) {
    DependencyContext context = new DependencyContext();
    tracker.recordRead(
        context, new TopicPartition(record.topic(), record.partition()), record.offset() + 1);
    return context;
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(Set<TopicPartition> partitions) {
    return recordGroupOffsets(super.committed(partitions));
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> committed(
      Set<TopicPartition> partitions, Duration timeout) {
    return recordGroupOffsets(super.committed(partitions, timeout));
  }

  @Override
  public Map<TopicPartition, Long> endOffsets(Collection<TopicPartition> partitions) {
    return recordEndOffsets(super.endOffsets(partitions));
  }

  @Override
  public Map<TopicPartition, Long> endOffsets(
      Collection<TopicPartition> partitions, Duration timeout) {
    return recordEndOffsets(super.endOffsets(partitions, timeout));
  }

  private Map<TopicPartition, OffsetAndMetadata> recordGroupOffsets(
      Map<TopicPartition, OffsetAndMetadata> offsets) {
    tracker.recordGroupOffsets(offsets);
    return offsets;
  }

  private Map<TopicPartition, Long> recordEndOffsets(Map<TopicPartition, Long> offsets) {
    offsets.forEach(
        (partition, offset) -> {
          if (offset != null) {
            tracker.recordRead(tracker.getContext(), partition, offset);
          }
        });
    return offsets;
  }
}
