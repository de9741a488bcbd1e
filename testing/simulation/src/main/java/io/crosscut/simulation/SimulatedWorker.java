package io.crosscut.simulation;

import io.crosscut.platform.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Runs each task in one event, and delays its callback by the latency of the task's syncs. */
final class SimulatedWorker implements Worker {
  private static final long MAX_WAKEUP_NANOS = 100_000;

  private final SimulatedProcess process;
  private final RandomGenerator random;

  /** The head is the task in progress. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** {@code Long.MAX_VALUE} unless a task has started and its callback has not. */
  private long taskStartNanos = Long.MAX_VALUE;

  SimulatedWorker(SimulatedProcess process, RandomGenerator random) {
    this.process = process;
    this.random = random;
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> callback) {
    tasks.add(() -> runTask(task, callback));
    if (tasks.size() == 1) {
      scheduleNextTask();
    }
  }

  boolean hasTaskStartedBy(long nanos) {
    return taskStartNanos <= nanos;
  }

  /** Part of a sync's latency precedes the task, so that power loss can overtake a slow write. */
  private void scheduleNextTask() {
    long maxDelayNanos = MAX_WAKEUP_NANOS + process.getHost().getDisk().getSyncLatencyNanos();
    process.scheduleTask(random.nextLong(maxDelayNanos), tasks.element());
  }

  /**
   * Each sync takes the latency at its start, so that a slow disk delays no task after it has
   * recovered.
   */
  private void runAfterSyncs(long syncCount, Runnable continuation) {
    process.scheduleTask(
        syncCount == 0 ? 0 : process.getHost().getDisk().getSyncLatencyNanos(),
        syncCount <= 1 ? continuation : () -> runAfterSyncs(syncCount - 1, continuation));
  }

  private <T> void runTask(Task<T> task, Consumer<T> callback) {
    SimulatedDisk disk = process.getHost().getDisk();
    long syncCountBefore = disk.getSyncCount();
    taskStartNanos = process.getSimulation().getNowNanos();
    T result;
    try {
      result = process.getSimulation().runWorkerTask(process, task);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    runAfterSyncs(
        disk.getSyncCount() - syncCountBefore,
        () -> {
          taskStartNanos = Long.MAX_VALUE;
          tasks.remove();
          if (!tasks.isEmpty()) {
            scheduleNextTask();
          }
          callback.accept(result);
        });
  }
}
