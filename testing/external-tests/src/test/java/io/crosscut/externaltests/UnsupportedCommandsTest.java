package io.crosscut.externaltests;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that need stand-ins refuse Kafka before they contact a node or write a file. */
class UnsupportedCommandsTest {
  private static final String SOURCE_TABLE =
      """
      [[kafka]]
      name = "bus"
      host = "127.0.0.1"
      bootstrap_servers = ["127.0.0.1:1"]
      topics = ["payments"]
      """;

  private static final String HOST_TABLE =
      """

      [[host]]
      name = "f1"
      address = "127.0.0.1:2"
      data_directory = "output"
      ports = { bus = 3, coordinator-0 = 4, coordinator-1 = 5, coordinator-2 = 6 }
      """;

  private static final String STANDIN_TABLES =
      """

      [[standin]]
      name = "queue-0"
      service = "queue"
      address = "127.0.0.1:7"
      data_directory = "data/queue-0"
      streams = ["queue/settlement/0"]

      [[agent]]
      name = "agent-queue-0"
      source = "queue-0"
      data_directory = "data/agent-queue-0"
      """;

  @TempDir Path directory;

  /** No coordinator runs, so a command that contacts one first ends with its timeout. */
  @Test
  void topologyApplyRefusesAMixedClusterBeforeItsCommit() throws IOException {
    try (BackupCluster backup = new BackupCluster(directory, SOURCE_TABLE, "bus")) {
      Files.writeString(directory.resolve("crosscut.toml"), STANDIN_TABLES, APPEND);

      assertThatThrownBy(() -> backup.runCommand("topology", "apply", "--timeout", "1s"))
          .hasMessageContainingAll("exited with code 2", "separate clusters");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          follow --output output            | false | --destination FILE
          promote --output output --dry-run | false | --destination FILE
          config seeds                      | false | only stand-ins have seeds
          config check                      | true  | remove the [[host]] tables
          host --name f1                    | true  | remove the [[host]] tables
          """)
  void exitsWithTheUsageCode(String command, boolean hasHost, String expectedMessage)
      throws IOException {
    try (BackupCluster backup = new BackupCluster(directory, SOURCE_TABLE, "bus")) {
      Files.writeString(directory.resolve("crosscut.toml"), hasHost ? HOST_TABLE : "", APPEND);

      assertThatThrownBy(() -> backup.runCommand((Object[]) command.split(" ")))
          .hasMessageContainingAll("exited with code 2", expectedMessage);
      assertThat(directory.resolve("output")).doesNotExist();
    }
  }
}
