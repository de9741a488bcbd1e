package io.crosscut.admin;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.message.CatalogProtocol.Reply;
import io.crosscut.protocol.message.CatalogProtocol.Request;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A scripted standby's event loop is blocked, so only its kernel accepts the connections. */
@Timeout(value = 3, unit = MINUTES)
class SlowHandshakeTest {
  private static final String NAME = "standby";

  @TempDir private Path directory;

  @Test
  void firstReadWaitsForAHandshakeThatExceedsTheAnswerTimeout() throws IOException {
    assertThat(readSavedEpoch(Duration.ofMillis(4500))).isEqualTo(5);
  }

  @Test
  void firstReadFailsIfNoHandshakeEnds() {
    assertThatThrownBy(() -> readSavedEpoch(Duration.ofMinutes(1)))
        .hasMessageContaining("no standby can answer");
  }

  private long readSavedEpoch(Duration handshakeDelay) throws IOException {
    try (PortReservation ports = new PortReservation();
        SystemEventLoop loop = new SystemEventLoop()) {
      StandbyConfig standby =
          new StandbyConfig(NAME, ports.allocateAddress(), null, directory, null);
      ClusterConfig config =
          ClusterConfig.createWithDefaults(
                  UUID.randomUUID(), List.of(), List.of(standby), List.of(), List.of())
              .withTls(new TlsConfig(directory, null));
      startStandby(loop, config);
      CompletableFuture<Boolean> resumed = new CompletableFuture<>();
      loop.execute(resumed::join);
      try (CatalogClient catalog = new CatalogClient(config)) {
        var _ = resumed.completeOnTimeout(true, handshakeDelay.toMillis(), TimeUnit.MILLISECONDS);
        return catalog.readWatermark().watermark().epoch();
      } finally {
        resumed.complete(true);
      }
    }
  }

  /** Returns when the standby has answered a read. */
  private static void startStandby(SystemEventLoop loop, ClusterConfig config) throws IOException {
    CertificateAuthority.issueMissing(config);
    Platform server =
        loop.createPlatform(
            new SystemClock(), new SystemDisk(), Credentials.loadNode(config, NAME));
    Acceptor.SessionFactory sessions =
        (_, connection) ->
            Optional.of(
                message ->
                    connection.send(
                        new Reply(
                            ((Request) message).id(), LaggingNodeTest.createReport(5, Map.of()))));
    Hello hello = Hello.create(config, Role.STANDBY, NAME);
    CompletableFuture.runAsync(
            () -> Acceptor.listen(server, config.getStandby(NAME).address(), hello, sessions), loop)
        .join();
    try (CatalogClient catalog = new CatalogClient(config)) {
      catalog.awaitWatermarkAbove(0, Duration.ofMinutes(1));
    }
  }
}
