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
  }

  private record Reception(Handler handler, CompletableFuture<Void> end) {}

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_READS_PER_PASS = 16;

  private final FrameLoop loop;
  private final SocketChannel socket;
  private final SelectionKey key;
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  // The loop uses these while the key is interested in reads, and otherwise receiveFrames does.
  private final ByteBuffer input = ByteBuffer.allocate(BUFFER_BYTES).flip();
  private byte @Nullable [] body;
  private int receivedBodyBytes;
  private volatile @Nullable Reception reception;

  private final Object writeLock = new Object();

  // Guarded by writeLock.
  private ByteBuffer output = ByteBuffer.allocate(BUFFER_BYTES);
  private final Deque<ByteBuffer> writingFrames = new ArrayDeque<>();
  private int copiedFrameBytes;
  private boolean wasSocketFull;

  // Guarded by this. Small frames are copied while they are in the sender's cache; queuedFrames
  // follow them.
  private ByteBuffer stagedBytes = ByteBuffer.allocate(BUFFER_BYTES);
  private final List<ByteBuffer> queuedFrames = new ArrayList<>();
  private final AtomicLong unwrittenBytes = new AtomicLong();

  /** Takes ownership of a connected socket. */
  public FrameChannel(FrameLoop loop, SocketChannel socket) throws IOException {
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
    } catch (IOException | RuntimeException e) {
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
    if (queuedFrames.isEmpty() && frame.limit() <= stagedBytes.remaining()) {
      copyBytes(frame, 0, frame.limit(), stagedBytes);
    } else {
      queuedFrames.add(frame);
    }
    unwrittenBytes.addAndGet(frame.limit());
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
    } catch (IOException | CancelledKeyException e) {
      closeWithCause(e);
    }
    synchronized (this) {
      unwrittenBytes.addAndGet(-writtenBytes);
      notifyAll();
    }
  }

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
    } catch (IOException | RuntimeException e) {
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
      if (socket.read(input.compact()) < 0) {
        throw new EOFException("the peer closed the connection");
      }
      mayHaveInput = !input.hasRemaining();
      input.flip();
    }
    return false;
  }

  private boolean deliverFrames(Handler handler) throws IOException {
    while (body != null || input.remaining() >= Integer.BYTES) {
      byte[] current = body != null ? body : FrameReader.allocateBody(input.getInt());
      int byteCount = Math.min(input.remaining(), current.length - receivedBodyBytes);
      input.get(current, receivedBodyBytes, byteCount);
      receivedBodyBytes += byteCount;
      if (receivedBodyBytes < current.length) {
        body = current;
        break;
      }
      body = null;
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
      writingFrames.add(ByteBuffer.allocate(stagedBytes.position()).put(stagedBytes.flip()));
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
      if (copiedFrameBytes == frame.limit()) {
        writingFrames.removeFirst();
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

  private void closeWithCause(Exception cause) {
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
    synchronized (this) {
      notifyAll();
    }
  }

  /** Closes the connection. A handler that is running may still receive the buffered frames. */
  @Override
  public void close() {
    closeWithCause(new ClosedChannelException());
  }
}
