package io.crosscut.bench.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.process.Launcher;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDirectoryTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"data", "restores", "standins.toml", "crosscut.toml.tmp"})
  void runRefusesAFileThatItWouldDeleteOrReplace(String name) throws IOException {
    Path file = Files.writeString(directory.resolve(name), "content");
    assertThatThrownBy(() -> new Workspace(directory).close())
        .hasMessageContaining("already contains " + name);
    assertThat(file).hasContent("content");
  }

  @Test
  void startRefusesAMovedCluster() throws IOException {
    Path original = directory.resolve("original");
    try (Launcher launcher = new Launcher(Launcher.Lifetime.ATTACHED);
        LocalCluster cluster =
            LocalCluster.create(original, ClusterPlan.createDefault(), false, launcher)) {
      Files.createDirectories(cluster.listNodes().getFirst().dataDirectory());
    }
    Path moved = Files.move(original, directory.resolve("moved"));
    assertThatThrownBy(() -> LocalClusterControl.startCluster(moved, null))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("moved or copied");
    assertThat(original).doesNotExist();
  }
}
