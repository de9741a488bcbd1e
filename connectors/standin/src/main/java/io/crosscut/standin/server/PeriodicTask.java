package io.crosscut.standin.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a task on a thread of its own. An I/O error is logged and the task repeated, because the
 * server can commit without it.
 */
public final class PeriodicTask implements Closeable {
  /** A task that can be repeated after an {@link IOException}. */
  @FunctionalInterface
  public interface Task {
    void run() throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTask.class);

  private final ScheduledExecutorService thread;
  private boolean isFailing;

  /** Starts the thread. An unchecked exception ends it, and goes to {@code failureHandler}. */
  public PeriodicTask(String name, long intervalMs, Task task, Consumer<Throwable> failureHandler) {
    thread = Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name(name).factory());
    var _ =
        thread.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
                isFailing = false;
              } catch (IOException e) {
                if (!isFailing) {
                  LOGGER.error("{} has failed and keeps retrying: {}", name, e.toString());
                }
                isFailing = true;
              } catch (RuntimeException | Error e) {
                failureHandler.accept(e);
                throw e;
              }
            },
            intervalMs,
            intervalMs,
            MILLISECONDS);
  }

  /** Waits for a running task. */
  @Override
  public void close() {
    thread.close();
  }
}
