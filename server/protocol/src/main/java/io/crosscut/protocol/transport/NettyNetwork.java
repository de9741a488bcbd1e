package io.crosscut.protocol.transport;

import io.crosscut.platform.Address;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Network;
import io.crosscut.protocol.tls.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Message connections over mutual TLS. */
final class NettyNetwork implements Network {
  private static final int CONNECT_TIMEOUT_MS = 2000;

  private final SystemEventLoop loop;
  private final EventLoopGroup acceptedGroup;
  private final EventLoopGroup dialedGroup;
  private final TlsConnections connections;
  private final HostResolver resolver;
  private final Map<Address, AddressRotation> rotations = new HashMap<>();
  private final Consumer<Channel> socketDecorator;

  NettyNetwork(
      SystemEventLoop loop,
      EventLoopGroup acceptedGroup,
      EventLoopGroup dialedGroup,
      Credentials credentials,
      HostResolver.Lookup lookup,
      Consumer<Channel> socketDecorator) {
    resolver = new HostResolver(loop, lookup);
    this.socketDecorator = socketDecorator;
    connections = new TlsConnections(loop, credentials);
    this.loop = loop;
    this.acceptedGroup = acceptedGroup;
    this.dialedGroup = dialedGroup;
  }

  /** Accepted connections may take half of the process's descriptors. */
  @Override
  public void listen(Address address, ConnectionHandler handler) {
    ServerBootstrap server =
        NettyTransport.createServer(acceptedGroup, address, ConnectionBudget.readFileLimit() / 2);
    Consumer<Throwable> failureHandler =
        cause -> loop.reportFailure(NettyTransport.createBindError(address, cause));
    Consumer<Channel> acceptor =
        channel -> attachConnection(new NettyConnection(loop, connections, handler), channel);
    resolver.resolveHost(
        address.host(),
        found -> {
          if (found.isEmpty()) {
            failureHandler.accept(new UnknownHostException("unknown host"));
          } else {
            onFailure(
                NettyTransport.bindServer(server, address.selectLocalAddress(found), acceptor),
                failureHandler);
          }
        });
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    AddressRotation.Attempt attempt =
        rotations.computeIfAbsent(address, _ -> new AddressRotation()).createAttempt(handler);
    NettyConnection connection = new NettyConnection(loop, connections, attempt);
    resolver.resolveHost(
        address.host(),
        found -> {
          if (found.isEmpty()) {
            connection.reportClosed();
          } else {
            connectSocket(
                new InetSocketAddress(attempt.selectAddress(found), address.port()), connection);
          }
        });
  }

  private void connectSocket(InetSocketAddress address, NettyConnection connection) {
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            attachConnection(connection, channel);
          }
        };
    ChannelFuture attempt =
        new Bootstrap()
            .group(dialedGroup)
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            // A loopback connection's local port must not keep a restarting node from binding its
            // own.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(initializer)
            .connect(address);
    onFailure(attempt, _ -> loop.dispatchTask(connection::reportClosed));
  }

  private void attachConnection(NettyConnection connection, Channel channel) {
    socketDecorator.accept(channel);
    connection.attachTo(channel);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  private static void onFailure(ChannelFuture future, Consumer<Throwable> action) {
    future.addListener(
        result -> {
          if (!result.isSuccess()) {
            action.accept(result.cause());
          }
        });
  }
}
