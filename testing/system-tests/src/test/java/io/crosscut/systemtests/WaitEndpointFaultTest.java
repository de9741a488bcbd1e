package io.crosscut.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.crosscut.client.wait.SavedCutClient;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.tls.TlsDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The wait endpoints of real standbys, under faults that stop no production write. */
final class WaitEndpointFaultTest extends ClusterTestBase {
  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    createCluster(temporaryDirectory, SampleData.PLAN);
    startNodesAndConnect(
        cluster.listNodes().stream().filter(node -> node.instance() == 0).toList());
  }

  /** No endpoint has had a caller before. */
  @Test
  void endpointKeepsItsKeyWhileTheKeyFileIsInvalid() throws Exception {
    ClusterConfig config = cluster.getConfig();
    TlsDirectory tlsDirectory = new TlsDirectory(config.getTlsDirectory());
    for (StandbyConfig standby : config.standbys()) {
      Files.setPosixFilePermissions(
          tlsDirectory.getKeyFile(
              new PeerIdentity(config.clusterId(), Role.STANDBY, standby.name())),
          PosixFilePermissions.fromString("rw-r--r--"));
    }
    client.getDatabase().put("key", new byte[1]).get();
    String token = client.getCausalContext().exportToken();
    awaitEarlierWrites();
    SavedCutClient backup =
        new SavedCutClient(
            config.clusterId(),
            config.standbys().stream()
                .map(standby -> String.valueOf(standby.waitAddress()))
                .toList(),
            tlsDirectory.getTrustFile());

    assertThat(catchThrowable(() -> backup.awaitSaved(token, Duration.ofSeconds(10))))
        .as("failure of a wait beside invalid key files")
        .isNull();
  }
}
