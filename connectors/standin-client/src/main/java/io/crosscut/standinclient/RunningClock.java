package io.crosscut.standinclient;

import java.util.function.LongSupplier;

/** A monotonic clock that omits the pauses of this process, which are no outages of a server. */
final class RunningClock {
  private record Reading(long systemNanos, long runningNanos) {}

  static final RunningClock PROCESS = new RunningClock(System::nanoTime);

  private static final long MAX_TICK_NANOS = 500_000_000;

  private final LongSupplier systemClock;
  private volatile Reading lastTick;

  RunningClock(LongSupplier systemClock) {
    this.systemClock = systemClock;
    lastTick = new Reading(systemClock.getAsLong(), 0);
  }

  /** One thread calls it several times a second. A longer interval counts as a pause. */
  void recordTick() {
    Reading previous = lastTick;
    long systemNanos = systemClock.getAsLong();
    lastTick = new Reading(systemNanos, convertTime(previous, systemNanos));
  }

  long readNanos() {
    Reading tick = lastTick;
    return convertTime(tick, systemClock.getAsLong());
  }

  private static long convertTime(Reading tick, long systemNanos) {
    return tick.runningNanos() + Math.min(systemNanos - tick.systemNanos(), MAX_TICK_NANOS);
  }
}
