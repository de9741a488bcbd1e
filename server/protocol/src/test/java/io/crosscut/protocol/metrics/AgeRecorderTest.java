package io.crosscut.protocol.metrics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class AgeRecorderTest {
  private static final long START_NANOS = -5_300_000_000L;

  private final AgeRecorder recorder = new AgeRecorder(START_NANOS);

  @Test
  void keepsThePeakOfAStallThatNobodyObserved() {
    recorder.setOrigin(toNanos(1200), OptionalLong.of(toNanos(1000)));
    recorder.setOrigin(toNanos(3500), OptionalLong.of(toNanos(3400)));

    AgeHistory history = recorder.getHistory(toNanos(4100), 6);

    // Each age includes the drift margin of 0.2%, and is rounded up.
    assertThat(
            Arrays.stream(history.peakAgesMs()).map(ageMs -> ageMs < 0 ? ageMs : ageMs / 10 * 10))
        .containsExactly(-1L, -1L, 1000L, 2000L, 2500L, 700L);
    assertThat(history.countStaleSeconds()).isEqualTo(3);
    assertThat(history.countFreshSeconds()).isEqualTo(1);
  }

  @Test
  void replacesTheWholeHistoryAfterALongOutage() {
    recorder.setOrigin(toNanos(0), OptionalLong.of(toNanos(0)));

    long[] agesMs = recorder.getHistory(toNanos(10_000_500), Integer.MAX_VALUE).peakAgesMs();

    assertThat(agesMs).hasSize(AgeHistory.MAX_SECONDS).isSorted();
    assertThat(agesMs[0]).isGreaterThan(6_400_000);
    assertThat(recorder.getHistory(toNanos(10_000_500), -1).peakAgesMs()).isEmpty();
  }

  private static long toNanos(long elapsedMs) {
    return START_NANOS + MILLISECONDS.toNanos(elapsedMs);
  }
}
