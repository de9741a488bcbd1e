package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RoutingTest {
  @Test
  void refusesAClientThatHashesOverOtherStreams(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory).startServers("db-0")) {
      ClusterConfig twoShards =
          TestCluster.createConfig(
              cluster.config.clusterId(),
              cluster.config.getControlDirectory(),
              List.of(cluster.config.getSource("db-0", StandinConfig.class)));
      try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(twoShards))) {
        assertThatThrownBy(client.getDatabase().put("key", new byte[1])::join)
            .hasMessageContaining("hashes keys over 4 streams, but the client over 2");
      }
    }
  }
}
