package io.crosscut.externaltests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Several {@code [[agent]]} tables of one external source. */
final class AgentConfigTest {
  private static final String SOURCES =
      """
      cluster_id = "7b0c1f0e-6a55-4c59-9d0b-0d6f6f1c2a11"

      [[postgres]]
      name = "db"
      host = "db1"
      addresses = ["db1:5432"]
      user = "backup"
      spool_directory = "spool"

      [[agent]]
      name = "agent-db.a"
      source = "db"
      data_directory = "/var/lib/agent"
      """;

  @TempDir Path directory;

  @Test
  void givesTheAgentsOfASourceOneNameInTheTopology() throws IOException {
    ClusterConfig config = readConfig("name = 'agent-db.b'\nhost = 'db2'");

    assertThat(config.indexHostsByNode())
        .containsEntry("agent-db.a", "db1")
        .containsEntry("agent-db.b", "db2");
    assertThat(Topology.fromConfig(config).findSourceOfAgent(1, "agent-db.b"))
        .hasValueSatisfying(source -> assertThat(source.agent()).isEqualTo("agent-db"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          name = 'other'; host = 'db2'       | name it 'agent-db.SUFFIX'
          name = 'agent-db.b.c'              | agent[1].name 'agent-db.b.c' is invalid
          name = 'agent-db.b'                | overlaps agent[0].data_directory on the same host
          name = 'agent-db.b'; host = 'd b'  | agent[1].host has the invalid host
          name = 'agent-db.b'; group = 2     | has group 1; make them equal
          """)
  void refusesAnInvalidSecondAgent(String keys, String expectedMessage) {
    assertThatThrownBy(() -> readConfig(keys.replace("; ", "\n")))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ClusterConfig readConfig(String secondAgentKeys) throws IOException {
    StringBuilder text = new StringBuilder(SOURCES);
    text.append("\n[[agent]]\nsource = 'db'\ndata_directory = '/var/lib/agent'\n");
    text.append(secondAgentKeys);
    for (int index = 0; index < ClusterConfig.GROUP_SIZE; index++) {
      for (String role : List.of("coordinator", "standby")) {
        text.append(
            "\n[[%s]]\nname = '%1$s-%d'\naddress = '%1$s-%2$d:7000'\ndata_directory = 'data'\n"
                .formatted(role, index));
      }
    }
    return ConfigFiles.read(Files.writeString(directory.resolve("crosscut.toml"), text));
  }
}
