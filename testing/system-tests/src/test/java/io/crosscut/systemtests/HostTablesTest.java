package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.systemtests.CrosscutProcess.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that write and check {@code [[host]]} tables. None contacts a node. */
class HostTablesTest {
  @TempDir private Path directory;
  private Path configFile;

  @BeforeEach
  void createConfig() {
    configFile = directory.resolve(ConfigFiles.FILE_NAME);
    CrosscutProcess.runInProcess(
            Stream.of("init", "--dir", directory, "--failover-hosts=127.0.0.2,127.0.0.3"))
        .requireSuccess();
  }

  @Test
  void stagesTheKeysAndTheUnitOfAHost() {
    assertThat(runCommand("config files --host 127.0.0.3").requireSuccess().output().lines())
        .contains(
            "tls/operator.standby-host-1.pem",
            "tls/agent.agent-database-0.pem",
            "tls/coordinator.coordinator-0.pem")
        .doesNotContain("tls/operator.admin.pem", "tls/operator.standby-host-0.pem")
        .allSatisfy(name -> assertThat(directory.resolve(name)).exists());
    assertThat(runCommand("config units --host 127.0.0.3").output().lines())
        .containsExactly("crosscut-host@standby-host-1.service");
  }

  @Test
  void listsASeedOnEachHost() {
    ClusterConfig config = ConfigFiles.read(configFile);
    assertThat(runCommand("config seeds").output().lines())
        .contains(
            config.getSource(OperatorTestBase.SOURCE).describeLocation(),
            "127.0.0.2:" + config.getHost("standby-host-0").ports().get("database-0"),
            "127.0.0.3:" + config.getHost("standby-host-1").ports().get("queue-0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          queue-0 = \\d+            | ``                    | lack [queue-0]
          queue-0 = \\d+            | queue-0 = 70000       | use a port from 1 to 65535
          (queue-0 = )\\d+          | $1 9\\ndatabase-0 = 8 | repeats a node of host[0]
          (-0 = )\\d+               | $1 9                  | uses in region 'standby'
          name = 'standby-host-1'   | name = 'queue-0'      | repeats 'queue-0'
          name = 'standby-host-1'   | name = 'admin'        | both would have one key
          """)
  void refusesAnInvalidTable(String regex, String replacement, String expectedError)
      throws IOException {
    Files.writeString(
        configFile,
        Files.readString(configFile).replaceAll(regex, replacement.replace("\\n", "\n")));
    Result result = runCommand("config check");
    assertThat(result.errorOutput()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --to primary              | no [[host]] table has the region
          --without standby-0       | use hosts of region
          --from-timeline 2         | --to is missing
          --no-start                | needs --output
          --to standby --output out | omit them or --output
          """)
  void refusesOptionsThatSelectNoHosts(String options, String expectedError) {
    Result result = runCommand("promote " + options);
    assertThat(result.errorOutput()).contains(expectedError);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private Result runCommand(String commandLine) {
    return CrosscutProcess.runInProcess(
        Stream.concat(Stream.of(commandLine.split(" ", -1)), Stream.of("--config", configFile)));
  }
}
