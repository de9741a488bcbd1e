package io.crosscut.kafka.cut;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/**
 * Everything that a marker says about a cluster. The batches of a cut follow from it, and it holds
 * the rest itself, because Kafka keeps no history of settings and compacts that of group offsets.
 *
 * @param partitions indexed like the source's streams
 * @param offsetsLogs indexed like the partitions of {@link PartitionId#OFFSETS_TOPIC}
 */
public record CutState(
    String clusterId,
    SortedMap<String, Topic> topics,
    List<Partition> partitions,
    List<OffsetsLog> offsetsLogs,
    TopicHistory history,
    CompactedPrefixes compactedPrefixes) {
  public CutState(
      String clusterId,
      SortedMap<String, Topic> topics,
      List<Partition> partitions,
      List<OffsetsLog> offsetsLogs) {
    this(clusterId, topics, partitions, offsetsLogs, TopicHistory.UNKNOWN, CompactedPrefixes.NONE);
  }

  /** A topic, with those of its settings that differ from {@link TopicDefaults}. */
  public record Topic(UUID id, int replicationFactor, SortedMap<String, String> settings) {}

  /**
   * One backed-up partition.
   *
   * @param startOffset the cut lacks the records below it
   * @param nextStartOffset the log's start when the cut was proposed. Only the next cut applies it:
   *     an application can delete a record as soon as it has stored its effects elsewhere, and this
   *     cut may lack those
   */
  public record Partition(
      PartitionId id,
      LogPrefix prefix,
      long startOffset,
      long nextStartOffset,
      SortedMap<String, GroupOffset> offsetsByGroup,
      LeaderHistory leaders) {}

  /** A group's committed offset. {@code logOffset} is that of the commit in its offsets log. */
  public record GroupOffset(long offset, String metadata, long logOffset) {}

  /**
   * A partition of the log of offset commits.
   *
   * @param appliedOffset the cut has every non-transactional commit below it
   */
  public record OffsetsLog(LogPrefix prefix, long appliedOffset) {}

  public static CutState createEmpty(String clusterId) {
    return new CutState(clusterId, new TreeMap<>(), List.of(), List.of());
  }

  /** Returns this state, which a snapshot has after {@code previous}, with all deletions so far. */
  public CutState inheritDeletions(CutState previous, Set<String> configuredTopics, long nowMs) {
    SortedMap<String, TopicHistory.Deletion> deletions =
        new TreeMap<>(previous.history.deletionsByTopic());
    for (Partition partition : previous.partitions) {
      String name = partition.id.topic();
      Topic current = topics.get(name);
      if (current == null || !current.id.equals(requireNonNull(previous.topics.get(name)).id)) {
        deletions.merge(
            name,
            new TopicHistory.Deletion(nowMs, partition.prefix.endOffset()),
            (first, second) ->
                new TopicHistory.Deletion(
                    Math.max(first.beforeMs(), second.beforeMs()),
                    Math.max(first.endOffset(), second.endOffset())));
      }
    }
    deletions.keySet().retainAll(configuredTopics);
    return withHistory(new TopicHistory(history.metadataOffset(), deletions));
  }

  public CutState withHistory(TopicHistory newHistory) {
    return new CutState(clusterId, topics, partitions, offsetsLogs, newHistory, compactedPrefixes);
  }

  public CutState withCompactedPrefixes(CompactedPrefixes newPrefixes) {
    return new CutState(clusterId, topics, partitions, offsetsLogs, history, newPrefixes);
  }

  public boolean isCompacted(Partition partition) {
    return requireNonNull(topics.get(partition.id.topic()))
        .settings
        .getOrDefault("cleanup.policy", "delete")
        .contains("compact");
  }

  /** Returns the offset below which a stream has no entry. */
  public long getTrimOffset(int streamIndex) {
    return streamIndex >= partitions.size()
        ? 0
        : Math.max(
            partitions.get(streamIndex).startOffset,
            compactedPrefixes.getReplacedOffset(streamIndex));
  }

  /** Returns the prefixes of the partitions, in stream order, and then of the offsets logs. */
  public Map<PartitionId, LogPrefix> indexPrefixes() {
    Map<PartitionId, LogPrefix> prefixes = new LinkedHashMap<>();
    partitions.forEach(partition -> prefixes.put(partition.id, partition.prefix));
    for (int index = 0; index < offsetsLogs.size(); index++) {
      prefixes.put(
          new PartitionId(PartitionId.OFFSETS_TOPIC, index), offsetsLogs.get(index).prefix);
    }
    return prefixes;
  }

  /** Returns the sum over the partitions and the offsets logs. */
  public long sumEndOffsets() {
    return indexPrefixes().values().stream().mapToLong(LogPrefix::endOffset).sum();
  }
}
