package io.crosscut.standin.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicLong;

/** The timer and the memory limit that the waiting reads of all connections share. Thread-safe. */
final class WaitingReads implements Closeable {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("standin-read-timer").daemon().factory());

  WaitingReads(long limitBytes) {
    this.limitBytes = limitBytes;
    timer.setRemoveOnCancelPolicy(true);
  }

  /** Returns false, and reserves nothing, if {@code isLimited} and the limit would be exceeded. */
  boolean tryReserve(int byteCount, boolean isLimited) {
    if (usedBytes.addAndGet(byteCount) > limitBytes && isLimited) {
      releaseBytes(byteCount);
      return false;
    }
    return true;
  }

  void releaseBytes(int byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  Future<?> scheduleTimeout(int timeoutMs, Runnable task) {
    return timer.schedule(task, timeoutMs, MILLISECONDS);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
