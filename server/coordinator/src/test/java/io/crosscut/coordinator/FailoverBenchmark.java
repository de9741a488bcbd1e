package io.crosscut.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Address;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.codec.Json;
import io.crosscut.platform.system.SystemClock;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.config.NodeConfig.CoordinatorConfig;
import io.crosscut.protocol.config.NodeConfig.StandbyConfig;
import io.crosscut.protocol.config.TlsConfig;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.tls.CertificateAuthority;
import io.crosscut.protocol.tls.Credentials;
import io.crosscut.protocol.transport.SystemEventLoop;
import io.crosscut.simulation.ConfigTrees;
import io.crosscut.simulation.SimulatedClusters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/**
 * Measures commit latency and failover time with three coordinator processes on loopback. It is not
 * part of the suite; journal/raft-library.md has the command.
 */
class FailoverBenchmark {
  private static final int INTERVAL_MS = 10;
  private static final int SAMPLE_COUNT = Integer.getInteger("crosscut.samples", 5_000);
  private static final int FAILOVER_COUNT = Integer.getInteger("crosscut.failovers", 20);

  private record Arrival(EpochRecord record, long atMicros) {}

  private final Clock clock = new SystemClock();
  private final FakeStandby standby = new FakeStandby();
  private final Map<String, Process> processes = new HashMap<>();
  private final ConcurrentSkipListMap<Long, Arrival> arrivals = new ConcurrentSkipListMap<>();
  private final AtomicInteger conflictCount = new AtomicInteger();
  @TempDir Path directory;

  /**
   * Runs the coordinator {@code arguments[1]} of the JSON configuration file {@code arguments[0]}.
   */
  public static void main(String[] arguments) throws Exception {
    ClusterConfig config =
        ConfigTrees.fromTree(
            Json.MAPPER.readValue(Files.readAllBytes(Path.of(arguments[0])), ObjectNode.class));
    SystemEventLoop loop = new SystemEventLoop();
    Platform platform =
        loop.createPlatform(
            new SystemClock(), new SystemDisk(), Credentials.loadNode(config, arguments[1]));
    loop.execute(
        () -> {
          try {
            Coordinator.start(platform, config, arguments[1]);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    loop.awaitFailure().printStackTrace();
    System.exit(1);
  }

  @AfterEach
  void stopProcesses() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  @Timeout(900)
  void measureCommitsAndFailovers() throws Exception {
    ClusterConfig config = createConfig().withTls(new TlsConfig(directory.resolve("tls"), null));
    CertificateAuthority.issueMissing(config);
    Files.createDirectories(config.getAgent("agent").dataDirectory());
    Files.write(
        directory.resolve("config"), Json.MAPPER.writeValueAsBytes(ConfigTrees.toTree(config)));
    try (SystemEventLoop loop = new SystemEventLoop()) {
      Function<String, Platform> platforms =
          name -> loop.createPlatform(clock, new SystemDisk(), Credentials.loadNode(config, name));
      loop.execute(
          () -> {
            config
                .standbys()
                .forEach(node -> standby.start(platforms.apply(node.name()), config, node.name()));
            new FakeAgent().start(platforms.apply("agent"), config, "agent", this::recordArrival);
          });
      for (CoordinatorConfig node : config.coordinators()) {
        startCoordinator(node.name());
      }
      waitUntil(() -> arrivals.size() > 500 + SAMPLE_COUNT);
      printPercentiles(
          "proposal to agent",
          arrivals.tailMap(500L).values().stream()
              .mapToLong(arrival -> arrival.atMicros - arrival.record.openedAtMicros()));
      printPercentiles("gap between epochs", listGapsMicros(500, 500 + SAMPLE_COUNT));
      System.out.println("term after the steady run: " + standby.reports.get(findLeader()).term());
      for (String signal : List.of("KILL", "STOP")) {
        LongStream.Builder gapsMicros = LongStream.builder();
        for (int index = 0; index < FAILOVER_COUNT; index++) {
          gapsMicros.add(measureFailover(signal));
        }
        printPercentiles("longest gap between epochs after SIG" + signal, gapsMicros.build());
      }
    }
    assertThat(conflictCount).hasValue(0);
    assertThat(arrivals).hasSize(arrivals.lastKey().intValue());
  }

  private long measureFailover(String signal) throws Exception {
    String leader = findLeader();
    long firstEpoch = arrivals.lastKey();
    sendSignal(leader, signal);
    long signalledEpoch = arrivals.lastKey();
    waitUntil(() -> arrivals.lastKey() > signalledEpoch + 30);
    long gapMicros = listGapsMicros(firstEpoch, signalledEpoch + 30).max().orElseThrow();
    if (signal.equals("KILL")) {
      startCoordinator(leader);
    } else {
      sendSignal(leader, "CONT");
    }
    long rejoinEpoch = arrivals.lastKey() + 100;
    waitUntil(
        () ->
            standby.reports.values().stream().allMatch(report -> report.openEpoch() > rejoinEpoch));
    return gapMicros;
  }

  private LongStream listGapsMicros(long firstEpoch, long lastEpoch) {
    return LongStream.range(firstEpoch, lastEpoch)
        .map(epoch -> arrivals.get(epoch + 1).atMicros - arrivals.get(epoch).atMicros);
  }

  private void recordArrival(EpochRecord record) {
    Arrival earlier =
        arrivals.putIfAbsent(record.epoch(), new Arrival(record, clock.getWallMicros()));
    if (earlier != null && !earlier.record.equals(record)) {
      conflictCount.incrementAndGet();
    }
  }

  private String findLeader() {
    return standby.reports.entrySet().stream()
        .filter(entry -> entry.getValue().state().equals("leader"))
        .max(Comparator.comparingLong(entry -> entry.getValue().term()))
        .orElseThrow()
        .getKey();
  }

  private void startCoordinator(String name) throws IOException {
    processes.put(
        name,
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                FailoverBenchmark.class.getName(),
                directory.resolve("config").toString(),
                name)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start());
  }

  private void sendSignal(String name, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(name).pid())
                .start()
                .waitFor())
        .isZero();
  }

  private ClusterConfig createConfig() {
    return new ClusterConfig(
        UUID.randomUUID(),
        null,
        INTERVAL_MS,
        null,
        null,
        null,
        SimulatedClusters.COORDINATORS.stream()
            .map(name -> new CoordinatorConfig(name, findFreeAddress(), directory.resolve(name)))
            .toList(),
        SimulatedClusters.STANDBYS.stream()
            .map(
                name ->
                    new StandbyConfig(name, findFreeAddress(), null, directory.resolve(name), null))
            .toList(),
        List.of(),
        List.of(new AgentConfig("agent", "source", directory.resolve("agent"))),
        null,
        /* tls= */ null);
  }

  private static Address findFreeAddress() {
    try (ServerSocket socket = new ServerSocket(0)) {
      return new Address("127.0.0.1", socket.getLocalPort());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  private static void printPercentiles(String label, LongStream samplesMicros) {
    double[] sortedMs = samplesMicros.sorted().mapToDouble(micros -> micros / 1000.0).toArray();
    int count = sortedMs.length;
    System.out.printf(
        Locale.ROOT,
        "%s: n %d, min %.1f, p50 %.1f, p99 %.1f, max %.1f ms%n",
        label,
        count,
        sortedMs[0],
        sortedMs[count / 2],
        sortedMs[count * 99 / 100],
        sortedMs[count - 1]);
  }
}
