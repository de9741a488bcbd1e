package io.crosscut.bench.emulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * Applies a {@link HostEffect.BandwidthLimit} to all sockets of one process, which take turns. It
 * delays bytes, not messages, and does not read meanwhile, so peers get TCP's own back pressure.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
final class BandwidthLimiter {
  private static final int QUANTUM_BYTES = 16 << 10;

  /** The unused time that a late timer can still spend. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

  /** An autotuned receive buffer would hide seconds of backlog from the sender. */
  private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  private record DelayedBuffer(ByteBuf bytes, ChannelPromise promise) {}

  private final EffectTable table;
  private final String host;
  private final AtomicLong inboundFreeAtNanos = new AtomicLong(System.nanoTime());
  private final AtomicLong outboundFreeAtNanos = new AtomicLong(System.nanoTime());

  BandwidthLimiter(EffectTable table, String host) {
    this.table = table;
    this.host = host;
  }

  void attachTo(Channel channel) {
    channel.pipeline().addLast(new SocketHandler(channel));
  }

  private double getBytesPerSecond() {
    double bytesPerSecond = Double.POSITIVE_INFINITY;
    for (var limit : table.listEffects(host, HostEffect.BandwidthLimit.class)) {
      bytesPerSecond = Math.min(bytesPerSecond, limit.bytesPerSecond());
    }
    return bytesPerSecond;
  }

  /** One direction of one socket. It reserves time on the host's link for one quantum at a time. */
  private final class Direction {
    final Queue<DelayedBuffer> buffers = new ArrayDeque<>();
    private final Channel channel;
    private final AtomicLong freeAtNanos;
    private final BiConsumer<ByteBuf, ChannelPromise> destination;
    private boolean scheduled;

    Direction(
        Channel channel, AtomicLong freeAtNanos, BiConsumer<ByteBuf, ChannelPromise> destination) {
      this.channel = channel;
      this.freeAtNanos = freeAtNanos;
      this.destination = destination;
    }

    /** Returns false if {@code bytes} need not wait. */
    boolean tryDelayBuffer(ByteBuf bytes, ChannelPromise promise) {
      if (!channel.isActive() || (buffers.isEmpty() && Double.isInfinite(getBytesPerSecond()))) {
        return false;
      }
      buffers.add(new DelayedBuffer(bytes, promise));
      scheduleQuantum();
      return true;
    }

    void discardBuffers() {
      while (!buffers.isEmpty()) {
        DelayedBuffer held = buffers.remove();
        held.bytes().release();
        held.promise().tryFailure(new ClosedChannelException());
      }
    }

    private void scheduleQuantum() {
      if (scheduled || buffers.isEmpty()) {
        return;
      }
      scheduled = true;
      int byteCount = Math.min(QUANTUM_BYTES, buffers.element().bytes().readableBytes());
      long durationNanos = (long) (byteCount * 1e9 / getBytesPerSecond());
      long nowNanos = System.nanoTime();
      long dueNanos =
          freeAtNanos.updateAndGet(
              freeAt -> nowNanos + Math.max(freeAt - nowNanos, -BURST_NANOS) + durationNanos);
      channel
          .eventLoop()
          .schedule(() -> releaseQuantum(byteCount), dueNanos - nowNanos, NANOSECONDS);
    }

    private void releaseQuantum(int byteCount) {
      scheduled = false;
      DelayedBuffer held = buffers.peek();
      if (held != null && held.bytes().readableBytes() > byteCount) {
        destination.accept(held.bytes().readRetainedSlice(byteCount), channel.newPromise());
      } else if (held != null) {
        destination.accept(buffers.remove().bytes(), held.promise());
      }
      scheduleQuantum();
    }
  }

  private final class SocketHandler extends ChannelDuplexHandler {
    private final Channel channel;
    private final Direction inbound;
    private final Direction outbound;
    private boolean hasFixedReceiveBuffer;

    SocketHandler(Channel channel) {
      this.channel = channel;
      inbound = new Direction(channel, inboundFreeAtNanos, (bytes, _) -> deliverBytes(bytes));
      outbound =
          new Direction(
              channel,
              outboundFreeAtNanos,
              (bytes, promise) -> channel.pipeline().context(this).writeAndFlush(bytes, promise));
    }

    @Override
    public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
      if (!outbound.tryDelayBuffer((ByteBuf) bytes, promise)) {
        context.write(bytes, promise);
      }
    }

    @Override
    public void read(ChannelHandlerContext context) {
      if (inbound.buffers.isEmpty()) {
        context.read();
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (!inbound.tryDelayBuffer((ByteBuf) bytes, context.newPromise())) {
        context.fireChannelRead(bytes);
        return;
      }
      channel.config().setAutoRead(false);
      if (!hasFixedReceiveBuffer) {
        hasFixedReceiveBuffer = true;
        channel.config().setOption(ChannelOption.SO_RCVBUF, RECEIVE_BUFFER_BYTES);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      inbound.discardBuffers();
      outbound.discardBuffers();
      context.fireChannelInactive();
    }

    private void deliverBytes(ByteBuf bytes) {
      channel.pipeline().context(this).fireChannelRead(bytes).fireChannelReadComplete();
      if (inbound.buffers.isEmpty()) {
        channel.config().setAutoRead(true);
        channel.read();
      }
    }
  }
}
