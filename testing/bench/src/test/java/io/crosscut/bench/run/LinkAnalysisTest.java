package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.link.LinkStatus;
import io.crosscut.bench.run.LinkAnalysis.EpochLoad;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkAnalysisTest {
  private static final long MS = 1_000_000;

  private final LinkAnalysis analysis = new LinkAnalysis();

  @Test
  void intervalBetweenTwoSamplesHasTheBetterSettings() {
    addSample(0, 8, true, 0);
    addSample(50, 8, false, 0);
    addSample(100, 8, false, 0);
    addSample(150, 16, true, 0);
    assertThat(analysis.listBestSettings())
        .isEqualTo(
            Map.of(
                0L,
                new LinkSettings(80, 0, 8, 20, true),
                50 * MS,
                new LinkSettings(80, 0, 8, 20, false),
                100 * MS,
                new LinkSettings(80, 0, 16, 20, true)));
  }

  @Test
  void utilizationCoversOnlyTheTimeBehind() {
    addSample(0, 8, true, 0);
    addSample(100, 8, true, 10);
    addSample(200, 8, true, 100);
    addSample(300, 8, true, 200);
    assertThat(analysis.measureBacklog(0, 300 * MS, nanos -> nanos >= 100 * MS))
        .isEqualTo(new LinkAnalysis.Backlog(0.2, 0.95));
    assertThat(analysis.measureBacklog(0, 300 * MS, _ -> false).utilization()).isNull();
  }

  @Test
  void catchUpCoversTheBacklogAndWhatArrivesMeanwhile() {
    addSample(0, 8, true, 0);
    List<EpochLoad> epochs =
        createEpochs(0, 50_000, 50_000, 50_000, 50_000, 50_000, 50_000, 50_000, 50_000);

    assertThat(analysis.computeCatchUpS(epochs, 300 * MS, 0)).isEqualTo(0.3);
    assertThat(analysis.computeCatchUpS(epochs, 300 * MS, 100_000)).isEqualTo(0.1);
  }

  /** At 8 Mbit/s, 1,000 bytes take 1 ms. */
  private void addSample(long timeMs, double mbitS, boolean up, long busyMs) {
    LinkStatus.Counters counters = new LinkStatus.Counters(0, busyMs * MS, 0, 0);
    analysis.addSample(
        new LinkStatus(timeMs * MS, new LinkSettings(80, 0, mbitS, 20, up), 1, counters, counters));
  }

  private static List<EpochLoad> createEpochs(long... byteCounts) {
    return IntStream.range(0, byteCounts.length)
        .mapToObj(index -> new EpochLoad(index * 100L * MS, byteCounts[index]))
        .toList();
  }
}
