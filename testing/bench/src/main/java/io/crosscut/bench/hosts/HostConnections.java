package io.crosscut.bench.hosts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.bench.Cbor;
import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one host: from the observer to all others, or from another to the observer.
 * The observer listens only until all hosts have joined. The others sample its clock periodically,
 * which also keeps the connections from timing out.
 */
final class HostConnections implements PeerConnection.Listener {
  private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);
  private static final Duration CLOCK_SAMPLE_PERIOD = Duration.ofMillis(100);
  private static final String JOIN_KEY = "join";
  private static final String CLOCK_KEY = "clock";

  /** The first value in each direction. */
  record Join(String host, String runDigest) {}

  /** The observer returns a request with {@code observerNanos} filled in. */
  record ClockSample(long sentNanos, long observerNanos) {}

  private final Placement placement;
  private final HostsFile file;
  private final Join ownJoin;
  private final HostExchange exchange;
  private final Credentials credentials;
  private final Address observerAddress;
  private final EventLoopGroup eventLoops;
  private final Map<PeerConnection, String> hostsByConnection = new ConcurrentHashMap<>();
  private final ClockSamples clockSamples = new ClockSamples();
  private volatile @Nullable String mismatchedHost;
  private volatile String lastJoinError = "none";

  private HostConnections(Placement placement, String runDigest, HostExchange exchange)
      throws IOException {
    this.placement = placement;
    this.exchange = exchange;
    file = requireNonNull(placement.file());
    ownJoin = new Join(placement.ownHost(), runDigest);
    credentials =
        Credentials.loadOperator(
            ClusterConfig.createWithDefaults(
                    placement.readClusterId(), List.of(), List.of(), List.of(), List.of())
                .withTls(new TlsConfig(placement.tlsDirectory(), null)));
    observerAddress = new Address(file.observer(), file.getPort());
    eventLoops = NettyTransport.createEventLoopGroup("hosts", 1);
  }

  static HostConnections open(Placement placement, String runDigest, HostExchange exchange)
      throws IOException, InterruptedException {
    HostConnections connections = new HostConnections(placement, runDigest, exchange);
    try {
      if (placement.isObserver()) {
        connections.acceptHosts();
      } else {
        connections.joinObserver();
      }
      return connections;
    } catch (IOException | InterruptedException | RuntimeException e) {
      connections.close();
      throw e;
    }
  }

  ClockMapping fitClockMapping() {
    return clockSamples.fitMapping();
  }

  /** Sends {@code value} to those of {@code receivers} that are connected, without waiting. */
  void queueValue(List<String> receivers, String key, byte[] value) {
    hostsByConnection.forEach(
        (connection, host) -> {
          if (receivers.contains(host)) {
            var _ = connection.sendValue(key, value);
          }
        });
  }

  void reportFailure(Exception failure) {
    queueValue(
        placement.listHosts(),
        HostExchange.FAILURE_KEY,
        Cbor.encode(String.valueOf(failure.getMessage())));
  }

  void sendValue(String receiver, String key, byte[] value) {
    hostsByConnection.forEach(
        (connection, host) -> {
          if (host.equals(receiver)) {
            var _ = connection.sendValue(key, value).awaitUninterruptibly();
          }
        });
  }

  /**
   * The observer waits for the other hosts to close first. Otherwise their clock requests could
   * reset the connections before the last values have arrived.
   */
  void close() {
    long deadlineNanos = System.nanoTime() + file.getTimeout().toNanos();
    for (PeerConnection connection : hostsByConnection.keySet()) {
      Channel channel = connection.getChannel();
      (placement.isObserver() ? channel.closeFuture() : channel.close())
          .awaitUninterruptibly(Math.max(0, deadlineNanos - System.nanoTime()) / 1_000_000);
    }
    eventLoops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  @Override
  public void onValue(PeerConnection connection, String key, byte[] value) throws IOException {
    long nanos = System.nanoTime();
    String host = hostsByConnection.get(connection);
    if (host == null) {
      acceptJoin(connection, Cbor.decode(value, Join.class));
    } else if (key.equals(CLOCK_KEY)) {
      ClockSample sample = Cbor.decode(value, ClockSample.class);
      if (placement.isObserver()) {
        var _ = connection.sendValue(key, Cbor.encode(new ClockSample(sample.sentNanos(), nanos)));
      } else {
        clockSamples.addSample(sample.sentNanos(), sample.observerNanos(), nanos);
      }
    } else {
      exchange.acceptValue(host, key, value);
    }
  }

  @Override
  public void onClose(PeerConnection connection, String reason) {
    String host = hostsByConnection.get(connection);
    if (host == null) {
      lastJoinError = reason;
    } else {
      exchange.addLoss(new HostExchange.Loss(host, connection.getLastFrameNanos(), reason, false));
    }
  }

  private void acceptJoin(PeerConnection connection, Join join) throws IOException {
    if (hostsByConnection.containsValue(join.host()) || join.host().equals(ownJoin.host())) {
      throw new IOException("a second process has --host " + join.host());
    }
    if (placement.isObserver()) {
      var _ = connection.sendValue(JOIN_KEY, Cbor.encode(ownJoin));
    } else {
      var _ =
          eventLoops.scheduleWithFixedDelay(
              () -> {
                var _ =
                    connection.sendValue(
                        CLOCK_KEY, Cbor.encode(new ClockSample(System.nanoTime(), 0)));
              },
              0,
              CLOCK_SAMPLE_PERIOD.toMillis(),
              MILLISECONDS);
    }
    if (!join.runDigest().equals(ownJoin.runDigest())) {
      mismatchedHost = join.host();
    }
    hostsByConnection.put(connection, join.host());
  }

  private void acceptHosts() throws IOException, InterruptedException {
    ChannelFuture binding =
        NettyTransport.bindServer(
                NettyTransport.createServer(
                    eventLoops, observerAddress, 64 + 2 * placement.listHosts().size()),
                observerAddress,
                channel ->
                    PeerConnection.attachTo(channel, credentials, false, file.getTimeout(), this))
            .await();
    if (!binding.isSuccess()) {
      throw NettyTransport.createBindError(observerAddress, binding.cause());
    }
    try {
      long startNanos = System.nanoTime();
      while (!listMissingHosts().isEmpty()) {
        requireJoinPossible(startNanos, "the hosts " + listMissingHosts() + " have not joined");
        Thread.sleep(POLL_INTERVAL);
      }
      requireEqualDigests();
    } catch (IOException | UsageException e) {
      reportFailure(e);
      throw e;
    } finally {
      binding.channel().close().awaitUninterruptibly();
    }
  }

  private List<String> listMissingHosts() {
    return placement.listHosts().stream()
        .filter(host -> !host.equals(ownJoin.host()) && !hostsByConnection.containsValue(host))
        .toList();
  }

  private void joinObserver() throws IOException, InterruptedException {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(eventLoops)
            .channel(NettyTransport.getSocketChannelClass())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    PeerConnection.attachTo(
                        channel, credentials, true, file.getTimeout(), HostConnections.this);
                  }
                });
    long startNanos = System.nanoTime();
    while (hostsByConnection.isEmpty()) {
      requireJoinPossible(startNanos, "the observer at " + observerAddress + " has not answered");
      ChannelFuture attempt = bootstrap.connect(observerAddress.toSocketAddress()).await();
      Channel channel = attempt.channel();
      PeerConnection connection = channel.pipeline().get(PeerConnection.class);
      if (!attempt.isSuccess()) {
        lastJoinError = String.valueOf(attempt.cause().getMessage());
      } else if (connection != null) {
        var _ = connection.sendValue(JOIN_KEY, Cbor.encode(ownJoin));
      }
      while (channel.isActive() && clockSamples.isEmpty()) {
        Thread.sleep(POLL_INTERVAL);
      }
      if (hostsByConnection.isEmpty()) {
        Thread.sleep(RECONNECT_INTERVAL);
      }
    }
    requireEqualDigests();
  }

  private void requireJoinPossible(long startNanos, String problem) throws IOException {
    requireEqualDigests();
    if (System.nanoTime() - startNanos > JOIN_TIMEOUT.toNanos()) {
      throw new IOException(
          problem
              + " within "
              + JOIN_TIMEOUT.toMinutes()
              + " minutes (last connection error: "
              + lastJoinError
              + "); start the command on every host, with the same tls directory");
    }
  }

  private void requireEqualDigests() {
    if (mismatchedHost != null) {
      throw new UsageException(
          "the hosts "
              + ownJoin.host()
              + " and "
              + mismatchedHost
              + " differ in the workload, the hosts file or an option; use the same on every host");
    }
  }
}
