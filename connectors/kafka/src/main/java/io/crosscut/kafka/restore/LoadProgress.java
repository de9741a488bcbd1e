package io.crosscut.kafka.restore;

import io.crosscut.platform.codec.Json;
import io.crosscut.platform.storage.AtomicFiles;
import io.crosscut.platform.system.SystemDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * What a restore has done to its destination. It is stored before the first topic is created, so
 * that a later run can tell its own topics from others'.
 *
 * @param loadedTopicIds by name, the topics that have their records, settings and group offsets
 * @param unfinishedTopic the only topic that the restore may delete
 * @param unfinishedTopicId null until its creation is recorded, and in an earlier release's file
 * @param warningsByTopic those of the loaded topics; null in an earlier release's file
 */
record LoadProgress(
    String clusterId,
    boolean preservesOffsets,
    Map<String, String> loadedTopicIds,
    @Nullable String unfinishedTopic,
    @Nullable String unfinishedTopicId,
    @Nullable Map<String, List<String>> warningsByTopic) {
  private static final String FILE_NAME = "progress.json";

  static Optional<LoadProgress> readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Optional.of(Json.MAPPER.readValue(Files.readAllBytes(file), LoadProgress.class))
        : Optional.empty();
  }

  void writeTo(Path directory) throws IOException {
    AtomicFiles.replace(
        new SystemDisk(),
        directory.resolve(FILE_NAME),
        ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(this)));
  }

  List<String> listWarnings(RestoredTopic topic) {
    return warningsByTopic == null
        ? topic.warnings()
        : warningsByTopic.getOrDefault(topic.name(), topic.warnings());
  }

  LoadProgress withUnfinishedTopic(String topic, @Nullable Uuid topicId) {
    return new LoadProgress(
        clusterId,
        preservesOffsets,
        loadedTopicIds,
        topic,
        Objects.toString(topicId, null),
        warningsByTopic);
  }

  LoadProgress withLoadedTopic(String topic, Uuid topicId, List<String> warnings) {
    Map<String, String> topicIds = new TreeMap<>(loadedTopicIds);
    topicIds.put(topic, topicId.toString());
    Map<String, List<String>> allWarnings =
        new TreeMap<>(Objects.requireNonNullElse(warningsByTopic, Map.of()));
    allWarnings.put(topic, warnings);
    return new LoadProgress(clusterId, preservesOffsets, topicIds, null, null, allWarnings);
  }
}
