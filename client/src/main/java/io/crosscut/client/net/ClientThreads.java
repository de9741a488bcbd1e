package io.crosscut.client.net;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The daemon threads of Crosscut's own clients, which are not for applications. The JDK's common
 * pool and timer are shared with the application, whose tasks can block them.
 */
public final class ClientThreads {
  private static final Executor POOL =
      Executors.newCachedThreadPool(createFactory("crosscut-client"));
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, createFactory("crosscut-client-timer"));
  private static final Queue<Runnable> TASKS = new ConcurrentLinkedQueue<>();
  private static final AtomicBoolean IS_WORKER_STARTING = new AtomicBoolean();

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private ClientThreads() {}

  /**
   * Runs a task on another thread. One that blocks delays no other, and a burst of short ones
   * shares a few threads.
   *
   * @param task the task
   */
  public static void executeTask(Runnable task) {
    TASKS.add(task);
    startWorker();
  }

  /**
   * Acts like {@link #executeTask} after a delay.
   *
   * @param delay the delay, in {@code unit}
   * @param unit its unit
   * @param task the task
   */
  public static void scheduleTask(long delay, TimeUnit unit, Runnable task) {
    Future<?> unused = startTimer(delay, unit, task);
  }

  /**
   * Acts like {@link #scheduleTask}, unless a future completes first.
   *
   * @param future cancels the timeout when it completes
   * @param timeoutMs the delay
   * @param task the task
   */
  public static void scheduleTimeout(CompletableFuture<?> future, long timeoutMs, Runnable task) {
    Future<?> timeout = startTimer(timeoutMs, TimeUnit.MILLISECONDS, task);
    Future<?> unused = future.whenComplete((result, failure) -> timeout.cancel(false));
  }

  private static Future<?> startTimer(long delay, TimeUnit unit, Runnable task) {
    return TIMER.schedule(() -> executeTask(task), delay, unit);
  }

  private static void startWorker() {
    if (!TASKS.isEmpty() && IS_WORKER_STARTING.compareAndSet(false, true)) {
      try {
        POOL.execute(ClientThreads::runTasks);
      } catch (RuntimeException | Error e) {
        IS_WORKER_STARTING.set(false);
        throw e;
      }
    }
  }

  private static void runTasks() {
    IS_WORKER_STARTING.set(false);
    for (Runnable task; (task = TASKS.poll()) != null; ) {
      // This task may block.
      startWorker();
      task.run();
    }
  }

  private static ThreadFactory createFactory(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }
}
