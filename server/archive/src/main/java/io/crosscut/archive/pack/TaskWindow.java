package io.crosscut.archive.pack;

import io.crosscut.platform.Futures;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;

/** Runs a bounded number of tasks ahead of one thread, which receives their results in order. */
final class TaskWindow<T> implements AutoCloseable {
  /** Receives a result on the thread that adds the tasks. */
  @FunctionalInterface
  interface ResultConsumer<T> {
    void acceptResult(T result) throws IOException;
  }

  private record PendingTask<T>(FutureTask<T> future, ResultConsumer<T> consumer) {}

  private final Executor executor;
  private final int maxPendingCount;
  private final Deque<PendingTask<T>> pendingTasks = new ArrayDeque<>();

  TaskWindow(Executor executor, int maxPendingCount) {
    this.executor = executor;
    this.maxPendingCount = maxPendingCount;
  }

  void addTask(Callable<T> task, ResultConsumer<T> consumer) throws IOException {
    consumeResults(maxPendingCount - 1);
    FutureTask<T> future = new FutureTask<>(task);
    pendingTasks.add(new PendingTask<>(future, consumer));
    executor.execute(future);
  }

  void consumeAllResults() throws IOException {
    consumeResults(0);
  }

  private void consumeResults(int remainingCount) throws IOException {
    while (pendingTasks.size() > remainingCount) {
      PendingTask<T> oldest = pendingTasks.removeFirst();
      oldest.consumer().acceptResult(Futures.awaitResult(oldest.future()));
    }
  }

  @Override
  public void close() {
    pendingTasks.forEach(task -> task.future().cancel(true));
  }
}
