package io.crosscut.standin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.ResourceStack;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standinclient.DatabaseClient;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Operation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class UnreadRepliesTest {
  private static final int CLIENT_COUNT = 60;
  private static final int READS_PER_CLIENT = 20;

  /** Each client stays within the limit of one connection, and together they exceed the heap. */
  @Test
  void clientsThatReadNoRepliesDoNotExhaustTheHeap(@TempDir Path directory) throws Exception {
    Path configFile = directory.resolve("crosscut.toml");
    try (TestCluster cluster = new TestCluster(directory);
        ResourceStack clients = new ResourceStack()) {
      ConfigFiles.write(cluster.disk, configFile, cluster.config);
      Process server =
          ServerProcess.startProcess(
              configFile,
              "db-0",
              "-Xmx384m",
              "-XX:ActiveProcessorCount=2",
              "-XX:+ExitOnOutOfMemoryError",
              "-Djava.io.tmpdir=" + directory);
      try {
        DatabaseClient database = cluster.createClient().getDatabase();
        database.put(0, "key", new byte[Limits.MAX_VALUE_BYTES]).get(60, SECONDS);

        for (int session = 1; session <= CLIENT_COUNT; session++) {
          RawClient client = clients.add(new RawClient(cluster.config, "db-0", session));
          for (int sequence = 1; sequence <= READS_PER_CLIENT; sequence++) {
            client.writeRequest(
                sequence, Operation.GET_ROW, "db/0", arguments -> arguments.writeKey("key"));
          }
          assertThat(database.get(0, "key").get(30, SECONDS)).isPresent();
        }

        assertThat(server.isAlive()).isTrue();
      } finally {
        server.destroyForcibly().waitFor();
      }
    }
  }
}
