package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.decision.DecisionChannel;
import io.crosscut.admin.decision.DecisionSession;
import io.crosscut.connector.config.SourceConfig;
import io.crosscut.platform.Futures;
import io.crosscut.platform.Message;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.HostConfig;
import io.crosscut.protocol.config.HostLayout;
import io.crosscut.protocol.message.DecisionProtocol.CatalogView;
import io.crosscut.protocol.message.DecisionProtocol.CommitPromotion;
import io.crosscut.protocol.message.DecisionProtocol.DecisionRequest;
import io.crosscut.protocol.message.DecisionProtocol.FinalizePlacement;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.DecisionProtocol.ReplacePlacement;
import io.crosscut.protocol.message.HostPlacement;
import io.crosscut.protocol.message.HostPlacement.HostAssignment;
import io.crosscut.protocol.message.HostProtocol.HostPhase;
import io.crosscut.protocol.message.HostProtocol.HostReport;
import io.crosscut.protocol.message.HostProtocol.TransactionDecisions;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.restore.fleet.FleetSession;
import io.crosscut.restore.fleet.HostController;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import io.crosscut.standby.Standby;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One seed of a failover and a failback under rule 30: the real catalog, {@link HostController}s
 * and two concurrent {@link FleetSession}s, with a {@link ModelHostMachine} for storage and
 * services. {@link SeededRun} covers the fence, so this run commits each promotion without one.
 */
final class FleetRun {
  /** The faults. */
  enum Event {
    KILL_COMMAND,
    KILL_HOST,
    POWER_LOSS,
    PAUSE,
    PARTITION,
    LOST_HOST,
    WIPED_HOST,
    KILL_STANDBY,
    /** The commands disagree about a host, and each change of the placement can arrive late. */
    CONFLICTING_COMMANDS
  }

  /**
   * The totals of one seed.
   *
   * @param replacementCount the placements that a higher number has replaced
   * @param abandonedCount the timelines that were promoted again after the loss of a final host
   */
  record Result(int replacementCount, int abandonedCount) {}

  private static final List<String> COMMAND_HOSTS = List.of("operator-0", "operator-1");
  private static final List<String> REGIONS =
      List.of(HostConfig.DEFAULT_REGION, HostConfig.PRIMARY_REGION);
  private static final Duration HOST_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration MAX_START_TIME = Duration.ofSeconds(12);
  private static final int MAX_COMMIT_DELAY_MS = 2500;
  private static final int FAULT_COUNT = 25;
  private static final int MAX_FAULT_INTERVAL_MS = 600;
  private static final int MAX_FAULT_DURATION_MS = 4000;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Event> events;
  private final ClusterConfig config;
  private final List<String> sourceNames;
  private final FleetChecker checker;
  private final Map<String, SimulatedNode> nodesByName = new HashMap<>();
  private final Map<String, ModelHostMachine.State> statesByHost = new HashMap<>();
  private final Map<String, SimulatedProcess> commandsByHost = new HashMap<>();
  private final Set<String> lostHosts = new HashSet<>();

  /** The hosts that were lost or wiped during the present promotion. */
  private final Set<String> damagedHosts = new HashSet<>();

  private final Set<SimulatedProcess> delayedSenders = new HashSet<>();

  /** Each host's disk when it last reported that it was ready for a final placement. */
  private final Map<String, SimulatedDisk.Snapshot> readyDisksByHost = new HashMap<>();

  /** A host of the first promotion that misses the second. */
  private SimulatedNode absentHost;

  private String disputedHost;
  private int disputedTimeline;
  private int timeline = 1;
  private String region = HostConfig.PRIMARY_REGION;
  private HostPlacement servedPlacement;
  private String lastFailure = "";
  private int replacementCount;
  private int abandonedCount;

  private FleetRun(long seed, List<Event> events) throws IOException {
    this.events = events;
    simulation = new Simulation(seed);
    random = simulation.getRandom();
    simulation.getNetwork().setMessageFilter(this::observeMessage);
    ClusterConfig base = SimulatedClusters.createConfig(5, 1, 100);
    AtomicInteger nextPort = new AtomicInteger(8000);
    List<HostConfig> hosts = new ArrayList<>();
    for (String name : REGIONS) {
      hosts.addAll(
          HostLayout.createHosts(
              base,
              name,
              IntStream.range(0, 4)
                  .mapToObj(index -> SimulatedClusters.getAddress(name + "-host-" + index))
                  .toList(),
              Path.of("/data"),
              nextPort::getAndIncrement));
    }
    config = base.withHosts(hosts);
    sourceNames = config.sources().stream().map(SourceConfig::name).toList();
    checker = new FleetChecker(sourceNames);
  }

  static Result runSeed(long seed, List<Event> events) throws IOException {
    FleetRun run = new FleetRun(seed, events);
    try {
      run.startNodes();
      run.promoteRegion(HostConfig.DEFAULT_REGION);
      run.absentHost = run.selectServingHost();
      run.restartWithoutStandbys(run.absentHost);
      run.powerOff(run.absentHost);
      run.promoteRegion(HostConfig.PRIMARY_REGION);
      run.returnAfterEndOfTimeline(run.absentHost);
      run.returnWithOldDisk(run.selectServingHost());
    } catch (AssertionError e) {
      throw String.valueOf(e.getMessage()).startsWith("seed ")
          ? e
          : new AssertionError("seed " + seed + ": " + e.getMessage(), e);
    }
    return new Result(run.replacementCount, run.abandonedCount);
  }

  private void startNodes() {
    for (String name : SimulatedClusters.STANDBYS) {
      nodesByName.put(
          name,
          new SimulatedNode(
              name,
              simulation.getHost(name),
              platform -> Standby.start(platform, config, name, SimulatedSystem.RESERVE_OPTIONS)));
    }
    for (HostConfig host : config.hosts()) {
      statesByHost.put(host.name(), new ModelHostMachine.State());
      nodesByName.put(
          host.name(),
          new SimulatedNode(
              host.name(), simulation.getHost(host.name()), platform -> startHost(platform, host)));
    }
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void startHost(Platform platform, HostConfig host) throws IOException {
    platform.disk().createDirectories(host.dataDirectory());
    var _ =
        new HostController(
            platform,
            config,
            host.name(),
            new ModelHostMachine(platform, host.name(), statesByHost.get(host.name()), checker));
  }

  private void promoteRegion(String targetRegion) {
    region = targetRegion;
    startTimeline();
    for (int count = 0; count < FAULT_COUNT; count++) {
      COMMAND_HOSTS.forEach(this::startCommandIfStopped);
      simulation.runFor(Duration.ofMillis(random.nextInt(MAX_FAULT_INTERVAL_MS)));
      injectFault(events.get(random.nextInt(events.size())));
    }
    disputedHost = null;
    simulation.runFor(Duration.ofMillis(MAX_FAULT_DURATION_MS));
    finishPromotion();
    if (servedPlacement == null) {
      requireTrue(
          damagedHosts.stream().anyMatch(name -> lastFailure.contains("'" + name + "'")),
          "the promotion has failed without the loss of a host: %s",
          lastFailure);
      abandonedCount++;
      startTimeline();
      finishPromotion();
      requireTrue(servedPlacement != null, "the next promotion has failed: %s", lastFailure);
    }
    replacementCount += servedPlacement.number() - 1;
    // Returning hosts must serve nothing, and those of the former region must stop.
    lostHosts.clear();
    nodesByName.values().stream()
        .filter(node -> !node.equals(absentHost))
        .forEach(SimulatedNode::startIfStopped);
    simulation.runFor(Duration.ofSeconds(8));
    statesByHost.forEach(
        (name, state) ->
            requireTrue(
                state.servedTimeline == (servedPlacement.findHost(name).isPresent() ? timeline : 0),
                "rule 30: %s serves timeline %d after the promotion to %d",
                name,
                state.servedTimeline,
                timeline));
  }

  private SimulatedNode selectServingHost() {
    return nodesByName.get(
        selectRandomly(servedPlacement.hosts().stream().map(HostAssignment::name).toList()));
  }

  /** Restarts {@code host} while it cannot reach {@code peers}, and returns its served timeline. */
  private int restartInPartition(SimulatedNode host, List<String> peers) {
    powerOff(host);
    simulation.getNetwork().partition(List.of(host.name), peers);
    host.startIfStopped();
    simulation.runFor(MAX_START_TIME);
    simulation.getNetwork().heal(List.of(host.name), peers);
    return statesByHost.get(host.name).servedTimeline;
  }

  private void restartWithoutStandbys(SimulatedNode host) {
    requireTrue(
        restartInPartition(host, SimulatedClusters.STANDBYS) == timeline,
        "P5: %s waits for the standbys after a reboot",
        host.name);
  }

  /** The host reaches either the other hosts, or one standby that need not lead the catalog. */
  private void returnAfterEndOfTimeline(SimulatedNode host) {
    List<String> peers = new ArrayList<>(SimulatedClusters.STANDBYS);
    if (random.nextBoolean()) {
      peers.remove(random.nextInt(peers.size()));
      statesByHost.keySet().stream()
          .filter(name -> !name.equals(host.name))
          .sorted()
          .forEach(peers::add);
    }
    requireTrue(
        restartInPartition(host, peers) == 0, "rule 30: %s serves an ended timeline", host.name);
  }

  private void returnWithOldDisk(SimulatedNode host) {
    host.host.rollBackDisk(readyDisksByHost.get(host.name));
    statesByHost.put(host.name, new ModelHostMachine.State());
    host.startIfStopped();
    simulation.runFor(MAX_START_TIME);
    requireTrue(
        statesByHost.get(host.name).servedTimeline == 0,
        "rule 30: %s serves from a disk that precedes its activation",
        host.name);
  }

  private void startTimeline() {
    commandsByHost.values().forEach(SimulatedProcess::kill);
    damagedHosts.clear();
    timeline++;
  }

  /** Runs one command without faults, until it succeeds or names the loss of a final host. */
  private void finishPromotion() {
    simulation.runUntil(
        "the earlier commands have ended",
        () -> commandsByHost.values().stream().noneMatch(SimulatedProcess::isRunning),
        TIMEOUT);
    simulation.runFor(Duration.ofSeconds(2));
    servedPlacement = null;
    lastFailure = "";
    startCommandIfStopped(COMMAND_HOSTS.getFirst());
    SimulatedProcess command = commandsByHost.get(COMMAND_HOSTS.getFirst());
    simulation.runUntil("promote has ended", () -> !command.isRunning(), TIMEOUT);
  }

  private void startCommandIfStopped(String hostName) {
    SimulatedProcess command = commandsByHost.get(hostName);
    if (command == null || !command.isRunning()) {
      commandsByHost.put(
          hostName,
          simulation
              .getHost(hostName)
              .startProcess(hostName, platform -> runCommand(platform, hostName)));
    }
  }

  /** Has the steps of {@code Promoter}, which blocks. */
  private void runCommand(Platform platform, String hostName) {
    FleetSession session =
        new FleetSession(
            platform,
            config,
            timeline,
            new FleetSession.Options(region, Set.of(), HOST_TIMEOUT),
            _ -> {});
    var _ =
        new DecisionSession(platform, config)
            .readCatalog()
            .thenCompose(
                view ->
                    view.findPromotion(timeline).isPresent()
                        ? CompletableFuture.completedFuture(view)
                        : session
                            .prepareHosts(null, /* isDryRun= */ false)
                            .thenCompose(result -> commitPromotion(platform, result.placement())))
            .thenCompose(
                view ->
                    session.activateHosts(
                        view.findPromotion(timeline).orElseThrow(), sourceNames, List.of()))
            .whenComplete(
                (placement, failure) -> {
                  servedPlacement = placement;
                  lastFailure = failure == null ? "" : Futures.describeFailure(failure);
                  simulation.schedule(0, commandsByHost.get(hostName)::kill);
                });
  }

  private CompletableFuture<CatalogView> commitPromotion(
      Platform platform, HostPlacement placement) {
    CommitPromotion operation =
        new CommitPromotion(
            new Promotion(timeline, Watermark.NONE, new UUID(0, timeline), region, false)
                .withPlacement(placement));
    List<DecisionChannel> channels =
        config.standbys().stream()
            .map(node -> new DecisionChannel(platform, node, Hello.createOperator(config), () -> 0))
            .toList();
    CompletableFuture<CatalogView> result = new CompletableFuture<>();
    platform
        .loop()
        .scheduleRepeatedly(
            MILLISECONDS.toNanos(100),
            () -> {
              for (DecisionChannel channel :
                  result.isDone() ? List.<DecisionChannel>of() : channels) {
                channel.sendOperation(
                    operation,
                    outcome -> {
                      if (outcome instanceof CatalogView view) {
                        result.complete(view);
                      }
                    });
              }
            });
    return result;
  }

  private void injectFault(Event event) {
    List<String> hostNames =
        config.listHosts(region).stream()
            .map(HostConfig::name)
            .filter(name -> !lostHosts.contains(name))
            .toList();
    SimulatedNode host = nodesByName.get(selectRandomly(hostNames));
    switch (event) {
      case KILL_COMMAND -> commandsByHost.get(selectRandomly(COMMAND_HOSTS)).kill();
      case KILL_HOST -> host.getProcess().kill();
      case POWER_LOSS -> powerOff(host);
      case WIPED_HOST -> {
        host.host.wipeDisk();
        statesByHost.put(host.name, new ModelHostMachine.State());
        damagedHosts.add(host.name);
      }
      case LOST_HOST -> {
        if (hostNames.size() > 2) {
          powerOff(host);
          lostHosts.add(host.name);
          damagedHosts.add(host.name);
        }
      }
      case PAUSE -> {
        SimulatedProcess process =
            random.nextBoolean()
                ? host.getProcess()
                : commandsByHost.get(selectRandomly(COMMAND_HOSTS));
        process.pause();
        scheduleRecovery(process::resume);
      }
      case PARTITION -> {
        List<String> first =
            List.of(
                selectRandomly(
                    Stream.concat(COMMAND_HOSTS.stream(), Stream.of(host.name)).toList()));
        List<String> second =
            first.contains(host.name) || random.nextBoolean()
                ? SimulatedClusters.STANDBYS
                : List.of(host.name);
        partitionFor(first, second, selectFaultDurationMs());
      }
      case CONFLICTING_COMMANDS -> disputedHost = host.name;
      case KILL_STANDBY -> {
        SimulatedNode standby = nodesByName.get(selectRandomly(SimulatedClusters.STANDBYS));
        standby.getProcess().kill();
        scheduleRecovery(standby::startIfStopped);
      }
    }
    scheduleRecovery(
        () -> {
          if (!lostHosts.contains(host.name)) {
            host.startIfStopped();
          }
        });
  }

  private void partitionFor(List<String> first, List<String> second, long durationMs) {
    simulation.getNetwork().partition(first, second);
    simulation.schedule(
        MILLISECONDS.toNanos(durationMs), () -> simulation.getNetwork().heal(first, second));
  }

  private List<Message> observeMessage(SimulatedProcess sender, Message message) {
    if (message instanceof HostReport report && report.phase() == HostPhase.READY) {
      readyDisksByHost.put(
          sender.getName(), simulation.getHost(sender.getName()).getDisk().takeSnapshot());
    }
    return provokeConflict(sender, message);
  }

  /**
   * Cuts one command off from {@link #disputedHost} just before the hosts are ready, so that it
   * replaces the placement while the other makes it final. Either request can arrive first.
   */
  private List<Message> provokeConflict(SimulatedProcess sender, Message message) {
    if (disputedHost == null || !COMMAND_HOSTS.contains(sender.getName())) {
      return List.of(message);
    }
    List<String> senderHost = List.of(sender.getName());
    if (message instanceof TransactionDecisions && disputedTimeline < timeline) {
      disputedTimeline = timeline;
      List<String> otherHost = List.of(disputedHost);
      simulation.schedule(
          0,
          () -> {
            simulation.getNetwork().resetConnections(senderHost, otherHost);
            partitionFor(senderHost, otherHost, MAX_FAULT_DURATION_MS);
          });
    } else if (message instanceof DecisionRequest request
        && (request.operation() instanceof ReplacePlacement
            || request.operation() instanceof FinalizePlacement)
        && delayedSenders.add(sender)) {
      partitionFor(senderHost, SimulatedClusters.STANDBYS, random.nextInt(MAX_COMMIT_DELAY_MS));
    }
    return List.of(message);
  }

  private void powerOff(SimulatedNode host) {
    host.host.losePower();
    statesByHost.get(host.name).servedTimeline = 0;
  }

  private void scheduleRecovery(Runnable action) {
    simulation.schedule(MILLISECONDS.toNanos(selectFaultDurationMs()), action);
  }

  /** Half of the faults last less than {@link #HOST_TIMEOUT}. */
  private long selectFaultDurationMs() {
    return random.nextLong(
        random.nextBoolean() ? HOST_TIMEOUT.toMillis() / 2 : MAX_FAULT_DURATION_MS);
  }

  private String selectRandomly(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }
}
