package io.crosscut.admin.wait;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.CatalogClient;
import io.crosscut.client.CausalToken;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
final class TokenWaiterTimeoutTest {
  /** A closed waiter reads no catalog, like one whose read blocks. */
  @Test
  void pollEndsByItsTimeoutWhileTheCatalogReadBlocks(@TempDir Path directory) throws Exception {
    try (ServerSocket standby = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      Address address =
          new Address(standby.getInetAddress().getHostAddress(), standby.getLocalPort());
      ClusterConfig config =
          ClusterConfig.createWithDefaults(
                  UUID.randomUUID(),
                  List.of(),
                  List.of(new StandbyConfig("standby", address, null, directory, null)),
                  List.of(),
                  List.of())
              .withTls(new TlsConfig(directory, null));
      CertificateAuthority.issueMissing(config);
      String token = new CausalToken(config.clusterId(), 1, HybridTimestamp.ZERO).encode();
      TokenWaiter waiter = new TokenWaiter(new CatalogClient(config), config.clusterId());
      waiter.close();

      assertThat(waiter.pollTokens(List.of(token, token), Duration.ofMillis(100)).get())
          .extracting(WaitResult::state)
          .containsExactly(WaitResult.State.PENDING, WaitResult.State.PENDING);
    }
  }
}
