package io.crosscut.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.connector.Connectors;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaConfigTest {
  private static final String TABLE =
      """
      [[kafka]]
      name = "bus"
      bootstrap_servers = ["k1:9092", "k2:9092"]
      topics = ["payments"]
      """;

  @TempDir Path directory;

  @Test
  void tableSurvivesBeingWrittenToARestoredConfiguration() throws IOException {
    ClusterConfig config =
        readConfig(
            TABLE
                + "[kafka.restore]\npreserve_offsets = false\n"
                + "topic_settings = { \"retention.ms\" = \"-1\" }\n");
    Path copy = directory.resolve("copy.toml");

    ConfigFiles.write(new SystemDisk(), copy, config);

    assertThat(ConfigFiles.read(copy).sources()).isEqualTo(config.sources());
    assertThat(config.getSource("bus").streams()).hasSize(128).startsWith("bus/0");
    assertThat(config.getSource("bus").getHost()).isEqualTo("k1");
  }

  @Test
  void invalidTablesAreRefusedWithTheirCause() {
    assertThatThrownBy(() -> readConfig(TABLE.replace("payments", "pay*")))
        .hasMessageContaining("kafka[0].topics has 'pay*', which is not a topic name");
    assertThatThrownBy(() -> readConfig(TABLE.replace("payments", "__consumer_offsets")))
        .hasMessageContaining("has the internal topic");
    assertThatThrownBy(() -> readConfig(TABLE + "max_partitions = 2000000000\n"))
        .hasMessageContaining("set it to between 1 and 4096");
    assertThatThrownBy(() -> readConfig(TABLE.replaceFirst("bootstrap.*", "")))
        .hasMessageContaining("bootstrap_servers is empty");
    assertThatThrownBy(() -> readConfig(TABLE.replaceFirst("topics.*", "")))
        .hasMessageContaining("has no topics");
    assertThatThrownBy(() -> readConfig(TABLE + TABLE.replace("bus", "other")))
        .hasMessageContaining("name the same broker");
  }

  @Test
  void connectorLoadsWithoutKafkasLibrary() throws Exception {
    List<URL> classPath = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(":", -1)) {
      if (!entry.contains("/org/apache/kafka/")) {
        classPath.add(Path.of(entry).toUri().toURL());
      }
    }
    var _ = readConfig(TABLE);
    try (URLClassLoader loader =
        new URLClassLoader(classPath.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Object config =
          loader
              .loadClass(ConfigFiles.class.getName())
              .getMethod("read", Path.class)
              .invoke(null, directory.resolve("crosscut.toml"));

      assertThat(config.toString()).contains("KafkaConfig[name=bus");
      assertThatThrownBy(() -> loader.loadClass(Admin.class.getName()))
          .isInstanceOf(ClassNotFoundException.class);
    }
  }

  private ClusterConfig readConfig(String tables) throws IOException {
    ClusterConfig config =
        ConfigFiles.read(
            Files.writeString(
                directory.resolve("crosscut.toml"),
                "cluster_id = \"" + new UUID(1, 2) + "\"\n" + tables));
    Connectors.validateSources(config, List.of());
    return config;
  }
}
