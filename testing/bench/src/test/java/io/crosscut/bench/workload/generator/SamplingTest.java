package io.crosscut.bench.workload.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.crosscut.bench.workload.ChainSpec;
import io.crosscut.bench.workload.ChainSpec.Arrivals;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.Workload.DataSpec;
import io.crosscut.bench.workload.Workload.Distribution;
import io.crosscut.bench.workload.Workload.KeySpaceSpec;
import io.crosscut.bench.workload.history.Payloads;
import io.crosscut.platform.codec.Json;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class SamplingTest {
  private final SplittableRandom random = new SplittableRandom(1);

  private static double[] drawArrivals(
      List<List<Double>> rate,
      Arrivals arrivals,
      ChainSpec.@Nullable Pulse pulse,
      List<Double> onceAtS) {
    ArrivalProcess process =
        new ArrivalProcess(
            new ChainSpec("a", rate, arrivals, pulse, onceAtS, null, null, null, List.of()),
            10,
            new SplittableRandom(1));
    double[] timesS =
        DoubleStream.generate(process::drawTimeS).takeWhile(Double::isFinite).toArray();
    assertThat(timesS).isSorted();
    return timesS;
  }

  private static long countBetween(double[] timesS, double fromS, double toS) {
    return Arrays.stream(timesS).filter(timeS -> timeS >= fromS && timeS < toS).count();
  }

  @Test
  void followsRampsAndSteps() {
    double[] timesS =
        drawArrivals(
            List.of(
                List.of(0.0, 0.0),
                List.of(4.0, 100.0),
                List.of(4.0, 0.0),
                List.of(6.0, 0.0),
                List.of(6.0, 10.0)),
            Arrivals.EVEN,
            null,
            List.of(5.0, 11.0));
    assertThat(countBetween(timesS, 0, 2)).isEqualTo(50);
    assertThat(countBetween(timesS, 2, 4)).isEqualTo(150);
    assertThat(countBetween(timesS, 4, 6)).isEqualTo(1);
    assertThat(countBetween(timesS, 6, 99)).isEqualTo(40);
  }

  @Test
  void drawsReproduciblePoissonArrivals() {
    double[] timesS = drawArrivals(List.of(List.of(10_000.0)), Arrivals.POISSON, null, List.of());
    assertThat(timesS.length).isCloseTo(100_000, withinPercentage(1));
    long longGapCount =
        IntStream.range(1, timesS.length)
            .filter(index -> timesS[index] - timesS[index - 1] > 1e-4)
            .count();
    assertThat((double) longGapCount / timesS.length).isCloseTo(1 / Math.E, within(0.01));
    assertThat(drawArrivals(List.of(List.of(10_000.0)), Arrivals.POISSON, null, List.of()))
        .isEqualTo(timesS);
  }

  @Test
  void movesShareOfEachPeriodIntoPulse() {
    double[] timesS =
        drawArrivals(
            List.of(List.of(1000.0)), Arrivals.EVEN, new ChainSpec.Pulse(1000, 50, 0.8), List.of());
    assertThat(timesS).hasSize(10_000);
    assertThat(countBetween(timesS, 3, 3.05)).isEqualTo(800);
    assertThat(countBetween(timesS, 3.05, 4)).isEqualTo(200);
  }

  private Map<String, Long> countKeys(KeySpace space, double timeS) {
    return Stream.generate(() -> space.drawKey(random, timeS))
        .limit(100_000)
        .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
  }

  @Test
  void drawsHotAndZipfKeysAndReshuffles() {
    KeySpace space =
        new KeySpace("k", "", new KeySpaceSpec(102, 1.0, List.of(0.3, 0.2), List.of(5.0)), random);
    Map<String, Long> counts = countKeys(space, 4.9);
    assertThat(counts).hasSize(102);
    assertThat(counts.get("k-0")).isCloseTo(30_000L, withinPercentage(3));
    assertThat(counts.get("k-1")).isCloseTo(20_000L, withinPercentage(3));
    // The 100th harmonic number is 5.187.
    assertThat(counts.get("k-2")).isCloseTo(Math.round(50_000 / 5.187), withinPercentage(5));
    Map<String, Long> reshuffled = countKeys(space, 5);
    assertThat(reshuffled.get("k-0")).isLessThan(1000);
    assertThat(Collections.max(reshuffled.values())).isCloseTo(30_000L, withinPercentage(3));
  }

  @Test
  void drawsLognormalWithArithmeticMeanAndMaximum() {
    PayloadSource source =
        new PayloadSource(
            new DataSpec(Distribution.LOGNORMAL, null, 1000.0, 0.6, 6000.0, List.of(), null, null),
            random);
    var sizes =
        LongStream.generate(() -> source.drawSize(random)).limit(100_000).summaryStatistics();
    assertThat(sizes.getAverage()).isCloseTo(1000, withinPercentage(1));
    assertThat(sizes.getMax()).isEqualTo(6000);
  }

  @Test
  void drawsDeckWithoutReplacement() {
    PayloadSource source =
        new PayloadSource(
            new DataSpec(
                Distribution.DECK,
                null,
                null,
                null,
                null,
                List.of(List.of(10.0, 3.0), List.of(5e9, 1.0)),
                null,
                null),
            random);
    for (int round = 0; round < 20; round++) {
      assertThat(LongStream.generate(() -> source.drawSize(random)).limit(4).toArray())
          .containsExactlyInAnyOrder(10, 10, 10, 5_000_000_000L);
    }
  }

  @Test
  void jsonPayloadOfEverySizeParsesAndIdentifiesItsWrite() {
    PayloadSource source =
        new PayloadSource(
            new DataSpec(
                Distribution.FIXED, 0.0, null, null, null, List.of(), null, Workload.Format.JSON),
            random);
    String key = "k\"\\\u00e9-1";
    Payloads.Reference reference = new Payloads.Reference(key.getBytes(UTF_8), 7);
    for (int drawnSize = 0; drawnSize < 1000; drawnSize++) {
      List<Payloads.Reference> references = Collections.nCopies(drawnSize % 3, reference);
      byte[] header = source.createHeader(-5, drawnSize, references, -12L);
      byte[] payload = new byte[(int) source.computeSize(drawnSize, header)];
      ByteBuffer chunk = ByteBuffer.wrap(payload).put(header);
      Consumer<ByteBuffer> filler = source.createFiller(chunk.remaining(), 3, random);
      while (chunk.position() < payload.length) {
        filler.accept(chunk.limit(Math.min(payload.length, chunk.position() + 7)));
      }

      assertThat(payload).hasSize(Math.max(drawnSize, header.length + 3));
      assertThat(Json.MAPPER.readTree(payload).path("amount_cents").asLong()).isEqualTo(-12);
      assertThat(Payloads.readIdentity(payload)).isEqualTo(new Payloads.Identity(-5, drawnSize));
      assertThat(Payloads.readReferencedKey(payload)).isEqualTo(references.isEmpty() ? null : key);
      payload[10 + drawnSize % 20] ^= 1;
      assertThat(Payloads.readIdentity(payload)).isNull();
    }
  }

  @Test
  void jsonEntriesHaveFreshIdentifiersAndSkewedAccounts() {
    ByteBuffer entries = ByteBuffer.allocate(1_000_000);
    new LedgerWriter(entries.capacity(), 0, random).accept(entries);
    JsonNode ledger =
        Json.MAPPER.readTree(
            "{\"id\":1" + LedgerWriter.OPENING + new String(entries.array(), UTF_8));

    assertThat(ledger.findValuesAsString("entry_id"))
        .hasSizeGreaterThan(5000)
        .doesNotHaveDuplicates();
    List<String> accounts = ledger.findValuesAsString("account");
    assertThat(Collections.frequency(accounts, "acct-1")).isGreaterThan(accounts.size() / 30);
    assertThat(Set.copyOf(accounts)).hasSizeGreaterThan(accounts.size() / 3);
  }

  @Test
  void fillsRandomFractionWithFreshBytes() {
    PayloadSource source =
        new PayloadSource(
            new DataSpec(Distribution.FIXED, 10_000.0, null, null, null, List.of(), 0.25, null),
            random);
    byte[] first = new byte[10_000];
    byte[] second = new byte[10_000];
    source.fillBytes(ByteBuffer.wrap(first), random);
    source.fillBytes(ByteBuffer.wrap(second), random);
    assertThat(
            IntStream.range(0, first.length).filter(index -> first[index] != second[index]).count())
        .isBetween(2470L, 2500L);
  }
}
