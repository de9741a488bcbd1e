package io.crosscut.restore.directory;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.Workspace;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A promotion is repeated after its final cut has been flagged. */
final class PromotedConfigTest {
  @Test
  void lateBreakIsInsertedOnceAndPreservesOtherLines(@TempDir Path directory) throws IOException {
    Path configFile;
    System.setProperty(
        "crosscut.launcher", Path.of("../../crosscut").toAbsolutePath().normalize().toString());
    try (Workspace workspace = new Workspace(directory.resolve("cluster"))) {
      configFile = workspace.createCluster(ClusterPlan.createDefault(), true).getConfigFile();
    }
    String editedText = "# An operator's comment.\n" + Files.readString(configFile);
    Files.writeString(configFile, editedText);
    List<HistoryBreak> breaks =
        List.of(HistoryBreak.createFromCopy("queue-0", 20, 10, "a copy's write"));

    PromotedConfig.addLateBreaks(configFile, breaks);
    PromotedConfig.addLateBreaks(configFile, breaks);

    assertThat(ConfigFiles.read(configFile).agents())
        .filteredOn(agent -> agent.source().equals("queue-0"))
        .extracting(AgentConfig::inheritedBreak)
        .containsExactly("queue-0, before timeline 1: a copy's write");
    assertThat(Files.readString(configFile).replaceFirst("inherited_break.*\n", ""))
        .isEqualTo(editedText);
  }
}
