package io.crosscut.bench.link;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one connection: reads chunks from {@code source} and writes each to {@code
 * destination} at the time that the {@link TransmitQueue} gives it, in order. Both channels share
 * one event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class Pipe extends ChannelInboundHandlerAdapter {
  /** The equivalent of a TCP window, which bounds memory when the delay is very long. */
  private static final long MAX_IN_FLIGHT_BYTES = 64 << 20;

  private static final int MAX_READS_PER_TURN = 4;
  private static final int COPY_THRESHOLD_BYTES = 8 << 10;

  /** Empty {@code content} stands for the end of the stream. */
  private record Chunk(ByteBuf content, long deliverAtNanos) {}

  private final Channel source;
  private final Channel destination;
  private final TransmitQueue queue;
  private final Runnable onSourceWritabilityChanged;
  private final Deque<Chunk> inFlight = new ArrayDeque<>();
  private long inFlightBytes;
  private long resumeAtNanos = System.nanoTime();
  private long lastDeliveryNanos;
  private boolean running;
  private @Nullable Future<?> deliveryTimer;
  private @Nullable Future<?> resumeTimer;

  Pipe(
      Channel source,
      Channel destination,
      TransmitQueue queue,
      Runnable onSourceWritabilityChanged) {
    this.source = source;
    this.destination = destination;
    this.queue = queue;
    this.onSourceWritabilityChanged = onSourceWritabilityChanged;
    source.config().setRecvByteBufAllocator(new ChunkAllocator());
    source.pipeline().addLast(this);
  }

  /** Starts or suspends the pipe. Chunks queued while suspended cross the link again, as in TCP. */
  void setRunning(boolean newRunning) {
    if (running == newRunning) {
      return;
    }
    running = newRunning;
    cancelTimers();
    if (running) {
      resumeAtNanos = System.nanoTime();
      lastDeliveryNanos = resumeAtNanos;
      for (int remaining = inFlight.size(); remaining > 0; remaining--) {
        inFlight.add(reserveTransmission(inFlight.remove().content()));
      }
      scheduleDelivery();
    }
    updateReading();
  }

  void discardChunks() {
    setRunning(false);
    inFlight.forEach(chunk -> chunk.content().release());
    inFlight.clear();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf content = (ByteBuf) message;
    if (content.readableBytes() < COPY_THRESHOLD_BYTES) {
      // A small message must not occupy a whole read buffer for the length of the delay.
      ByteBuf readBuffer = content;
      content = readBuffer.copy();
      readBuffer.release();
    }
    enqueueChunk(content);
    updateReading();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    enqueueChunk(Unpooled.EMPTY_BUFFER);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    onSourceWritabilityChanged.run();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause);
    }
    context.close();
  }

  void updateReading() {
    long waitNanos = resumeAtNanos - System.nanoTime();
    source
        .config()
        .setAutoRead(
            running
                && waitNanos <= 0
                && inFlightBytes < MAX_IN_FLIGHT_BYTES
                && destination.isWritable());
    if (running && waitNanos > 0 && resumeTimer == null) {
      resumeTimer = source.eventLoop().schedule(this::resumeReading, waitNanos, NANOSECONDS);
    }
  }

  private void resumeReading() {
    resumeTimer = null;
    updateReading();
  }

  private void enqueueChunk(ByteBuf content) {
    if (!destination.isOpen()) {
      content.release();
      return;
    }
    inFlightBytes += content.readableBytes();
    inFlight.add(running ? reserveTransmission(content) : new Chunk(content, 0));
    scheduleDelivery();
  }

  private Chunk reserveTransmission(ByteBuf content) {
    TransmitQueue.Reservation reservation =
        queue.reserveTransmission(content.readableBytes(), System.nanoTime());
    resumeAtNanos = reservation.resumeAtNanos();
    // Jitter does not reorder the chunks of one connection.
    lastDeliveryNanos = Math.max(lastDeliveryNanos, reservation.deliverAtNanos());
    return new Chunk(content, lastDeliveryNanos);
  }

  private void scheduleDelivery() {
    if (running && deliveryTimer == null && !inFlight.isEmpty()) {
      long delayNanos = inFlight.element().deliverAtNanos() - System.nanoTime();
      deliveryTimer = source.eventLoop().schedule(this::deliverDueChunks, delayNanos, NANOSECONDS);
    }
  }

  private void deliverDueChunks() {
    deliveryTimer = null;
    long nowNanos = System.nanoTime();
    while (!inFlight.isEmpty() && inFlight.element().deliverAtNanos() - nowNanos <= 0) {
      Chunk chunk = inFlight.remove();
      ByteBuf content = chunk.content();
      inFlightBytes -= content.readableBytes();
      queue.countDelivered(content.readableBytes(), nowNanos - chunk.deliverAtNanos());
      if (content.isReadable()) {
        destination.write(content);
      } else {
        destination.write(content).addListener(ChannelFutureListener.CLOSE);
      }
    }
    destination.flush();
    scheduleDelivery();
    updateReading();
  }

  private void cancelTimers() {
    if (deliveryTimer != null) {
      deliveryTimer.cancel(false);
    }
    if (resumeTimer != null) {
      resumeTimer.cancel(false);
    }
    deliveryTimer = null;
    resumeTimer = null;
  }

  /** Sizes each read to one turn in the queue at the current rate. */
  private final class ChunkAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    ChunkAllocator() {
      super(MAX_READS_PER_TURN);
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return queue.getMaxChunkBytes();
        }
      };
    }
  }
}
