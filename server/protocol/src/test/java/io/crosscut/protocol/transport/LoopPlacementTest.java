package io.crosscut.protocol.transport;

import static io.crosscut.protocol.transport.LoopPlacement.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopPlacementTest {
  private final LoopPlacement placement = new LoopPlacement(0);
  private long nowNanos;
  private long cpuNanos;

  @Test
  void separatesAtOnceUnderLoadAndSharesAfterTheCooldown() {
    assertThat(recordSamples(30, INTERVAL_NANOS, 0.5)).isTrue();
    assertThat(recordSamples(1, INTERVAL_NANOS, 0.9)).isFalse();
    assertThat(recordSamples(10, INTERVAL_NANOS, 0.5)).isFalse();
    assertThat(recordSamples(20, INTERVAL_NANOS, 0.5)).isTrue();
  }

  @Test
  void separatesWhenTheTimerIsLate() {
    assertThat(recordSamples(30, INTERVAL_NANOS, 0.1)).isTrue();
    assertThat(recordSamples(1, 2 * INTERVAL_NANOS, 0.1)).isFalse();
  }

  /** Returns the last decision. */
  private boolean recordSamples(int sampleCount, long intervalNanos, double cores) {
    boolean isShared = false;
    for (int index = 0; index < sampleCount; index++) {
      nowNanos += intervalNanos;
      cpuNanos += (long) (cores * intervalNanos);
      isShared = placement.recordSample(nowNanos, cpuNanos);
    }
    return isShared;
  }
}
