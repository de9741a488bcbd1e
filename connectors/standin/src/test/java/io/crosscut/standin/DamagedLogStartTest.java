package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.storage.RecordLog;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.MappedControlBlockDirectory;
import io.crosscut.standinclient.DatabaseClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class DamagedLogStartTest {
  @TempDir Path directory;

  @Test
  void serverWithADamagedLastEntryStartsOnlyAfterTheOperatorNamesItsPosition() throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers("db-0")) {
      DatabaseClient database = cluster.createClient().getDatabase();
      database.put(0, "kept", new byte[] {1}).get();
      database.put(0, "damaged", new byte[] {2}).get();
      cluster.stopServer("db-0");
      // As after a kill before the store's first flush.
      cluster.disk.deleteRecursively(cluster.getDirectory("db-0").resolve("state"));
      Path logDirectory = CommitLog.getLogDirectory(cluster.getDirectory("db-0"));
      List<Long> positions = new ArrayList<>();
      RecordLog.scanEntries(cluster.disk, logDirectory, entry -> positions.add(entry.position()));
      Path segment = logDirectory.resolve("0000000000000000000.log");
      byte[] content = Files.readAllBytes(segment);
      content[content.length - 20] ^= 1;
      Files.write(segment, content);

      for (Long wrongPosition : new Long[] {null, 0L}) {
        assertThatThrownBy(() -> startServer(cluster, wrongPosition))
            .hasMessageContaining("--discard-log-from " + positions.getLast());
        assertThat(segment).hasBinaryContent(content);
      }
      try (StandinServer _ = startServer(cluster, positions.getLast())) {
        assertThat(database.get(0, "kept").get()).isPresent();
        assertThat(database.get(0, "damaged").get()).isEmpty();
        database.put(0, "new", new byte[] {3}).get();
      }
      try (StandinServer _ = startServer(cluster, positions.getLast())) {
        assertThat(database.get(0, "new").get()).isPresent();
      }
    }
  }

  private static StandinServer startServer(TestCluster cluster, Long acceptedPosition)
      throws IOException {
    return DamagedLogStart.startServer(
        cluster.config,
        "db-0",
        cluster.clock,
        cluster.disk,
        new MappedControlBlockDirectory(cluster.config.getControlDirectory()),
        acceptedPosition);
  }
}
