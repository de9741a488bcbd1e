package io.crosscut.bench.workload;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.bench.workload.check.CheckedCounts;
import io.crosscut.bench.workload.check.Checker;
import io.crosscut.bench.workload.check.CutContentCheck;
import io.crosscut.bench.workload.check.Observations;
import io.crosscut.bench.workload.check.RestoredCut;
import io.crosscut.bench.workload.check.RestoredCutReader;
import io.crosscut.bench.workload.check.ViolationType;
import io.crosscut.bench.workload.client.StandinDriver;
import io.crosscut.bench.workload.generator.ClientProcess;
import io.crosscut.bench.workload.generator.LoadCounters;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.bench.workload.generator.LoadReport;
import io.crosscut.bench.workload.generator.WriteCounts;
import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.Json;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.StandinSource;
import io.crosscut.standinclient.ObjectInfo;
import io.crosscut.standinclient.QueueMessage;
import io.crosscut.standinclient.Row;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the generator against real services, and checks those services as if they were a restored
 * cut.
 */
@Timeout(120)
class LoadGeneratorTest {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);
  private static final String TABLES =
      """
      duration_s = 1
      [topology]
      db_shards = 3
      topics = { events = 1 }
      object_partitions = 1
      client_processes = 2
      [data]
      row = { dist = "fixed", bytes = 100 }
      [keys]
      merchant = { count = 1 }
      """;
  private static final String PAYMENTS =
      """
      [[chain]]
      name = "payment"
      arrivals = "even"
      rate = [[0, 20]]
      steps = [
        { id = "receipt", op = "object.put", data = "row" },
        { id = "ledger", op = "db.put", count = 2, data = "row", refs = "receipt" },
        { op = "queue.publish", count = 3, key = "merchant", data = "row", refs = "ledger", handoff = true },
      ]
      """;
  private static final String CONSUMER =
      """
      [[chain]]
      name = "settle"
      consume = { topic = "events", group = "bank" }
      steps = [{ op = "db.put", data = "row", refs = "trigger", wait_ms = [0, 20] }, { op = "queue.commit_offset" }]
      """;

  @TempDir Path directory;
  private Workload workload;
  private LocalServices services;
  private StandinClient client;

  @AfterEach
  void stopServices() throws IOException {
    client.close();
    services.close();
  }

  private void startServices(Path workloadFile) throws IOException {
    workload = Workload.read(workloadFile);
    services = new LocalServices(workload, directory);
    client = new StandinClient(services.getDirectory());
  }

  private void startServices(String chains) throws IOException {
    startServices(Files.writeString(directory.resolve("workload.toml"), TABLES + chains));
  }

  private LoadGenerator startLoad() throws Exception {
    return startLoad(_ -> {});
  }

  private LoadGenerator startLoad(Consumer<ClientProcess> initialFault) throws Exception {
    LoadGenerator generator = LoadGenerator.createWithHistory(workload, services.getDirectory());
    generator.prepare();
    generator.getClientProcesses().forEach(initialFault);
    generator.start();
    return generator;
  }

  private static LoadGenerator finishLoad(LoadGenerator generator) throws Exception {
    try (generator) {
      generator.awaitEnd();
      assertThat(generator.drainInstances(DRAIN_TIMEOUT)).isTrue();
    }
    return generator;
  }

  private Checker.RestoredCutResult checkServices(LoadGenerator generator) throws Exception {
    RestoredCut cut =
        RestoredCutReader.readCut(generator.getHistory(), 1, services.getDirectory(), true);
    return new Checker(workload, generator.getHistory())
        .checkRestoredCut(cut, null, generator.getEndNanos());
  }

  private List<Row> listRows() {
    return IntStream.range(0, client.getDatabase().getShardCount())
        .boxed()
        .flatMap(shard -> client.getDatabase().scan(shard, "", 10_000).join().entries().stream())
        .toList();
  }

  private List<ObjectInfo> listObjects() {
    return client.getObjectStore().list(0, "", 10_000).join().entries();
  }

  @Test
  void runsEveryOperationAndPassesTokensAlongEveryDependency() throws Exception {
    startServices(Path.of("src/test/resources/all-operations.toml"));
    LoadGenerator generator = startLoad();
    List<Observations.CutMarkers> cuts = placeStaggeredMarkers(generator);
    finishLoad(generator);

    Checker.RestoredCutResult result = checkServices(generator);
    assertThat(result.violations().getExamples()).isEmpty();
    assertThat(result.lostWriteCount()).isZero();
    History history = generator.getHistory();
    assertThat(
            IntStream.range(0, history.getStepCount())
                .mapToObj(step -> history.getLabel(step).operation()))
        .contains(Operation.values());
    assertThat(
            IntStream.range(0, history.getWriteCount())
                .filter(write -> !history.isAcknowledged(write))
                .mapToObj(history::formatWrite))
        .singleElement()
        .asString()
        .contains("abandon.video", "never completed");
    LoadReport report = generator.getReport();
    assertThat(report.failedOperationCount()).as(report.firstFailure()).isZero();
    assertThat(report.chains())
        .allSatisfy(chain -> assertThat(chain.finished()).isPositive().isEqualTo(chain.started()));
    assertThat(report.chains().get(5).latencyMs().max())
        .as("600000 bytes at 400000 bytes per second")
        .isGreaterThan(1490);

    CutContentCheck.Result announced =
        new Checker(workload, history).checkCutContents(new CutContentCheck.Cuts(cuts, List.of()));
    assertThat(announced.violations().getExamples()).isEmpty();
    assertThat(announced.checked().dependencies()).isPositive();
  }

  /**
   * Ends each epoch at different times in different services, so that only tokens keep the cuts
   * closed.
   */
  private List<Observations.CutMarkers> placeStaggeredMarkers(LoadGenerator generator)
      throws Exception {
    List<StandinConfig> standins = new ArrayList<>(services.getStandins());
    Map<String, StandinSource> sources = new HashMap<>();
    for (StandinConfig standin : standins) {
      sources.put(standin.name(), services.openSource(standin.name()));
      assertThat(sources.get(standin.name()).isReady()).isTrue();
    }
    Map<String, Marker> markers = new HashMap<>();
    List<Observations.CutMarkers> cuts = new ArrayList<>();
    Random random = new Random(1);
    while (!generator.awaitEnd(Duration.ZERO)) {
      long epoch = cuts.size() + 1L;
      Map<String, Long> positions = new HashMap<>();
      Collections.shuffle(standins, random);
      for (StandinConfig standin : standins) {
        Marker marker = sources.get(standin.name()).placeMarker(epoch, markers.get(standin.name()));
        markers.put(standin.name(), marker);
        IntStream.range(0, marker.positions().size())
            .forEach(
                stream ->
                    positions.put(
                        standin.streams().get(stream),
                        LogPosition.decode(marker.positions().get(stream)).offset()));
        Thread.sleep(10);
      }
      cuts.add(new Observations.CutMarkers(epoch, positions));
    }
    for (StandinSource source : sources.values()) {
      source.close();
    }
    return cuts;
  }

  @Test
  void killedClientsLoseTheirInstancesAndConsumersResume() throws Exception {
    startServices(PAYMENTS + CONSUMER);
    LoadGenerator generator =
        startLoad(
            process ->
                process.blockTraffic(
                    ClientProcess.Direction.REPLIES, services.getDirectory().getShardStreams()));
    while (listRows().size() <= generator.getCounters().rows() + 4) {
      Thread.sleep(10);
    }
    for (ClientProcess process : generator.getClientProcesses()) {
      process.killProcess();
      process.unblockTraffic(
          ClientProcess.Direction.REPLIES, services.getDirectory().getShardStreams());
      process.restartProcess();
    }
    finishLoad(generator);

    assertThat(generator.getCounters().rows()).isLessThan(listRows().size());
    assertThat(generator.getCounters().messages()).isLessThan(60);
    assertThat(generator.getWriteCounts().completed())
        .startsWith(
            Arrays.copyOf(
                generator.getWriteCounts().offered(),
                generator.getWriteCounts().completed().length));
    assertThat(generator.getReport().failedOperationCount()).isZero();
    assertThat(client.getQueue().fetchOffset("events", 0, "bank").join().orElse(0))
        .isEqualTo(generator.getReport().chains().get(1).finished());
    assertThat(checkServices(generator).violations().getExamples()).isEmpty();
  }

  @Test
  void pausedClientsSendNothingUntilResumed() throws Exception {
    startServices(PAYMENTS);
    LoadGenerator generator = startLoad(process -> process.setPaused(true));
    generator.awaitEnd();
    assertThat(listObjects()).isEmpty();

    generator.getClientProcesses().forEach(process -> process.setPaused(false));

    assertThat(finishLoad(generator).getCounters().messages()).isEqualTo(60);
  }

  @Test
  void reportsOfferedRatesAndCounters() throws Exception {
    startServices(PAYMENTS);
    LoadGenerator generator = finishLoad(startLoad());
    assertThat(generator.getReport().offeredPerS())
        .isEqualTo(new LoadReport.Rates(40, 60, 20, 12_000));
    assertThat(generator.getCounters()).isEqualTo(new LoadCounters(40, 60, 20, 12_000, 20));
    assertThat(generator.getWriteCountsByStream())
        .contains(entry("queue/events/0", 60L), entry("objects/0", 20L));
    assertThat(checkServices(generator).checked())
        .isEqualTo(new CheckedCounts(1, 120, 40 + 60 * 2));
  }

  @Test
  void jsonPayloadsAreCheckedLikeOthers() throws Exception {
    startServices(
        Files.writeString(
            directory.resolve("json.toml"),
            TABLES.replace(
                    "bytes = 100 }",
                    "bytes = 300, format = 'json' }\n"
                        + "file = { dist = 'fixed', bytes = 1500000, format = 'json' }")
                + PAYMENTS
                + CONSUMER
                + """
                [[chain]]
                name = "export"
                once_at_s = [0]
                steps = [{ id = "file", op = "object.put", key = "merchant", data = "file" }, { op = "db.transfer", data = "row", refs = "file" }]
                """));
    LoadGenerator generator = finishLoad(startLoad());

    assertThat(checkServices(generator).violations().getExamples()).isEmpty();
    assertThat(
            listRows().stream()
                .mapToLong(row -> Json.MAPPER.readTree(row.value()).path("amount_cents").asLong())
                .sum())
        .isZero();
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    client.getObjectStore().download(0, "merchant-0", file).join();
    assertThat(Json.MAPPER.readTree(file.toByteArray()).path("entries").size()).isGreaterThan(5000);
    listObjects().forEach(object -> client.getObjectStore().delete(object.key()).join());
    assertThat(checkServices(generator).getDanglingReferenceCount()).isEqualTo(42);
  }

  @Test
  void detectsDoctoredServices() throws Exception {
    startServices(PAYMENTS + CONSUMER);
    LoadGenerator generator = finishLoad(startLoad());
    assertThat(checkServices(generator).violations().getCounts()).isEmpty();

    Row row = listRows().getFirst();
    row.value()[99] ^= 1;
    client.getDatabase().put(row.shard(), row.key(), row.value()).join();
    QueueMessage message =
        client.getQueue().consume("events", 0, 0, 1, Duration.ZERO).join().messages().getFirst();
    client.getQueue().publish("events", message.key(), message.value()).join();
    client.getObjectStore().put("invented", new byte[100]).join();
    assertThat(checkServices(generator).violations().getCounts())
        .containsOnly(
            entry(ViolationType.WRONG_BYTES, 1L),
            entry(ViolationType.DUPLICATED_RECORD, 1L),
            entry(ViolationType.INVENTED_RECORD, 1L));

    listObjects().forEach(object -> client.getObjectStore().delete(object.key()).join());
    Checker.RestoredCutResult result = checkServices(generator);
    assertThat(result.getDanglingReferenceCount()).isEqualTo(40);
    assertThat(result.lostWriteCount()).isEqualTo(20);
    assertThat(result.violations().getCount(ViolationType.OFFSET_BEYOND_EFFECTS)).isPositive();
  }

  @Test
  void continuesOnDataAndOffsetsOfEarlierRun() throws Exception {
    startServices(PAYMENTS + CONSUMER);
    LoadGenerator first =
        LoadGenerator.createWithoutHistory(workload, new StandinDriver(services.getDirectory()));
    first.prepare();
    first.start();
    finishLoad(first);
    long consumedCount = first.getReport().chains().get(1).finished();
    long committedOffset = client.getQueue().fetchOffset("events", 0, "bank").join().orElse(0);
    assertThat(committedOffset).isEqualTo(consumedCount);

    LoadGenerator second = finishLoad(startLoad());
    assertThat(second.getHistory().getConsumerStarts().getFirst().offset())
        .isEqualTo(committedOffset);
    assertThat(listObjects()).hasSize(40);
    assertThat(checkServices(second).violations().getExamples()).isEmpty();
  }

  @Test
  void runsExclusiveInstancesOneAtATime() throws Exception {
    startServices(
        """
        [[chain]]
        name = "replace"
        once_at_s = [0, 0, 0, 0, 0]
        exclusive = "merchant"
        steps = [
          { id = "old", op = "db.get", key = "same:merchant" },
          { id = "file", op = "object.put" },
          { op = "db.put", key = "of:old", refs = "file" },
          { op = "object.delete", key = "ref_of:old" },
        ]
        """);
    assertThat(finishLoad(startLoad()).getCounters().objects()).isEqualTo(5 + 4);
    assertThat(listObjects())
        .extracting(ObjectInfo::key)
        .containsExactly(Payloads.readReferencedKey(listRows().getFirst().value()));
  }

  @Test
  void placesRowsOnShardsOfTheirKeys() throws Exception {
    startServices(
        """
        [[chain]]
        name = "book"
        once_at_s = [0]
        repeat = 2
        steps = [{ op = "db.put", count = 4, key = "same:merchant" }, { op = "db.transfer", key = "each_shard" }]
        """);
    finishLoad(startLoad());
    Map<Boolean, List<Row>> rows =
        listRows().stream()
            .collect(Collectors.partitioningBy(row -> row.key().startsWith("merchant")));
    assertThat(rows.get(true))
        .hasSize(4)
        .extracting(Row::shard)
        .containsOnly(client.getDatabase().getShard("merchant-0"));
    assertThat(rows.get(false)).extracting(Row::shard).containsExactly(0, 0, 1, 1, 2, 2);
    assertThat(
            rows.get(false).stream()
                .mapToLong(
                    row -> ByteBuffer.wrap(row.value()).getLong(Payloads.getHeaderBytes(List.of())))
                .sum())
        .isZero();
  }

  @Test
  void keepsOfferingWhileServiceIsDownAndFinishesAfterItsRestart() throws Exception {
    startServices(PAYMENTS);
    LoadGenerator generator = LoadGenerator.createWithHistory(workload, services.getDirectory());
    generator.prepare();
    services.stopServer("database");
    generator.start();
    generator.awaitEnd();
    services.startServer("database");
    finishLoad(generator);
    assertThat(generator.getReport().offeredPerS().messages()).isEqualTo(60);
    assertThat(generator.getReport().achievedPerS().messages()).isZero();
    WriteCounts counts = generator.getWriteCounts();
    assertThat(counts.offered()).hasSize(10).containsOnly(12).isEqualTo(counts.completed());
    assertThat(Arrays.stream(counts.completedDuringLoad()).sum()).isLessThanOrEqualTo(20);
    assertThat(counts.scheduledUntilS()).isEqualTo(1);
    assertThat(generator.getReport().chains().getFirst().latencyMs().max()).isGreaterThan(970);
    assertThat(checkServices(generator).checked().writes()).isEqualTo(120);
  }

  @Test
  void stopsWithWritesInFlight() throws Exception {
    startServices(PAYMENTS);
    LoadGenerator generator = LoadGenerator.createWithHistory(workload, services.getDirectory());
    generator.prepare();
    services.stopServer("queue");
    generator.start();
    generator.awaitEnd();
    while (generator.getHistory().getWriteCount() < 120) {
      Thread.sleep(10);
    }
    generator.close();
    services.startServer("queue");
    Checker.RestoredCutResult result = checkServices(generator);
    assertThat(result.violations().getExamples()).isEmpty();
    assertThat(result.lostWriteCount()).isZero();
    assertThat(result.recordCount()).isEqualTo(60);
    assertThat(Arrays.stream(generator.getWriteCounts().offered()).sum()).isEqualTo(120);
    assertThat(Arrays.stream(generator.getWriteCounts().completed()).sum()).isEqualTo(60);
  }

  @Test
  void refusesClusterWithoutTopic() throws Exception {
    startServices(PAYMENTS);
    Workload other =
        Workload.read(
            Files.writeString(
                directory.resolve("other.toml"), TABLES.replace("events", "orders") + PAYMENTS));
    assertThatThrownBy(
            () ->
                LoadGenerator.createWithoutHistory(
                    other, new StandinDriver(services.getDirectory())))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("topic 'orders'");
  }
}
