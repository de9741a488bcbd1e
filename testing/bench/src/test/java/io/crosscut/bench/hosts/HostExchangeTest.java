package io.crosscut.bench.hosts;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.bench.Cbor;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class HostExchangeTest {
  private static final String DIGEST = "digest";

  private final String observer = "127.3." + new SecureRandom().nextInt(256) + ".1";
  private final String loadHost = observer + "0";
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final EventLoopGroup eventLoops = NettyTransport.createEventLoopGroup("test", 1);

  @TempDir Path directory;
  private Path hostsFile;

  @BeforeEach
  void issueCertificates() throws IOException {
    hostsFile = writeHostsFile(directory);
  }

  @AfterEach
  void stopThreads() {
    threads.shutdownNow();
    var _ = eventLoops.shutdownGracefully();
  }

  @Test
  void valuesAreSharedAndGatheredUntilAHostFails() throws Exception {
    Future<String> received =
        threads.submit(
            () -> {
              try (HostExchange exchange = openExchange(loadHost, DIGEST).get()) {
                String shared = exchange.shareValue("key", String.class, () -> "unused");
                exchange.gatherValues("key", List.of(loadHost), Integer.class, () -> 2);
                exchange.reportFailure(new IOException("disk full"));
                return shared;
              }
            });
    try (HostExchange exchange = openExchange(observer, DIGEST).get()) {
      exchange.shareValue("key", String.class, () -> "leader");
      assertThat(received.get()).isEqualTo("leader");
      List<String> hosts = List.of(observer, loadHost);
      assertThat(exchange.gatherValues("key", hosts, Integer.class, () -> 1))
          .isEqualTo(Map.of(observer, 1, loadHost, 2));
      assertThat(exchange.gatherValues("key", hosts, Integer.class, () -> 1))
          .isEqualTo(Map.of(observer, 1));
      assertThatThrownBy(() -> exchange.runSetup(() -> true)).hasMessageContaining("disk full");
    }
  }

  @Test
  void hostsWithDifferentInputsBothRefuseToRun() {
    for (Future<HostExchange> exchange :
        List.of(openExchange(observer, DIGEST), openExchange(loadHost, "other"))) {
      assertThatThrownBy(exchange::get).hasCauseInstanceOf(UsageException.class);
    }
  }

  @Test
  void onlyAnOperatorOfTheClusterJoinsAndASilentHostIsLost() throws Exception {
    Future<HostExchange> opening = openExchange(observer, DIGEST);
    Path otherHostsFile = writeHostsFile(Files.createDirectory(directory.resolve("other")));
    assertThat(tryJoin(Credentials.loadOperator(createConfig(otherHostsFile)))).isFalse();
    assertThat(tryJoin(Credentials.loadNode(createConfig(hostsFile), "coordinator-0"))).isFalse();
    assertThat(tryJoin(Credentials.loadOperator(createConfig(hostsFile)))).isTrue();

    try (HostExchange exchange = opening.get()) {
      assertThat(exchange.gatherValues("key", List.of(loadHost), Integer.class, () -> 1)).isEmpty();
      assertThat(exchange.findLoss(loadHost).orElseThrow().reason()).contains("timeout_s");
    }
  }

  /** Returns whether the observer answers. The connection then stays open, and sends nothing. */
  private boolean tryJoin(Credentials credentials) throws Exception {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(NettyTransport.getSocketChannelClass())
            .handler(new SharableHandler());
    Channel channel;
    do {
      Thread.sleep(20);
      channel = bootstrap.connect(observer, 7900).await().channel();
    } while (!channel.isActive());
    CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
    PeerConnection.Listener listener =
        new PeerConnection.Listener() {
          @Override
          public void onValue(PeerConnection connection, String key, byte[] value) {
            isAnswered.complete(true);
          }

          @Override
          public void onClose(PeerConnection connection, String reason) {
            isAnswered.complete(false);
          }
        };
    var _ =
        PeerConnection.attachTo(channel, credentials, true, Duration.ofHours(1), listener)
            .sendValue("join", Cbor.encode(new HostConnections.Join(loadHost, DIGEST)));
    return isAnswered.get();
  }

  @ChannelHandler.Sharable
  private static final class SharableHandler extends ChannelInboundHandlerAdapter {}

  private Future<HostExchange> openExchange(String host, String digest) {
    return threads.submit(() -> HostExchange.open(Placement.read(hostsFile, host), digest));
  }

  private static ClusterConfig createConfig(Path file) throws IOException {
    Placement placement = Placement.read(file, null);
    return ClusterConfig.createWithDefaults(
            placement.readClusterId(),
            List.of(new CoordinatorConfig("coordinator-0", new Address("unused", 1), file)),
            List.of(),
            List.of(),
            List.of())
        .withTls(new TlsConfig(placement.tlsDirectory(), null));
  }

  private Path writeHostsFile(Path parent) throws IOException {
    Path file =
        Files.writeString(
            parent.resolve("hosts.toml"),
            """
            observer = "%1$s"
            load = ["%2$s"]
            coordinators = ["%1$s", "%1$s", "%1$s"]
            standbys = ["%1$s", "%1$s", "%1$s"]
            database = ["%1$s"]
            queue = ["%1$s"]
            objects = ["%1$s"]
            timeout_s = 10
            """
                .formatted(observer, loadHost));
    ClusterPlan.createDefault().issueCertificates(Placement.read(file, null));
    return file;
  }
}
