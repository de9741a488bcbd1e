package io.crosscut.standin;

import static io.crosscut.standin.TestCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.client.WriteProof;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.platform.Address;
import io.crosscut.platform.ResourceStack;
import io.crosscut.standinclient.ServiceDirectory;
import io.crosscut.standinclient.StandinClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two servers with one name and one cluster id. */
@Timeout(60)
final class ClonedServerTest {
  private static final String NAME = "db-0";

  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();
  private TestCluster original;
  private TestCluster clone;

  @BeforeEach
  void startOriginal() throws IOException {
    original = resources.add(new TestCluster(directory.resolve("original"))).startServers(NAME);
    clone = resources.add(new TestCluster(directory.resolve("clone")));
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void cloneOnTheSameHostCannotUseTheControlBlockOfARunningServer() throws IOException {
    StandinSource source = original.openSource(NAME);

    assertThatThrownBy(() -> startClone(original.config.getControlDirectory()))
        .hasMessageContaining("control_directory");
    assertThat(source.placeMarker(1, null).epoch()).isEqualTo(1);
  }

  /** The splice is before the reply, in its header, or in its value. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 100})
  void replyOfACloneThatContinuesTheStreamHasTheProofOfTheClone(int spliceOffset)
      throws IOException {
    startClone(clone.config.getControlDirectory());
    byte[] cloneValue = encodeText("c".repeat(200));
    original.createClient().getDatabase().put(0, "key", encodeText("o".repeat(200))).join();
    clone.createClient().getDatabase().put(0, "key", cloneValue).join();
    SplicingProxy proxy = resources.add(new SplicingProxy(getAddress(original), getAddress(clone)));
    Map<String, InetSocketAddress> addresses = new HashMap<>();
    for (String stream : List.of("db/0", "db/1", "db/2", "db/3")) {
      addresses.put(stream, proxy.getAddress());
    }
    StandinClient client =
        resources.add(
            new StandinClient(new ServiceDirectory(original.config.clusterId(), 1, addresses)));
    client.getDatabase().put(0, "in-both", new byte[1]).join();

    proxy.spliceAfter(spliceOffset);
    StandinClient scope = client.createScope();
    assertThat(scope.getDatabase().get(0, "key").join()).contains(cloneValue);

    assertThat(scope.getCausalContext().listProofs())
        .map(WriteProof::fingerprint)
        .containsExactly(LogPosition.fromMarker(clone.openSource(NAME).readTail()).fingerprint());
  }

  private void startClone(Path controlDirectory) throws IOException {
    clone.updateConfig(
        TestCluster.createConfig(
            original.config.clusterId(),
            controlDirectory,
            clone.config.listSources(StandinConfig.class)));
    clone.startServers(NAME);
  }

  private static Address getAddress(TestCluster cluster) {
    return cluster.config.getSource(NAME, StandinConfig.class).address();
  }
}
