package io.crosscut.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.topology.Topology;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class WatermarkTest {
  @Test
  void everyCutOfAnEarlierReleaseIsUntracked() {
    Watermark upgraded =
        createWatermark(20, null).getMaximum(createWatermark(30, IntervalSet.EMPTY));

    assertThat(upgraded.untrackedCuts()).isEqualTo(IntervalSet.ofRange(1, 20));
  }

  @Test
  void manyUntrackedRangesLoseNoCutAndKeepTheLongestGap() {
    Watermark merged = createWatermark(5, IntervalSet.ofRange(5, 5));
    IntervalSet untrackedCuts = merged.untrackedCuts();
    for (long epoch = 1_000; epoch < 2_000; epoch += 3) {
      Watermark next = createWatermark(epoch, IntervalSet.ofRange(epoch, epoch));
      merged = merged.getMaximum(next);
      untrackedCuts = untrackedCuts.add(epoch);
      assertThat(merged.includes(next)).isTrue();
    }

    assertThat(merged.untrackedCuts().listRanges()).hasSize(Watermark.MAX_UNTRACKED_RANGE_COUNT);
    assertThat(untrackedCuts.subtract(merged.untrackedCuts())).isEqualTo(IntervalSet.EMPTY);
    assertThat(merged.untrackedCuts().findFirstPresent(6)).isEqualTo(1_000);
  }

  private static Watermark createWatermark(long epoch, @Nullable IntervalSet untrackedCuts) {
    return new Watermark(
        1, IntervalSet.ofRange(1, epoch), null, Topology.NONE.getVersion(), 0, untrackedCuts);
  }
}
