package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.cut.PartitionId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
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

  /**
   * The leader of a partition. {@code brokerId} is -1 if there is none.
   *
   * @param inSyncIds the brokers among which a clean election chooses the next leader
   */
  public record Leader(int brokerId, int epoch, int replicaCount, Set<Integer> inSyncIds) {}

  /**
   * Takes each partition's leader with the highest epoch. So a leader that is cut off from the
   * controller, and still reports itself, is overruled by any other broker. Within one epoch, the
   * leader's own response has the in-sync replicas.
   */
  static ClusterLayout mergeResponses(Map<Node, MetadataResponse> responses) throws IOException {
    String clusterId = responses.values().iterator().next().clusterId();
    Map<Integer, Node> brokers = new HashMap<>();
    SortedMap<String, Topic> topics = new TreeMap<>();
    for (Map.Entry<Node, MetadataResponse> entry : responses.entrySet()) {
      MetadataResponse response = entry.getValue();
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
        if (!merged.id.equals(topic.topicId())) {
          // The epochs of two topics do not show which is the newer one.
          throw new IOException(
              "the brokers report the ids %s and %s for topic %s"
                  .formatted(merged.id, topic.topicId(), topic.name()));
        }
        for (MetadataResponseData.MetadataResponsePartition partition : topic.partitions()) {
          boolean isOwn = partition.leaderId() == entry.getKey().id();
          merged.leaders.merge(
              partition.partitionIndex(),
              new Leader(
                  partition.leaderId(),
                  partition.leaderEpoch(),
                  partition.replicaNodes().size(),
                  Set.copyOf(partition.isrNodes())),
              (first, second) ->
                  second.epoch > first.epoch || (second.epoch == first.epoch && isOwn)
                      ? second
                      : first);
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

  int countPartitions() {
    return topics.values().stream().mapToInt(topic -> topic.leaders.size()).sum();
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

  /** Returns the unfenced brokers that lead a partition, or are in sync with its leader. */
  Set<Node> listInSyncBrokers() {
    Set<Integer> brokerIds = new HashSet<>();
    for (Topic topic : topics.values()) {
      for (Leader leader : topic.leaders.values()) {
        brokerIds.add(leader.brokerId);
        brokerIds.addAll(leader.inSyncIds);
      }
    }
    return brokerIds.stream()
        .flatMap(brokerId -> Stream.ofNullable(brokersById.get(brokerId)))
        .collect(Collectors.toCollection(HashSet::new));
  }

  /**
   * Returns the leaders whose in-sync replicas are no majority of one of their partitions. The
   * others can have an eligible leader replica (KIP-966), or one that has rejoined meanwhile.
   */
  Set<Node> listMinorityLeaders() {
    Set<Node> brokers = new HashSet<>();
    for (Topic topic : topics.values()) {
      for (Leader leader : topic.leaders.values()) {
        Node broker = brokersById.get(leader.brokerId);
        if (broker != null && 2 * leader.inSyncIds.size() <= leader.replicaCount) {
          brokers.add(broker);
        }
      }
    }
    return brokers;
  }

  /** Returns whether it has a topic, a partition or a leader epoch that {@code other} lacks. */
  boolean hasChangeAfter(ClusterLayout other) {
    for (Map.Entry<String, Topic> topic : topics.entrySet()) {
      Topic otherTopic = other.topics.get(topic.getKey());
      if (otherTopic == null || !otherTopic.id.equals(topic.getValue().id)) {
        return true;
      }
      for (Map.Entry<Integer, Leader> leader : topic.getValue().leaders.entrySet()) {
        Leader otherLeader = otherTopic.leaders.get(leader.getKey());
        if (otherLeader == null || otherLeader.epoch < leader.getValue().epoch) {
          return true;
        }
      }
    }
    return false;
  }
}
