package io.crosscut.standby.ingest;

import io.crosscut.platform.Worker;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Runs tasks of different workers one at a time, in submission order. The waiting tasks are queued
 * on the event loop, so no worker blocks.
 */
final class WorkerMutex {
  /** The head has been submitted to its worker. */
  private final Deque<Runnable> submissions = new ArrayDeque<>();

  /** Acts like {@link Worker#submit}, once all earlier tasks have finished. */
  <T> void submitTask(Worker worker, Worker.Task<T> task, Consumer<T> callback) {
    Consumer<T> completion =
        result -> {
          submissions.removeFirst();
          if (!submissions.isEmpty()) {
            submissions.getFirst().run();
          }
          callback.accept(result);
        };
    submissions.addLast(() -> worker.submit(task, completion));
    if (submissions.size() == 1) {
      submissions.getFirst().run();
    }
  }
}
