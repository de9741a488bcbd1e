package io.crosscut.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.microraft.exception.RaftException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs MicroRaft, which blocks in fsync, on a worker. Tasks run in batches, and their effects reach
 * the event loop only after the whole batch has succeeded.
 */
final class ConsensusThread {
  /** Work for the consensus thread. */
  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  private static final int MAX_QUEUED_TASKS = 1024;
  private static final long MIN_SAMPLE_LIMIT_NANOS = MILLISECONDS.toNanos(16);
  private static final long LATENCY_WINDOW_NANOS = SECONDS.toNanos(2);

  private final Platform platform;
  private final Worker worker;
  private final Task batchEnd;

  // Confined to the consensus thread.
  private List<Runnable> effects = new ArrayList<>();

  // Confined to the event loop.
  private List<Task> queuedTasks = new ArrayList<>();
  private boolean running;
  private long windowStartNanos;
  private long windowLatencyNanos;

  private volatile long latencyNanos;

  /** Creates a thread that runs {@code batchEnd} as the last task of each batch. */
  ConsensusThread(Platform platform, Task batchEnd) {
    this.platform = platform;
    this.batchEnd = batchEnd;
    worker = platform.loop().createWorker("consensus");
    windowStartNanos = platform.clock().getMonotonicNanos();
  }

  /** Queues {@code task}. Called on the event loop, by sources that bound their own tasks. */
  void submit(Task task) {
    queuedTasks.add(task);
    startBatch();
  }

  /**
   * Queues {@code task} unless the queue is full, and returns whether it did. Called on the event
   * loop.
   */
  boolean trySubmit(Task task) {
    boolean accepted = queuedTasks.size() < MAX_QUEUED_TASKS;
    if (accepted) {
      submit(task);
    }
    return accepted;
  }

  /** Runs {@code effect} on the event loop after this batch. Called on the consensus thread. */
  void addEffect(Runnable effect) {
    effects.add(effect);
  }

  /** Queues {@code task} for the next batch. Called on the consensus thread. */
  void defer(Task task) {
    addEffect(() -> submit(task));
  }

  /** Queues {@code task} {@code delayNanos} after this batch. Called on the consensus thread. */
  void schedule(long delayNanos, Task task) {
    addEffect(() -> platform.loop().schedule(delayNanos, () -> submit(task)));
  }

  /**
   * Returns the longest time that a batch took in the last two to four seconds. It at most doubles
   * with each batch.
   */
  long getLatencyNanos() {
    return latencyNanos;
  }

  private void startBatch() {
    if (running || queuedTasks.isEmpty()) {
      return;
    }
    running = true;
    List<Task> batch = queuedTasks;
    queuedTasks = new ArrayList<>();
    long startedAtNanos = platform.clock().getMonotonicNanos();
    worker.submit(
        () -> runBatch(batch),
        batchEffects -> {
          recordLatency(startedAtNanos);
          batchEffects.forEach(Runnable::run);
          running = false;
          startBatch();
        });
  }

  private List<Runnable> runBatch(List<Task> batch) throws IOException {
    try {
      for (Task task : batch) {
        task.run();
      }
      batchEnd.run();
    } catch (RaftException e) {
      if (e.getCause() instanceof IOException diskFailure) {
        throw diskFailure;
      }
      throw e;
    }
    List<Runnable> batchEffects = effects;
    effects = new ArrayList<>();
    return batchEffects;
  }

  private void recordLatency(long startedAtNanos) {
    long nowNanos = platform.clock().getMonotonicNanos();
    long previousNanos = latencyNanos;
    if (nowNanos - windowStartNanos > LATENCY_WINDOW_NANOS) {
      previousNanos = windowLatencyNanos;
      windowStartNanos = nowNanos;
      windowLatencyNanos = 0;
    }
    // One long batch, such as one that a process pause interrupted, is no evidence of a slow disk.
    long sampleNanos =
        Math.min(nowNanos - startedAtNanos, Math.max(MIN_SAMPLE_LIMIT_NANOS, 2 * latencyNanos));
    windowLatencyNanos = Math.max(windowLatencyNanos, sampleNanos);
    latencyNanos = Math.max(previousNanos, windowLatencyNanos);
  }
}
