package io.crosscut.platform;

import java.util.concurrent.Executor;

/**
 * The one thread that runs a node's protocol logic. Tasks must not block. An exception that escapes
 * a task stops the node.
 */
public interface EventLoop extends Executor {
  /** Runs {@code task} once, after at least {@code delayNanos}. */
  void schedule(long delayNanos, Runnable task);

  /** Creates a thread for blocking work whose results return to this loop. */
  Worker createWorker(String name);

  /**
   * Runs {@code task} every {@code intervalNanos} until the node stops. The delay before a run can
   * be as short as half of that, and missed runs are not repeated.
   */
  default void scheduleRepeatedly(long intervalNanos, Runnable task) {
    schedule(
        intervalNanos,
        () -> {
          task.run();
          scheduleRepeatedly(intervalNanos, task);
        });
  }
}
