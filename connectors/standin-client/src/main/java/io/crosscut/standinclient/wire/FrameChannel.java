package io.crosscut.standinclient.wire;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.CancelledKeyException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A connection of a {@link FrameLoop}. Any thread may send, and senders bound the queue. */
public final class FrameChannel implements Closeable {
  /** Receives frames in order, one at a time, and must not block. */
  @FunctionalInterface
  public interface Handler {
    /** Returns whether the handler takes a further frame. An exception closes the channel. */
    boolean acceptFrame(FrameReader frame);

    /** Returns whether the next frame may be allocated. If not, the reception ends before it. */
    default boolean admitFrame(int length) {
      return true;
    }
  }

  private record Reception(Handler handler, CompletableFuture<Void> end) {}

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_READS_PER_PASS = 16;
  private static final int FRAME_OVERHEAD_BYTES = 96;

  /** In a heap of up to 2 GB, G1 gives whole regions of this size to an array of half as much. */
  private static final int REGION_BYTES = 1 << 20;

  private final FrameLoop loop;
  private final SocketChannel socket;
  private final SelectionKey key;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  // The loop uses these while the key is interested in reads, and otherwise receiveFrames does.
  private final ByteBuffer input;
  private volatile byte @Nullable [] body;
  private int receivedBodyBytes;
  private volatile @Nullable Reception reception;
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile long lastReceiveNanos = System.nanoTime();

  private volatile long lastWriteNanos = System.nanoTime();

  private final Object writeLock = new Object();

  // Guarded by writeLock.
  private ByteBuffer output;
  private final Deque<ByteBuffer> writingFrames = new ArrayDeque<>();
  private int copiedFrameBytes;
  private boolean wasSocketFull;

  // Guarded by this. Small frames are copied while they are in the sender's cache; queuedFrames
  // follow them.
  private ByteBuffer stagedBytes;
  private final List<ByteBuffer> queuedFrames = new ArrayList<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();

  /** Takes ownership of a connected socket. */
  public FrameChannel(FrameLoop loop, SocketChannel socket) throws IOException {
    this(loop, socket, BUFFER_BYTES);
  }

  /** Uses three buffers of {@code bufferBytes}. */
  public FrameChannel(FrameLoop loop, SocketChannel socket, int bufferBytes) throws IOException {
    input = ByteBuffer.allocate(bufferBytes).flip();
    output = ByteBuffer.allocate(bufferBytes);
    stagedBytes = ByteBuffer.allocate(bufferBytes);
    this.loop = loop;
    this.socket = socket;
    key = socket.configureBlocking(false).register(loop.getSelector(), 0, this);
  }

  /**
   * Passes frames to {@code handler}, on this thread or the loop's. The result completes when the
   * handler declines further frames, and only then may this be called again. It fails when the
   * channel is closed.
   */
  public Future<Void> receiveFrames(Handler handler) {
    Reception started = new Reception(handler, new CompletableFuture<>());
    reception = started;
    try {
      if (isClosed()) {
        throw new ClosedChannelException();
      }
      if (readFrames(handler)) {
        setInterest(SelectionKey.OP_READ, true);
      } else {
        started.end().complete(null);
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      closeWithCause(e);
    }
    return started.end();
  }

  /** Sends a frame from {@link FrameWriter#toFrame}: a small one with the loop's next pass. */
  public void sendFrame(ByteBuffer frame) {
    boolean isFirst = queueFrame(frame);
    if (frame.limit() >= BUFFER_BYTES) {
      flushFrames();
    } else if (isFirst) {
      loop.scheduleFlush(this);
    }
  }

  /** Adds a frame for {@link #flushFrames}, and returns whether it is the first. */
  public synchronized boolean queueFrame(ByteBuffer frame) {
    boolean isFirst = stagedBytes.position() == 0 && queuedFrames.isEmpty();
    if (isClosed()) {
      return false;
    } else if (queuedFrames.isEmpty() && frame.limit() <= stagedBytes.remaining()) {
      copyBytes(frame, 0, frame.limit(), stagedBytes);
      unwrittenBytes.addAndGet(frame.limit());
    } else {
      queuedFrames.add(frame);
      unwrittenBytes.addAndGet(estimateHeapBytes(frame.capacity()));
    }
    return isFirst;
  }

  /** Writes what the socket accepts without blocking, and leaves the rest to the loop. */
  public void flushFrames() {
    long writtenBytes = 0;
    try {
      synchronized (writeLock) {
        takeQueuedFrames();
        boolean isSocketFull = false;
        while (!isSocketFull && fillOutput()) {
          writtenBytes += socket.write(output.flip());
          isSocketFull = output.compact().position() > 0;
        }
        if (isSocketFull != wasSocketFull) {
          wasSocketFull = isSocketFull;
          setInterest(SelectionKey.OP_WRITE, isSocketFull);
        }
      }
    } catch (IOException | CancelledKeyException | OutOfMemoryError e) {
      closeWithCause(e);
    }
    if (writtenBytes > 0) {
      lastWriteNanos = System.nanoTime();
    }
    synchronized (this) {
      unwrittenBytes.addAndGet(-writtenBytes);
      notifyAll();
    }
  }

  /** Returns the heap that a frame takes whose array has {@code capacityBytes}. */
  public static int estimateHeapBytes(int capacityBytes) {
    int byteCount = capacityBytes + FRAME_OVERHEAD_BYTES;
    return byteCount < REGION_BYTES / 2
        ? byteCount
        : (byteCount + REGION_BYTES - 1) / REGION_BYTES * REGION_BYTES;
  }

  public long getReceivedBytes() {
    return receivedBytes.get();
  }

  /** Returns the {@link System#nanoTime} of the last received byte. */
  public long getLastReceiveNanos() {
    return lastReceiveNanos;
  }

  /** Returns the {@link System#nanoTime} at which the socket last accepted a byte. */
  public long getLastWriteNanos() {
    return lastWriteNanos;
  }

  /** Returns whether only a part of a frame has arrived. */
  public boolean hasPartialFrame() {
    return body != null;
  }

  /**
   * Returns the heap of the unwritten frames. A frame counts whole until its last byte is copied.
   */
  public long getUnwrittenBytes() {
    return unwrittenBytes.get();
  }

  /** Blocks until at most {@code maxBytes} are unwritten or the channel is closed. */
  public synchronized void awaitBacklogAtMost(long maxBytes) throws InterruptedException {
    while (unwrittenBytes.get() > maxBytes && !isClosed()) {
      wait();
    }
  }

  public boolean isClosed() {
    return failure.get() != null;
  }

  void serveReadyOperations() {
    try {
      int operations = key.readyOps() & key.interestOps();
      if ((operations & SelectionKey.OP_WRITE) != 0) {
        flushFrames();
      }
      if ((operations & SelectionKey.OP_READ) != 0) {
        Reception current = requireNonNull(reception);
        if (!readFrames(current.handler())) {
          setInterest(SelectionKey.OP_READ, false);
          current.end().complete(null);
        }
      }
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      closeWithCause(e);
    }
  }

  /** Returns false as soon as {@code handler} does. */
  private boolean readFrames(Handler handler) throws IOException {
    boolean mayHaveInput = true;
    for (int readCount = 0; deliverFrames(handler); readCount++) {
      if (!mayHaveInput || readCount == MAX_READS_PER_PASS) {
        return true;
      }
      int byteCount = socket.read(input.compact());
      if (byteCount < 0) {
        throw new EOFException("the peer closed the connection");
      } else if (byteCount > 0) {
        receivedBytes.addAndGet(byteCount);
        lastReceiveNanos = System.nanoTime();
      }
      mayHaveInput = !input.hasRemaining();
      input.flip();
    }
    return false;
  }

  private boolean deliverFrames(Handler handler) throws IOException {
    while (body != null || input.remaining() >= Integer.BYTES) {
      byte[] current = body;
      if (current == null) {
        if (!handler.admitFrame(
            FrameReader.checkLength(input.getInt(input.position()), Limits.MAX_FRAME_BYTES))) {
          return false;
        }
        current = new byte[input.getInt()];
      }
      int byteCount = Math.min(input.remaining(), current.length - receivedBodyBytes);
      input.get(current, receivedBodyBytes, byteCount);
      receivedBodyBytes += byteCount;
      if (receivedBodyBytes < current.length) {
        body = current;
        break;
      }
      if (body != null) {
        body = null;
      }
      receivedBodyBytes = 0;
      if (!handler.acceptFrame(new FrameReader(current))) {
        return false;
      }
    }
    return true;
  }

  private synchronized void takeQueuedFrames() {
    if (output.position() == 0 && writingFrames.isEmpty()) {
      ByteBuffer empty = output;
      output = stagedBytes;
      stagedBytes = empty;
    } else if (stagedBytes.position() > 0) {
      int byteCount = stagedBytes.position();
      writingFrames.add(ByteBuffer.allocate(byteCount).put(stagedBytes.flip()));
      unwrittenBytes.addAndGet(estimateHeapBytes(byteCount) - byteCount);
      stagedBytes.clear();
    }
    writingFrames.addAll(queuedFrames);
    queuedFrames.clear();
  }

  /** Leaves the position of {@code frame} unchanged, because it may be sent again. */
  private static void copyBytes(ByteBuffer frame, int offset, int byteCount, ByteBuffer target) {
    target.put(target.position(), frame, offset, byteCount).position(target.position() + byteCount);
  }

  /** Returns whether there is anything to write. */
  private boolean fillOutput() {
    while (output.hasRemaining() && !writingFrames.isEmpty()) {
      ByteBuffer frame = writingFrames.getFirst();
      int byteCount = Math.min(output.remaining(), frame.limit() - copiedFrameBytes);
      copyBytes(frame, copiedFrameBytes, byteCount, output);
      copiedFrameBytes += byteCount;
      unwrittenBytes.addAndGet(byteCount);
      if (copiedFrameBytes == frame.limit()) {
        unwrittenBytes.addAndGet(-estimateHeapBytes(writingFrames.removeFirst().capacity()));
        copiedFrameBytes = 0;
      }
    }
    return output.position() > 0;
  }

  private void setInterest(int operation, boolean isInterested) {
    if (isInterested) {
      key.interestOpsOr(operation);
      key.selector().wakeup();
    } else {
      key.interestOpsAnd(~operation);
    }
  }

  private void closeWithCause(Throwable cause) {
    failure.compareAndSet(null, cause);
    try {
      socket.close();
    } catch (IOException alreadyBroken) {
      // The descriptor is released even if close reports an error.
    }
    // The descriptor stays open until the next selection.
    key.selector().wakeup();
    Reception current = reception;
    if (current != null) {
      current.end().completeExceptionally(requireNonNull(failure.get()));
    }
    synchronized (writeLock) {
      writingFrames.clear();
      synchronized (this) {
        queuedFrames.clear();
        notifyAll();
      }
    }
  }

  /** Closes the connection. A handler that is running may still receive the buffered frames. */
  @Override
  public void close() {
    closeWithCause(new ClosedChannelException());
  }
}
