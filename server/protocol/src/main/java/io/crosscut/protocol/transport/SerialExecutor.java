package io.crosscut.protocol.transport;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs tasks one at a time and in order, on an executor whose thread can change. */
final class SerialExecutor implements Executor {
  private final Executor delegate;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** True while {@link #runTasks} is submitted or running. */
  private final AtomicBoolean isActive = new AtomicBoolean();

  private final Runnable runner = this::runTasks;

  /** Tasks must not throw. */
  SerialExecutor(Executor delegate) {
    this.delegate = delegate;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    activateRunner();
  }

  private void activateRunner() {
    if (isActive.compareAndSet(false, true)) {
      delegate.execute(runner);
    }
  }

  /** Runs only the tasks that are queued at its start, so that the thread's other work goes on. */
  private void runTasks() {
    for (int count = tasks.size(); count > 0; count--) {
      tasks.remove().run();
    }
    isActive.set(false);
    if (!tasks.isEmpty()) {
      activateRunner();
    }
  }
}
