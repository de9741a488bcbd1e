package io.crosscut.bench.run;

import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Threads that run until they finish or this object is closed, and whose failures are kept. */
public final class BackgroundTasks implements AutoCloseable {
  /** The body of one thread. */
  public interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
  private volatile boolean closed;

  public void startTask(String name, Task task) {
    threads.removeIf(thread -> !thread.isAlive());
    threads.add(Thread.ofPlatform().name(name).daemon().start(() -> runTask(task)));
  }

  /** Runs {@code task} every {@code period}, or back to back while it takes longer. */
  public void startPeriodicTask(String name, Duration period, Task task) {
    startTask(
        name,
        () -> {
          while (!closed) {
            long startNanos = System.nanoTime();
            task.run();
            Thread.sleep(period.minusNanos(System.nanoTime() - startNanos));
          }
        });
  }

  /** Waits for all tasks, including those that they start, and throws the first failure. */
  public void awaitTasks() throws IOException, InterruptedException {
    for (Thread thread = threads.poll(); thread != null; thread = threads.poll()) {
      thread.join();
    }
    requireNoFailure();
  }

  public void requireNoFailure() throws IOException {
    Throwable failure = firstFailure.get();
    if (failure instanceof IOException ioFailure) {
      throw ioFailure;
    }
    if (failure != null) {
      throw new IllegalStateException("a background task failed: " + failure, failure);
    }
  }

  /** Interrupts the tasks and waits for them. */
  @Override
  public void close() {
    closed = true;
    try {
      for (Thread thread = threads.poll(); thread != null; thread = threads.poll()) {
        thread.interrupt();
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runTask(Task task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!closed) {
        firstFailure.compareAndSet(null, e);
      }
    }
  }
}
