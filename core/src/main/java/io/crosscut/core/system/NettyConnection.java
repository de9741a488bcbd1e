package io.crosscut.core.system;

import io.crosscut.core.codec.Cbor;
import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.ConnectionHandler;
import io.crosscut.core.platform.PeerIdentity;
import io.crosscut.core.protocol.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One TCP connection that carries length-prefixed CBOR messages. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  /**
   * Keeps unsent bytes out of the kernel, where a sender can no longer reorder or redirect them.
   */
  private static final long MAX_UNSENT_KERNEL_BYTES = 256 << 10;

  private static final int MAX_READ_BYTES = 1 << 20;

  private final SystemEventLoop loop;
  private final ConnectionHandler handler;
  private @Nullable Channel channel;
  private long queuedBytes;
  private boolean closed;

  NettyConnection(SystemEventLoop loop, ConnectionHandler handler) {
    this.loop = loop;
    this.handler = handler;
  }

  void attachTo(Channel channel) {
    this.channel = channel;
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_READ_BYTES));
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(Message.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            this);
  }

  @Override
  public void send(Message message) {
    if (channel == null || !channel.isActive()) {
      return;
    }
    ByteBuf buffer = channel.alloc().ioBuffer().writeInt(0);
    Cbor.encode(message, new ByteBufOutputStream(buffer));
    int byteCount = buffer.readableBytes();
    buffer.setInt(0, byteCount - Integer.BYTES);
    queuedBytes += byteCount;
    channel.writeAndFlush(buffer).addListener(_ -> queuedBytes -= byteCount);
  }

  @Override
  public long getFreeWindowBytes() {
    return NettyTransport.getFreeWindowBytes(channel);
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public Optional<PeerIdentity> getPeerIdentity() {
    return Optional.empty();
  }

  @Override
  public void close() {
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    loop.runGuarded(() -> handler.onOpen(this));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws CorruptDataException {
    if (context.channel().isActive()) {
      Message message = Cbor.decode(ByteBufUtil.getBytes(frame), Message.class);
      loop.runGuarded(() -> handler.onMessage(this, message));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof Error) {
      loop.reportFailure(cause);
    } else if (cause instanceof CorruptDataException || !(cause instanceof IOException)) {
      LOGGER.warn(
          "closing the connection with {}: {}",
          context.channel().remoteAddress(),
          cause.getMessage());
    }
    context.close();
  }

  void reportClosed() {
    if (!closed) {
      closed = true;
      loop.execute(() -> handler.onClose(this));
    }
  }
}
