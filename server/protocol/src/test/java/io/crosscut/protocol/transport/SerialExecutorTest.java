package io.crosscut.protocol.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class SerialExecutorTest {
  private static final int TASK_COUNT = 100_000;

  @Test
  void runsEveryTaskInOrderWhileTheThreadChanges() throws InterruptedException {
    List<Integer> indexes = new ArrayList<>();
    CountDownLatch completion = new CountDownLatch(TASK_COUNT);
    try (ExecutorService threads = Executors.newFixedThreadPool(3)) {
      SerialExecutor executor = new SerialExecutor(threads);
      for (int index = 0; index < TASK_COUNT; index++) {
        int taskIndex = index;
        executor.execute(
            () -> {
              indexes.add(taskIndex);
              completion.countDown();
            });
      }
      completion.await();
    }

    assertThat(indexes).isEqualTo(IntStream.range(0, TASK_COUNT).boxed().toList());
  }
}
