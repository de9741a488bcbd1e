package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.admin.WatermarkReader;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.coordinator.Coordinator;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.AgentNames;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import io.crosscut.protocol.message.EpochProtocol.EpochsOpened;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SharedLink;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import io.crosscut.systemtests.simulation.ExternalAgents.WriterFault;
import io.crosscut.systemtests.simulation.ExternalServer.ExternalWrite;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seed of production nodes that back up external servers under faults (rules 24 to 29). */
final class ExternalRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExternalRun.class);
  private static final int SOURCE_COUNT = 3;
  private static final int CLIENT_COUNT = 3;

  /** No further event starts after this time. */
  private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(20);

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
    FALSE_TOKEN,
    /** Any {@link WriterFault}. */
    WRITER_FAULT,
    /** Only a candidate has the last markers of a log that all coordinators then lose. */
    STALE_CANDIDATE,
    /** One server is unreachable for longer than the others keep their logs. */
    LONG_OUTAGE,
    /** Likewise for the seeding of one server. */
    LONG_SEEDING,
    /** The agents of a log server reach its former leader, whose log no longer grows. */
    DEPOSED_LEADER,
    /** A server's stream appears only after the proposal of each closure. */
    LATE_STREAM
  }

  static final List<WriterFault> WRITER_FAULTS = List.of(WriterFault.values());

  /** The events that can justify a reseed. */
  private static final Set<Event> LOSSY_EVENTS =
      Set.of(
          Event.EXPIRED_LOG,
          Event.LONG_SEEDING,
          Event.COORDINATOR_DISK_LOSS,
          Event.STALE_CANDIDATE);

  /** The totals of a run that has passed. */
  record Result(IntervalSet savedEpochs, long writeCount, long generationCount, long eventCount) {}

  /** The greatest loss windows before a fault and from its start until after its end. */
  record Takeover(Duration normalWindow, Duration faultWindow, Result result) {}

  private final Simulation simulation;
  private final RandomGenerator random;
  private final ClusterConfig config;
  private final List<String> primaryHosts;
  private final ExternalAgents agents;
  private final List<ExternalServer> servers = new ArrayList<>();
  private final List<ExternalClient> clients = new ArrayList<>();
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<Long, ExternalWrite> writesById = new HashMap<>();
  private final Map<Long, Long> announcedAtNanosByEpoch = new HashMap<>();
  private long savedEpoch;
  private long acknowledgedEpoch;
  private long maxWindowNanos;
  private BiPredicate<SimulatedProcess, Message> isDropped = (_, _) -> false;

  private Function<Message, List<Message>> deliveryFilter = List::of;

  private ExternalRun(long seed, List<Integer> agentCounts) {
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    config =
        ExternalAgents.addAgents(SimulatedClusters.createConfig(SOURCE_COUNT, 1, 100), agentCounts);
    primaryHosts =
        Stream.concat(COORDINATORS.stream(), config.agents().stream().map(AgentConfig::name))
            .toList();
    agents = new ExternalAgents(simulation, config);
  }

  /** Applies {@code fault} to the writer of a source that has further agents. */
  static Takeover measureTakeover(long seed, WriterFault fault) throws IOException {
    ExternalRun run = new ExternalRun(seed, List.of(3, 2, 2));
    run.startCluster();
    run.simulation.runFor(Duration.ofSeconds(1));
    run.maxWindowNanos = 0;
    run.simulation.runFor(Duration.ofSeconds(2));
    run.runForUpTo(100);
    Duration normalWindow = Duration.ofNanos(run.maxWindowNanos);
    ExternalServer server = run.servers.get((int) (seed % SOURCE_COUNT));
    run.agents.applyFault(
        fault,
        run.agents.findAgent(server, AgentState.SHIPPING).orElseThrow(),
        Duration.ofSeconds(3));
    Result result = run.finishScenario();
    return new Takeover(normalWindow, Duration.ofNanos(run.maxWindowNanos), result);
  }

  /** Starts a cluster with one agent for each source, and runs it until its cuts are fresh. */
  static ExternalRun startWithSingleAgents(long seed) {
    ExternalRun run = new ExternalRun(seed, List.of(1, 1, 1));
    run.startCluster();
    run.simulation.runFor(Duration.ofSeconds(1));
    run.maxWindowNanos = 0;
    return run;
  }

  Simulation getSimulation() {
    return simulation;
  }

  List<ExternalServer> getServers() {
    return servers;
  }

  Duration getMaxLossWindow() {
    return Duration.ofNanos(maxWindowNanos);
  }

  /** Makes {@code filter} choose what the network delivers in place of each message. */
  void setDeliveryFilter(Function<Message, List<Message>> filter) {
    deliveryFilter = filter;
  }

  /** Returns how often a source changes its writer while every standby has {@code syncLatency}. */
  static int countTakeoversWithSlowStandbys(long seed, Duration syncLatency) {
    ExternalRun run = new ExternalRun(seed, List.of(3, 2, 2));
    run.startCluster();
    run.simulation.runFor(Duration.ofSeconds(3));
    STANDBYS.forEach(name -> run.simulation.getHost(name).getDisk().setSyncLatency(syncLatency));
    return run.countTakeovers(Duration.ofSeconds(4));
  }

  /** Starts a cluster with candidates for each source, and runs it until its cuts are fresh. */
  static ExternalRun startWithCandidates(long seed) {
    ExternalRun run = new ExternalRun(seed, List.of(3, 2, 2));
    run.startCluster();
    run.simulation.runFor(Duration.ofSeconds(3));
    return run;
  }

  ExternalAgents getAgents() {
    return agents;
  }

  List<SimulatedProcess> listStandbyProcesses() {
    return nodes.stream()
        .filter(node -> STANDBYS.contains(node.name))
        .map(SimulatedNode::getProcess)
        .toList();
  }

  long getWriteCount() {
    return writesById.size();
  }

  long getSavedEpoch() {
    return savedEpoch;
  }

  SharedLink limitLinkBandwidth(long bytesPerSecond) {
    return simulation.getNetwork().limitBandwidth(primaryHosts, STANDBYS, bytesPerSecond);
  }

  /**
   * Runs {@code seed} with events from {@code events}, and throws an {@link AssertionError} on a
   * violation.
   */
  static Result runSeed(long seed, List<Event> events) {
    try {
      List<Integer> agentCounts = new ArrayList<>(List.of(1, 2, 3));
      Collections.rotate(agentCounts, (int) (seed % SOURCE_COUNT));
      return new ExternalRun(seed, agentCounts).runScenario(events);
    } catch (AssertionError | IOException | RuntimeException e) {
      throw new AssertionError("seed " + seed + " of external sources: " + e.getMessage(), e);
    }
  }

  int countTakeovers(Duration duration) {
    Duration step = Duration.ofMillis(20);
    Map<ExternalServer, SimulatedNode> writersByServer = new HashMap<>();
    int takeoverCount = 0;
    for (long index = 0; index < duration.dividedBy(step); index++) {
      for (ExternalServer server : servers) {
        SimulatedNode writer = agents.findAgent(server, AgentState.SHIPPING).orElse(null);
        SimulatedNode previous = writer == null ? null : writersByServer.put(server, writer);
        takeoverCount += previous != null && !previous.equals(writer) ? 1 : 0;
      }
      simulation.runFor(step);
    }
    requireTrue(
        writersByServer.size() == SOURCE_COUNT, "only %s had a writer", writersByServer.keySet());
    return takeoverCount;
  }

  private void startCluster() {
    startClients();
    simulation.runFor(Duration.ofMillis(300));
    startNodes();
    simulation.runUntil("a cut is saved", () -> savedEpoch > 0, CONVERGENCE_TIMEOUT);
    agents.recordOldDisks();
  }

  private Result runScenario(List<Event> events) throws IOException {
    startCluster();
    long endNanos = simulation.getNowNanos() + MAX_FAULT_DURATION.toNanos();
    for (int index = 0; index < 8 && simulation.getNowNanos() < endNanos; index++) {
      runForUpTo(600);
      if (!events.isEmpty()) {
        injectEvent(events.get(random.nextInt(events.size())));
      }
    }
    Result result = finishScenario();
    // Each source has the empty generation with which it joined, and that of its first snapshot.
    requireTrue(
        result.generationCount == 2 * SOURCE_COUNT || !Collections.disjoint(events, LOSSY_EVENTS),
        "rule 29: %d generations, although no data was lost",
        result.generationCount);
    return result;
  }

  Result finishScenario() throws IOException {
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
    IntervalSet savedEpochs = IntervalSet.EMPTY;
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
      savedEpochs = checker.getState().getWatermark().savedEpochs();
      generationCount =
          checker.getState().getTopology().sources().stream()
              .mapToLong(source -> source.generations().size())
              .sum();
    }
    return new Result(
        savedEpochs, writesById.size(), generationCount, simulation.getScheduledEventCount());
  }

  private void startClients() {
    for (SourceConfig source : config.sources()) {
      servers.add(new ExternalServer(source.name(), servers.size() + 1L, servers.isEmpty()));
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
        .setLatency(COORDINATORS, STANDBYS, Duration.ofMillis(40), Duration.ofMillis(2));
    simulation
        .getNetwork()
        .setMessageFilter(
            (sender, message) -> {
              recordMessage(message);
              return isDropped.test(sender, message) ? List.of() : deliveryFilter.apply(message);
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
    servers.forEach(agents::startAgents);
    nodes.addAll(agents.listNodes());
    simulation
        .getHost("reader")
        .startProcess(
            "reader", platform -> pollWatermark(platform, new WatermarkReader(platform, config)));
  }

  /** An acknowledgement shows a saved cut at most 25 ms late. */
  private void recordMessage(Message message) {
    if (message instanceof EpochsOpened opened) {
      opened
          .records()
          .forEach(
              record ->
                  announcedAtNanosByEpoch.putIfAbsent(record.epoch(), simulation.getNowNanos()));
    } else if (message instanceof Acknowledgement ack && ack.savedEpoch() > acknowledgedEpoch) {
      long endedAtNanos = announcedAtNanosByEpoch.getOrDefault(acknowledgedEpoch + 1, 0L);
      maxWindowNanos = Math.max(maxWindowNanos, simulation.getNowNanos() - endedAtNanos);
      acknowledgedEpoch = ack.savedEpoch();
    }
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
    LOGGER.info("{} ms: {} of {} or {}", simulation.getNowNanos() / 1_000_000, event, node, server);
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
      case COORDINATOR_DISK_LOSS -> wipeCoordinators();
      case WRITER_FAULT ->
          agents
              .findAgent(server, AgentState.SHIPPING)
              .ifPresent(
                  writer ->
                      agents.applyFault(
                          WRITER_FAULTS.get(random.nextInt(WRITER_FAULTS.size())),
                          writer,
                          Duration.ofMillis(random.nextInt(3000))));
      case STALE_CANDIDATE ->
          agents.findAgent(server, AgentState.CANDIDATE).ifPresent(this::electStaleCandidate);
      case LONG_OUTAGE -> {
        server.failsCall = () -> true;
        runLongAbsence(server);
        server.failsCall = () -> false;
      }
      case LONG_SEEDING -> {
        server.delaysSnapshot = true;
        // Only the expiry of a write that no agent has read causes a seeding.
        server.failsCall = () -> true;
        for (int logLength = server.log.size(); server.log.size() == logLength; ) {
          simulation.runFor(Duration.ofMillis(10));
        }
        server.failsCall = () -> false;
        server.firstRetainedIndex = server.log.size();
        runLongAbsence(server);
        server.delaysSnapshot = false;
      }
      case DEPOSED_LEADER -> {
        ExternalServer deposed = server.hasItems ? servers.getLast() : server;
        applyFault(
            () -> deposed.deposedLogLength = deposed.log.size(),
            () -> deposed.deposedLogLength = null);
      }
      case LATE_STREAM ->
          applyFault(() -> server.listsStreamLate = true, () -> server.listsStreamLate = false);
      case UNTRACKED_WRITE -> clients.getFirst().writeWithoutToken(server);
      case FALSE_TOKEN ->
          clients
              .getFirst()
              .writeWithFalseToken(server, servers.get(random.nextInt(servers.size())));
    }
  }

  private void wipeCoordinators() {
    List<SimulatedNode> coordinators = nodes.subList(0, COORDINATORS.size());
    applyFault(
        () -> coordinators.forEach(coordinator -> coordinator.host.wipeDisk()),
        () -> coordinators.forEach(SimulatedNode::startIfStopped));
  }

  /**
   * The other sources ship the new markers of those epochs, but the source of {@code candidate}
   * does not.
   */
  private void electStaleCandidate(SimulatedNode candidate) {
    SimulatedNetwork network = simulation.getNetwork();
    List<String> host = List.of(candidate.name);
    List<SimulatedNode> others =
        agents.listNodes().stream().filter(node -> !node.equals(candidate)).toList();
    List<SimulatedNode> rivals =
        others.stream()
            .filter(
                node ->
                    AgentNames.getBaseName(node.name)
                        .equals(AgentNames.getBaseName(candidate.name)))
            .toList();
    isDropped =
        (_, message) -> {
          if (message instanceof MarkersClosed) {
            others.forEach(node -> node.host.losePower());
            network.partition(host, STANDBYS);
          }
          return false;
        };
    simulation.tryRunUntil(() -> !others.getFirst().host.isPoweredOn(), Duration.ofSeconds(1));
    simulation.runFor(Duration.ofMillis(20));
    isDropped =
        (sender, message) ->
            rivals.stream().anyMatch(rival -> rival.host.equals(sender.getHost()))
                && (message instanceof Frame || message instanceof DirectFrame);
    wipeCoordinators();
    network.partition(host, COORDINATORS);
    others.forEach(SimulatedNode::startIfStopped);
    simulation.runFor(Duration.ofSeconds(3));
    rivals.forEach(rival -> rival.host.losePower());
    // The candidate can be elected before it receives a marker.
    isDropped =
        (sender, message) ->
            sender.equals(candidate.getProcess()) && message instanceof JoinClosure;
    network.healAll();
    runForUpTo(3000);
    isDropped = (_, _) -> false;
    network.resetConnections(host, COORDINATORS);
    runForUpTo(1000);
    rivals.forEach(SimulatedNode::startIfStopped);
  }

  /** At the end, each other server discards all but the last 3 to 4 s of its log. */
  private void runLongAbsence(ExternalServer absent) {
    simulation.runFor(Duration.ofSeconds(31));
    Map<ExternalServer, Integer> logLengths = new LinkedHashMap<>();
    servers.forEach(server -> logLengths.put(server, server.log.size()));
    logLengths.remove(absent);

    simulation.runFor(Duration.ofSeconds(3));
    runForUpTo(1000);
    logLengths.forEach(
        (server, length) ->
            server.firstRetainedIndex = Math.max(server.firstRetainedIndex, length));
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
