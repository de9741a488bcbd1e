package io.crosscut.protocol.metrics;

import static io.crosscut.protocol.metrics.AgeHistory.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class CombinedAgeHistoryTest {
  @Test
  void pausesOfSingleNodesAreNoOutage() {
    assertThat(
            combineAges(
                new long[] {200, 200, 5000, 200, 200, 200, 200, 200},
                new long[] {200, 200, 200, 200, 200, 5000, 6000, 200}))
        .containsOnly(200);
  }

  @Test
  void outageThatARestartedNodeHasForgottenRemains() {
    assertThat(
            combineAges(
                new long[] {UNKNOWN, UNKNOWN, UNKNOWN, 200, 200, 200},
                new long[] {200, 9000, 200, 200, UNKNOWN, UNKNOWN}))
        .contains(9000);
  }

  @Test
  void spikeInAdjacentSecondsOfTwoNodesRemains() {
    assertThat(
            combineAges(
                new long[] {200, 200, 1200, 200, 200}, new long[] {200, 200, 200, 1200, 200}))
        .containsExactly(200, 200, 1200, 200, 200);
  }

  private static long[] combineAges(long[]... histories) {
    return AgeHistory.combineHistories(Stream.of(histories).map(AgeHistory::new).toList())
        .peakAgesMs();
  }
}
