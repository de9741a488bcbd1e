package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WindowLimitTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);
  private static final long IDLE_BYTES = 1 << 20;

  private WindowLimit limit = new WindowLimit(WindowLimit.EMPTY_QUEUE_NANOS, 0);

  @Test
  void growsOnAnIdleLinkAndYieldsToAQueue() {
    runOneSecond(0, true);
    assertThat(limit.getLimitBytes()).isEqualTo(SendWindow.MAX_BYTES);
    runOneSecond(50, true);
    assertThat(limit.getLimitBytes()).isLessThan(SendWindow.MAX_BYTES / 20);
  }

  @Test
  void doesNotGrowWhileUnused() {
    runOneSecond(0, false);
    assertThat(limit.getLimitBytes()).isEqualTo(IDLE_BYTES);
  }

  @Test
  void growsSlowlyWithinTheToleratedQueueAndYieldsBeyondIt() {
    limit = new WindowLimit(MILLISECONDS.toNanos(80), IDLE_BYTES);

    runOneSecond(50, true);
    assertThat(limit.getLimitBytes()).isBetween(4 * IDLE_BYTES, 16 * IDLE_BYTES);

    runOneSecond(90, true);
    assertThat(limit.getLimitBytes()).isLessThan(IDLE_BYTES);
  }

  private void runOneSecond(long queueingMs, boolean windowFull) {
    for (int tick = 0; tick < 100; tick++) {
      limit.updateLimit(
          TICK_NANOS, MILLISECONDS.toNanos(queueingMs), windowFull ? limit.getLimitBytes() : 0);
    }
  }
}
