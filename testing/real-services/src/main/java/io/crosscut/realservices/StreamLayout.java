package io.crosscut.realservices;

import static java.util.Objects.requireNonNull;

import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.ServiceDirectory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;

/**
 * Maps the workload's streams to the servers. A shard is a value of the column {@code shard}, and
 * an object partition is a key prefix.
 *
 * @param topics the partition counts before any {@code add_partitions}
 */
record StreamLayout(int shardCount, Map<String, Integer> topics, int objectPartitionCount) {
  static StreamLayout fromPlan(ClusterPlan plan) {
    return new StreamLayout(plan.shardCount(), plan.topics(), plan.objectPartitionCount());
  }

  static String formatShardStream(int shard) {
    return "db/" + shard;
  }

  static String formatObjectStream(int partition) {
    return "objects/" + partition;
  }

  /** Kafka stores a group's offsets outside the partition, so they are a stream of their own. */
  static String formatCommitStream(String partitionStream, String group) {
    return partitionStream + "/group/" + group;
  }

  String formatPartitionStream(String topic, int partition) {
    String prefix = "queue/" + topic + "/";
    return partition < requireNonNull(topics.get(topic))
        ? prefix + partition
        : ServiceDirectory.formatAddedStream(prefix, partition);
  }

  /** Gives each stream the first address of its service. */
  ServiceDirectory createDirectory(
      ClusterConfig config, Map<String, Integer> partitionCountsByTopic) {
    Sources sources = Sources.fromConfig(config);
    Map<String, InetSocketAddress> addresses = new HashMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      addresses.put(
          formatShardStream(shard), sources.database().addresses().getFirst().toSocketAddress());
    }
    partitionCountsByTopic.forEach(
        (topic, count) -> {
          for (int partition = 0; partition < count; partition++) {
            addresses.put(
                formatPartitionStream(topic, partition),
                sources.queue().bootstrapServers().getFirst().toSocketAddress());
          }
        });
    URI endpoint = URI.create(sources.objects().endpoints().getFirst());
    for (int partition = 0; partition < objectPartitionCount; partition++) {
      addresses.put(
          formatObjectStream(partition),
          InetSocketAddress.createUnresolved(endpoint.getHost(), endpoint.getPort()));
    }
    return new ServiceDirectory(config.clusterId(), config.getTimeline(), addresses);
  }
}
