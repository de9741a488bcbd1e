package io.crosscut.standinclient;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class RunningClockTest {
  @Test
  void pauseCountsAsOneLongTick() {
    AtomicLong systemMs = new AtomicLong(7);
    RunningClock clock = new RunningClock(() -> MILLISECONDS.toNanos(systemMs.get()));
    for (int tick = 0; tick < 40; tick++) {
      systemMs.addAndGet(25);
      clock.recordTick();
    }
    assertThat(clock.readNanos()).isEqualTo(MILLISECONDS.toNanos(1000));

    systemMs.addAndGet(60_000);
    assertThat(clock.readNanos()).as("before the next tick").isEqualTo(MILLISECONDS.toNanos(1500));
    clock.recordTick();
    systemMs.addAndGet(10);
    assertThat(clock.readNanos()).isEqualTo(MILLISECONDS.toNanos(1510));
  }
}
