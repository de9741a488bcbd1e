package io.crosscut.bench.stall;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times the accesses of one thread. A second thread inspects an access that is still running, to
 * tell a wait from preemption; journal/write-stall.md has the alternatives.
 */
final class AccessTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccessTimer.class);
  private static final long IDLE = 0;
  private static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(5);
  private static final long OBSERVATION_INTERVAL_NANOS = 200_000;

  /** One collector pause can explain one observation, because it stops the observer too. */
  private static final int OBSERVATION_COUNT = 3;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Thread thread = Thread.currentThread();
  private final Path statFile;
  private final AtomicLong accessStartNanos = new AtomicLong(IDLE);
  private final AtomicLong accessCount = new AtomicLong();
  private volatile long maxElapsedNanos;
  private volatile long waitStartNanos = IDLE;
  private long maxWaitNanos;
  private long lastStallStartNanos = IDLE;
  private long stallCount;

  /** Creates the timer of the current thread. */
  AccessTimer() {
    try {
      statFile = Path.of("/proc/thread-self/stat").toRealPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void beginAccess() {
    accessStartNanos.setRelease(System.nanoTime());
  }

  void endAccess() {
    long startNanos = accessStartNanos.getPlain();
    accessStartNanos.setRelease(IDLE);
    long elapsedNanos = System.nanoTime() - startNanos;
    accessCount.setRelease(accessCount.getPlain() + 1);
    if (elapsedNanos > maxElapsedNanos) {
      maxElapsedNanos = elapsedNanos;
    }
    if (waitStartNanos == startNanos) {
      recordWait(startNanos, elapsedNanos);
    }
  }

  boolean isThreadAlive() {
    return thread.isAlive();
  }

  /** Records the current access if it is a wait, so that one which never ends counts too. */
  void inspectAccess() {
    long startNanos = accessStartNanos.get();
    if (startNanos != IDLE && (waitStartNanos == startNanos || isWaiting(startNanos))) {
      waitStartNanos = startNanos;
      long elapsedNanos = System.nanoTime() - startNanos;
      if (accessStartNanos.get() == startNanos) {
        recordWait(startNanos, elapsedNanos);
      }
    }
  }

  synchronized AccessTimes getTimes() {
    return new AccessTimes(
        accessCount.get(),
        Math.max(maxElapsedNanos, maxWaitNanos) / 1e6,
        maxWaitNanos / 1e6,
        stallCount);
  }

  /** A preempted thread is runnable and gets no CPU time; a waiting one sleeps or spins. */
  private boolean isWaiting(long startNanos) {
    for (int observation = 0; observation < OBSERVATION_COUNT; observation++) {
      long cpuNanos = THREADS.getThreadCpuTime(thread.threadId());
      LockSupport.parkNanos(OBSERVATION_INTERVAL_NANOS);
      if (accessStartNanos.get() != startNanos || !(isSleeping() || hasRunSince(cpuNanos))) {
        return false;
      }
    }
    return accessStartNanos.get() == startNanos;
  }

  /**
   * Time that a hypervisor takes can count as CPU time, but a stack trace needs a running thread.
   */
  private boolean hasRunSince(long cpuNanos) {
    return THREADS.getThreadCpuTime(thread.threadId()) > cpuNanos
        && thread.getStackTrace().length > 0;
  }

  private boolean isSleeping() {
    try {
      String stat = Files.readString(statFile);
      char state = stat.charAt(stat.lastIndexOf(')') + 2);
      ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
      // A thread that sleeps on one of the JVM's own locks is runnable to Java, and not in native
      // code.
      return state == 'D'
          || (state == 'S'
              && info != null
              && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative()));
    } catch (IOException threadExited) {
      return false;
    }
  }

  private synchronized void recordWait(long startNanos, long elapsedNanos) {
    maxWaitNanos = Math.max(maxWaitNanos, elapsedNanos);
    if (elapsedNanos > MAX_WAIT_NANOS && lastStallStartNanos != startNanos) {
      lastStallStartNanos = startNanos;
      stallCount++;
      LOGGER.warn(
          "a control-block access has waited {} ms at {}",
          elapsedNanos / 1e6,
          List.of(thread.getStackTrace()));
    }
  }
}
