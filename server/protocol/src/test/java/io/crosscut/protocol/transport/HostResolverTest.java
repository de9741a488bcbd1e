package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.Network;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.SynchronousQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real connections to a name that only a fake resolver knows. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostResolverTest {
  /** A lookup blocks until it gets its answer, which is empty for a failure. */
  private final SynchronousQueue<Optional<List<InetAddress>>> answers = new SynchronousQueue<>();

  private final SystemEventLoop loop = new SystemEventLoop();
  private final EventLoopGroup group = NettyTransport.createEventLoopGroup("test", 1);
  private final PortReservation ports = new PortReservation();
  private Network network;
  private Address literal;
  private Address named;
  private Optional<List<InetAddress>> serverAddress;

  @BeforeEach
  void startServer(@TempDir Path tlsDirectory) throws IOException {
    ClusterConfig config =
        ClusterConfig.createWithDefaults(
                UUID.randomUUID(), List.of(), List.of(), List.of(), List.of())
            .withTls(new TlsConfig(tlsDirectory, null));
    CertificateAuthority.issueMissing(config);
    network =
        new NettyNetwork(
            loop, group, group, Credentials.loadOperator(config), this::awaitAnswer, _ -> {});
    literal = ports.allocateAddress();
    named = new Address("server.test", literal.port());
    serverAddress = Optional.of(List.of(InetAddress.ofLiteral(literal.host())));
    loop.execute(() -> network.listen(literal, new Attempt()));
    while (!connect(literal).join()) {
      // The server is still binding its port.
    }
  }

  @AfterEach
  void stopServer() throws IOException {
    // A lookup that blocks the event loop must fail the test, and not hang its clean-up.
    var _ = answers.offer(Optional.empty());
    loop.close();
    group.shutdownGracefully(0, 0, MILLISECONDS).awaitUninterruptibly();
    ports.close();
  }

  @Test
  void aHangingLookupDelaysNoOtherConnection() throws Exception {
    CompletableFuture<Boolean> waiting = connect(named);

    assertThat(connect(literal).get()).isTrue();

    assertThat(waiting).isNotDone();
    answers.put(serverAddress);
    assertThat(waiting.get()).isTrue();
  }

  @Test
  void keepsTheLastAddressWhileLookupsHangOrFail() throws Exception {
    CompletableFuture<Boolean> first = connect(named);
    answers.put(serverAddress);
    assertThat(first.get()).isTrue();

    for (int failureCount = 0; failureCount < 2; failureCount++) {
      do {
        assertThat(connect(named).get()).isTrue();
      } while (!answers.offer(Optional.empty(), 50, MILLISECONDS));
    }
  }

  @Test
  void failsAttemptsUntilALookupSucceeds() throws Exception {
    CompletableFuture<Boolean> attempt = connect(named);
    answers.put(Optional.empty());
    assertThat(attempt.get()).isFalse();

    do {
      attempt = connect(named);
    } while (!answers.offer(serverAddress, 50, MILLISECONDS));

    assertThat(attempt.get()).isTrue();
  }

  @Test
  void triesTheNextAddressAfterAFailureAndKeepsOneThatWorks() throws Exception {
    InetAddress unused = InetAddress.ofLiteral("127.0.0.2");
    CompletableFuture<Boolean> first = connect(named);
    answers.put(Optional.of(List.of(unused, InetAddress.ofLiteral(literal.host()))));
    assertThat(first.get()).isFalse();

    assertThat(connect(named).get()).isTrue();
    assertThat(connect(named).get()).isTrue();
  }

  private CompletableFuture<Boolean> connect(Address address) {
    Attempt attempt = new Attempt();
    loop.execute(() -> network.connect(address, attempt));
    return attempt.opened;
  }

  private List<InetAddress> awaitAnswer(String host) throws UnknownHostException {
    try {
      return answers.take().orElseThrow(() -> new UnknownHostException(host));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static final class Attempt implements ConnectionHandler {
    final CompletableFuture<Boolean> opened = new CompletableFuture<>();

    @Override
    public void onOpen(Connection connection) {
      opened.complete(true);
    }

    @Override
    public void onMessage(Connection connection, Message message) {}

    @Override
    public void onClose(Connection connection) {
      opened.complete(false);
    }
  }
}
