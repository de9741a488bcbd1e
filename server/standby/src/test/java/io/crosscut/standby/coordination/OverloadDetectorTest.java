package io.crosscut.standby.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OverloadDetectorTest {
  private final OverloadDetector detector = new OverloadDetector(100, 0);
  private long nowNanos;

  @Test
  void ignoresJitterAndOnePause() {
    assertThat(isOverloadedAfter(130, 70, 140, 60, 100)).isFalse();
    assertThat(isOverloadedAfter(60_000)).isFalse();
  }

  @Test
  void reportsRepeatedDelaysUntilTheyEnd() {
    assertThat(isOverloadedAfter(200, 300)).isTrue();
    assertThat(isOverloadedAfter(900, 900, 100, 900)).isTrue();
    assertThat(isOverloadedAfter(100, 100, 100, 100, 100)).isFalse();
  }

  private boolean isOverloadedAfter(long... intervalsNanos) {
    for (long intervalNanos : intervalsNanos) {
      nowNanos += intervalNanos;
      detector.recordRun(nowNanos);
    }
    return detector.isOverloaded();
  }
}
