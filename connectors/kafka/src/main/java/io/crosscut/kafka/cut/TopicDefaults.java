package io.crosscut.kafka.cut;

import static java.util.Map.entry;

import java.util.Map;
import org.apache.kafka.common.config.TopicConfig;

/**
 * The values of the settings that a marker omits. These settings decide which records a topic
 * accepts and keeps, so a restore sets them all. Stored cuts depend on the values, which therefore
 * stay those of Kafka 4.
 */
public final class TopicDefaults {
  private static final String UNLIMITED = Long.toString(Long.MAX_VALUE);

  /** It lacks {@code retention.ms}, which only the markers of earlier releases omit. */
  public static final Map<String, String> VALUES =
      Map.ofEntries(
          entry(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE),
          entry(TopicConfig.COMPRESSION_TYPE_CONFIG, "producer"),
          entry(TopicConfig.DELETE_RETENTION_MS_CONFIG, "86400000"),
          entry(TopicConfig.FLUSH_MS_CONFIG, UNLIMITED),
          entry(TopicConfig.MAX_COMPACTION_LAG_MS_CONFIG, UNLIMITED),
          entry(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, "1048588"),
          entry(TopicConfig.MESSAGE_TIMESTAMP_AFTER_MAX_MS_CONFIG, "3600000"),
          entry(TopicConfig.MESSAGE_TIMESTAMP_BEFORE_MAX_MS_CONFIG, UNLIMITED),
          entry(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "CreateTime"),
          entry(TopicConfig.MIN_CLEANABLE_DIRTY_RATIO_CONFIG, "0.5"),
          entry(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, "0"),
          entry(TopicConfig.RETENTION_BYTES_CONFIG, "-1"),
          entry(TopicConfig.SEGMENT_BYTES_CONFIG, "1073741824"),
          entry(TopicConfig.SEGMENT_JITTER_MS_CONFIG, "0"),
          entry(TopicConfig.SEGMENT_MS_CONFIG, "604800000"),
          entry(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false"));

  private TopicDefaults() {}

  /**
   * Returns whether a marker must store a value that a broker labels as a default. That label is
   * also on a value from a key in another unit, such as {@code log.retention.hours}.
   */
  public static boolean mustStoreValue(String key, String value) {
    return key.equals(TopicConfig.RETENTION_MS_CONFIG)
        || !VALUES.getOrDefault(key, value).equals(value);
  }
}
