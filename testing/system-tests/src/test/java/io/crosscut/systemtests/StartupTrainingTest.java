package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.command.StartupTraining;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.cli.Main;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StartupTrainingTest {
  @Test
  @Timeout(300)
  void asksForAnotherAttemptWhenAPortIsTaken(@TempDir Path directory) throws Exception {
    Path configFile = LocalCluster.getConfigFile(directory.resolve("cluster"));
    Path logFile = directory.resolve("training.log");
    Process training =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "startup-training",
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try (ServerSocket collision = new ServerSocket()) {
      // The nodes start only after a further JVM has issued their certificates.
      while (!Files.exists(configFile)) {
        Thread.sleep(5);
      }
      ClusterConfig config = ConfigFiles.read(configFile);
      collision.bind(config.standbys().getFirst().address().toSocketAddress());

      assertThat(training.waitFor()).isEqualTo(StartupTraining.EXIT_NODE_FAILURE);
      assertThat(logFile).content().contains("cannot listen on");
    } finally {
      training.destroyForcibly();
    }
  }
}
