package io.crosscut.realservices;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.servers.postgres.PostgresSupervisor;
import io.crosscut.servers.s3.S3Server;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartitionInfo;

/**
 * Finds the index of the server that takes the writes of each stream, for the targets of faults.
 */
final class StreamLeaders {
  private static final long TIMEOUT_S = 5;

  private StreamLeaders() {}

  static Map<String, Integer> findPrimary(PostgresSupervisor supervisor, List<String> streams) {
    int index = supervisor.getPrimaryIndex();
    return streams.stream().collect(Collectors.toMap(stream -> stream, _ -> index));
  }

  static Map<String, Integer> findBrokers(Admin admin, StreamLayout layout) throws IOException {
    Map<String, Integer> leaders = new HashMap<>();
    try {
      for (TopicDescription topic :
          admin
              .describeTopics(layout.topics().keySet())
              .allTopicNames()
              .get(TIMEOUT_S, SECONDS)
              .values()) {
        for (TopicPartitionInfo partition : topic.partitions()) {
          if (partition.leader() != null && partition.leader().id() >= 0) {
            leaders.put(
                layout.formatPartitionStream(topic.name(), partition.partition()),
                partition.leader().id());
          }
        }
      }
      return leaders;
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("cannot describe the topics: " + e, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while describing the topics");
    }
  }

  /** Every node stores a part of each object, so the running ones get the streams in turn. */
  static Map<String, Integer> assignNodes(S3Server server, List<String> streams) {
    int[] running =
        IntStream.range(0, server.getServerCount())
            .filter(index -> server.getProcess(index).isAlive())
            .toArray();
    return IntStream.range(0, running.length == 0 ? 0 : streams.size())
        .boxed()
        .collect(Collectors.toMap(streams::get, index -> running[index % running.length]));
  }
}
