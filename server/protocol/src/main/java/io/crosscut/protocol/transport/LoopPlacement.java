package io.crosscut.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether an event loop shares the thread of its accepted sockets. That saves two wake-ups
 * for each request, but limits both to one core. Measurements: journal/wake-ups.md.
 */
final class LoopPlacement {
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private static final double MAX_SHARED_CORES = 0.75;

  /**
   * A saturated thread that competes for its core uses little CPU time, but its timers are late.
   */
  private static final long MAX_LATENESS_NANOS = MILLISECONDS.toNanos(25);

  private static final long COOLDOWN_NANOS = SECONDS.toNanos(1);

  private long sampledAtNanos;
  private long sampledCpuNanos;
  private long overloadedAtNanos;

  LoopPlacement(long nowNanos) {
    sampledAtNanos = nowNanos;
    overloadedAtNanos = nowNanos;
  }

  /**
   * Returns whether the thread should be shared. Call it every {@link #INTERVAL_NANOS}.
   *
   * @param cpuNanos the total CPU time of both threads
   */
  boolean recordSample(long nowNanos, long cpuNanos) {
    long elapsedNanos = nowNanos - sampledAtNanos;
    if (cpuNanos - sampledCpuNanos > MAX_SHARED_CORES * elapsedNanos
        || elapsedNanos > INTERVAL_NANOS + MAX_LATENESS_NANOS) {
      overloadedAtNanos = nowNanos;
    }
    sampledAtNanos = nowNanos;
    sampledCpuNanos = cpuNanos;
    return nowNanos - overloadedAtNanos > COOLDOWN_NANOS;
  }
}
