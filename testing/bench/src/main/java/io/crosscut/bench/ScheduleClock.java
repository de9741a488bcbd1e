package io.crosscut.bench;

import java.util.concurrent.locks.LockSupport;

/** Converts between a workload's seconds and {@link System#nanoTime}. */
public record ScheduleClock(long startNanos) {
  public long toNanos(double seconds) {
    return startNanos + Math.round(seconds * 1e9);
  }

  public double toSeconds(long nanos) {
    return (nanos - startNanos) / 1e9;
  }

  public double getElapsedS() {
    return toSeconds(System.nanoTime());
  }

  public void sleepUntil(double seconds) throws InterruptedException {
    while (getElapsedS() < seconds) {
      LockSupport.parkNanos(toNanos(seconds) - System.nanoTime());
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
