package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.client.CausalToken;
import io.crosscut.standinclient.ObjectStoreClient;
import io.crosscut.standinclient.StandinClient;
import io.crosscut.standinclient.wire.Limits;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class TransferProofsTest {
  private static final byte[] LARGE_CONTENT = new byte[Limits.MAX_VALUE_BYTES + 1];

  @Test
  void uploadsAndDownloadsAddNoProofOfTheirOwnConnections(@TempDir Path directory)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory).startServers("objects")) {
      ObjectStoreClient otherWriter = cluster.createClient().getObjectStore();
      StandinClient scope = cluster.createClient().createScope();
      long lastPosition = 0;
      for (int index = 0; index < 5; index++) {
        otherWriter.put("other", new byte[1]).get();
        lastPosition = scope.getObjectStore().put("large", LARGE_CONTENT).get().position();
        scope
            .getObjectStore()
            .download(
                "large",
                new ByteArrayOutputStream() {
                  @Override
                  public synchronized void write(byte[] bytes, int offset, int length) {
                    otherWriter.put("other", new byte[1]).join();
                  }
                })
            .get();
      }

      CausalToken token = CausalToken.parse(scope.getCausalContext().exportToken());

      assertThat(token.isComplete()).isTrue();
      assertThat(token.proofs()).hasSize(1);
      assertThat(token.proofs().getFirst().position()).isGreaterThanOrEqualTo(lastPosition);
    }
  }
}
