package io.crosscut.archive.pack;

import io.crosscut.platform.Futures;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.ToLongFunction;

/** The most recently used values. Threads that need the same absent value load it once. */
final class LoadingCache<K, V> {
  private final int maxCount;
  private final long maxBytes;
  private final ToLongFunction<K> sizeFunction;
  private final LinkedHashMap<K, FutureTask<V>> loadsByKey = new LinkedHashMap<>(16, 0.75f, true);

  LoadingCache(int maxCount) {
    this(maxCount, 0, _ -> 0);
  }

  /**
   * Also limits the sum of {@code sizeFunction} to {@code maxBytes}, but keeps the newest value.
   */
  LoadingCache(int maxCount, long maxBytes, ToLongFunction<K> sizeFunction) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
    this.sizeFunction = sizeFunction;
  }

  V getValue(K key, Callable<V> loader) throws IOException {
    while (true) {
      FutureTask<V> ownLoad = new FutureTask<>(loader);
      FutureTask<V> load;
      synchronized (loadsByKey) {
        load = loadsByKey.computeIfAbsent(key, _ -> ownLoad);
        while (load.equals(ownLoad) && isOverLimit()) {
          loadsByKey.pollFirstEntry();
        }
      }
      if (load.equals(ownLoad)) {
        load.run();
      }
      try {
        return Futures.awaitResult(load);
      } catch (IOException | RuntimeException failure) {
        synchronized (loadsByKey) {
          loadsByKey.remove(key, load);
        }
        // The load of another thread also fails if that thread is interrupted.
        if (load.equals(ownLoad) || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
      }
    }
  }

  private boolean isOverLimit() {
    return loadsByKey.size() > maxCount
        || (loadsByKey.size() > 1
            && loadsByKey.keySet().stream().mapToLong(sizeFunction).sum() > maxBytes);
  }
}
