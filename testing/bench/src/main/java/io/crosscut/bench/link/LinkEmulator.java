package io.crosscut.bench.link;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.LinkConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.transport.NettyTransport;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.io.Closeable;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Emulates the wide-area link: relays each standby's {@code link_address} to its {@code address}
 * with the delay and the shared bandwidth of the {@code [link]} table. {@link LinkClient} controls
 * it while it runs.
 */
public final class LinkEmulator implements Closeable {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  private final EventLoopGroup relayGroup =
      NettyTransport.createEventLoopGroup("link", THREAD_COUNT);
  private final EventLoopGroup controlGroup =
      NettyTransport.createEventLoopGroup("link-control", 1);
  private final Set<Relay> relays = ConcurrentHashMap.newKeySet();
  private final Map<Address, Address> destinations = new ConcurrentHashMap<>();
  private final TransmitQueue toStandby;
  private final TransmitQueue toPrimary;

  private LinkEmulator(LinkSettings settings) {
    toStandby = new TransmitQueue(settings, new SplittableRandom(), System.nanoTime());
    toPrimary = new TransmitQueue(settings, new SplittableRandom(), System.nanoTime());
  }

  /** Returns a running emulator, on daemon threads. */
  public static LinkEmulator start(ClusterConfig config) {
    LinkConfig link = config.link();
    if (link == null) {
      throw new UsageException("the configuration has no [link] table; add one, or run no link");
    }
    LinkEmulator emulator = new LinkEmulator(LinkSettings.fromConfig(link));
    try {
      emulator.updateConfig(config);
      listen(
          link.controlAddress(),
          new ServerBootstrap().group(emulator.controlGroup),
          channel -> ControlHandler.attachTo(channel, emulator::handleRequest));
      return emulator;
    } catch (RuntimeException e) {
      emulator.close();
      throw e;
    }
  }

  /** Relays new connections to the standbys' addresses in {@code config}. */
  public void updateConfig(ClusterConfig config) {
    for (StandbyConfig standby : config.standbys()) {
      if (standby.linkAddress() != null && !destinations.containsKey(standby.linkAddress())) {
        listenForPrimary(standby);
      }
      destinations.put(standby.getAddressFromPrimary(), standby.address());
    }
  }

  @Override
  public void close() {
    controlGroup.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    relayGroup.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
  }

  private void listenForPrimary(StandbyConfig standby) {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(relayGroup)
            .option(ChannelOption.SO_RCVBUF, Relay.SOCKET_BUFFER_BYTES)
            .childOption(ChannelOption.SO_SNDBUF, Relay.SOCKET_BUFFER_BYTES)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, Relay.UNREAD_BYTE_LIMITS)
            .childOption(ChannelOption.AUTO_READ, false);
    listen(
        standby.getAddressFromPrimary(),
        bootstrap,
        channel -> {
          Relay relay =
              new Relay(
                  channel,
                  destinations.getOrDefault(standby.getAddressFromPrimary(), standby.address()),
                  toStandby,
                  toPrimary,
                  relays::remove);
          relays.add(relay);
          relay.start();
        });
  }

  /** Runs on the control thread, and returns once every connection has applied the request. */
  private LinkStatus handleRequest(LinkRequest request) {
    LinkSettings settings = request.applyTo(toStandby.getSettings());
    if (!settings.equals(toStandby.getSettings())) {
      toStandby.setSettings(settings, System.nanoTime());
      toPrimary.setSettings(settings, System.nanoTime());
      runOnAllRelays(Relay::applySettings);
    }
    if (requireNonNullElse(request.resetConnections(), false)) {
      runOnAllRelays(Relay::resetConnection);
      toStandby.cancelQueued(System.nanoTime());
      toPrimary.cancelQueued(System.nanoTime());
    }
    long nowNanos = System.nanoTime();
    return new LinkStatus(
        nowNanos,
        settings,
        relays.size(),
        toStandby.getCounters(nowNanos),
        toPrimary.getCounters(nowNanos));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // syncUninterruptibly returns its receiver.
  private void runOnAllRelays(Consumer<Relay> action) {
    relays.stream()
        .map(relay -> relay.submitAction(action))
        .toList()
        .forEach(future -> future.syncUninterruptibly());
  }

  private static void listen(
      Address address, ServerBootstrap bootstrap, Consumer<Channel> onAccept) {
    ChannelFuture binding =
        NettyTransport.bindServer(bootstrap, address, onAccept).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw NettyTransport.createBindError(address, binding.cause());
    }
  }
}
