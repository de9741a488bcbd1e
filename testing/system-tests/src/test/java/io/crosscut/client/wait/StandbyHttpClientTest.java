package io.crosscut.client.wait;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.crosscut.platform.Address;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class StandbyHttpClientTest {
  @Test
  @Timeout(120)
  void refusesAResponseOnAConnectionWhoseCertificateHasExpired(@TempDir Path directory)
      throws Exception {
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    Address address = new Address("localhost", server.getAddress().getPort());
    ClusterConfig config =
        ClusterConfig.createWithDefaults(
                UUID.randomUUID(),
                List.of(),
                List.of(new StandbyConfig("server", address, null, directory, null)),
                List.of(),
                List.of())
            .withTls(new TlsConfig(directory, null));
    CertificateAuthority.issueMissing(config);
    StandbyHttpClient client =
        new StandbyHttpClient(config.clusterId(), directory.resolve("trust.pem"));
    CertificateAuthority.runLocked(
        config, authority -> authority.rotateKeys(List.of("server"), Duration.ofSeconds(15)));
    Instant expiry = Credentials.loadNode(config, "server").getExpiry();
    File keyFile = directory.resolve("standby.server.pem").toFile();
    var tls = SslContextBuilder.forServer(keyFile, keyFile).sslProvider(SslProvider.JDK).build();
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) tls).context()));
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    server.start();
    try {
      HttpRequest request = HttpRequest.newBuilder(URI.create("https://" + address + "/")).build();
      assertThat(client.sendRequest(request).get().statusCode()).isEqualTo(200);

      Thread.sleep(Duration.between(Instant.now(), expiry).plusSeconds(1));

      assertThatThrownBy(client.sendRequest(request)::get).hasMessageContaining("NotAfter");
      assertThatThrownBy(client.sendRequest(request)::get).hasMessageContaining("PKIX");
    } finally {
      server.stop(0);
    }
  }
}
