package io.crosscut.kafka.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.connector.source.RecordSink;
import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.TopicDefaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.record.TimestampType;

/**
 * How one topic is created at the destination.
 *
 * @param settings those that it gets once its records are loaded
 */
record RestoredTopic(
    String name,
    int partitionCount,
    short replicationFactor,
    Map<String, String> settings,
    List<String> warnings) {
  /** While it is loaded, a topic accepts every stored record and removes none. */
  static final Map<String, String> LOAD_SETTINGS =
      Map.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.CLEANUP_POLICY_DELETE,
          TopicConfig.RETENTION_MS_CONFIG,
          "-1",
          TopicConfig.RETENTION_BYTES_CONFIG,
          "-1",
          TopicConfig.COMPRESSION_TYPE_CONFIG,
          "producer",
          TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
          Integer.toString(2 * RecordSink.MAX_RECORD_BYTES),
          TopicConfig.SEGMENT_BYTES_CONFIG,
          Integer.toString(1 << 30),
          TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
          TimestampType.CREATE_TIME.toString(),
          TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG,
          Long.toString(Long.MAX_VALUE),
          TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG,
          Long.toString(Long.MAX_VALUE));

  /** The topics of a newer cut expire their records when production would have. */
  private static final Duration MAX_IGNORED_CUT_AGE = Duration.ofHours(1);

  static RestoredTopic planTopic(
      CutState state,
      String name,
      KafkaConfig.RestoreOptions options,
      int brokerCount,
      Duration cutAge) {
    CutState.Topic topic = requireNonNull(state.topics().get(name));
    List<String> warnings = new ArrayList<>();
    int replicationFactor =
        requireNonNullElse(
            options.replicationFactor(), Math.min(topic.replicationFactor(), brokerCount));
    if (options.replicationFactor() == null && replicationFactor < topic.replicationFactor()) {
      warnings.add(
          "topic %s has %d replicas instead of %d, because the destination has no more brokers"
              .formatted(name, replicationFactor, topic.replicationFactor()));
    }
    Map<String, String> settings = new TreeMap<>(TopicDefaults.VALUES);
    settings.putAll(topic.settings());
    // These name production's brokers.
    settings.keySet().removeIf(key -> key.endsWith(".replication.throttled.replicas"));
    String minInSyncKey = TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG;
    String count = settings.get(minInSyncKey);
    if (count != null
        && Integer.parseInt(count) > replicationFactor
        && !options.topicSettings().containsKey(minInSyncKey)) {
      settings.put(minInSyncKey, Integer.toString(replicationFactor));
      warnings.add(
          "%s of topic %s was lowered from %s to its %d replicas"
              .formatted(minInSyncKey, name, count, replicationFactor));
    }
    settings.putAll(options.topicSettings());
    if (!settings.containsKey(TopicConfig.RETENTION_MS_CONFIG)) {
      settings.put(TopicConfig.RETENTION_MS_CONFIG, "-1");
      warnings.add(
          ("topic %s has retention.ms -1, because the release that took this cut did not store a"
                  + " retention that the topic inherited from its broker; set production's value")
              .formatted(name));
    } else if (cutAge.compareTo(MAX_IGNORED_CUT_AGE) > 0
        && !options.topicSettings().containsKey(TopicConfig.RETENTION_MS_CONFIG)) {
      extendRetention(name, settings, cutAge).ifPresent(warnings::add);
    }
    int partitionCount =
        (int) state.partitions().stream().filter(each -> each.id().topic().equals(name)).count();
    return new RestoredTopic(name, partitionCount, (short) replicationFactor, settings, warnings);
  }

  NewTopic toNewTopic(Map<String, String> initialSettings) {
    return new NewTopic(name, partitionCount, replicationFactor).configs(initialSettings);
  }

  /**
   * Returns this topic with a {@code retention.bytes} that keeps a partition of {@code
   * loadedBytes}. That can exceed production's size, because it has the records that compaction has
   * removed there, and an abort record for each unused offset.
   */
  RestoredTopic withRetainedBytes(long loadedBytes) {
    long limitBytes =
        Long.parseLong(requireNonNull(settings.get(TopicConfig.RETENTION_BYTES_CONFIG)));
    if (limitBytes < 0
        || loadedBytes <= limitBytes
        || !hasPolicy(settings, TopicConfig.CLEANUP_POLICY_DELETE)) {
      return this;
    }
    // Until the cleaner has run, new records must not displace the only record of an old key.
    long raisedBytes =
        loadedBytes + (hasPolicy(settings, TopicConfig.CLEANUP_POLICY_COMPACT) ? limitBytes : 0);
    Map<String, String> raised = new TreeMap<>(settings);
    raised.put(TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(raisedBytes));
    List<String> allWarnings = new ArrayList<>(warnings);
    allWarnings.add(
        ("retention.bytes of topic %s was raised from %d to %d, because a restored partition has %d"
                + " bytes; lower it once the brokers have compacted or may delete those records")
            .formatted(name, limitBytes, raisedBytes, loadedBytes));
    return new RestoredTopic(name, partitionCount, replicationFactor, raised, allWarnings);
  }

  /** Returns the changes from {@link #LOAD_SETTINGS}, whose keys {@code settings} all has. */
  List<AlterConfigOp> listFinalChanges() {
    List<AlterConfigOp> changes = new ArrayList<>();
    settings.forEach(
        (key, value) ->
            changes.add(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET)));
    return changes;
  }

  private static boolean hasPolicy(Map<String, String> settings, String policy) {
    return requireNonNull(settings.get(TopicConfig.CLEANUP_POLICY_CONFIG)).contains(policy);
  }

  /** Records keep their timestamps, so the brokers would delete those of an old cut at once. */
  private static Optional<String> extendRetention(
      String name, Map<String, String> settings, Duration cutAge) {
    long retentionMs =
        Long.parseLong(requireNonNull(settings.get(TopicConfig.RETENTION_MS_CONFIG)));
    long extendedMs = retentionMs + cutAge.toMillis();
    // An overflow makes extendedMs negative.
    if (retentionMs < 0
        || extendedMs < 0
        || !hasPolicy(settings, TopicConfig.CLEANUP_POLICY_DELETE)) {
      return Optional.empty();
    }
    settings.put(TopicConfig.RETENTION_MS_CONFIG, Long.toString(extendedMs));
    return Optional.of(
        "retention.ms of topic %s was raised by the cut's age, from %d to %d, so that its records do not expire at once"
            .formatted(name, retentionMs, extendedMs));
  }
}
