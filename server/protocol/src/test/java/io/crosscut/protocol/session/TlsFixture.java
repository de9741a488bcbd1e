package io.crosscut.protocol.session;

import io.crosscut.platform.Address;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** The certificates of a standby "server" and an agent "client", and their loopback connections. */
final class TlsFixture implements Closeable {
  private final PortReservation ports = new PortReservation();
  private final List<SystemEventLoop> loops = new ArrayList<>();
  final Address address = ports.allocateAddress();
  final Endpoint server = Endpoint.ofStandby("server", address);
  final ClusterConfig config;

  TlsFixture(Path directory) throws IOException {
    config = createCluster(UUID.randomUUID(), directory);
  }

  ClusterConfig createCluster(UUID clusterId, Path directory) throws IOException {
    ClusterConfig cluster =
        ClusterConfig.createWithDefaults(
                clusterId,
                List.of(),
                List.of(new StandbyConfig("server", address, null, directory, null)),
                List.of(),
                List.of(new AgentConfig("client", "source", directory)))
            .withTls(new TlsConfig(directory, null));
    CertificateAuthority.issueMissing(cluster);
    return cluster;
  }

  void startServer(ClusterConfig cluster, Acceptor.SessionFactory factory) {
    Platform platform = createPlatform(Credentials.loadNode(cluster, "server"), 2);
    CompletableFuture.runAsync(
            () ->
                Acceptor.listen(
                    platform, address, Hello.create(cluster, Role.STANDBY, "server"), factory),
            platform.loop())
        .join();
  }

  Client dialServer(ClusterConfig cluster, Message request) {
    return new Client(
        Credentials.loadNode(cluster, "client"),
        server,
        Hello.create(cluster, Role.AGENT, "client"),
        request);
  }

  private Platform createPlatform(Credentials credentials, int ioThreadCount) {
    loops.add(new SystemEventLoop(ioThreadCount, _ -> {}));
    return loops.getLast().createPlatform(new SystemClock(), new SystemDisk(), credentials);
  }

  @Override
  public void close() throws IOException {
    loops.forEach(SystemEventLoop::close);
    ports.close();
  }

  /** Sends its request on each new connection. */
  final class Client implements Dialer.Listener {
    final BlockingQueue<Message> replies = new LinkedBlockingQueue<>();
    final AtomicInteger disconnectionCount = new AtomicInteger();
    private final Platform platform;
    private final Message request;
    private Dialer dialer;

    Client(Credentials credentials, Endpoint peer, Hello hello, Message request) {
      this.request = request;
      platform = createPlatform(credentials, 0);
      platform.loop().execute(() -> dialer = new Dialer(platform, peer, hello, this));
    }

    /** Returns the queued bytes just after sending. */
    long sendMessage(Message message) {
      return callOnLoop(
          () -> {
            dialer.send(message);
            return dialer.getQueuedBytes();
          });
    }

    long getQueuedBytes() {
      return callOnLoop(() -> dialer.getQueuedBytes());
    }

    String awaitRefusal() throws InterruptedException {
      Optional<String> refusal = Optional.empty();
      while (refusal.isEmpty()) {
        Thread.sleep(10);
        refusal = callOnLoop(() -> dialer.getRefusal());
      }
      return refusal.get();
    }

    private <T> T callOnLoop(Supplier<T> task) {
      return CompletableFuture.supplyAsync(task, platform.loop()).join();
    }

    @Override
    public void onConnected() {
      dialer.send(request);
    }

    @Override
    public void onMessage(Message message) {
      replies.add(message);
    }

    @Override
    public void onDisconnected() {
      disconnectionCount.incrementAndGet();
    }
  }
}
