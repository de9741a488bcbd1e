package io.crosscut.standinclient;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * Runs the uploads and downloads of one client. A transfer counts as running only until its result
 * is done, because the thread of a cancelled one can stay blocked in the application's stream. That
 * thread is not interrupted, which would close the application's channel. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // Each future is tracked by its identity.
final class TransferPool {
  /** A blocking transfer that stops when {@code result} is done. */
  @FunctionalInterface
  interface Transfer<T> {
    T run(CompletableFuture<?> result) throws IOException;
  }

  private static final int MAX_RUNNING_TRANSFERS = 64;
  private static final int MAX_QUEUED_TRANSFERS = 10_000;

  /** Includes the blocked threads of cancelled transfers. */
  private static final int MAX_BUSY_THREADS = 1024;

  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          10,
          SECONDS,
          new SynchronousQueue<>(),
          task -> {
            Thread thread = new Thread(task, "standin-object-transfer");
            thread.setDaemon(true);
            return thread;
          });

  // Guarded by this.
  private final Map<CompletableFuture<?>, Runnable> queuedTasks = new LinkedHashMap<>();
  private final Set<CompletableFuture<?>> runningResults = new HashSet<>();
  private int busyThreadCount;

  <T> CompletableFuture<T> startTransfer(Transfer<T> transfer) {
    CompletableFuture<T> result = new CompletableFuture<>();
    synchronized (this) {
      if (threads.isShutdown()) {
        return CompletableFuture.failedFuture(ServerSession.createClosedError());
      }
      if (queuedTasks.size() == MAX_QUEUED_TRANSFERS) {
        return CompletableFuture.failedFuture(
            new StandinException(
                StandinException.Code.OVERLOADED,
                MAX_QUEUED_TRANSFERS + " transfers are queued; wait for some to finish"));
      }
      queuedTasks.put(result, () -> runTransfer(transfer, result));
      startQueuedTasks();
    }
    CompletableFuture<?> unused = result.whenComplete((value, failure) -> removeTransfer(result));
    return result;
  }

  private <T> void runTransfer(Transfer<T> transfer, CompletableFuture<T> result) {
    try {
      result.complete(transfer.run(result));
    } catch (IOException | RuntimeException | Error e) {
      result.completeExceptionally(e);
    } finally {
      releaseThread();
    }
  }

  private synchronized void removeTransfer(CompletableFuture<?> result) {
    queuedTasks.remove(result);
    runningResults.remove(result);
    startQueuedTasks();
  }

  private synchronized void releaseThread() {
    busyThreadCount--;
    startQueuedTasks();
  }

  private synchronized void startQueuedTasks() {
    while (!queuedTasks.isEmpty()
        && runningResults.size() < MAX_RUNNING_TRANSFERS
        && busyThreadCount < MAX_BUSY_THREADS) {
      Map.Entry<CompletableFuture<?>, Runnable> next = queuedTasks.entrySet().iterator().next();
      threads.execute(next.getValue());
      busyThreadCount++;
      runningResults.add(next.getKey());
      queuedTasks.remove(next.getKey());
    }
  }

  /** Fails all queued and running transfers. */
  void close() {
    List<CompletableFuture<?>> results;
    synchronized (this) {
      threads.shutdown();
      results = new ArrayList<>(runningResults);
      results.addAll(queuedTasks.keySet());
      queuedTasks.clear();
    }
    results.forEach(result -> result.completeExceptionally(ServerSession.createClosedError()));
  }
}
