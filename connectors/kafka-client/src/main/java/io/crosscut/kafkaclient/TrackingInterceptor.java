package io.crosscut.kafkaclient;

import static java.util.Objects.requireNonNull;

import io.crosscut.externalclient.DependencyContext;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.jspecify.annotations.Nullable;

/**
 * Reports the cluster's id, consumed records and offset commits, which Kafka's clients show only to
 * an interceptor. {@link TrackedProducer} and {@link TrackedConsumer} configure it; applications do
 * not.
 */
public final class TrackingInterceptor<K, V>
    implements ProducerInterceptor<K, V>, ConsumerInterceptor<K, V>, ClusterResourceListener {
  private @Nullable ClientTracker tracker;

  /** Kafka's clients call this constructor. */
  public TrackingInterceptor() {}

  @Override
  public void configure(Map<String, ?> configs) {
    if (!(configs.get(ClientTracker.CONFIG_KEY) instanceof ClientTracker configured)) {
      throw new ConfigException(
          "remove TrackingInterceptor from interceptor.classes, and create a TrackedProducer or a"
              + " TrackedConsumer");
    }
    tracker = configured;
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    getTracker().setClusterId(cluster.clusterId());
  }

  @Override
  public ProducerRecord<K, V> onSend(ProducerRecord<K, V> record) {
    return record;
  }

  @Override
  public ConsumerRecords<K, V> onConsume(ConsumerRecords<K, V> records) {
    for (TopicPartition partition : records.partitions()) {
      List<ConsumerRecord<K, V>> consumed = records.records(partition);
      if (!consumed.isEmpty()) {
        DependencyContext context = getTracker().getContext();
        ConsumerRecord<K, V> last = consumed.get(consumed.size() - 1);
        getTracker().recordRead(context, partition, last.offset() + 1, last.timestamp());
        getTracker().recordRecordTokens(context, partition.topic(), consumed);
        GroupTracker group = getTracker().getGroup();
        if (group != null) {
          group.recordConsumed(partition, consumed.get(0).offset());
        }
      }
    }
    return records;
  }

  @Override
  public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
    requireNonNull(getTracker().getGroup()).recordCommits(offsets);
  }

  @Override
  public void close() {}

  private ClientTracker getTracker() {
    return requireNonNull(tracker);
  }
}
