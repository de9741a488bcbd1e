package io.crosscut.s3.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.ThreadLocalRandom;

/**
 * Limits the concurrent requests to an endpoint that throttles them, by additive increase and
 * multiplicative decrease. Production shares that endpoint's capacity. Thread-safe.
 */
final class RequestLimiter {
  /** A download can hold its permit for minutes, so a request exceeds the limit after this long. */
  private static final long MAX_PERMIT_WAIT_NANOS = MILLISECONDS.toNanos(1000);

  private static final long MIN_BACKOFF_MS = 5;
  private static final int MAX_BACKOFF_EXPONENT = 6;

  private double concurrencyLimit = Integer.MAX_VALUE;
  private int activeCount;
  private long servedAtNanos = System.nanoTime();

  /** Sleeps for a random time that grows with a request's {@code throttledCount}. */
  static void waitForBackoff(int throttledCount) throws InterruptedException {
    long maxMs = MIN_BACKOFF_MS << Math.min(throttledCount, MAX_BACKOFF_EXPONENT);
    Thread.sleep(ThreadLocalRandom.current().nextLong(1, maxMs));
  }

  synchronized void acquirePermit() throws InterruptedException {
    long startNanos = System.nanoTime();
    for (long waitNanos = MAX_PERMIT_WAIT_NANOS;
        activeCount >= (int) concurrencyLimit && waitNanos > 0;
        waitNanos = startNanos + MAX_PERMIT_WAIT_NANOS - System.nanoTime()) {
      NANOSECONDS.timedWait(this, waitNanos);
    }
    activeCount++;
  }

  synchronized void releasePermit(boolean isThrottled) {
    if (isThrottled) {
      concurrencyLimit = Math.max(1, Math.min(concurrencyLimit, activeCount / 2.0));
    } else {
      concurrencyLimit += 1 / concurrencyLimit;
      servedAtNanos = System.nanoTime();
    }
    activeCount--;
    notifyAll();
  }

  /** Returns for how long since {@code startNanos} every request that ended was throttled. */
  synchronized long measureStallNanos(long startNanos) {
    long nowNanos = System.nanoTime();
    return Math.min(nowNanos - startNanos, nowNanos - servedAtNanos);
  }
}
