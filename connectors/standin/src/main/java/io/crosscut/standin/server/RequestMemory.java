package io.crosscut.standin.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.standinclient.wire.FrameChannel;
import io.crosscut.standinclient.wire.Limits;
import java.io.Closeable;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the heap of the large requests of all connections, from their first byte until the commit
 * queue has room for them. Connections get memory in the order of their requests. Thread-safe.
 */
final class RequestMemory {
  private final SequencedSet<Reservation> waiters = new LinkedHashSet<>();
  private long freeBytes;

  RequestMemory(long limitBytes) {
    freeBytes = Math.max(limitBytes, FrameChannel.estimateHeapBytes(Limits.MAX_FRAME_BYTES));
  }

  Reservation createReservation() {
    return new Reservation();
  }

  synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private synchronized void grantRequests() {
    while (!waiters.isEmpty() && waiters.getFirst().byteCount <= freeBytes) {
      Reservation first = waiters.removeFirst();
      freeBytes -= first.byteCount;
      first.isGranted = true;
      notifyAll();
    }
  }

  /** The memory for one connection's present request. */
  final class Reservation implements Closeable {
    private volatile int byteCount;
    private volatile boolean isGranted;
    private boolean isClosed;

    /** Returns whether a frame of {@code length} has memory. Otherwise the request stays queued. */
    boolean requestMemory(int length) {
      synchronized (RequestMemory.this) {
        if (byteCount == 0 && !isClosed) {
          byteCount = FrameChannel.estimateHeapBytes(length);
          waiters.add(this);
          grantRequests();
        }
        return isGranted;
      }
    }

    boolean isGranted() {
      return isGranted;
    }

    /** Returns whether the memory was granted within {@code timeoutMs}. */
    boolean awaitGrant(long timeoutMs) throws InterruptedException {
      long deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(timeoutMs);
      synchronized (RequestMemory.this) {
        while (!isGranted && deadlineNanos - System.nanoTime() > 0) {
          NANOSECONDS.timedWait(RequestMemory.this, deadlineNanos - System.nanoTime());
        }
        return isGranted;
      }
    }

    void releaseMemory() {
      if (byteCount == 0) {
        return;
      }
      synchronized (RequestMemory.this) {
        freeBytes += isGranted ? byteCount : 0;
        waiters.remove(this);
        byteCount = 0;
        isGranted = false;
        grantRequests();
      }
    }

    @Override
    public void close() {
      synchronized (RequestMemory.this) {
        isClosed = true;
        releaseMemory();
      }
    }
  }
}
