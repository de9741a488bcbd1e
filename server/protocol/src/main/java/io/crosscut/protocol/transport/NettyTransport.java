package io.crosscut.protocol.transport;

import io.crosscut.platform.Address;
import io.crosscut.platform.UsageException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Selects Netty's epoll transport, or NIO where epoll is absent. */
public final class NettyTransport {
  private NettyTransport() {}

  /** Creates {@code threadCount} daemon threads. */
  public static EventLoopGroup createEventLoopGroup(String name, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  public static Class<? extends SocketChannel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** Returns a server that keeps {@code maxConnectionCount} as a {@link ConnectionBudget}. */
  public static ServerBootstrap createServer(
      EventLoopGroup group, Address address, int maxConnectionCount) {
    return new ServerBootstrap()
        .group(group)
        .handler(new AcceptLimiter(new ConnectionBudget<>(address, maxConnectionCount)));
  }

  /** Starts to bind {@code bootstrap}, and passes each accepted connection to {@code acceptor}. */
  public static ChannelFuture bindServer(
      ServerBootstrap bootstrap, Address address, Consumer<Channel> acceptor) {
    return bindServer(bootstrap, address.toSocketAddress(), acceptor);
  }

  static ChannelFuture bindServer(
      ServerBootstrap bootstrap, InetSocketAddress address, Consumer<Channel> acceptor) {
    return bootstrap
        .channel(getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                acceptor.accept(channel);
              }
            })
        .bind(address);
  }

  /** Bypasses the TLS handler, whose close_notify would wait behind a blocked send queue. */
  static void closeSocket(Channel channel) {
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  /** Returns the error for a failure of {@link #bindServer}. */
  public static UsageException createBindError(Address address, Throwable cause) {
    return new UsageException(
        "cannot listen on "
            + address
            + " ("
            + cause.getMessage()
            + "); free the port or change the address",
        cause);
  }

  private static Class<? extends ServerSocketChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }
}
