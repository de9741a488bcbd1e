package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.admin.process.ProcessInspector;
import io.crosscut.bench.hosts.ClockMapping;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.services.Services;
import io.crosscut.platform.Role;
import io.crosscut.platform.system.SystemClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/** Samples the CPU time, memory and disk use of this host's processes, by role. */
final class ResourceSampler {
  static final List<Role> ROLES_WITH_DATA =
      List.of(Role.AGENT, Role.COORDINATOR, Role.STANDBY, Role.STANDIN);

  /** The pseudo-role of the process that generates the load and checks it. */
  private static final String RUNNER = "runner";

  /** The first columns of /proc/stat. */
  private static final List<String> CPU_STATES =
      List.of("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal");

  /**
   * The samples of one host.
   *
   * @param bootId equal on hosts that share a machine
   * @param cpuShares the share of its CPU time in each of {@link #CPU_STATES}
   */
  record Samples(
      UUID bootId,
      int coreCount,
      Map<String, Double> cpuShares,
      NavigableMap<Long, Map<String, Long>> cpuNanosByTime,
      Map<String, Long> peakRssBytes,
      Map<String, List<Long>> rssBytesBySecond,
      Map<String, List<Long>> diskBytesBySecond) {
    /** Returns the mean cores by role between the first and the last sample in the interval. */
    Map<String, Double> computeCpuCores(long fromNanos, long toNanos) {
      NavigableMap<Long, Map<String, Long>> interval =
          cpuNanosByTime.subMap(fromNanos, true, Math.max(fromNanos, toNanos), true);
      NavigableMap<Long, Map<String, Long>> samples =
          interval.size() >= 2 ? interval : cpuNanosByTime;
      double elapsedNanos = Math.max(1, samples.lastKey() - samples.firstKey());
      Map<String, Double> cores = new TreeMap<>();
      samples
          .lastEntry()
          .getValue()
          .forEach(
              (role, cpuNanos) ->
                  cores.put(
                      role,
                      (cpuNanos - samples.firstEntry().getValue().getOrDefault(role, 0L))
                          / elapsedNanos));
      return cores;
    }

    double computeTotalCores(long fromNanos, long toNanos) {
      return computeCpuCores(fromNanos, toNanos).values().stream()
          .mapToDouble(Double::doubleValue)
          .sum();
    }
  }

  private final LocalCluster cluster;

  private final Map<ProcessHandle, Long> previousCpuNanos = new HashMap<>();
  private final Map<String, Long> totalCpuNanos = new TreeMap<>();
  private final Map<String, Long> peakRssBytes = new TreeMap<>();
  private final NavigableMap<Long, Map<String, Long>> cpuNanosByTime = new TreeMap<>();

  private final Map<String, List<Long>> rssBytesBySecond = new TreeMap<>();
  private final Map<String, List<Long>> diskBytesBySecond = new TreeMap<>();

  private final long[] initialCpuTicks = readCpuTicks();
  private final Map<String, Double> cpuShares = new TreeMap<>();

  ResourceSampler(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (Role role : List.of(Role.AGENT, Role.COORDINATOR, Role.STANDBY, Role.STANDIN, Role.LINK)) {
      totalCpuNanos.put(role.toString(), 0L);
      peakRssBytes.put(role.toString(), 0L);
    }
  }

  synchronized void takeSample() {
    sampleProcess(RUNNER, ProcessHandle.current());
    for (LocalNode node : cluster.listNodes()) {
      cluster
          .findProcess(node)
          .ifPresent(process -> sampleProcess(node.role().toString(), process));
    }

    for (Services.Server server : cluster.getServices().listServers()) {
      // The replicas of a service, named SERVICE-N, count as one role.
      String role = server.name().split("-", 2)[0];
      ProcessHandle.of(server.pid()).stream()
          .flatMap(process -> Stream.concat(Stream.of(process), process.children()))
          .forEach(process -> sampleProcess(role, process));
    }
    cpuNanosByTime.put(System.nanoTime(), Map.copyOf(totalCpuNanos));
  }

  /**
   * Samples the largest memory and data directory of each role, as the values up to {@code second}.
   */
  void sampleSizes(int second) throws IOException {
    for (Role role : ROLES_WITH_DATA) {
      long rssBytes = 0;
      long diskBytes = 0;
      for (LocalNode node : cluster.listOwnNodes(role)) {
        rssBytes =
            Math.max(
                rssBytes, cluster.findProcess(node).map(ProcessInspector::readRssBytes).orElse(0L));
        diskBytes =
            Math.max(diskBytes, Directories.measureBytes(requireNonNull(node.dataDirectory())));
      }
      extendSeries(rssBytesBySecond, role, second, rssBytes);
      extendSeries(diskBytesBySecond, role, second, diskBytes);
    }
  }

  /** Measures the states of the CPUs from the creation of this sampler until now. */
  synchronized void sampleCpuShares() throws IOException {
    long[] ticks = readCpuTicks();
    Arrays.setAll(ticks, column -> ticks[column] - initialCpuTicks[column]);
    double totalTicks = Math.max(1, Arrays.stream(ticks).sum());
    for (int column = 0; column < ticks.length; column++) {
      cpuShares.put(CPU_STATES.get(column), ticks[column] / totalTicks);
    }
  }

  synchronized Samples getSamples(ClockMapping clock) {
    NavigableMap<Long, Map<String, Long>> converted = new TreeMap<>();
    cpuNanosByTime.forEach(
        (nanos, cpuNanos) -> converted.put(clock.toObserverNanos(nanos), cpuNanos));
    return new Samples(
        new SystemClock().getBootId(),
        Runtime.getRuntime().availableProcessors(),
        cpuShares,
        converted,
        peakRssBytes,
        rssBytesBySecond,
        diskBytesBySecond);
  }

  /** Returns the ticks of all CPUs in each of {@link #CPU_STATES}. */
  private static long[] readCpuTicks() throws IOException {
    return Arrays.stream(Files.readAllLines(Path.of("/proc/stat")).getFirst().split(" +", -1))
        .skip(1)
        .limit(CPU_STATES.size())
        .mapToLong(Long::parseLong)
        .toArray();
  }

  private void sampleProcess(String role, ProcessHandle process) {
    process
        .info()
        .totalCpuDuration()
        .map(Duration::toNanos)
        .ifPresent(
            cpuNanos ->
                totalCpuNanos.merge(
                    role,
                    cpuNanos - requireNonNullElse(previousCpuNanos.put(process, cpuNanos), 0L),
                    Long::sum));
    peakRssBytes.merge(role, ProcessInspector.readPeakRssBytes(process), Math::max);
  }

  private synchronized void extendSeries(
      Map<String, List<Long>> seriesByRole, Role role, int second, long value) {
    List<Long> series = seriesByRole.computeIfAbsent(role.toString(), _ -> new ArrayList<>());
    while (series.size() <= second) {
      series.add(value);
    }
  }
}
