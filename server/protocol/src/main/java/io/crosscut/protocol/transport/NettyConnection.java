package io.crosscut.protocol.transport;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Connection;
import io.crosscut.platform.ConnectionHandler;
import io.crosscut.platform.Message;
import io.crosscut.platform.PeerIdentity;
import io.crosscut.platform.TcpState;
import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.UnsupportedFormatException;
import io.crosscut.platform.codec.UnsupportedFormatException.UnknownRootVariantException;
import io.crosscut.platform.codec.ValueOutput;
import io.crosscut.protocol.message.ProtocolMessage;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslClosedEngineException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One mutually authenticated TLS connection that carries messages in {@link WireCodec}'s form.
 * Netty's callbacks run on the channel's thread, and pass each event on to the event loop, which
 * owns the other state. A system call and a wake-up of another thread cost more than a small
 * message, so both directions pass messages on in batches.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class NettyConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyConnection.class);

  /**
   * Keeps unsent bytes out of the kernel, where a sender can no longer reorder or redirect them.
   */
  private static final long MAX_UNSENT_KERNEL_BYTES = 256 << 10;

  private static final int MAX_READ_BYTES = 1 << 20;
  private static final int MAX_UNDELIVERED_BYTES = 1 << 20;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long HANDSHAKE_TIMEOUT_MS = 10_000;
  private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long LONG_ROUND_TRIP_NANOS = MILLISECONDS.toNanos(10);
  private static final AtomicBoolean WARNED_OF_MISSING_BBR = new AtomicBoolean();

  private final SystemEventLoop loop;
  private final TlsConnections connections;
  private final ConnectionHandler handler;
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong undeliveredBytes = new AtomicLong();
  private volatile @Nullable Channel channel;
  private @Nullable X509Certificate peerCertificate;
  private @Nullable PeerIdentity peerIdentity;
  private boolean closing;
  private boolean closed;
  private List<ValueOutput> outboundBatch = new ArrayList<>();
  private long outboundBytes;

  // Confined to the channel's thread.
  private List<Message> inboundBatch = new ArrayList<>();
  private long inboundBytes;
  private boolean hasSkippedMessage;
  private boolean hasRefusedPeer;
  private long progressAtNanos = System.nanoTime();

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
    // Encrypts a batch into one buffer, instead of one for each TLS record.
    tls.setWrapDataSize(2 * MAX_BATCH_BYTES);
    LengthFieldBasedFrameDecoder decoder =
        new LengthFieldBasedFrameDecoder(Message.MAX_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    channel.pipeline().addLast(tls, decoder, this);
  }

  @Override
  public void send(Message message) {
    if (channel == null || closing || !channel.isActive()) {
      return;
    }
    ValueOutput body = BinaryCodec.encodeFields((ProtocolMessage) message, ProtocolMessage.class);
    if (WireCodec.getWireBytes(body) > Message.MAX_BYTES) {
      closeAfterFailure(
          new IllegalArgumentException(
              message.getClass().getSimpleName()
                  + " of "
                  + WireCodec.getWireBytes(body)
                  + " bytes exceeds the limit of "
                  + Message.MAX_BYTES));
      return;
    }
    if (outboundBatch.isEmpty()) {
      loop.execute(this::flushBatch);
    }
    outboundBatch.add(body);
    outboundBytes += WireCodec.getWireBytes(body);
    if (outboundBytes >= MAX_BATCH_BYTES) {
      flushBatch();
    }
  }

  private void flushBatch() {
    if (outboundBatch.isEmpty()) {
      return;
    }
    Channel target = requireNonNull(channel);
    List<ValueOutput> bodies = outboundBatch;
    long byteCount = outboundBytes;
    outboundBatch = new ArrayList<>();
    outboundBytes = 0;
    addQueuedBytes(byteCount);
    if (getQueuedBytes() > MAX_QUEUED_BYTES) {
      closeAfterOverflow();
    }
    connections.enforceQueueLimit();
    if (closing) {
      addQueuedBytes(-byteCount);
    } else if (target.eventLoop().inEventLoop()) {
      writeBatch(target, bodies, byteCount);
    } else {
      loop.executeGuarded(target.eventLoop(), () -> writeBatch(target, bodies, byteCount));
    }
  }

  private void addQueuedBytes(long byteCount) {
    queuedBytes.addAndGet(byteCount);
    connections.addQueuedBytes(byteCount);
  }

  /** The peer sees a lost connection, from which every protocol recovers. */
  void closeAfterOverflow() {
    LOGGER.warn(
        "closing the connection with {}: {} bytes wait to be sent; check that host and its network",
        peerIdentity,
        getQueuedBytes());
    outboundBatch.clear();
    close();
  }

  private void writeBatch(Channel target, List<ValueOutput> bodies, long byteCount) {
    // The write completes when the kernel has accepted the last TLS record.
    target
        .writeAndFlush(WireCodec.joinBodies(bodies, target.alloc()))
        .addListener(
            write -> {
              addQueuedBytes(-byteCount);
              if (!write.isSuccess()) {
                loop.dispatchTask(() -> closeAfterFailure(write.cause()));
              }
            });
  }

  @Override
  public Optional<TcpState> readTcpState() {
    return Optional.ofNullable(channel).flatMap(TcpInfo::readState);
  }

  @Override
  public long getQueuedBytes() {
    return closing ? 0 : queuedBytes.get();
  }

  @Override
  public Optional<PeerIdentity> getPeerIdentity() {
    return Optional.of(requireNonNull(peerIdentity));
  }

  @Override
  public void close() {
    flushBatch();
    closing = true;
    if (channel != null) {
      NettyTransport.closeSocket(channel);
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    loop.dispatchTask(() -> handler.onProgress(this));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()
        && context.channel().isActive()) {
      SSLSession session = context.pipeline().get(SslHandler.class).engine().getSession();
      X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
      if (context.channel().parent() != null) {
        AcceptLimiter.markIdentified(context.channel());
      }
      selectCongestionControl(context.channel());
      loop.dispatchTask(() -> finishHandshake(certificate));
    }
  }

  private void finishHandshake(X509Certificate certificate) {
    peerCertificate = certificate;
    // Verified again, because trust.pem may have changed during the handshake.
    if (verifyPeer()) {
      connections.addAuthenticated(this);
      handler.onOpen(this);
    }
  }

  /** CUBIC takes every lost packet for congestion, and recovers slowly over a long round trip. */
  private void selectCongestionControl(Channel opened) {
    if (readTcpState().filter(state -> state.roundTripNanos() > LONG_ROUND_TRIP_NANOS).isPresent()
        && !TcpInfo.trySetCongestionControl(opened, "bbr")
        && opened.isActive()
        && !WARNED_OF_MISSING_BBR.getAndSet(true)) {
      LOGGER.warn(
          "cannot use BBR to {}, so packet loss will limit the rate; load the module tcp_bbr and"
              + " add bbr to net.ipv4.tcp_allowed_congestion_control",
          opened.remoteAddress());
    }
  }

  Instant getPeerExpiry() {
    return requireNonNull(peerCertificate).getNotAfter().toInstant();
  }

  /**
   * Closes the connection unless the current credentials accept the peer. Returns whether it is
   * open.
   */
  boolean verifyPeer() {
    if (closing) {
      return false;
    }
    try {
      peerIdentity = connections.getCredentials().verifyPeer(requireNonNull(peerCertificate));
      return true;
    } catch (CertificateException e) {
      closeAfterFailure(e);
      return false;
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf body) throws IOException {
    if (!context.channel().isActive()) {
      return;
    }
    if (WireCodec.isFromRelease1(body)) {
      refuseRelease1(context);
      return;
    }
    inboundBytes += body.readableBytes();
    try {
      inboundBatch.add(WireCodec.decodeBody(body, ProtocolMessage.class));
    } catch (UnknownRootVariantException e) {
      if (!hasSkippedMessage) {
        hasSkippedMessage = true;
        LOGGER.info(
            "skipping messages from {}: {}", context.channel().remoteAddress(), e.getMessage());
      }
    }
    if (inboundBytes >= MAX_UNDELIVERED_BYTES) {
      deliverBatch(context);
    }
  }

  /** The peer closes the connection when it reads the refusal, and delays its next attempt. */
  private void refuseRelease1(ChannelHandlerContext context) {
    if (!hasRefusedPeer) {
      hasRefusedPeer = true;
      var _ = context.writeAndFlush(WireCodec.createRelease1Refusal(context.alloc()));
      loop.dispatchTask(
          () -> handler.onAuthenticationFailure(this, "the peer runs release 1.0.0; upgrade it"));
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    if (!inboundBatch.isEmpty() || nowNanos - progressAtNanos > PROGRESS_INTERVAL_NANOS) {
      progressAtNanos = nowNanos;
      deliverBatch(context);
    }
  }

  /** An empty batch reports that part of a message has arrived. */
  private void deliverBatch(ChannelHandlerContext context) {
    List<Message> messages = inboundBatch;
    long byteCount = inboundBytes;
    inboundBatch = new ArrayList<>();
    inboundBytes = 0;
    long backlogBytes = undeliveredBytes.getAndAdd(byteCount);
    loop.dispatchTask(
        () -> {
          undeliveredBytes.addAndGet(-byteCount);
          if (isAuthenticatedAndOpen()) {
            handler.onProgress(this);
          }
          for (Message message : messages) {
            if (isAuthenticatedAndOpen()) {
              handler.onMessage(this, message);
            }
          }
        });
    if (backlogBytes >= MAX_UNDELIVERED_BYTES) {
      // Reading resumes when the event loop has handled the messages before this task.
      context.channel().config().setAutoRead(false);
      loop.execute(() -> context.channel().config().setAutoRead(true));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    deliverBatch(context);
    loop.dispatchTask(this::reportClosed);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    deliverBatch(context);
    loop.dispatchTask(() -> closeAfterFailure(cause));
  }

  private boolean isAuthenticatedAndOpen() {
    return peerIdentity != null && !closing;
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
      handler.onAuthenticationFailure(this, authenticationFailure.get());
    } else if (failure instanceof CorruptDataException
        || failure instanceof UnsupportedFormatException
        || !(failure instanceof IOException)) {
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
      closing = true;
      connections.removeConnection(this);
      loop.execute(() -> handler.onClose(this));
    }
  }
}
