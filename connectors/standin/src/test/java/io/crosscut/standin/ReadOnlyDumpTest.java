package io.crosscut.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.standin.store.StateStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadOnlyDumpTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void changesNoFile(boolean hasUnflushedLog, @TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory).startServers("objects")) {
      cluster.createClient().getObjectStore().put("receipt", new byte[10_000]).join();
      cluster.stopServers();
      Path dataDirectory = cluster.getDirectory("objects");
      if (hasUnflushedLog) {
        cluster.disk.deleteRecursively(dataDirectory.resolve("state"));
        StateStore.open(dataDirectory, true).close();
      }
      Files.delete(DataDirectory.getLockFile(dataDirectory));
      Map<Path, Object> expectedTimes = readChangeTimes(dataDirectory);

      ByteArrayOutputStream output = new ByteArrayOutputStream();
      DataDump.writeJsonLines(dataDirectory, output);

      assertThat(output.toString(UTF_8)).contains("receipt");
      assertThat(readChangeTimes(dataDirectory)).isEqualTo(expectedTimes);
    }
  }

  private static Map<Path, Object> readChangeTimes(Path directory) throws IOException {
    Map<Path, Object> times = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        times.put(path, Files.getAttribute(path, "unix:ctime"));
      }
    }
    return times;
  }
}
