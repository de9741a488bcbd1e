package io.crosscut.historycheck.support;

/** Linux's CLOCK_MONOTONIC: shared by the processes of one boot, and unaffected by clock steps. */
public final class MonotonicClock {
  private MonotonicClock() {}

  public static long readMicros() {
    return System.nanoTime() / 1000;
  }
}
