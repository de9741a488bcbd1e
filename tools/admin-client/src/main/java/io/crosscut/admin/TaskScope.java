package io.crosscut.admin;

import io.crosscut.platform.Futures;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs tasks that must not outlive it: closing it interrupts them and waits for their end. */
public final class TaskScope implements AutoCloseable {
  /** A function that performs I/O. */
  @FunctionalInterface
  public interface IoFunction<T, R> {
    R apply(T argument) throws IOException;
  }

  private final ExecutorService executor;

  public TaskScope(ExecutorService executor) {
    this.executor = executor;
  }

  /**
   * Applies {@code function} to all {@code arguments} on up to {@code threadCount} threads, and
   * returns the results in order. The first failure cancels the other calls.
   */
  public static <T, R> List<R> mapInParallel(
      List<T> arguments, int threadCount, IoFunction<T, R> function) throws IOException {
    try (TaskScope scope = new TaskScope(Executors.newFixedThreadPool(threadCount))) {
      CompletionService<R> calls = new ExecutorCompletionService<>(scope.executor);
      List<Future<R>> futures =
          arguments.stream().map(argument -> calls.submit(() -> function.apply(argument))).toList();
      for (int index = 0; index < futures.size(); index++) {
        var _ = Futures.awaitResult(calls.take());
      }
      return futures.stream().map(Future::resultNow).toList();
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
  }

  public <T> Future<T> submitTask(Callable<T> task) {
    return executor.submit(task);
  }

  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
