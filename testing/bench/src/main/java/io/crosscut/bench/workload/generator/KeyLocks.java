package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * The first-come, first-served locks of {@code exclusive}. Chains that name one key space share
 * them.
 */
final class KeyLocks {
  private final Map<String, Deque<Runnable>> waitersByKey = new HashMap<>();

  /** Runs {@code onAcquired}, which must not block, once the caller has acquired {@code key}. */
  synchronized void acquireKey(String key, Runnable onAcquired) {
    Deque<Runnable> waiters = waitersByKey.get(key);
    if (waiters == null) {
      waitersByKey.put(key, new ArrayDeque<>(1));
      onAcquired.run();
    } else {
      waiters.add(onAcquired);
    }
  }

  synchronized void releaseKey(String key) {
    Runnable next = requireNonNull(waitersByKey.get(key)).poll();
    if (next == null) {
      waitersByKey.remove(key);
    } else {
      next.run();
    }
  }
}
