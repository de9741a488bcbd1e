package io.crosscut.bench.hosts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Role;
import io.crosscut.protocol.tls.Credentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.handler.timeout.ReadTimeoutException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;

/**
 * A connection between the observer and another host, which carries values with a key. Both ends
 * need an operator's certificate of the cluster.
 */
final class PeerConnection extends SimpleChannelInboundHandler<ByteBuf> {
  /** The largest value is the list of all cuts' markers. */
  private static final int MAX_FRAME_BYTES = 1 << 30;

  /** Called on the connection's event loop. */
  interface Listener {
    void onValue(PeerConnection connection, String key, byte[] value) throws IOException;

    void onClose(PeerConnection connection, String reason);
  }

  private final Channel channel;
  private final Credentials credentials;
  private final Duration timeout;
  private final Listener listener;
  private final SslHandler tls;
  private String closeReason = "its connection was closed";
  private boolean isAuthenticated;
  private volatile long lastFrameNanos = System.nanoTime();

  private PeerConnection(
      Channel channel,
      Credentials credentials,
      boolean isClient,
      Duration timeout,
      Listener listener) {
    this.channel = channel;
    this.credentials = credentials;
    this.timeout = timeout;
    this.listener = listener;
    tls = credentials.createHandler(channel.alloc(), isClient);
  }

  /** Sets up {@code channel}, which is closed after {@code timeout} without a received byte. */
  static PeerConnection attachTo(
      Channel channel,
      Credentials credentials,
      boolean isClient,
      Duration timeout,
      Listener listener) {
    PeerConnection connection =
        new PeerConnection(channel, credentials, isClient, timeout, listener);
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(timeout.toMillis(), MILLISECONDS),
            connection.tls,
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new LengthFieldPrepender(Integer.BYTES),
            connection);
    return connection;
  }

  Channel getChannel() {
    return channel;
  }

  long getLastFrameNanos() {
    return lastFrameNanos;
  }

  ChannelFuture sendValue(String key, byte[] value) {
    byte[] keyBytes = key.getBytes(UTF_8);
    return channel.writeAndFlush(
        Unpooled.wrappedBuffer(new byte[] {(byte) keyBytes.length}, keyBytes, value));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      X509Certificate certificate =
          (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
      isAuthenticated = credentials.verifyPeer(certificate).role() == Role.OPERATOR;
      if (!isAuthenticated) {
        throw new CertificateException("its certificate is not that of an operator");
      }
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    if (isAuthenticated) {
      lastFrameNanos = System.nanoTime();
      String key = frame.readCharSequence(frame.readUnsignedByte(), UTF_8).toString();
      listener.onValue(this, key, ByteBufUtil.getBytes(frame));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeReason =
        cause instanceof ReadTimeoutException
            ? "no byte arrived for timeout_s = " + timeout.toMillis() / 1e3
            : "its connection failed: " + cause.getMessage();
    var _ = context.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    listener.onClose(this, closeReason);
  }
}
