package io.crosscut.protocol.metrics;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RateMeterTest {
  @Test
  void followsARestartedCounterAndFallsToZero() {
    RateMeter meter = new RateMeter(0, 9000);
    meter.addSample(SECONDS.toNanos(1), 9100);
    meter.addSample(SECONDS.toNanos(2), 100);
    assertThat(meter.getRatePerSecond()).isEqualTo(100);

    meter.addSample(SECONDS.toNanos(4), 100);
    assertThat(meter.getRatePerSecond()).isZero();
  }
}
