package io.crosscut.kafka.restore;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.ClientSettings;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.restore.PartitionLoader.LoadedPartition;
import io.crosscut.platform.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/** Creates one topic with its records, and then gives it its settings and its groups' offsets. */
record TopicLoader(KafkaConfig destination, Admin admin, StagedCut cut) {
  private static final int MAX_CONCURRENT_PARTITIONS = 16;
  private static final int MAX_NAMED_COUNT = 10;

  /** Returns the id of the new, empty topic. */
  Uuid createTopic(RestoredTopic topic) throws IOException {
    return ClientSettings.awaitResult(
        "create topic " + topic.name(),
        admin
            .createTopics(List.of(topic.toNewTopic(RestoredTopic.LOAD_SETTINGS)))
            .topicId(topic.name()));
  }

  /** Returns the warnings for the operator. */
  List<String> loadTopic(RestoredTopic planned, Uuid topicId) throws IOException {
    Map<String, Map<TopicPartition, OffsetAndMetadata>> offsetsByGroup = new TreeMap<>();
    long maxPartitionBytes = loadPartitions(planned.name(), topicId, offsetsByGroup);
    RestoredTopic topic =
        destination
                .getRestoreOptions()
                .topicSettings()
                .containsKey(TopicConfig.RETENTION_BYTES_CONFIG)
            ? planned
            : planned.withRetainedBytes(maxPartitionBytes);
    var _ =
        ClientSettings.awaitResult(
            "change the settings of topic " + topic.name(),
            admin
                .incrementalAlterConfigs(
                    Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, topic.name()),
                        topic.listFinalChanges()))
                .all());
    for (Map.Entry<String, Map<TopicPartition, OffsetAndMetadata>> group :
        offsetsByGroup.entrySet()) {
      var _ =
          ClientSettings.awaitResult(
              "set the offsets of group " + group.getKey(),
              admin.alterConsumerGroupOffsets(group.getKey(), group.getValue()).all());
    }
    return Stream.concat(
            topic.warnings().stream(), describeMovedOffsets(topic.name(), offsetsByGroup).stream())
        .toList();
  }

  /** Names the groups whose offsets should have been preserved, but are outside a restored log. */
  private Optional<String> describeMovedOffsets(
      String topic, Map<String, Map<TopicPartition, OffsetAndMetadata>> offsetsByGroup) {
    if (!destination.getRestoreOptions().preservesOffsets()) {
      return Optional.empty();
    }
    List<String> moves = new ArrayList<>();
    for (CutState.Partition partition : cut.getState().partitions()) {
      if (partition.id().topic().equals(topic)) {
        TopicPartition id = new TopicPartition(topic, partition.id().index());
        partition
            .offsetsByGroup()
            .forEach(
                (group, stored) -> {
                  OffsetAndMetadata restored = offsetsByGroup.getOrDefault(group, Map.of()).get(id);
                  if (restored != null && restored.offset() != stored.offset()) {
                    moves.add(
                        "group '%s' in %s from %d to %d"
                            .formatted(group, id, stored.offset(), restored.offset()));
                  }
                });
      }
    }
    return moves.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "offsets outside the restored logs of topic %s were moved into them: %s%s"
                .formatted(
                    topic,
                    String.join(", ", moves.subList(0, Math.min(moves.size(), MAX_NAMED_COUNT))),
                    moves.size() > MAX_NAMED_COUNT
                        ? ", and %d more".formatted(moves.size() - MAX_NAMED_COUNT)
                        : ""));
  }

  /** Fills {@code offsetsByGroup}, and returns the bytes of the largest partition. */
  private long loadPartitions(
      String topic,
      Uuid topicId,
      Map<String, Map<TopicPartition, OffsetAndMetadata>> offsetsByGroup)
      throws IOException {
    List<CutState.Partition> partitions = cut.getState().partitions();
    long maxPartitionBytes = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_PARTITIONS)) {
      try {
        Map<Integer, Future<LoadedPartition>> loadsByStream = new TreeMap<>();
        IntStream.range(0, partitions.size())
            .filter(index -> partitions.get(index).id().topic().equals(topic))
            .forEach(
                index ->
                    loadsByStream.put(index, executor.submit(() -> loadPartition(index, topicId))));
        for (Map.Entry<Integer, Future<LoadedPartition>> load : loadsByStream.entrySet()) {
          CutState.Partition partition = partitions.get(load.getKey());
          LoadedPartition loaded = Futures.awaitResult(load.getValue());
          maxPartitionBytes = Math.max(maxPartitionBytes, loaded.byteCount());
          loaded
              .offsetsByGroup()
              .forEach(
                  (group, offset) ->
                      offsetsByGroup
                          .computeIfAbsent(group, _ -> new HashMap<>())
                          .put(
                              new TopicPartition(topic, partition.id().index()),
                              new OffsetAndMetadata(
                                  offset,
                                  requireNonNull(partition.offsetsByGroup().get(group))
                                      .metadata())));
        }
      } finally {
        executor.shutdownNow();
      }
    }
    return maxPartitionBytes;
  }

  private LoadedPartition loadPartition(int streamIndex, Uuid topicId) throws IOException {
    CutState.Partition partition = cut.getState().partitions().get(streamIndex);
    try (PartitionAppender appender = new PartitionAppender(destination, partition.id(), topicId)) {
      return new PartitionLoader(
              partition, destination.getRestoreOptions().preservesOffsets(), appender, admin)
          .loadPartition(cut, streamIndex);
    }
  }
}
