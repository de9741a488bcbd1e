package io.crosscut.kafkaclient;

import io.crosscut.externalclient.ItemDependency;
import io.crosscut.externalclient.ObservationTimes;
import io.crosscut.externalclient.StreamIds;

/** How a token names what a client has seen in Kafka. docs/reference/kafka.md specifies it. */
public final class KafkaDependencies {
  /** The header with a record's token, in its binary form. */
  public static final String TOKEN_HEADER = "crosscut-token";

  /** The topic that stores what a commit depends on, beyond the records of its transaction. */
  public static final String COMMIT_TOKEN_TOPIC = "crosscut-commit-tokens";

  /** The {@code history} of a position that requires the records below it. */
  public static final long LOG_HISTORY = 0;

  /** The {@code history} of a position that also requires the commits of those records. */
  public static final long COMMITTED_HISTORY = 1;

  /** Exceeds every result of {@link #computeGroupHistory}. */
  public static final long OBSERVED_GROUP_BIT = 1L << 49;

  private KafkaDependencies() {}

  /** Returns the stream id of one partition. */
  public static long computeStreamId(String clusterId, String topic, int partition) {
    return StreamIds.computeStreamId("kafka", clusterId, topic, Integer.toString(partition));
  }

  /** Returns the stream that has the {@link ObservationTimes} of all partitions of a topic. */
  public static long computeTimeStreamId(String clusterId, String topic) {
    return computeStreamId(clusterId, topic, 0);
  }

  /**
   * Returns the {@code history} of a position that requires an offset commit of the group. The
   * context that has it also has that commit's effects.
   */
  public static long computeGroupHistory(String groupId) {
    return 2 + (StreamIds.computeStreamId("kafka-group", groupId) >>> 16);
  }

  /**
   * Returns the {@code history} of a position that requires the group's commits up to that offset,
   * whose effects the context does not know.
   */
  public static long computeObservedGroupHistory(String groupId) {
    return OBSERVED_GROUP_BIT | computeGroupHistory(groupId);
  }

  /** Names the commit of the transaction whose first record in a partition has {@code offset}. */
  public static ItemDependency createCommitDependency(long streamId, long offset) {
    return new ItemDependency(streamId, Long.toString(offset));
  }
}
