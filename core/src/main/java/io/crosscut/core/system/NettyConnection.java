package io.crosscut.core.system;

import static java.util.Objects.requireNonNull;

import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.WireCodec;
import io.crosscut.core.platform.Connection;
import io.crosscut.core.platform.ConnectionHandler;
import io.crosscut.core.platform.PeerIdentity;
import io.crosscut.core.platform.TcpState;
import io.crosscut.core.protocol.Message;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One mutually authenticated TLS connection that carries messages in {@link WireCodec}'s form. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  /**
   * Keeps unsent bytes out of the kernel, where a sender can no longer reorder or redirect them.
   */
  private static final long MAX_UNSENT_KERNEL_BYTES = 256 << 10;

  private static final int MAX_READ_BYTES = 1 << 20;
  private static final long HANDSHAKE_TIMEOUT_MS = 10_000;

  private final SystemEventLoop loop;
  private final TlsConnections connections;
  private final ConnectionHandler handler;
  private @Nullable Channel channel;
  private @Nullable PeerIdentity peerIdentity;
  private long queuedBytes;
  private boolean closed;

  NettyConnection(SystemEventLoop loop, TlsConnections connections, ConnectionHandler handler) {
    this.loop = loop;
    this.connections = connections;
    this.handler = handler;
  }

  void attachTo(Channel channel) {
    this.channel = channel;
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_KERNEL_BYTES);
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(1024, 16 << 10, MAX_READ_BYTES));
    boolean isClient = channel.parent() == null;
    SslHandler tls = connections.getCredentials().createHandler(channel.alloc(), isClient);
    tls.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MS);
    channel
        .pipeline()
        .addLast(
            tls,
            new LengthFieldBasedFrameDecoder(Message.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            this);
    if (!isClient) {
      connections.addAcceptedHandshake(this);
    }
  }

  @Override
  public void send(Message message) {
    if (channel == null || !channel.isActive()) {
      return;
    }
    ByteBuf buffer;
    try {
      buffer = WireCodec.encode(message, channel.alloc(), Message.MAX_BYTES);
    } catch (IllegalArgumentException oversized) {
      closeAfterFailure(oversized);
      return;
    }
    int byteCount = buffer.readableBytes();
    queuedBytes += byteCount;
    // The write completes when the kernel has accepted the message's last TLS record.
    channel
        .writeAndFlush(buffer)
        .addListener(
            write -> {
              queuedBytes -= byteCount;
              if (!write.isSuccess()) {
                closeAfterFailure(write.cause());
              }
            });
  }

  @Override
  public Optional<TcpState> readTcpState() {
    return Optional.ofNullable(channel).flatMap(TcpInfo::readState);
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public Optional<PeerIdentity> getPeerIdentity() {
    return Optional.of(requireNonNull(peerIdentity));
  }

  /** Bypasses the TLS handler, whose close_notify would wait behind a blocked send queue. */
  @Override
  public void close() {
    if (channel != null && channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    loop.runGuarded(() -> handler.onProgress(this));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // Verified again, because trust.pem may have changed during the handshake.
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && verifyPeer()) {
      connections.addAuthenticated(this);
      loop.runGuarded(() -> handler.onOpen(this));
    }
  }

  /**
   * Closes the connection unless the current credentials accept the peer. Returns whether it is
   * open.
   */
  boolean verifyPeer() {
    if (channel == null || !channel.isActive()) {
      return false;
    }
    SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
    try {
      peerIdentity =
          connections
              .getCredentials()
              .verifyPeer((X509Certificate) session.getPeerCertificates()[0]);
      return true;
    } catch (CertificateException | SSLPeerUnverifiedException e) {
      closeAfterFailure(e);
      return false;
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf body)
      throws CorruptDataException {
    if (context.channel().isActive()) {
      requireNonNull(peerIdentity, "a message preceded the end of the TLS handshake");
      Message message = WireCodec.decodeBody(body, Message.class);
      loop.runGuarded(() -> handler.onMessage(this, message));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (peerIdentity != null && context.channel().isActive()) {
      loop.runGuarded(() -> handler.onProgress(this));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    reportClosed();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeAfterFailure(cause);
  }

  private void closeAfterFailure(Throwable failure) {
    findCause(failure, Error.class).ifPresent(loop::reportFailure);
    Optional<String> authenticationFailure =
        findCause(failure, CertificateException.class)
            .map(Throwable::getMessage)
            .or(
                () ->
                    findCause(failure, SSLException.class)
                        .filter(cause -> !(cause instanceof SslClosedEngineException))
                        .map(
                            cause ->
                                "TLS failed ("
                                    + cause.getMessage()
                                    + "); check the key file and trust.pem of both hosts"));
    if (closed || channel == null) {
      return;
    }
    if (authenticationFailure.isPresent()) {
      loop.runGuarded(() -> handler.onAuthenticationFailure(this, authenticationFailure.get()));
    } else if (failure instanceof CorruptDataException || !(failure instanceof IOException)) {
      LOGGER.warn(
          "closing the connection with {}: {}", channel.remoteAddress(), failure.getMessage());
    }
    close();
  }

  private static Optional<Throwable> findCause(Throwable failure, Class<? extends Throwable> type) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .filter(type::isInstance)
        .findFirst();
  }

  void reportClosed() {
    if (!closed) {
      closed = true;
      connections.removeConnection(this);
      loop.execute(() -> handler.onClose(this));
    }
  }
}
