package io.crosscut.standby.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class WorkerMutexTest {
  private final Deque<Worker.Task<?>> runningTasks = new ArrayDeque<>();

  @Test
  void submitsEachTaskAfterThePreviousOneHasFinished() throws IOException {
    WorkerMutex mutex = new WorkerMutex();
    List<Integer> results = new ArrayList<>();
    mutex.submitTask(this::startTask, () -> 1, results::add);
    mutex.submitTask(
        this::startTask,
        () -> 2,
        result -> {
          results.add(result);
          mutex.submitTask(this::startTask, () -> 3, results::add);
        });

    while (!runningTasks.isEmpty()) {
      assertThat(runningTasks).hasSize(1);
      runningTasks.removeFirst().run();
    }

    assertThat(results).containsExactly(1, 2, 3);
  }

  private <T> void startTask(Worker.Task<T> task, Consumer<T> callback) {
    runningTasks.addLast(
        () -> {
          callback.accept(task.run());
          return true;
        });
  }
}
