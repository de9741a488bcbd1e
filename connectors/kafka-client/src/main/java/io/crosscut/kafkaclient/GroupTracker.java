package io.crosscut.kafkaclient;

import io.crosscut.externalclient.DependencyContext;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tells a consumer's own offset commits from those of its group's other members. A commit stores no
 * token, so only the context that has made it knows its effects.
 *
 * <p>The heartbeat thread can call {@link #recordCommits}. Only the application's thread calls the
 * other methods.
 */
final class GroupTracker {
  private final ClientTracker client;
  private final long ownHistory;
  private final long observedHistory;

  /** The partitions of which the consumer has received a record since the last rebalance. */
  private final Set<TopicPartition> consumedPartitions = new HashSet<>();

  /** Those that it has moved to their start or end since then. */
  private final Set<TopicPartition> resetPartitions = new HashSet<>();

  /** The consumer's commits since the last rebalance. */
  private final Map<TopicPartition, Long> committedOffsets = new HashMap<>();

  private @Nullable Supplier<ConsumerGroupMetadata> metadataSupplier;
  private List<Object> generation = List.of();

  GroupTracker(ClientTracker client, String groupId) {
    this.client = client;
    ownHistory = KafkaDependencies.computeGroupHistory(groupId);
    observedHistory = KafkaDependencies.computeObservedGroupHistory(groupId);
  }

  void setMetadataSupplier(Supplier<ConsumerGroupMetadata> supplier) {
    metadataSupplier = supplier;
  }

  synchronized void forgetAssignment() {
    consumedPartitions.clear();
    resetPartitions.clear();
    committedOffsets.clear();
  }

  /** Detects a rebalance, after which another member can have owned any partition. */
  void checkGeneration() {
    if (metadataSupplier == null) {
      return;
    }
    ConsumerGroupMetadata metadata;
    try {
      metadata = metadataSupplier.get();
    } catch (IllegalStateException | KafkaException e) {
      // The consumer is closing, or has a fatal error that its next call reports.
      return;
    }
    List<Object> current = List.of(metadata.memberId(), metadata.generationId());
    synchronized (this) {
      if (!current.equals(generation)) {
        generation = current;
        // An automatic commit can have followed the rebalance within one poll.
        committedOffsets.forEach(this::recordObservedOffset);
        forgetAssignment();
      }
    }
  }

  void recordReset(Collection<TopicPartition> partitions) {
    checkGeneration();
    synchronized (this) {
      resetPartitions.addAll(partitions);
    }
  }

  /** Returns whether the position of {@code partition} can no longer be the group's offset. */
  boolean hasLogPosition(TopicPartition partition) {
    checkGeneration();
    synchronized (this) {
      return consumedPartitions.contains(partition) || resetPartitions.contains(partition);
    }
  }

  /**
   * Records that the consumer has received the record at {@code offset}. Its next commit also
   * covers the records that the partition's earlier owners have processed.
   */
  void recordConsumed(TopicPartition partition, long offset) {
    checkGeneration();
    synchronized (this) {
      if (consumedPartitions.add(partition) && offset > 0) {
        recordObservedOffset(partition, offset);
      }
    }
  }

  /** Records commits of this consumer. */
  synchronized void recordCommits(Map<TopicPartition, OffsetAndMetadata> offsets) {
    DependencyContext context = client.getContext();
    offsets.forEach(
        (partition, offset) -> {
          if (committedOffsets.put(partition, offset.offset()) == null
              && !consumedPartitions.contains(partition)) {
            recordObservedOffset(partition, offset.offset());
          }
          client.recordPosition(context, partition, ownHistory, offset.offset());
        });
  }

  /** Records an offset that any member can have committed. */
  void recordObservedOffset(TopicPartition partition, long offset) {
    client.recordPosition(client.getContext(), partition, observedHistory, offset);
  }
}
