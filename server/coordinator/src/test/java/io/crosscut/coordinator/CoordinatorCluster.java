package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.ClockReading;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.session.RedirectingNetwork;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Three simulated coordinators with fake agents and standbys. It checks every announced record. */
final class CoordinatorCluster {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Simulation simulation;
  ClusterConfig config;
  final NavigableMap<Long, EpochRecord> records = new TreeMap<>();
  final Map<String, FakeAgent> agents = new TreeMap<>();
  final Map<String, FakeStandby> standbys = new TreeMap<>();

  /** The present content of a node's configuration file, if it is not {@link #config}. */
  final Map<String, ClusterConfig> editedConfigs = new TreeMap<>();

  boolean gapsAllowed;

  private final Map<String, SimulatedProcess> processes = new TreeMap<>();
  private final Map<String, Coordinator> coordinators = new TreeMap<>();

  CoordinatorCluster(long seed, int epochIntervalMs) {
    simulation = new Simulation(seed);
    config = SimulatedClusters.createConfig(2, 1, epochIntervalMs);
    simulation
        .getNetwork()
        .setLatency(
            SimulatedClusters.listPrimaryHosts(config),
            STANDBYS,
            Duration.ofMillis(40),
            Duration.ofMillis(5));
    config.agents().forEach(agent -> agents.put(agent.name(), new FakeAgent()));
    STANDBYS.forEach(name -> standbys.put(name, new FakeStandby()));
    startStoppedNodes();
  }

  void startStoppedNodes() {
    Stream.of(COORDINATORS, STANDBYS, agents.keySet())
        .flatMap(Collection::stream)
        .filter(name -> !processes.containsKey(name) || !getProcess(name).isRunning())
        .forEach(this::startNode);
  }

  void startNode(String name) {
    coordinators.remove(name);
    String hostName = agents.containsKey(name) ? config.getAgent(name).source() : name;
    processes.put(
        name,
        simulation
            .getHost(hostName)
            .startProcess(
                name,
                hostPlatform -> {
                  Platform platform =
                      RedirectingNetwork.decoratePlatform(
                          hostPlatform,
                          config,
                          name,
                          () -> editedConfigs.getOrDefault(name, config));
                  if (agents.containsKey(name)) {
                    platform.disk().createDirectories(config.getAgent(name).dataDirectory());
                    agents
                        .get(name)
                        .start(
                            platform,
                            config,
                            name,
                            record -> checkRecord(agents.get(name), record));
                  } else if (standbys.containsKey(name)) {
                    standbys.get(name).start(platform, config, name);
                  } else {
                    coordinators.put(name, Coordinator.start(platform, config, name));
                  }
                }));
  }

  SimulatedProcess getProcess(String name) {
    return processes.get(name);
  }

  long getLastEpoch() {
    return records.isEmpty() ? 0 : records.lastKey();
  }

  /** Returns the report of a running coordinator. */
  Optional<CoordinatorReport> findReport(String name) {
    return Optional.ofNullable(coordinators.get(name))
        .filter(_ -> getProcess(name).isRunning())
        .map(Coordinator::createReport);
  }

  Optional<String> findLeader() {
    return COORDINATORS.stream()
        .filter(
            name -> findReport(name).filter(report -> report.state().equals("leader")).isPresent())
        .max(Comparator.comparingLong(name -> findReport(name).orElseThrow().term()));
  }

  static List<String> listPeers(String coordinator) {
    return COORDINATORS.stream().filter(name -> !name.equals(coordinator)).toList();
  }

  void runUntilEpochsOpen(int epochCount) {
    long expectedEpoch = getLastEpoch() + epochCount;
    simulation.runUntil(
        "epoch " + expectedEpoch + " opens",
        () -> getLastEpoch() >= expectedEpoch,
        TIMEOUT.plus(config.getEpochInterval().multipliedBy(epochCount)));
  }

  /** Runs until all coordinators and agents have a new epoch, and returns the leader. */
  String runUntilConverged() {
    long expectedEpoch = getLastEpoch() + 2;
    simulation.runUntil(
        "all nodes have epoch " + expectedEpoch,
        () ->
            agents.values().stream().allMatch(agent -> agent.getHighestEpoch() >= expectedEpoch)
                && COORDINATORS.stream()
                    .allMatch(
                        name ->
                            findReport(name)
                                .filter(
                                    report ->
                                        report.openEpoch() >= expectedEpoch
                                            && !report.state().equals("recovering"))
                                .isPresent())
                && findLeader().isPresent(),
        TIMEOUT);
    return findLeader().orElseThrow();
  }

  private void checkRecord(FakeAgent agent, EpochRecord record) {
    EpochRecord earlier = records.putIfAbsent(record.epoch(), record);
    if (earlier != null && !earlier.equals(record)) {
      throw new AssertionError("one epoch has two contents: " + earlier + " and " + record);
    }
    if (!gapsAllowed && record.epoch() > agent.getHighestEpoch() + 1) {
      throw new AssertionError("epoch " + record.epoch() + " follows " + agent.getHighestEpoch());
    }
    for (ClockReading reading : record.standbyClocks()) {
      Clock clock = simulation.getHost(reading.node()).getClock();
      if (reading.bootId().equals(clock.getBootId())
          && reading.monotonicNanos() > clock.getMonotonicNanos()) {
        throw new AssertionError(reading + " is ahead of the standby's clock");
      }
    }
  }
}
