package io.crosscut.bench.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.platform.Address;
import io.crosscut.protocol.transport.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection across the link: the accepted socket, a socket to the standby, and two pipes. */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners handle every outcome.
final class Relay {
  /**
   * The size of the emulator's kernel buffers. The default grows to megabytes for each connection,
   * which would be a second queue, far longer than the configured one.
   */
  static final int SOCKET_BUFFER_BYTES = 128 << 10;

  /** The delivered bytes that a receiver may leave unread before its sender is stopped. */
  static final WriteBufferWaterMark UNREAD_BYTE_LIMITS =
      new WriteBufferWaterMark(512 << 10, 1 << 20);

  private final Channel primaryChannel;
  private final Address standbyAddress;
  private final TransmitQueue toStandby;
  private final TransmitQueue toPrimary;
  private final Consumer<Relay> onClosed;
  private final List<Pipe> pipes = new ArrayList<>();
  private @Nullable Channel standbyChannel;
  private boolean handshakeStarted;
  private boolean connected;

  Relay(
      Channel primaryChannel,
      Address standbyAddress,
      TransmitQueue toStandby,
      TransmitQueue toPrimary,
      Consumer<Relay> onClosed) {
    this.primaryChannel = primaryChannel;
    this.standbyAddress = standbyAddress;
    this.toStandby = toStandby;
    this.toPrimary = toPrimary;
    this.onClosed = onClosed;
  }

  /** Runs {@code action} on the event loop that owns this relay. */
  io.netty.util.concurrent.Future<?> submitAction(Consumer<Relay> action) {
    return primaryChannel.eventLoop().submit(() -> action.accept(this));
  }

  /** Opens the socket to the standby, without connecting it yet. */
  void start() {
    ChannelFuture registration =
        new Bootstrap()
            .group(primaryChannel.eventLoop())
            .channel(NettyTransport.getSocketChannelClass())
            .option(ChannelOption.AUTO_READ, false)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.WRITE_BUFFER_WATER_MARK, UNREAD_BYTE_LIMITS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    attachPipes(channel);
                  }
                })
            .register();
    primaryChannel.closeFuture().addListener(_ -> releaseIfClosed());
    registration.addListener(
        result -> {
          if (result.isSuccess()) {
            applySettings();
          } else {
            resetConnection();
          }
        });
  }

  /** Suspends or resumes the connection according to {@link LinkSettings#up}. */
  void applySettings() {
    Channel channel = standbyChannel;
    if (channel == null) {
      return;
    }
    LinkSettings settings = toStandby.getSettings();
    if (connected) {
      pipes.forEach(pipe -> pipe.setRunning(settings.up()));
    } else if (settings.up() && !handshakeStarted) {
      // TCP's handshake delays the first byte by one round trip.
      handshakeStarted = true;
      channel
          .eventLoop()
          .schedule(
              () -> connectToStandby(channel), Math.round(settings.rttMs() * 1e6), NANOSECONDS);
    }
  }

  /** Discards the bytes in flight and sends a TCP reset to both ends. */
  void resetConnection() {
    pipes.forEach(Pipe::discardChunks);
    for (Channel channel : new Channel[] {primaryChannel, standbyChannel}) {
      if (channel != null && channel.isOpen()) {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        channel.close();
      }
    }
  }

  private void attachPipes(Channel channel) {
    standbyChannel = channel;
    pipes.add(new Pipe(primaryChannel, channel, toStandby, this::updateReading));
    pipes.add(new Pipe(channel, primaryChannel, toPrimary, this::updateReading));
    channel.closeFuture().addListener(_ -> releaseIfClosed());
  }

  private void updateReading() {
    pipes.forEach(Pipe::updateReading);
  }

  private void connectToStandby(Channel channel) {
    channel
        .connect(standbyAddress.toSocketAddress())
        .addListener(
            result -> {
              connected = result.isSuccess();
              if (connected) {
                applySettings();
              } else {
                resetConnection();
              }
            });
  }

  private void releaseIfClosed() {
    if (primaryChannel.isOpen()) {
      return;
    }
    if (standbyChannel == null || !standbyChannel.isOpen()) {
      pipes.forEach(Pipe::discardChunks);
      onClosed.accept(this);
    } else if (!handshakeStarted) {
      standbyChannel.close();
    }
  }
}
