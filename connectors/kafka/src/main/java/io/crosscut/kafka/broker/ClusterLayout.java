package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;

/** The brokers, and the leaders of some topics. An absent topic does not exist. */
public record ClusterLayout(
    String clusterId, Map<Integer, Node> brokersById, SortedMap<String, Topic> topics) {
  /** A topic's id, and its partitions by index. */
  public record Topic(Uuid id, SortedMap<Integer, Leader> leaders) {
    public UUID getUuid() {
      return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }
  }

  /** The leader of a partition. {@code brokerId} is -1 if there is none. */
  public record Leader(int brokerId, int epoch, int replicaCount) {}

  /**
   * Takes each partition's leader with the highest epoch. So a leader that is cut off from the
   * controller, and still reports itself, is overruled by any other broker.
   */
  static ClusterLayout mergeResponses(List<MetadataResponse> responses) throws IOException {
    String clusterId = responses.getFirst().clusterId();
    Map<Integer, Node> brokers = new HashMap<>();
    SortedMap<String, Topic> topics = new TreeMap<>();
    for (MetadataResponse response : responses) {
      if (!clusterId.equals(response.clusterId())) {
        throw new IOException(
            "the brokers belong to the clusters " + clusterId + " and " + response.clusterId());
      }
      brokers.putAll(response.brokersById());
      for (MetadataResponseData.MetadataResponseTopic topic : response.data().topics()) {
        if (topic.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
          continue;
        }
        ClusterClient.requireSuccess(topic.errorCode(), "describe topic", topic.name());
        Topic merged =
            topics.computeIfAbsent(topic.name(), _ -> new Topic(topic.topicId(), new TreeMap<>()));
        for (MetadataResponseData.MetadataResponsePartition partition : topic.partitions()) {
          merged.leaders.merge(
              partition.partitionIndex(),
              new Leader(
                  partition.leaderId(), partition.leaderEpoch(), partition.replicaNodes().size()),
              (first, second) -> second.epoch > first.epoch ? second : first);
        }
      }
    }
    return new ClusterLayout(clusterId, brokers, topics);
  }

  public List<PartitionId> listPartitions() {
    List<PartitionId> partitions = new ArrayList<>();
    topics.forEach(
        (name, topic) ->
            topic.leaders.keySet().forEach(index -> partitions.add(new PartitionId(name, index))));
    return partitions;
  }

  public Topic getTopic(String name) throws IOException {
    Topic topic = topics.get(name);
    if (topic == null) {
      throw new IOException("topic " + name + " does not exist");
    }
    return topic;
  }

  public Leader getLeader(PartitionId partition) throws IOException {
    Leader leader = getTopic(partition.topic()).leaders.get(partition.index());
    if (leader == null || !brokersById.containsKey(leader.brokerId)) {
      throw new IOException("partition " + partition + " has no leader");
    }
    return leader;
  }

  public Node getLeaderBroker(PartitionId partition) throws IOException {
    return requireNonNull(brokersById.get(getLeader(partition).brokerId));
  }

  /** Returns the brokers that lead a partition. */
  List<Node> listLeaderBrokers() {
    return topics.values().stream()
        .flatMap(topic -> topic.leaders.values().stream())
        .flatMap(leader -> Stream.ofNullable(brokersById.get(leader.brokerId)))
        .distinct()
        .toList();
  }
}
