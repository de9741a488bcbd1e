package io.crosscut.core.system;

import io.crosscut.core.platform.Address;
import io.crosscut.core.platform.ConnectionHandler;
import io.crosscut.core.platform.Network;
import io.crosscut.core.tls.Credentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.util.function.Consumer;

/** Message connections over mutual TLS. */
final class NettyNetwork implements Network {
  private static final int CONNECT_TIMEOUT_MS = 2000;

  private final SystemEventLoop loop;
  private final EventLoopGroup group;
  private final TlsConnections connections;
  private final Consumer<Channel> socketDecorator;

  NettyNetwork(
      SystemEventLoop loop,
      EventLoopGroup group,
      Credentials credentials,
      Consumer<Channel> socketDecorator) {
    this.socketDecorator = socketDecorator;
    connections = new TlsConnections(loop, credentials);
    this.loop = loop;
    this.group = group;
  }

  @Override
  public void listen(Address address, ConnectionHandler handler) {
    ChannelFuture binding =
        NettyTransport.bindServer(
            new ServerBootstrap().group(group),
            address,
            channel -> attachConnection(new NettyConnection(loop, connections, handler), channel));
    onFailure(binding, cause -> loop.reportFailure(NettyTransport.createBindError(address, cause)));
  }

  @Override
  public void connect(Address address, ConnectionHandler handler) {
    NettyConnection connection = new NettyConnection(loop, connections, handler);
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            attachConnection(connection, channel);
          }
        };
    ChannelFuture attempt =
        new Bootstrap()
            .group(group)
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            // A loopback connection's local port must not keep a restarting node from binding its
            // own.
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(initializer)
            .connect(address.host(), address.port());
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
