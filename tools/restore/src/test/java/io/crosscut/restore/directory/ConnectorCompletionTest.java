package io.crosscut.restore.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the step of a promotion that follows the fence, with a {@link StagingConnector}. */
class ConnectorCompletionTest {
  private static final UUID CLUSTER_ID = new UUID(1, 2);

  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(
      strings = {"plain", "wrapped-scan", "unchecked-scan", "lazy-connection", "password-file"})
  void promotesASourceWithData(String sourceName) throws IOException {
    applyCut(sourceName, "value");

    assertThat(completeServices(sourceName)).doesNotContain("promoted_empty");
    assertThat(outputDirectory.resolve(sourceName)).hasContent("value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"plain", "lazy-connection", "password-file"})
  void marksAnEmptySource(String sourceName) throws IOException {
    applyCut(sourceName, "");

    assertThat(completeServices(sourceName)).contains("promoted_empty = true");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "value"})
  void repeatsACompletionThatHasMovedTheData(String content) throws IOException {
    applyCut("plain", content);
    for (int attempt = 0; attempt < 2; attempt++) {
      Files.createFile(outputDirectory.resolve(StagingConnector.CRASH_FILE));
      assertThatThrownBy(() -> completeServices("plain")).hasMessage("injected crash");
    }

    String configText = completeServices("plain");

    assertThat(configText.contains("promoted_empty = true")).isEqualTo(content.isEmpty());
    assertThat(outputDirectory.resolve("plain")).hasContent(content);
  }

  @Test
  void reportsDataThatWasLostBeforeTheCompletion() throws IOException {
    applyCut("plain", "value");
    Files.delete(outputDirectory.resolve("plain.partial"));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> completeServices("plain")).hasMessageContaining("was damaged");
    }
  }

  private void applyCut(String sourceName, String content) throws IOException {
    try (RestoreDirectory directory = new RestoreDirectory(outputDirectory, CLUSTER_ID, true)) {
      directory.initializeState(null);
      Files.writeString(outputDirectory.resolve(sourceName + ".partial"), content);
      directory.writeAppliedCut(
          new AppliedCut(
              1,
              List.of(new StagingConnector.Config(sourceName).toSourceTopology()),
              List.of(),
              null,
              0,
              CLUSTER_ID,
              2));
    }
  }

  private String completeServices(String sourceName) throws IOException {
    ClusterConfig production =
        new ClusterConfig(
            CLUSTER_ID,
            1,
            null,
            null,
            null,
            null,
            List.of(),
            List.of(),
            List.of(new StagingConnector.Config(sourceName)),
            List.of(),
            null,
            null);
    AgentConfig agent =
        new AgentConfig("agent", sourceName, Path.of("agent"), null, null, null, null);
    try (RestoreDirectory directory = new RestoreDirectory(outputDirectory, CLUSTER_ID, true)) {
      return Files.readString(
          directory.completeServices(production, config -> config.withAgents(List.of(agent))));
    }
  }
}
