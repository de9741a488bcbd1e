package io.crosscut.historycheck.support;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Daemon threads that each repeat a task. The first exception ends {@link #runFor}. */
public final class LoopGroup {
  /** One iteration of a loop. */
  public interface Task {
    void runOnce() throws IOException, InterruptedException;
  }

  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

  public void startLoop(String name, Task task) {
    Thread.ofPlatform()
        .daemon()
        .name(name)
        .uncaughtExceptionHandler((_, failure) -> completion.completeExceptionally(failure))
        .start(
            () -> {
              try {
                while (!completion.isDone()) {
                  task.runOnce();
                }
              } catch (IOException | InterruptedException exception) {
                completion.completeExceptionally(exception);
              }
            });
  }

  /** Blocks for {@code durationSeconds}, after which no further iteration starts. */
  public void runFor(long durationSeconds) {
    completion.completeOnTimeout(true, durationSeconds, TimeUnit.SECONDS).join();
  }
}
