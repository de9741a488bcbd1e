package io.crosscut.standin.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.standinclient.wire.FrameChannel;
import io.crosscut.standinclient.wire.FrameReader;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * Receives the frames of one connection within the server's {@link RequestMemory}, and sends
 * heartbeats while a request takes long. The connection's thread uses it.
 */
final class RequestReceiver implements Closeable {
  private static final int TICK_MS = 250;

  /** Frames up to this length need no reservation. */
  private static final int SMALL_FRAME_BYTES = 32 << 10;

  /** A connection whose memory others wait for must deliver this much within that many ticks. */
  private static final int MIN_PROGRESS_BYTES = 16 << 10;

  private static final int MAX_STALLED_TICKS = 8;

  /** A running client presents its proofs every second. */
  private static final long MAX_SILENCE_NANOS = SECONDS.toNanos(3);

  private final FrameChannel socket;
  private final RequestMemory memory;
  private final RequestMemory.Reservation reservation;
  private final BooleanSupplier hasWaitingReads;
  private final Runnable heartbeatSender;
  private volatile boolean isReceiving;

  RequestReceiver(
      FrameChannel socket,
      RequestMemory memory,
      BooleanSupplier hasWaitingReads,
      Runnable heartbeatSender) {
    this.socket = socket;
    this.memory = memory;
    this.hasWaitingReads = hasWaitingReads;
    this.heartbeatSender = heartbeatSender;
    reservation = memory.createReservation();
  }

  /**
   * Returns when {@code handler} declines further frames. Its last one keeps its memory until
   * {@link #releaseMemory}.
   */
  void receiveFrames(FrameChannel.Handler handler)
      throws IOException, ExecutionException, InterruptedException {
    LimitedHandler limited = new LimitedHandler(handler);
    do {
      limited.lacksMemory = false;
      Future<Void> reception = socket.receiveFrames(limited);
      isReceiving = true;
      awaitEnd(reception);
      isReceiving = false;
      while (limited.lacksMemory && !reservation.awaitGrant(TICK_MS)) {
        if (socket.isClosed()) {
          throw new ClosedChannelException();
        }
        heartbeatSender.run();
      }
    } while (limited.lacksMemory);
  }

  void releaseMemory() {
    reservation.releaseMemory();
  }

  /**
   * Returns false if the connection is closed, or if nothing arrives although it is being read.
   * While it is not read, the client must take its replies instead. Any thread may call it.
   */
  boolean isClientActive() {
    long nowNanos = System.nanoTime();
    boolean takesReplies =
        socket.getUnwrittenBytes() == 0
            || nowNanos - socket.getLastWriteNanos() < MAX_SILENCE_NANOS;
    return !socket.isClosed()
        && ((!isReceiving && takesReplies)
            || nowNanos - socket.getLastReceiveNanos() < MAX_SILENCE_NANOS);
  }

  private void awaitEnd(Future<Void> reception)
      throws IOException, ExecutionException, InterruptedException {
    long progressBytes = socket.getReceivedBytes();
    for (int stalledTicks = 0; ; stalledTicks++) {
      long previousBytes = socket.getReceivedBytes();
      try {
        reception.get(TICK_MS, MILLISECONDS);
        return;
      } catch (TimeoutException e) {
        long receivedBytes = socket.getReceivedBytes();
        if ((socket.hasPartialFrame() && receivedBytes > previousBytes)
            || hasWaitingReads.getAsBoolean()) {
          heartbeatSender.run();
        }
        if (!reservation.isGranted() || receivedBytes - progressBytes >= MIN_PROGRESS_BYTES) {
          progressBytes = receivedBytes;
          stalledTicks = 0;
        } else if (stalledTicks >= MAX_STALLED_TICKS && memory.hasWaiters()) {
          throw new IOException("a large request has stalled while others wait for its memory", e);
        }
      }
    }
  }

  @Override
  public void close() {
    reservation.close();
  }

  private final class LimitedHandler implements FrameChannel.Handler {
    private final FrameChannel.Handler delegate;
    volatile boolean lacksMemory;

    LimitedHandler(FrameChannel.Handler delegate) {
      this.delegate = delegate;
    }

    @Override
    public boolean admitFrame(int length) {
      if (length > SMALL_FRAME_BYTES && !reservation.requestMemory(length)) {
        lacksMemory = true;
        return false;
      }
      return true;
    }

    @Override
    public boolean acceptFrame(FrameReader frame) {
      boolean continues = delegate.acceptFrame(frame);
      if (continues) {
        reservation.releaseMemory();
      }
      return continues;
    }
  }
}
