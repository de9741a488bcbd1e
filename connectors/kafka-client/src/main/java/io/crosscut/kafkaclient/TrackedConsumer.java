package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyContext;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordDeserializationException;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link KafkaConsumer} that adds what it reads and commits to a {@link DependencyContext},
 * before the application sees it. So a cut that has the application's next write has those records
 * too.
 */
public final class TrackedConsumer<K, V> extends KafkaConsumer<K, V> {
  /** Only an offset of the log is certain to exist, so only it may be a dependency on records. */
  private enum Origin {
    APPLICATION,
    GROUP,
    LOG
  }

  private record FetchPosition(long offset, Origin origin) {}

  private final ClientTracker tracker;
  private final boolean commitsAutomatically;

  /** The last position of each partition whose origin is known. */
  private final Map<TopicPartition, FetchPosition> knownPositions = new HashMap<>();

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
    GroupTracker group = tracker.getGroup();
    String autoCommit = tracker.getSetting(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG);
    commitsAutomatically =
        group != null && (autoCommit == null || Boolean.parseBoolean(autoCommit.trim()));
    if (group != null) {
      group.setMetadataSupplier(this::groupMetadata);
    }
  }

  /** Returns a new context that depends only on {@code record}. Any thread may call it. */
  public DependencyContext createContext(ConsumerRecord<K, V> record) {
    DependencyContext context = new DependencyContext();
    tracker.recordRead(
        context,
        new TopicPartition(record.topic(), record.partition()),
        record.offset() + 1,
        record.timestamp());
    tracker.recordRecordToken(context, record.topic(), record.timestamp(), record.headers());
    return context;
  }

  /** The interceptor records the result. It does not see a record that an exception reveals. */
  @Override
  public ConsumerRecords<K, V> poll(Duration timeout) {
    GroupTracker group = tracker.getGroup();
    prepareAutomaticCommit();
    try {
      ConsumerRecords<K, V> records = super.poll(timeout);
      if (group != null) {
        group.checkGeneration();
      }
      return records;
    } catch (RecordDeserializationException e) {
      DependencyContext context = tracker.getContext();
      tracker.recordRead(context, e.topicPartition(), e.offset() + 1, e.timestamp());
      tracker.recordRecordToken(context, e.topicPartition().topic(), e.timestamp(), e.headers());
      if (group != null) {
        group.recordConsumed(e.topicPartition(), e.offset());
      }
      throw e;
    }
  }

  /** A commit stores no token, so the S3 versions that precede it must be in their journal. */
  @Override
  public void commitSync() {
    tracker.getContext().storeItems();
    super.commitSync();
  }

  @Override
  public void commitSync(Duration timeout) {
    tracker.getContext().storeItems();
    super.commitSync(timeout);
  }

  @Override
  public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets) {
    tracker.getContext().storeItems();
    super.commitSync(offsets);
  }

  @Override
  public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
    tracker.getContext().storeItems();
    super.commitSync(offsets, timeout);
  }

  @Override
  public void commitAsync() {
    tracker.getContext().storeItems();
    super.commitAsync();
  }

  @Override
  public void commitAsync(@Nullable OffsetCommitCallback callback) {
    tracker.getContext().storeItems();
    super.commitAsync(callback);
  }

  @Override
  public void commitAsync(
      Map<TopicPartition, OffsetAndMetadata> offsets, @Nullable OffsetCommitCallback callback) {
    tracker.getContext().storeItems();
    super.commitAsync(offsets, callback);
  }

  @Override
  public void unsubscribe() {
    prepareAutomaticCommit();
    super.unsubscribe();
  }

  // The third overload is inherited, because kafka-clients 4.0 lacks the class of its parameter.
  @Override
  public void close() {
    prepareAutomaticCommit();
    super.close();
  }

  @Override
  @SuppressWarnings("deprecation")
  public void close(Duration timeout) {
    prepareAutomaticCommit();
    super.close(timeout);
  }

  private void prepareAutomaticCommit() {
    if (commitsAutomatically) {
      tracker.getContext().storeItems();
    }
  }

  @Override
  public void assign(Collection<TopicPartition> partitions) {
    super.assign(partitions);
    GroupTracker group = tracker.getGroup();
    if (group != null) {
      group.forgetAssignment();
    }
  }

  @Override
  public void seek(TopicPartition partition, long offset) {
    super.seek(partition, offset);
    knownPositions.put(partition, new FetchPosition(offset, Origin.APPLICATION));
  }

  @Override
  public void seek(TopicPartition partition, OffsetAndMetadata offset) {
    super.seek(partition, offset);
    knownPositions.put(partition, new FetchPosition(offset.offset(), Origin.APPLICATION));
  }

  @Override
  public void seekToBeginning(Collection<TopicPartition> partitions) {
    super.seekToBeginning(partitions);
    recordReset(partitions);
  }

  @Override
  public void seekToEnd(Collection<TopicPartition> partitions) {
    super.seekToEnd(partitions);
    recordReset(partitions);
  }

  @Override
  public long position(TopicPartition partition) {
    return recordFetchPosition(
        partition, super.position(partition), () -> super.committed(Set.of(partition)));
  }

  @Override
  public long position(TopicPartition partition, Duration timeout) {
    return recordFetchPosition(
        partition,
        super.position(partition, timeout),
        () -> super.committed(Set.of(partition), timeout));
  }

  @Override
  public OptionalLong currentLag(TopicPartition partition) {
    OptionalLong lag = super.currentLag(partition);
    if (lag.isPresent()) {
      runLookup(
          () ->
              tracker.recordRead(
                  tracker.getContext(),
                  partition,
                  super.position(partition, Duration.ZERO) + lag.getAsLong()));
    }
    return lag;
  }

  @Override
  public Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
      Map<TopicPartition, Long> timestamps) {
    return recordFoundOffsets(super.offsetsForTimes(timestamps));
  }

  @Override
  public Map<TopicPartition, OffsetAndTimestamp> offsetsForTimes(
      Map<TopicPartition, Long> timestamps, Duration timeout) {
    return recordFoundOffsets(super.offsetsForTimes(timestamps, timeout));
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
    GroupTracker group = tracker.getGroup();
    offsets.forEach(
        (partition, offset) -> {
          if (group != null && offset != null) {
            group.recordObservedOffset(partition, offset.offset());
          }
        });
    return offsets;
  }

  private Map<TopicPartition, OffsetAndTimestamp> recordFoundOffsets(
      Map<TopicPartition, OffsetAndTimestamp> offsets) {
    offsets.forEach(
        (partition, found) -> {
          if (found != null) {
            tracker.recordRead(tracker.getContext(), partition, found.offset() + 1);
          }
        });
    return offsets;
  }

  /** An empty collection stands for the whole assignment. */
  private void recordReset(Collection<TopicPartition> partitions) {
    Collection<TopicPartition> resetPartitions = partitions.isEmpty() ? assignment() : partitions;
    resetPartitions.forEach(knownPositions::remove);
    GroupTracker group = tracker.getGroup();
    if (group != null) {
      group.recordReset(resetPartitions);
    }
  }

  private long recordFetchPosition(
      TopicPartition partition,
      long offset,
      Supplier<Map<TopicPartition, OffsetAndMetadata>> commitLookup) {
    runLookup(
        () -> {
          FetchPosition position = knownPositions.get(partition);
          if (position == null || position.offset != offset) {
            position = new FetchPosition(offset, findOrigin(partition, offset, commitLookup));
            knownPositions.put(partition, position);
          }
          GroupTracker group = tracker.getGroup();
          if (position.origin == Origin.LOG) {
            tracker.recordRead(tracker.getContext(), partition, offset);
          } else if (position.origin == Origin.GROUP && group != null) {
            group.recordObservedOffset(partition, offset);
          }
        });
    return offset;
  }

  /** Asks for the group's offset only where the consumer itself has needed the coordinator. */
  private Origin findOrigin(
      TopicPartition partition,
      long offset,
      Supplier<Map<TopicPartition, OffsetAndMetadata>> commitLookup) {
    GroupTracker group = tracker.getGroup();
    if (group == null || group.hasLogPosition(partition)) {
      return Origin.LOG;
    }
    OffsetAndMetadata committed = commitLookup.get().get(partition);
    return committed != null && committed.offset() == offset ? Origin.GROUP : Origin.LOG;
  }

  /** Runs a call of the wrapper's own, whose failure the application must not get. */
  private void runLookup(Runnable lookup) {
    try {
      lookup.run();
    } catch (KafkaException e) {
      tracker.getContext().recordOmission();
      if (e instanceof WakeupException) {
        wakeup();
      }
    }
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
