package io.crosscut.realservices;

import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs blocking tasks, such as the starts of several servers, at the same time. */
final class ParallelTasks {
  private ParallelTasks() {}

  /** Returns when all {@code tasks} have ended, and throws the failure of the first that failed. */
  static void runAll(List<? extends Callable<?>> tasks) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<?>> results = new ArrayList<>();
      tasks.forEach(task -> results.add(threads.submit(task)));
      for (Future<?> result : results) {
        result.get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UsageException usage) {
        throw usage;
      }
      throw new IOException(String.valueOf(e.getCause()), e.getCause());
    }
  }
}
