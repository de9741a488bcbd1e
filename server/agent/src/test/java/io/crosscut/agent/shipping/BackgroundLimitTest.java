package io.crosscut.agent.shipping;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.Frames;
import org.junit.jupiter.api.Test;

class BackgroundLimitTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(10);

  private BackgroundLimit limit = new BackgroundLimit();

  @Test
  void growsOnAnIdleLinkAndYieldsToAQueue() {
    runOneSecond(80, true);
    assertThat(limit.getLimitBytes()).isEqualTo(SendWindow.MAX_BYTES);
    runOneSecond(130, true);
    assertThat(limit.getLimitBytes()).isLessThan(SendWindow.MAX_BYTES / 20);
  }

  @Test
  void doesNotGrowWhileUnused() {
    runOneSecond(80, false);
    assertThat(limit.getLimitBytes()).isBetween(1L, 4L * Frames.TARGET_BYTES);
  }

  @Test
  void growsSlowlyWithinTheToleratedQueueAndYieldsBeyondIt() {
    limit = new BackgroundLimit(MILLISECONDS.toNanos(80));
    runOneSecond(80, false);
    long initialBytes = limit.getLimitBytes();

    runOneSecond(130, true);
    assertThat(limit.getLimitBytes()).isBetween(4 * initialBytes, 16 * initialBytes);

    runOneSecond(170, true);
    assertThat(limit.getLimitBytes()).isLessThan(initialBytes);
  }

  private void runOneSecond(long roundTripMs, boolean windowFull) {
    for (int tick = 0; tick < 100; tick++) {
      limit.updateLimit(
          TICK_NANOS, MILLISECONDS.toNanos(roundTripMs), windowFull ? limit.getLimitBytes() : 0);
    }
  }
}
