package io.crosscut.historycheck.support;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ClusterFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "timeline = 1,",
    "retention_s = 20, 20",
    "retention_s = \"20\", 20",
    "retention_s = \"2min\", 120",
    "retention = \"20s\", 20",
    "retention = \"35 Days\", 3024000",
    "retention = \"1w 1.5h 2m\", 610320",
    "retention = \"2500ms\", 2",
    "retention = \"3000 milliseconds\", 3"
  })
  void readsTheRetentionInWholeSeconds(String line, Long expectedSeconds) throws IOException {
    assertThat(createFile(line).readRetentionSeconds()).isEqualTo(expectedSeconds);
  }

  @ParameterizedTest
  @ValueSource(strings = {"35", "\"35\"", "\"\"", "\"1M\"", "\"2 months\"", "\"1h30\""})
  void refusesARetentionWithoutAKnownUnit(String value) throws IOException {
    assertThatThrownBy(createFile("retention = " + value)::readRetentionSeconds)
        .isInstanceOf(InputException.class)
        .hasMessageContaining("config check");
  }

  private ClusterFile createFile(String content) throws IOException {
    ClusterFile file = new ClusterFile();
    file.path = Files.writeString(directory.resolve("crosscut.toml"), content);
    return file;
  }
}
