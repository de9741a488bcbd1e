package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.TOPIC;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.MessageBatch;
import io.crosscut.standinclient.PublishResult;
import io.crosscut.standinclient.QueueClient;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.WriteResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class ProcessKillTest {
  private static final int KILL_COUNT = 3;
  private static final int MESSAGES_PER_KILL = 12_000;

  /** Large enough that the store flushes, so that recovery starts at a checkpoint. */
  private static final int MESSAGE_BYTES = 1500;

  @TempDir Path directory;

  @Test
  void publishesExactlyOnceAndInOrderAcrossKills() throws Exception {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    Path configFile = directory.resolve("crosscut.toml");
    try (TestCluster cluster = new TestCluster(directory)) {
      ConfigFiles.write(cluster.disk, configFile, cluster.config);
      QueueClient queue = cluster.createClient().getQueue();
      List<CompletableFuture<PublishResult>> results = new ArrayList<>();
      for (int round = 0; round < KILL_COUNT; round++) {
        Process server =
            ServerProcess.startProcess(
                configFile, "queue", "-Djava.io.tmpdir=" + temporaryDirectory);
        try {
          for (int index = 0; index < MESSAGES_PER_KILL; index++) {
            results.add(
                queue.publish(TOPIC, 0, String.valueOf(results.size()), new byte[MESSAGE_BYTES]));
          }
          results.get(results.size() - MESSAGES_PER_KILL / 2).get(60, SECONDS);
        } finally {
          server.destroyForcibly().waitFor();
        }
      }
      assertThat(temporaryDirectory).isEmptyDirectory();
      assertThat(cluster.getDirectory("queue")).isDirectoryNotContaining("glob:**.so");
      cluster.startServers("queue");

      assertThat(results.stream().map(result -> result.join().offset()))
          .isEqualTo(LongStream.range(0, results.size()).boxed().toList());
      assertThat(results.stream().map(result -> result.join().position())).isSorted();
      for (int offset = 0; offset < results.size(); ) {
        MessageBatch batch = queue.consume(TOPIC, 0, offset, 1000, Duration.ZERO).join();
        assertThat(batch.endOffset()).isEqualTo(results.size());
        for (QueueMessage message : batch.messages()) {
          assertThat(message.key()).isEqualTo(String.valueOf(offset++));
        }
      }
      assertThat(LogPosition.fromMarker(cluster.openSource("queue").placeMarker(1, null)).offset())
          .isGreaterThanOrEqualTo(results.getLast().join().position());
    }
  }

  @Test
  void transfersStayAtomicAcrossKillsOfEitherServer() throws Exception {
    Path configFile = directory.resolve("crosscut.toml");
    try (TestCluster cluster = new TestCluster(directory)) {
      ConfigFiles.write(cluster.disk, configFile, cluster.config);
      DatabaseClient database = cluster.createClient().getDatabase();
      List<CompletableFuture<WriteResult>> results = new ArrayList<>();
      for (List<String> killedAndSurviving :
          List.of(List.of("db-0", "db-1"), List.of("db-1", "db-0"))) {
        cluster.stopServers();
        cluster.startServers(killedAndSurviving.getLast());
        Process server = ServerProcess.startProcess(configFile, killedAndSurviving.getFirst());
        try {
          for (int index = 0; index < 1000; index++) {
            String key = "transfer-" + results.size();
            results.add(
                database.insertAtomically(
                    List.of(
                        new Row(index % 4, key, new byte[9]),
                        new Row((index + 2) % 4, key, new byte[9]))));
            // Keeps 100 transfers in flight, in all phases.
            if (index >= 100) {
              results.get(results.size() - 100).get(60, SECONDS);
            }
          }
        } finally {
          server.destroyForcibly().waitFor();
        }
      }
      cluster.startServers("db-1");
      results.forEach(CompletableFuture::join);

      for (int shard = 0; shard < 4; shard++) {
        assertThat(database.scan(shard, "", 9999).join().entries()).hasSize(results.size() / 2);
      }
    }
  }
}
