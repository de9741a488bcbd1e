package io.crosscut.systemtests.simulation;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Futures;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs blocking code within a simulated process. Its thread runs only while the simulation's thread
 * waits for it, so the run stays deterministic. It is never resumed once the process has ended.
 */
final class BlockingTask {
  private final EventLoop loop;
  private final Semaphore taskTurn = new Semaphore(0);
  private final Semaphore simulationTurn = new Semaphore(0);
  private Thread thread;
  private Runnable nextAction;

  BlockingTask(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code body}, and passes its {@link IOException}, or null, to {@code callback}. */
  void startTask(Callable<?> body, Consumer<IOException> callback) {
    thread =
        Thread.ofPlatform()
            .daemon()
            .start(
                () -> {
                  try {
                    taskTurn.acquire();
                    body.call();
                    nextAction = () -> callback.accept(null);
                  } catch (IOException e) {
                    nextAction = () -> callback.accept(e);
                  } catch (Throwable e) {
                    nextAction =
                        () -> {
                          throw new AssertionError("a blocking task has failed: " + e, e);
                        };
                  }
                  simulationTurn.release();
                });
    resumeTask();
  }

  /** Called by the task: starts {@code operation} on the event loop, and waits for its result. */
  <T> T awaitResult(Supplier<CompletableFuture<T>> operation) throws IOException {
    AtomicReference<CompletableFuture<T>> result = new AtomicReference<>();
    nextAction =
        () -> {
          result.set(operation.get());
          var _ = result.get().whenComplete((_, _) -> loop.execute(this::resumeTask));
        };
    simulationTurn.release();
    try {
      taskTurn.acquire();
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
    return Futures.awaitResult(result.get());
  }

  /** Ends the thread after the simulation. */
  void abandonTask() {
    thread.interrupt();
  }

  private void resumeTask() {
    taskTurn.release();
    simulationTurn.acquireUninterruptibly();
    nextAction.run();
  }
}
