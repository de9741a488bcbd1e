package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.run.BandwidthBound.CutLoad;
import io.crosscut.bench.workload.check.CutWrites;
import io.crosscut.bench.workload.check.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** At 8 Mbit/s, 1,000 bytes take 1 ms. The one-way delay is 40 ms. */
class BandwidthBoundTest {
  private static final long MS = 1_000_000;

  private final NavigableMap<Long, LinkSettings> settings =
      new TreeMap<>(Map.of(0L, createSettings(8, true)));

  @Test
  void boundWithHeadroomIsOneEpochPlusOneWayDelay() {
    assertThat(computeBoundMs(createCuts(50_000, 50_000), 9000)).isEqualTo(140);
  }

  @Test
  void boundGrowsWithTheBacklog() {
    // The last epoch opens at 200 ms, and 900,000 bytes take until 900 ms.
    assertThat(computeBoundMs(createCuts(300_000, 300_000, 300_000), 9000)).isEqualTo(740);
    assertThat(computeBoundMs(createCuts(300_000, 300_000, 300_000), 500)).isEqualTo(400);
  }

  @Test
  void boundFollowsOutagesAndChangesOfTheRate() {
    settings.put(100 * MS, createSettings(8, false));
    assertThat(computeBoundMs(createCuts(300_000), 9000)).isEqualTo(9000);
    settings.put(600 * MS, createSettings(16, true));
    assertThat(computeBoundMs(createCuts(300_000), 9000)).isEqualTo(740);
  }

  @Test
  void uploadCanBeSentBeforeItsCommit() {
    CutLoad upload = new CutLoad(3_000_000, new CutWrites(0, 0, 2500 * MS));
    assertThat(computeBoundMs(List.of(upload), 9000)).isEqualTo(540);
  }

  @Test
  void idleTimeBeforeTheFirstWriteIsNoLoss() {
    CutLoad late = new CutLoad(1000, new CutWrites(5000 * MS, 5000 * MS, 5002 * MS));
    assertThat(computeBoundMs(List.of(late), 9000)).isEqualTo(39);
  }

  /** In each millisecond, the sender picks any cut whose first write was issued. */
  @Test
  void noSenderBeatsTheBound() {
    SplittableRandom random = new SplittableRandom(1);
    int tightCount = 0;
    for (int run = 0; run < 300; run++) {
      List<CutLoad> cuts = new ArrayList<>();
      for (long openedMs = 1000; openedMs < 2000; openedMs += 100) {
        long issuedMs = openedMs - (random.nextInt(4) == 0 ? random.nextInt(1000) : 0);
        cuts.add(
            new CutLoad(
                1000L * random.nextInt(1, 300),
                new CutWrites(issuedMs * MS, (openedMs + 99) * MS, (openedMs + 1) * MS)));
      }
      double boundMs = computeBoundMs(cuts, 9000);
      assertThat(simulateSenderMs(cuts, random::nextInt)).isGreaterThanOrEqualTo(boundMs);
      double oldestFirstMs = simulateSenderMs(cuts, _ -> 0);
      assertThat(oldestFirstMs).isGreaterThanOrEqualTo(boundMs);
      tightCount += oldestFirstMs == boundMs ? 1 : 0;
    }
    assertThat(tightCount)
        .as("runs in which sending the oldest cut first reaches the bound")
        .isEqualTo(300);
  }

  private static double simulateSenderMs(List<CutLoad> cuts, IntUnaryOperator selector) {
    long[] remainingBytes = cuts.stream().mapToLong(CutLoad::byteCount).toArray();
    long worstNanos = 0;
    int savedCount = 0;
    for (long nanos = 0; savedCount < cuts.size(); nanos += MS) {
      for (;
          savedCount < cuts.size()
              && remainingBytes[savedCount] == 0
              && cuts.get(savedCount).writes().lastIssuedNanos() <= nanos;
          savedCount++) {
        worstNanos =
            Math.max(
                worstNanos,
                nanos + 40 * MS - cuts.get(savedCount).writes().firstAcknowledgedNanos());
      }
      long nowNanos = nanos;
      int[] available =
          IntStream.range(0, cuts.size())
              .filter(
                  cut ->
                      remainingBytes[cut] > 0
                          && cuts.get(cut).writes().firstIssuedNanos() <= nowNanos)
              .toArray();
      if (available.length > 0) {
        remainingBytes[available[selector.applyAsInt(available.length)]] -= 1000;
      }
    }
    return worstNanos / 1e6;
  }

  private double computeBoundMs(List<CutLoad> cuts, long endMs) {
    return BandwidthBound.computeMaxMs(cuts, settings, new Interval(0, endMs * MS));
  }

  private static LinkSettings createSettings(double mbitS, boolean up) {
    return new LinkSettings(80, 0, mbitS, 20, up);
  }

  /** Each epoch lasts 100 ms and has writes from its start to its end. */
  private static List<CutLoad> createCuts(long... byteCounts) {
    return IntStream.range(0, byteCounts.length)
        .mapToObj(
            index ->
                new CutLoad(
                    byteCounts[index],
                    new CutWrites(index * 100L * MS, (index + 1) * 100L * MS, index * 100L * MS)))
        .toList();
  }
}
