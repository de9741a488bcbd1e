package io.crosscut.standin.service;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** A rising value, for which reads wait without a thread. Thread-safe. */
public final class ProgressSignal {
  private final NavigableMap<Long, Set<Runnable>> waitersByMinValue = new TreeMap<>();
  private volatile long value;

  ProgressSignal(long value) {
    this.value = value;
  }

  public boolean hasReached(long minValue) {
    return value >= minValue;
  }

  /**
   * Runs {@code waiter} when the value reaches {@code minValue}; returns false if it has already.
   */
  public synchronized boolean addWaiter(long minValue, Runnable waiter) {
    return !hasReached(minValue)
        && waitersByMinValue.computeIfAbsent(minValue, _ -> new HashSet<>(2)).add(waiter);
  }

  public synchronized void removeWaiter(long minValue, Runnable waiter) {
    Set<Runnable> waiters = waitersByMinValue.get(minValue);
    if (waiters != null && waiters.remove(waiter) && waiters.isEmpty()) {
      waitersByMinValue.remove(minValue);
    }
  }

  /** Runs the waiters on this thread, without a lock. */
  void raiseValue(long newValue) {
    List<Runnable> readyWaiters = new ArrayList<>();
    synchronized (this) {
      value = newValue;
      while (!waitersByMinValue.isEmpty() && waitersByMinValue.firstKey() <= newValue) {
        readyWaiters.addAll(waitersByMinValue.pollFirstEntry().getValue());
      }
    }
    readyWaiters.forEach(Runnable::run);
  }
}
