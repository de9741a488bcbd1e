package io.crosscut.standin;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.Source;
import io.crosscut.connector.source.SourceSnapshot;
import io.crosscut.platform.system.PortReservation;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.ConfigFiles;
import io.crosscut.standinclient.StandinClient;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the stand-ins without backup. Arguments: an empty directory, then {@code peak SECONDS},
 * {@code snapshot SECONDS}, which then reads a snapshot of each server, or {@code upload BYTES}.
 * Each server is a process.
 */
final class StandinBenchmark {
  private static final int PAYMENTS_PER_SECOND = 4000;
  private static final int WARM_UP_SECONDS = 5;
  private static final int LATENCY_BUCKET_MICROS = 100;
  private static final String TOPIC = "settlement";
  private static final byte[] RANDOM_BYTES = TestCluster.createRandomBytes(64 << 20);

  private final AtomicLongArray latencyCounts = new AtomicLongArray(100_000);
  private final Map<String, ProcessHandle> processes = new TreeMap<>();
  private final ClusterConfig config;

  private StandinBenchmark(ClusterConfig config) {
    this.config = config;
  }

  static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]).toAbsolutePath());
    List<Process> servers = new ArrayList<>();
    try (PortReservation ports = new PortReservation()) {
      StandinBenchmark benchmark = new StandinBenchmark(createConfig(directory, ports));
      Path configFile = directory.resolve(ConfigFiles.FILE_NAME);
      ConfigFiles.write(new SystemDisk(), configFile, benchmark.config);
      for (StandinConfig standin : benchmark.config.listSources(StandinConfig.class)) {
        servers.add(
            ServerProcess.startProcess(
                configFile,
                standin.name(),
                "-Xms256m",
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:+AlwaysPreTouch"));
        benchmark.processes.put(standin.name(), servers.getLast().toHandle());
      }
      benchmark.processes.put("clients", ProcessHandle.current());
      if (arguments[1].equals("upload")) {
        benchmark.measureUpload(Long.parseLong(arguments[2]));
      } else {
        benchmark.measurePeak(Integer.parseInt(arguments[2]));
        servers.forEach(Process::destroyForcibly);
      }
      if (arguments[1].equals("snapshot")) {
        for (StandinConfig standin : benchmark.config.listSources(StandinConfig.class)) {
          benchmark.measureSnapshot(standin.name());
        }
      }
    } finally {
      servers.forEach(Process::destroyForcibly);
    }
  }

  private static ClusterConfig createConfig(Path directory, PortReservation ports)
      throws IOException {
    record Service(String name, String streamPrefix, int serverCount, int streamCount) {}
    List<StandinConfig> standins = new ArrayList<>();
    for (Service service :
        List.of(
            new Service("database", "db/", 2, 40),
            new Service("queue", "queue/" + TOPIC + "/", 3, 64),
            new Service("objects", "objects/", 2, 8))) {
      for (int server = 0; server < service.serverCount(); server++) {
        String name = service.name() + "-" + server;
        List<String> streams =
            IntStream.iterate(
                    server,
                    index -> index < service.streamCount(),
                    index -> index + service.serverCount())
                .mapToObj(index -> service.streamPrefix() + index)
                .toList();
        standins.add(
            new StandinConfig(
                name,
                service.name(),
                ports.allocateAddress(),
                directory.resolve(name),
                streams,
                null));
      }
    }
    return TestCluster.createConfig(UUID.randomUUID(), directory.resolve("control"), standins);
  }

  /** Runs one object, 30 rows and 75 messages per payment, open loop, from eight clients. */
  private void measurePeak(int durationS) throws IOException {
    List<StandinClient> clients =
        Stream.generate(() -> new StandinClient(ServiceDirectories.fromConfig(config)))
            .limit(8)
            .toList();
    startPayment(clients.getFirst(), -1).join();
    List<CompletableFuture<Void>> payments = new ArrayList<>();
    Map<String, Duration> startCpuTimes = new HashMap<>();
    long startNanos = System.nanoTime();
    int warmUpCount = WARM_UP_SECONDS * PAYMENTS_PER_SECOND / 2;
    for (int index = 0; index < warmUpCount + durationS * PAYMENTS_PER_SECOND; index++) {
      double offsetS =
          index < warmUpCount
              ? WARM_UP_SECONDS * Math.sqrt(index / (double) warmUpCount)
              : WARM_UP_SECONDS + (index - warmUpCount) / (double) PAYMENTS_PER_SECOND;
      long scheduledNanos = startNanos + (long) (offsetS * 1e9);
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      if (index == warmUpCount) {
        processes.forEach(
            (name, process) ->
                startCpuTimes.put(name, process.info().totalCpuDuration().orElseThrow()));
      }
      CompletableFuture<Void> payment = startPayment(clients.get(index % clients.size()), index);
      payments.add(
          index < warmUpCount
              ? payment
              : payment.thenRun(
                  () ->
                      latencyCounts.incrementAndGet(
                          (int)
                              Math.min(
                                  latencyCounts.length() - 1,
                                  (System.nanoTime() - scheduledNanos)
                                      / 1000
                                      / LATENCY_BUCKET_MICROS))));
    }
    payments.forEach(CompletableFuture::join);
    double elapsedS = (System.nanoTime() - startNanos) / 1e9 - WARM_UP_SECONDS;
    long count = (long) payments.size() - warmUpCount;
    System.out.printf(
        "%.0f payments/s; payment latency p50 %.1f, p99 %.1f, max %.1f ms%n",
        count / elapsedS,
        findLatencyMs(count / 2),
        findLatencyMs(count * 99 / 100),
        findLatencyMs(count));
    for (String name : processes.keySet()) {
      Duration cpuTime =
          processes
              .get(name)
              .info()
              .totalCpuDuration()
              .orElseThrow()
              .minus(startCpuTimes.get(name));
      System.out.printf(
          "%-11s %.2f cores, %s%n",
          name, cpuTime.toMillis() / 1e3 / elapsedS, describeProcess(name));
    }
    clients.forEach(StandinClient::close);
  }

  private static CompletableFuture<Void> startPayment(StandinClient client, int index) {
    RandomGenerator random = new SplittableRandom(index);
    return client
        .getObjectStore()
        .put("receipt-" + index, createPayload(random, 20_000, 19_000))
        .thenCompose(
            _ ->
                runConcurrently(
                    24,
                    row ->
                        client
                            .getDatabase()
                            .put("ledger-" + index + "-" + row, createPayload(random, 300, 150))))
        .thenCompose(
            _ ->
                runConcurrently(
                    6,
                    _ ->
                        client
                            .getDatabase()
                            .put(drawMerchant(random), createPayload(random, 300, 150))))
        .thenCompose(
            _ ->
                runConcurrently(
                    75,
                    _ ->
                        client
                            .getQueue()
                            .publish(TOPIC, drawMerchant(random), createPayload(random, 200, 80))));
  }

  private static CompletableFuture<Void> runConcurrently(
      int count, IntFunction<CompletableFuture<?>> operation) {
    return CompletableFuture.allOf(
        IntStream.range(0, count).mapToObj(operation).toArray(CompletableFuture<?>[]::new));
  }

  /** Approximates a Zipf distribution with exponent 1 over 100,000 keys. */
  private static String drawMerchant(RandomGenerator random) {
    return "merchant-" + (int) Math.pow(100_000, random.nextDouble());
  }

  private static byte[] createPayload(RandomGenerator random, int size, int randomSize) {
    byte[] payload = new byte[size];
    System.arraycopy(
        RANDOM_BYTES, random.nextInt(RANDOM_BYTES.length - randomSize), payload, 0, randomSize);
    return payload;
  }

  private double findLatencyMs(long rank) {
    int bucket = 0;
    for (long count = 0; count < rank; ) {
      count += latencyCounts.get(bucket++);
    }
    return bucket * LATENCY_BUCKET_MICROS / 1e3;
  }

  private String describeProcess(String name) throws IOException {
    Path processDirectory = Path.of("/proc", String.valueOf(processes.get(name).pid()));
    return Stream.concat(
            Files.readAllLines(processDirectory.resolve("status")).stream(),
            Files.readAllLines(processDirectory.resolve("io")).stream())
        .filter(line -> line.startsWith("VmHWM") || line.startsWith("write_bytes"))
        .map(line -> line.replaceAll("\\s+", " "))
        .collect(Collectors.joining(", "));
  }

  private void measureSnapshot(String name) throws IOException {
    try (Source source =
        new StandinConnector()
            .createSource(() -> config, name, new SystemClock(), new SystemDisk())) {
      assertThat(source.isReady()).isTrue();
      long startNanos = System.nanoTime();
      try (SourceSnapshot snapshot = source.openSnapshot()) {
        long openedNanos = System.nanoTime();
        AtomicLong byteCount = new AtomicLong();
        for (boolean isAtEnd = false; !isAtEnd; ) {
          isAtEnd = snapshot.readRecords(1 << 20, (_, _, _, length) -> byteCount.addAndGet(length));
        }
        System.out.printf(
            "%-11s opened in %.0f ms; %d bytes (estimate %d) read in %.2f s%n",
            name,
            (openedNanos - startNanos) / 1e6,
            byteCount.get(),
            snapshot.getEstimatedBytes(),
            (System.nanoTime() - openedNanos) / 1e9);
      }
    }
  }

  private void measureUpload(long size) throws IOException {
    try (StandinClient client = new StandinClient(ServiceDirectories.fromConfig(config))) {
      client.getObjectStore().get(0, "large").join();
      long startNanos = System.nanoTime();
      client
          .getObjectStore()
          .upload(
              0,
              "large",
              () ->
                  new SequenceInputStream(
                      Collections.enumeration(
                          LongStream.iterate(
                                  size, rest -> rest > 0, rest -> rest - RANDOM_BYTES.length)
                              .mapToObj(
                                  rest ->
                                      new ByteArrayInputStream(
                                          RANDOM_BYTES,
                                          0,
                                          (int) Math.min(rest, RANDOM_BYTES.length)))
                              .toList())))
          .join();
      long uploadedNanos = System.nanoTime();
      assertThat(
              client.getObjectStore().download(0, "large", OutputStream.nullOutputStream()).join())
          .hasValue(size);
      System.out.printf(
          "upload %.1f s, verified download %.1f s; server %s; client %s%n",
          (uploadedNanos - startNanos) / 1e9,
          (System.nanoTime() - uploadedNanos) / 1e9,
          describeProcess("objects-0"),
          describeProcess("clients"));
    }
  }
}
