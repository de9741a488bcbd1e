package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;

import io.crosscut.agent.Agent;
import io.crosscut.catalog.WatermarkReader;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.core.config.ClusterConfig;
import io.crosscut.core.config.NodeConfig.StandinConfig;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import io.crosscut.standins.StandinSource;
import io.crosscut.standins.log.ControlBlockDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The production nodes of both regions, with model services, clients and readers, under a {@link
 * PromiseChecker}.
 */
final class SimulatedSystem {
  static final int STREAMS_PER_SOURCE = 2;
  static final List<String> READERS = List.of("reader-0", "reader-1");
  static final boolean VERBOSE = Boolean.getBoolean("simulation.verbose");

  private static final Duration LINK_LATENCY = Duration.ofMillis(40);
  private static final Duration JITTER = Duration.ofMillis(1);

  static {
    if (!VERBOSE) {
      Stream.of(
              "io.microraft",
              "io.crosscut.agent",
              "io.crosscut.consensus",
              "io.crosscut.coordinator",
              "io.crosscut.standby",
              "io.crosscut.standins.log")
          .forEach(name -> System.setProperty("org.slf4j.simpleLogger.log." + name, "off"));
    }
  }

  final Simulation simulation;
  final ClusterConfig config;
  final List<SourceHistory> histories;
  final PromiseChecker checker;
  final List<String> primaryHosts;
  final List<SimulatedNode> nodes = new ArrayList<>();
  final Map<String, Coordinator> coordinators = new HashMap<>();
  private final Map<Integer, ModelService> services = new HashMap<>();
  private WatermarkReader.Reading latestReading;

  SimulatedSystem(Simulation simulation, SystemParameters parameters) {
    this.simulation = simulation;
    config =
        SimulatedClusters.createConfig(
            parameters.sourceCount(), STREAMS_PER_SOURCE, parameters.epochIntervalMs());
    histories =
        config.standins().stream()
            .map(StandinConfig::toSourceTopology)
            .map(SourceHistory::new)
            .toList();
    checker = new PromiseChecker(simulation, config, histories);
    primaryHosts = SimulatedClusters.listPrimaryHosts(config);
    simulation.getNetwork().setLatency(primaryHosts, STANDBYS, LINK_LATENCY, JITTER);
    simulation.getNetwork().limitBandwidth(primaryHosts, STANDBYS, parameters.linkBytesPerSecond());
    for (String name : COORDINATORS) {
      addNode(
          name,
          name,
          platform -> coordinators.put(name, Coordinator.start(platform, config, name)));
    }
    for (String name : STANDBYS) {
      addNode(name, name, platform -> Standby.start(platform, config, name));
    }
    for (int index = 0; index < parameters.sourceCount(); index++) {
      addSource(index, parameters);
    }
    for (String name : READERS) {
      simulation
          .getHost(name)
          .startProcess(
              name,
              platform ->
                  new WatermarkPoller(platform, config, checker, reading -> latestReading = reading)
                      .readWatermark());
    }
    for (int index = 0; index < parameters.clientCount(); index++) {
      new ModelClient(simulation, config, parameters, services::get).start();
    }
  }

  SimulatedNode getNode(String name) {
    return nodes.stream().filter(node -> node.name.equals(name)).findFirst().orElseThrow();
  }

  WatermarkReader.Reading getLatestReading() {
    return latestReading;
  }

  /** Runs until all three standbys hold cut {@code epoch} and a reader has returned it. */
  void runUntilReplicated(long epoch, Duration timeout) {
    runUntil(
        "cut " + epoch + " is announced and on all three standbys",
        () -> checker.getAnnouncedEpoch() >= epoch && checker.getFullyReplicatedEpoch() >= epoch,
        timeout);
  }

  /** Evaluates {@code condition} every 10 ms, which costs less than after every event. */
  void runUntil(String description, BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
    while (!condition.getAsBoolean() && simulation.getNowNanos() < deadlineNanos) {
      simulation.runFor(Duration.ofMillis(10));
    }
    if (!condition.getAsBoolean()) {
      throw new AssertionError(
          "convergence: timeout of "
              + timeout
              + " elapsed before: "
              + description
              + "; latest reading: "
              + latestReading);
    }
  }

  private void addSource(int index, SystemParameters parameters) {
    SourceHistory history = histories.get(index);
    String source = history.topology.name();
    String agent = config.findAgentOf(source).orElseThrow().name();
    simulation
        .getNetwork()
        .setLatency(
            List.of(source),
            COORDINATORS,
            Duration.ofMillis(simulation.getRandom().nextInt(parameters.maxAnnouncementDelayMs())),
            JITTER);
    ControlBlockDirectory controlBlocks =
        new SimulatedControlBlocks(simulation, simulation.getHost(source).getClock());
    addNode(
        source,
        source,
        platform ->
            services.put(
                index, new ModelService(simulation, platform, config, history, controlBlocks)));
    SimulatedHost.EntryPoint agentEntryPoint =
        platform ->
            Agent.start(
                platform,
                config,
                agent,
                new StandinSource(
                    config, source, platform.clock(), platform.disk(), controlBlocks));
    addNode(agent, source, agentEntryPoint);
    if (parameters.hasSpare()) {
      addNode(agent + "-spare", source, agentEntryPoint);
    }
  }

  private void addNode(String name, String host, SimulatedHost.EntryPoint entryPoint) {
    nodes.add(new SimulatedNode(name, simulation.getHost(host), entryPoint));
  }
}
