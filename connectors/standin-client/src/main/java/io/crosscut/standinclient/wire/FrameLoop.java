package io.crosscut.standinclient.wire;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedSelectorException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;

/**
 * One thread that reads and writes many {@link FrameChannel}s. It pauses between its passes,
 * because a wake-up costs as much as ten requests; see journal/standin-commit-path.md. Thread-safe.
 */
public final class FrameLoop implements Closeable {
  private static final long MIN_PASS_INTERVAL_NANOS = 500_000;

  private final Selector selector = Selector.open();
  private final ReentrantLock selectionLock = new ReentrantLock();
  private final Queue<FrameChannel> unflushedChannels = new ConcurrentLinkedQueue<>();
  private final Thread thread;
  private volatile boolean isSelecting;
  private volatile long suspendedUntilNanos = System.nanoTime();

  /** Starts a daemon thread. */
  public FrameLoop(String threadName) throws IOException {
    thread = new Thread(this::runPasses, threadName);
    thread.setDaemon(true);
    thread.start();
  }

  /** Serves the ready channels on the calling thread, unless the loop's thread is doing that. */
  public void pollChannels() throws IOException {
    if (selectionLock.tryLock()) {
      try {
        selector.selectNow(FrameLoop::serveKey);
      } finally {
        selectionLock.unlock();
      }
    }
  }

  /**
   * Lets the loop's thread sleep for {@code durationNanos}, during which the caller intends to call
   * {@link #pollChannels}. A duration of 0 resumes it.
   */
  public void suspendThread(long durationNanos) {
    long previousNanos = suspendedUntilNanos;
    long untilNanos = System.nanoTime() + durationNanos;
    suspendedUntilNanos = untilNanos;
    if (untilNanos - previousNanos < 0) {
      LockSupport.unpark(thread);
    }
  }

  Selector getSelector() {
    return selector;
  }

  void scheduleFlush(FrameChannel channel) {
    unflushedChannels.add(channel);
    if (isSelecting) {
      selector.wakeup();
    }
  }

  private void runPasses() {
    while (selector.isOpen()) {
      try {
        long suspendedNanos = suspendedUntilNanos - System.nanoTime();
        if (suspendedNanos <= 0) {
          awaitChannels();
        }
        LockSupport.parkNanos(Math.max(suspendedNanos, MIN_PASS_INTERVAL_NANOS));
        for (int count = unflushedChannels.size(); count > 0; count--) {
          unflushedChannels.remove().flushFrames();
        }
      } catch (ClosedSelectorException closed) {
        // The loop has ended.
      } catch (OutOfMemoryError heapFull) {
        // The application can free its heap, and all its clients share this thread.
        LockSupport.parkNanos(MIN_PASS_INTERVAL_NANOS);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void awaitChannels() throws IOException {
    selectionLock.lock();
    try {
      isSelecting = true;
      if (unflushedChannels.isEmpty()) {
        selector.select(FrameLoop::serveKey);
      } else {
        selector.selectNow(FrameLoop::serveKey);
      }
    } finally {
      isSelecting = false;
      selectionLock.unlock();
    }
  }

  private static void serveKey(SelectionKey key) {
    ((FrameChannel) key.attachment()).serveReadyOperations();
  }

  @Override
  public void close() throws IOException {
    selector.close();
  }
}
