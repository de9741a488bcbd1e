package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.agent.Agent;
import io.crosscut.agent.election.HostIdentity;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import io.crosscut.systemtests.simulation.ExternalServer.ExternalWrite;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** One seed of production nodes that back up external servers under faults (rules 24 to 29). */
final class ExternalRun {
  private static final int SOURCE_COUNT = 3;
  private static final int CLIENT_COUNT = 3;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);

  /** What can happen during a run. Each ends by itself. */
  enum Event {
    KILL,
    PAUSE,
    POWER_LOSS,
    PARTITION,
    LINK_OUTAGE,
    UNREACHABLE_SERVER,
    FAILED_CALLS,
    EXPIRED_LOG,
    COORDINATOR_DISK_LOSS,
    UNTRACKED_WRITE,
    FALSE_TOKEN
  }

  /** The totals of a run that has passed. */
  record Result(long savedEpoch, long writeCount, long generationCount, long eventCount) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final ClusterConfig config = SimulatedClusters.createConfig(SOURCE_COUNT, 1, 100);
  private final List<String> primaryHosts = SimulatedClusters.listPrimaryHosts(config);
  private final List<ExternalServer> servers = new ArrayList<>();
  private final List<ExternalClient> clients = new ArrayList<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<Long, ExternalWrite> writesById = new HashMap<>();
  private final Map<Long, Long> announcedAtNanosByEpoch = new HashMap<>();
  private long savedEpoch;

  private ExternalRun(long seed) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
  }

  /**
   * Runs {@code seed} with events from {@code events}, and throws an {@link AssertionError} on a
   * violation.
   */
  static Result runSeed(long seed, List<Event> events) {
    try {
      return new ExternalRun(seed).runScenario(events);
    } catch (AssertionError | IOException | RuntimeException e) {
      throw new AssertionError("seed " + seed + " of external sources: " + e.getMessage(), e);
    }
  }

  private Result runScenario(List<Event> events) throws IOException {
    startClients();
    simulation.runFor(Duration.ofMillis(300));
    startNodes();
    simulation.runUntil("a cut is saved", () -> savedEpoch > 0, CONVERGENCE_TIMEOUT);
    for (int index = 0; index < 8; index++) {
      runForUpTo(600);
      if (!events.isEmpty()) {
        injectEvent(events.get(random.nextInt(events.size())));
      }
    }
    runForUpTo(1000);
    clients.forEach(ExternalClient::stop);
    // Every item reaches its log, and each later cut must have all writes.
    simulation.runFor(Duration.ofSeconds(2));
    long quietEpoch = announcedAtNanosByEpoch.keySet().stream().reduce(0L, Math::max);
    simulation.runUntil("cuts resume", () -> savedEpoch > quietEpoch, CONVERGENCE_TIMEOUT);
    long lastEpoch = savedEpoch;
    simulation.runFor(Duration.ofSeconds(5));
    return checkStandbys(lastEpoch);
  }

  private Result checkStandbys(long lastEpoch) throws IOException {
    long generationCount = 0;
    for (String name : STANDBYS) {
      SimulatedHost copy = simulation.getHost("restore");
      copy.rollBackDisk(simulation.getHost(name).getDisk().takeSnapshot());
      ExternalCutChecker checker =
          new ExternalCutChecker(
              copy.getDisk().openDirectly(),
              config.getStandby(name),
              writesById,
              announcedAtNanosByEpoch);
      BitSet ids = checker.checkCuts(lastEpoch);
      requireTrue(
          ids.cardinality() == writesById.size(),
          "P4: cut %d on %s has %d of %d writes",
          lastEpoch,
          name,
          ids.cardinality(),
          writesById.size());
      generationCount =
          checker.getState().getTopology().sources().stream()
              .mapToLong(source -> source.generations().size())
              .sum();
    }
    return new Result(
        lastEpoch, writesById.size(), generationCount, simulation.getScheduledEventCount());
  }

  private void startClients() {
    for (AgentConfig agent : config.agents()) {
      servers.add(new ExternalServer(agent.source(), servers.size() + 1L, servers.isEmpty()));
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      ExternalClient client = new ExternalClient(simulation, servers, writesById);
      client.startThread();
      client.startThread();
      clients.add(client);
    }
  }

  private void startNodes() {
    simulation
        .getNetwork()
        .setLatency(primaryHosts, STANDBYS, Duration.ofMillis(40), Duration.ofMillis(2));
    for (ExternalServer server : servers) {
      // Unequal delays make the agents read their ends at different times.
      simulation
          .getNetwork()
          .setLatency(
              List.of(server.name),
              COORDINATORS,
              Duration.ofMillis(random.nextInt(8)),
              Duration.ofMillis(2));
    }
    simulation
        .getNetwork()
        .setMessageFilter(
            (_, message) -> {
              if (message instanceof EpochsOpened opened) {
                opened
                    .records()
                    .forEach(
                        record ->
                            announcedAtNanosByEpoch.putIfAbsent(
                                record.epoch(), simulation.getNowNanos()));
              }
              return List.of(message);
            });
    for (String name : COORDINATORS) {
      addNode(name, name, platform -> Coordinator.start(platform, config, name));
    }
    for (String name : STANDBYS) {
      addNode(
          name,
          name,
          platform -> Standby.start(platform, config, name, SimulatedSystem.RESERVE_OPTIONS));
    }
    for (int index = 0; index < SOURCE_COUNT; index++) {
      String name = config.agents().get(index).name();
      ExternalServer server = servers.get(index);
      HostIdentity host = new HostIdentity(server.name, List.of());
      addNode(
          name,
          server.name,
          platform -> Agent.start(platform, config, name, host, new ExternalSource(server)));
    }
    simulation
        .getHost("reader")
        .startProcess(
            "reader", platform -> pollWatermark(platform, new WatermarkReader(platform, config)));
  }

  private void addNode(String name, String host, SimulatedHost.EntryPoint entryPoint) {
    nodes.add(new SimulatedNode(name, simulation.getHost(host), entryPoint));
  }

  private void pollWatermark(Platform platform, WatermarkReader reader) {
    var _ =
        reader
            .readWatermark(0, Duration.ZERO)
            .whenComplete(
                (reading, _) -> {
                  if (reading != null) {
                    savedEpoch = Math.max(savedEpoch, reading.watermark().epoch());
                  }
                  platform
                      .loop()
                      .schedule(
                          Duration.ofMillis(100).toNanos(), () -> pollWatermark(platform, reader));
                });
  }

  private void injectEvent(Event event) {
    SimulatedNode node = nodes.get(random.nextInt(nodes.size()));
    ExternalServer server = servers.get(random.nextInt(servers.size()));
    switch (event) {
      case KILL -> applyFault(node.getProcess()::kill, node::startIfStopped);
      case PAUSE -> applyFault(node.getProcess()::pause, node.getProcess()::resume);
      case POWER_LOSS -> applyFault(node.host::losePower, node::startIfStopped);
      case PARTITION -> {
        List<String> isolated = List.of(primaryHosts.get(random.nextInt(primaryHosts.size())));
        List<String> others =
            primaryHosts.stream().filter(host -> !isolated.contains(host)).toList();
        applyFault(
            () -> simulation.getNetwork().partition(isolated, others),
            simulation.getNetwork()::healAll);
      }
      case LINK_OUTAGE ->
          applyFault(
              () -> simulation.getNetwork().partition(primaryHosts, STANDBYS),
              simulation.getNetwork()::healAll);
      case UNREACHABLE_SERVER ->
          applyFault(() -> server.failsCall = () -> true, () -> server.failsCall = () -> false);
      case FAILED_CALLS ->
          applyFault(
              () -> server.failsCall = () -> random.nextInt(10) == 0,
              () -> server.failsCall = () -> false);
      case EXPIRED_LOG -> server.firstRetainedIndex = server.log.size();
      case COORDINATOR_DISK_LOSS -> {
        List<SimulatedNode> coordinators = nodes.subList(0, COORDINATORS.size());
        applyFault(
            () -> coordinators.forEach(coordinator -> coordinator.host.wipeDisk()),
            () -> coordinators.forEach(SimulatedNode::startIfStopped));
      }
      case UNTRACKED_WRITE -> clients.getFirst().writeWithoutToken(server);
      case FALSE_TOKEN ->
          clients
              .getFirst()
              .writeWithFalseToken(server, servers.get(random.nextInt(servers.size())));
    }
  }

  private void applyFault(Runnable start, Runnable end) {
    start.run();
    runForUpTo(1500);
    end.run();
  }

  private void runForUpTo(int maxMs) {
    simulation.runFor(Duration.ofNanos(random.nextLong(Duration.ofMillis(maxMs).toNanos())));
  }
}
