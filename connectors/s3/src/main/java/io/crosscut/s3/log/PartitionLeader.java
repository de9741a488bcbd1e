package io.crosscut.s3.log;

import io.crosscut.kafka.KafkaConfig;
import io.crosscut.kafka.broker.ClusterClient;
import io.crosscut.kafka.broker.ClusterClient.OffsetKind;
import io.crosscut.kafka.broker.ClusterLayout;
import io.crosscut.kafka.cut.PartitionId;
import io.crosscut.s3.S3Config;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.Node;

/**
 * Asks the broker that provably leads partition 0 of a topic. A consumer can stay with a deposed
 * leader, whose offsets lack what its successor has acknowledged. For one thread.
 */
final class PartitionLeader {
  /**
   * An offset, the broker that has reported it, and a number that identifies the topic.
   *
   * @param isConfirmed false if the partition has other replicas, and none of them is in sync. One
   *     can then have been elected without the knowledge of any broker that was asked
   */
  record Answer(long offset, Node broker, long topicId, boolean isConfirmed) {}

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(20);

  private final ClusterClient client;
  private final PartitionId partition;
  private final Duration timeout;

  PartitionLeader(S3Config config, String topic) throws IOException {
    client =
        new ClusterClient(
            new KafkaConfig(
                config.name(),
                /* host= */ null,
                config.journalServers(),
                List.of(topic),
                /* maxPartitions= */ null,
                config.journalPropertiesFile(),
                /* restore= */ null));
    partition = new PartitionId(topic, 0);
    timeout = config.getRequestTimeout();
  }

  /** Repeats the request for the timeout, which covers an election. */
  Answer readOffset(OffsetKind kind) throws IOException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        long offset =
            client.readFromConfirmedLeaders(
                List.of(partition.topic()), () -> client.readOffset(partition, kind));
        ClusterLayout layout = client.getLayout();
        ClusterLayout.Leader leader = layout.getLeader(partition);
        return new Answer(
            offset,
            layout.getLeaderBroker(partition),
            layout.getTopic(partition.topic()).id().getLeastSignificantBits(),
            leader.replicaCount() == 1 || leader.inSyncIds().size() > 1);
      } catch (InterruptedIOException e) {
        throw e;
      } catch (IOException e) {
        if (System.nanoTime() - startNanos >= timeout.toNanos()) {
          throw new IOException(
              "cannot read topic '" + partition.topic() + "': " + e.getMessage(), e);
        }
      }
      try {
        Thread.sleep(RETRY_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted before a retry");
      }
    }
  }

  void close() {
    client.close();
  }
}
