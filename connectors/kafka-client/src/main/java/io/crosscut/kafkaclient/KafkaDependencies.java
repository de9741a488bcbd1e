package io.crosscut.kafkaclient;

import io.crosscut.externalclient.ItemDependency;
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

  private KafkaDependencies() {}

  /** Returns the stream id of one partition. */
  public static long computeStreamId(String clusterId, String topic, int partition) {
    return StreamIds.computeStreamId("kafka", clusterId, topic, Integer.toString(partition));
  }

  /** Returns the {@code history} of a position that requires an offset commit of the group. */
  public static long computeGroupHistory(String groupId) {
    return 2 + (StreamIds.computeStreamId("kafka-group", groupId) >>> 16);
  }

  /** Names the commit of the transaction whose first record in a partition has {@code offset}. */
  public static ItemDependency createCommitDependency(long streamId, long offset) {
    return new ItemDependency(streamId, Long.toString(offset));
  }
}
