package io.crosscut.restore;

import io.crosscut.admin.TaskScope;
import io.crosscut.platform.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Runs a series of reads ahead of one consuming thread, and returns their results in order. */
final class Prefetcher<T> implements AutoCloseable {
  /** Yields the reads, on the consuming thread. */
  @FunctionalInterface
  interface ReadSource<T> {
    /** Returns null after the last read, or to postpone the next one while another is pending. */
    @Nullable Callable<T> createNextRead() throws IOException;
  }

  private final TaskScope scope = new TaskScope(Executors.newVirtualThreadPerTaskExecutor());
  private final Deque<Future<T>> pendingReads = new ArrayDeque<>();
  private final int maxPendingCount;
  private final ReadSource<T> source;

  Prefetcher(int maxPendingCount, ReadSource<T> source) {
    this.maxPendingCount = maxPendingCount;
    this.source = source;
  }

  /** Returns a prefetcher that applies {@code reader} to each of {@code requests}. */
  static <R, T> Prefetcher<T> fromRequests(
      int maxPendingCount, Iterator<R> requests, TaskScope.IoFunction<R, T> reader) {
    return new Prefetcher<>(
        maxPendingCount,
        () -> {
          if (!requests.hasNext()) {
            return null;
          }
          R request = requests.next();
          return () -> reader.apply(request);
        });
  }

  /** Waits for the next result; null after the last. */
  @Nullable T takeResult() throws IOException {
    while (pendingReads.size() < maxPendingCount) {
      Callable<T> read = source.createNextRead();
      if (read == null) {
        break;
      }
      pendingReads.addLast(scope.submitTask(read));
    }
    return pendingReads.isEmpty() ? null : Futures.awaitResult(pendingReads.removeFirst());
  }

  @Override
  public void close() {
    scope.close();
  }
}
