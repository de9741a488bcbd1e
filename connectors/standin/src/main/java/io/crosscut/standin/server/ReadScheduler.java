package io.crosscut.standin.server;

import static java.util.Objects.requireNonNull;

import io.crosscut.standin.service.ConditionalRead;
import io.crosscut.standin.service.Service;
import io.crosscut.standin.service.SnapshotRead;
import io.crosscut.standinclient.StandinException;
import io.crosscut.standinclient.wire.Limits;
import io.crosscut.standinclient.wire.Request;
import java.io.Closeable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Runs the reads of one connection. Runnable reads exert back pressure. A read that waits has no
 * thread, and holds up no other request. Thread-safe.
 */
final class ReadScheduler implements Closeable {
  /** Executes a read and sends its reply. */
  @FunctionalInterface
  interface ReadExecutor {
    void executeRead(long sequence, Service.Read read);
  }

  /**
   * {@code byteCount} belongs to {@link #waitingReads} if {@code hasWaited}, and otherwise to
   * {@link #runnableBytes}.
   */
  private record RunnableRead(long sequence, Service.Read read, int byteCount, boolean hasWaited) {}

  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_RUNNABLE_BYTES = 1 << 20;

  /** Estimates of the heap that a read takes besides its frame. */
  private static final int RUNNABLE_OVERHEAD_BYTES = 256;

  private static final int WAITING_OVERHEAD_BYTES = 768;

  /** This many reads may wait although other connections have used up the limit. */
  private static final int GUARANTEED_WAITER_COUNT = 16;

  private final WaitingReads waitingReads;
  private final ReadExecutor executor;
  private final AtomicLong runnableBytes = new AtomicLong();

  // Guarded by this.
  private final Deque<RunnableRead> runnableReads = new ArrayDeque<>();
  private final Set<Waiter> waiters = new HashSet<>();
  private int threadCount;
  private boolean isClosed;

  ReadScheduler(WaitingReads waitingReads, ReadExecutor executor) {
    this.waitingReads = waitingReads;
    this.executor = executor;
  }

  /** Throws a {@link StandinException} if {@code read} must wait and too many do. */
  synchronized void submitRead(Request request, Service.Read read) {
    if (isClosed) {
      return;
    }
    int frameBytes = request.arguments().getSize();
    ConditionalRead conditional = ConditionalRead.findUnmetCondition(read);
    if (conditional != null) {
      // A waiter keeps only its decoded key.
      addWaiter(
          new Waiter(
              request.sequence(),
              conditional,
              WAITING_OVERHEAD_BYTES + Math.min(frameBytes, 2 * Limits.MAX_KEY_BYTES)));
    } else {
      int byteCount = RUNNABLE_OVERHEAD_BYTES + frameBytes;
      runnableBytes.addAndGet(byteCount);
      queueRead(new RunnableRead(request.sequence(), read, byteCount, false));
    }
  }

  long getRunnableBytes() {
    return runnableBytes.get();
  }

  boolean hasCapacity() {
    return runnableBytes.get() < MAX_RUNNABLE_BYTES;
  }

  /** Also ends soon after the connection has closed, because its reads then finish at once. */
  synchronized void awaitCapacity() throws InterruptedException {
    while (!hasCapacity()) {
      wait();
    }
  }

  synchronized boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  private void addWaiter(Waiter waiter) {
    if (!waitingReads.tryReserve(waiter.byteCount, waiters.size() >= GUARANTEED_WAITER_COUNT)) {
      throw new StandinException(
          StandinException.Code.OVERLOADED,
          "too many reads wait for a transfer or a message, "
              + waiters.size()
              + " of them from this client; wait for replies before sending more");
    }
    startWait(waiter);
  }

  private void startWait(Waiter waiter) {
    waiters.add(waiter);
    waiter.timeout = waitingReads.scheduleTimeout(waiter.read.timeoutMs(), waiter);
    if (!waiter.read.signal().addWaiter(waiter.read.minValue(), waiter)) {
      endWait(waiter);
    }
  }

  private synchronized void endWait(Waiter waiter) {
    if (waiters.remove(waiter)) {
      requireNonNull(waiter.timeout).cancel(false);
      waiter.read.signal().removeWaiter(waiter.read.minValue(), waiter);
      ConditionalRead next = ConditionalRead.findUnmetCondition(waiter.read.read());
      if (next != null && !isClosed && waiter.read.signal().hasReached(waiter.read.minValue())) {
        startWait(new Waiter(waiter.sequence, next, waiter.byteCount));
      } else {
        queueRead(new RunnableRead(waiter.sequence, waiter.read, waiter.byteCount, true));
      }
    }
  }

  private void queueRead(RunnableRead read) {
    runnableReads.add(read);
    if (threadCount < MAX_THREAD_COUNT) {
      threadCount++;
      Thread.startVirtualThread(this::runReads);
    }
  }

  @SuppressWarnings("ThreadPriorityCheck") // Yielding unmounts a virtual thread.
  private void runReads() {
    try {
      for (RunnableRead read; (read = takeRead()) != null; ) {
        runRead(read.sequence(), read.read());
        // Virtual threads are not preempted, and other connections have reads too.
        Thread.yield();
      }
    } catch (RuntimeException | Error e) {
      endThread();
      throw e;
    }
  }

  private void runRead(long sequence, Service.Read read) {
    try {
      Service.Read selected = ConditionalRead.selectRead(read);
      if (selected instanceof SnapshotRead snapshotRead) {
        continueRead(sequence, snapshotRead.snapshotOpener().get());
      } else {
        executor.executeRead(sequence, selected);
      }
    } finally {
      read.releaseSnapshot();
    }
  }

  private void continueRead(long sequence, SnapshotRead.Continuation continuation) {
    try {
      if (tryDeferRead(sequence, continuation)) {
        return;
      }
    } catch (StandinException overloaded) {
      continuation.read().releaseSnapshot();
      executor.executeRead(
          sequence,
          _ -> {
            throw overloaded;
          });
      return;
    }
    runRead(sequence, continuation.read());
  }

  private synchronized boolean tryDeferRead(long sequence, SnapshotRead.Continuation continuation) {
    if (isClosed || ConditionalRead.findUnmetCondition(continuation.read()) == null) {
      return false;
    }
    addWaiter(
        new Waiter(
            sequence, continuation.read(), WAITING_OVERHEAD_BYTES + continuation.byteCount()));
    return true;
  }

  /** Returns null if the calling thread must end. */
  private synchronized @Nullable RunnableRead takeRead() {
    for (RunnableRead read; (read = runnableReads.poll()) != null; ) {
      if (read.hasWaited()) {
        waitingReads.releaseBytes(read.byteCount());
      } else if (runnableBytes.addAndGet(-read.byteCount()) < MAX_RUNNABLE_BYTES / 2) {
        notifyAll();
      }
      if (!isClosed) {
        return read;
      }
      read.read().releaseSnapshot();
    }
    endThread();
    return null;
  }

  private synchronized void endThread() {
    threadCount--;
    notifyAll();
  }

  /** Discards the reads, and waits for those that use the service. */
  @Override
  public synchronized void close() {
    isClosed = true;
    List.copyOf(waiters).forEach(this::endWait);
    // The caller may close native handles next, so an interrupt must not end the wait.
    boolean wasInterrupted = false;
    while (threadCount > 0) {
      try {
        wait();
      } catch (InterruptedException e) {
        wasInterrupted = true;
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Runs at the signal of its read, or at the timeout. */
  private final class Waiter implements Runnable {
    final long sequence;
    final ConditionalRead read;
    final int byteCount;
    @Nullable Future<?> timeout;

    Waiter(long sequence, ConditionalRead read, int byteCount) {
      this.sequence = sequence;
      this.read = read;
      this.byteCount = byteCount;
    }

    @Override
    public void run() {
      endWait(this);
    }
  }
}
