package io.crosscut.historycheck.verdict;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.historycheck.history.Event.ClockProbe;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockBoundsTest {
  @ParameterizedTest
  @ValueSource(doubles = {0.9981, 1, 1.0019})
  void boundsTrueTimeDespiteDriftAsymmetricDelaysAndPartition(double rate) {
    ToLongFunction<Long> toObserverUs = localUs -> (long) (localUs * rate) - 3_600_000_000L;
    List<ClockProbe> probes = new ArrayList<>();
    for (long sentUs = 0; sentUs < 60_000_000; sentUs += 200_000) {
      if (sentUs < 10_000_000 || sentUs > 50_000_000) {
        probes.add(
            new ClockProbe(sentUs, toObserverUs.applyAsLong(sentUs + 79_000), sentUs + 80_000));
      }
    }

    var bounds = new ClockBounds(probes);

    for (long localUs = -5_000_000; localUs < 65_000_000; localUs += 77_000) {
      assertThat(toObserverUs.applyAsLong(localUs))
          .isBetween(bounds.getEarliestUs(localUs), bounds.getLatestUs(localUs));
    }
    assertThat(bounds.getLatestUs(5_100_000) - bounds.getEarliestUs(5_100_000)).isLessThan(81_000);
  }
}
