package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Applies overlapping faults at random times. */
final class FaultInjector {
  private static final int MAX_DISK_OPERATIONS = 12;
  private static final int MAX_RECOVERY_DISK_OPERATIONS = 25;

  private static final long MAX_CRASH_INTERVAL_NANOS = MILLISECONDS.toNanos(80);
  private static final long MAX_RESEED_INTERVAL_NANOS = MILLISECONDS.toNanos(600);
  private static final double MIN_DURATION_NANOS = 2e6;
  private static final double MAX_DURATION_NANOS = 4e9;
  private static final long MIN_BYTES_PER_SECOND = 8000;
  private static final Set<String> DISK_ERRORS =
      Set.of("No space left on device", SimulatedDisk.SYNC_FAILURE_MESSAGE);
  private static final Duration NORMAL_SYNC_LATENCY = Duration.ofNanos(300_000);

  private final SimulatedSystem system;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final DiskLossFaults diskLosses;
  private final FileDamageFaults fileDamage;
  private final SourceHostFaults sourceHosts;
  private final BlobDamageFaults blobDamage;
  private final OldTokenFaults oldTokens;
  private final OperatorActions operator;
  private final List<FaultType> types;
  private final List<Fault> activeFaults = new ArrayList<>();
  private final List<String> trace;
  private final long maxIntervalNanos;
  private boolean stopped;
  private boolean markersDelayed;

  /** Appends a line to {@code trace} for each change. */
  FaultInjector(
      SimulatedSystem system,
      DiskLossFaults diskLosses,
      OperatorActions operator,
      List<FaultType> types,
      Duration maxInterval,
      List<String> trace) {
    this.system = system;
    this.diskLosses = diskLosses;
    fileDamage = new FileDamageFaults(system, diskLosses);
    blobDamage = new BlobDamageFaults(system);
    oldTokens = new OldTokenFaults(system);
    this.operator = operator;
    this.trace = trace;
    this.types = types;
    simulation = system.simulation;
    sourceHosts = new SourceHostFaults(system);
    network = simulation.getNetwork();
    random = simulation.getRandom();

    maxIntervalNanos = maxInterval.toNanos();

    simulation.setFailureHandler(
        (process, cause) -> {
          if (!(cause instanceof IOException
                  && DISK_ERRORS.contains(String.valueOf(cause.getMessage())))
              && !sourceHosts.tryRestartAgent(process, cause)) {
            throw new AssertionError(process.getName() + " failed: " + cause.getMessage(), cause);
          }
        });
  }

  void start() {
    simulation.schedule(
        random.nextLong(maxIntervalNanos),
        () -> {
          if (!stopped) {
            FaultType type = selectElement(types);
            applyFault(type).ifPresent(fault -> activateFault(type, fault));
            start();
          }
        });
  }

  /** Ends all faults. */
  void stop() {
    stopped = true;
    List.copyOf(activeFaults).forEach(this::endFault);
  }

  private void activateFault(FaultType type, Fault fault) {
    long durationNanos =
        (long)
            (MIN_DURATION_NANOS
                * StrictMath.pow(
                    MAX_DURATION_NANOS / MIN_DURATION_NANOS, Math.sqrt(random.nextDouble())));
    trace.add(
        NANOSECONDS.toMillis(simulation.getNowNanos())
            + " ms: "
            + type
            + " "
            + fault.target()
            + " for "
            + NANOSECONDS.toMillis(durationNanos)
            + " ms");
    activeFaults.add(fault);
    simulation.schedule(durationNanos, () -> endFault(fault));
  }

  private void endFault(Fault fault) {
    if (activeFaults.remove(fault)) {
      fault.undo().run();
    }
  }

  private Optional<Fault> applyFault(FaultType type) {
    PrimaryRegion primary = system.getPrimary();
    List<String> hostNames = system.listHosts();
    SimulatedNode node = selectElement(system.listNodes());
    SimulatedHost host = node.host;
    List<String> standbys = system.getLayout().listStandbys();
    List<String> group =
        ClusterLayout.listStandbys(1 + random.nextInt(system.getLayout().groupCount()));
    SimulatedHost standby = simulation.getHost(selectElement(group));
    SimulatedHost coordinator = simulation.getHost(selectElement(primary.coordinatorHosts));
    ExpectedSource source = selectElement(primary.sources);
    return Optional.ofNullable(
        switch (type) {
          case KILL -> killNode(node);
          case SERVICE_CRASH_LOOP -> {
            SimulatedNode service = system.getNode(source.name);
            Fault fault = killNode(service);
            scheduleRestart(service, fault);
            yield fault;
          }
          case KILL_IN_DISK_OPERATION -> {
            node.getProcess().killAfterDiskOperations(random.nextInt(MAX_DISK_OPERATIONS));
            yield new Fault(node.name, () -> restartHost(host));
          }
          case PAUSE -> {
            node.getProcess().pause();
            yield new Fault(node.name, node.getProcess()::resume);
          }
          case HOST_SUSPENSION -> suspendHost(host);
          case POWER_LOSS -> cutPower(List.of(host.getName()));
          case POWER_LOSS_IN_DISK_OPERATION -> {
            host.losePowerAfterDiskOperations(random.nextInt(MAX_DISK_OPERATIONS));
            yield createRestartFault(host);
          }
          case POWER_LOSS_IN_RECOVERY -> {
            node.getProcess().kill();
            node.startIfStopped();
            host.losePowerAfterDiskOperations(random.nextInt(MAX_RECOVERY_DISK_OPERATIONS));
            yield createRestartFault(host);
          }
          case STANDBY_REGION_POWER_LOSS -> cutPower(standbys);
          case GROUP_POWER_LOSS -> cutPower(group);
          case PRIMARY_REGION_POWER_LOSS -> cutPower(primary.hosts);
          case HOST_ISOLATION -> partitionHosts(List.of(host.getName()), hostNames);
          case PARTITION -> partitionHosts(selectHosts(), selectHosts());
          case STANDBY_REGION_PARTITION ->
              partitionHosts(
                  List.of(standby.getName()),
                  Stream.concat(standbys.stream(), SimulatedSystem.READERS.stream())
                      .filter(_ -> random.nextBoolean())
                      .toList());
          case GROUP_PARTITION ->
              partitionHosts(
                  group, standbys.stream().filter(name -> !group.contains(name)).toList());
          case ONE_WAY_PARTITION -> {
            List<String> sources = selectHosts();
            List<String> destinations = selectHosts();
            network.partitionOneWay(sources, destinations);
            yield new Fault(
                sources + " to " + destinations, () -> network.heal(sources, destinations));
          }
          case COORDINATOR_LINK_PARTITION -> partitionHosts(primary.coordinatorHosts, STANDBYS);
          case CONNECTION_RESET -> {
            List<String> hosts = selectHosts();
            network.resetConnections(hosts, hostNames);
            yield new Fault(hosts.toString(), () -> {});
          }
          case BANDWIDTH_LIMIT -> {
            long bytesPerSecond = MIN_BYTES_PER_SECOND << random.nextInt(8);
            yield new Fault(
                host.getName() + " at " + bytesPerSecond + " bytes/s",
                network.limitHostBandwidth(host.getName(), hostNames, bytesPerSecond));
          }
          case SLOW_DISK -> {
            host.getDisk().setSyncLatency(Duration.ofMillis(random.nextInt(5, 400)));
            yield new Fault(
                host.getName(), () -> host.getDisk().setSyncLatency(NORMAL_SYNC_LATENCY));
          }
          case FSYNC_FAILURE -> failSync(host);
          case CONTROL_DIRECTORY_CHANGE -> sourceHosts.changeControlDirectory(source);
          case MARKER_JOURNAL_DAMAGE ->
              sourceHosts.tryDamageJournal(source) ? stopAgent(source) : null;
          case FULL_STANDBY_DISK -> limitFreeSpace(List.of(standby.getName()), 4096);
          case ALL_STANDBY_DISKS_FILLING -> limitFreeSpace(group, 100_000);
          case WALL_CLOCK_STEP -> {
            host.getClock().stepWallClock(Duration.ofHours(random.nextBoolean() ? 1 : -1));
            yield new Fault(host.getName(), () -> {});
          }
          case STANDBY_DISK_LOSS ->
              diskLosses.tryLoseStandbyDisk(standby) ? createRestartFault(standby) : null;
          case STANDBY_DISK_LOSS_WITH_STALE_PEER ->
              isolateStandbyUntilDataLoss(group, diskLosses::tryLoseStandbyDisk);
          case COORDINATOR_DISK_LOSS ->
              diskLosses.tryLoseCoordinatorDisk(coordinator)
                  ? createRestartFault(coordinator)
                  : null;
          case ALL_COORDINATOR_DISKS_LOSS ->
              diskLosses.tryWipeAllCoordinators() ? cutPower(primary.coordinatorHosts) : null;
          case ALL_COORDINATOR_DISKS_LOSS_WITH_IMAGE -> wipeCoordinatorsWithImage(source);
          case SOURCE_DISK_LOSS ->
              diskLosses.tryLoseSourceDisk(source)
                  ? createRestartFault(primary.getHost(source))
                  : null;
          case SOURCE_DISK_LOSS_WITH_LATE_MARKER -> delayMarkersAcrossDiskLoss(source);
          case SOURCE_MEMORY_ROLLBACK ->
              diskLosses.tryRestoreSourceMemory(source)
                  ? createRestartFault(primary.getHost(source))
                  : null;
          case OLD_TOKEN -> oldTokens.delayToken(source);
          case UNTRACKED_CLIENTS -> omitDependencies(primary);
          case SOURCE_UNNOTICED_ROLLBACK, SOURCE_UNNOTICED_MEMORY_ROLLBACK ->
              diskLosses.startUnnoticedRollback(
                  source,
                  type == FaultType.SOURCE_UNNOTICED_MEMORY_ROLLBACK,
                  () -> restartHost(primary.getHost(source)));
          case SOURCE_IMAGE -> diskLosses.bootSourceImage(source);
          case SECOND_AGENT -> diskLosses.startSecondAgent(source);
          case AGENT_DIRECTORY_LOSS ->
              diskLosses.tryLoseAgentDirectory(source)
                  ? createRestartFault(primary.getHost(source))
                  : null;
          case STORED_DATA_DAMAGE ->
              diskLosses.tryDamageFrame(standby)
                  ? new Fault(standby.getName(), operator.getOperator()::verifyStandbys)
                  : null;
          case FILE_DAMAGE ->
              createDamageFault(fileDamage.damageAnyFile(standby, coordinator, source));
          case LOG_TAIL_DAMAGE_WITH_STALE_PEER ->
              isolateStandbyUntilDataLoss(
                  group, victim -> fileDamage.damageLogTail(victim) != null);
          case SOURCE_CALL_FAILURE ->
              new Fault(source.name, primary.getFailures(source).failRandomCalls());
          case SOURCE_BLOB_DAMAGE -> blobDamage.damageBlob(source);
          case ALL_COPIES_DAMAGE ->
              !operator.isPromoting() && system.lostCopies.tryDestroyFrame(group, _ -> true)
                  ? new Fault(group.toString(), () -> system.lostCopies.verifyStandbys(operator))
                  : null;
          case FORGED_TOKEN -> TokenForger.forgeToken(primary, source, random);
          case POISONED_SOURCE -> TokenForger.poisonSource(primary, source, random);
          case HOLD -> operator.holdCut();
          case LEASE -> operator.leaseCut();
          case RETENTION_EDIT -> operator.editRetention();
          case BREAK_ACKNOWLEDGEMENT -> operator.acknowledgeBreaks();
          case OPERATOR_RESEED -> operator.reseedSource(source);
          case REPEATED_RESEED -> {
            simulation.schedule(
                random.nextLong(MAX_RESEED_INTERVAL_NANOS),
                () -> {
                  if (!stopped) {
                    operator.reseedSource(source);
                  }
                });
            yield operator.reseedSource(source);
          }
          case TOPOLOGY_GROWTH -> operator.growTopology();
          case GROUP_ADDITION -> operator.addGroup(source);
          case SOURCE_MOVE -> operator.moveSource(source);
          case PROMOTION -> operator.promoteTimeline();
          case PROMOTION_WITH_UNFENCED_STANDBY -> promoteWithoutStandby(standby.getName(), source);
          case PLANNED_SWITCHOVER -> operator.switchTimeline();
          case CANCELLED_SWITCHOVER ->
              new Fault("all sources", operator.getOperator().requestSeal());
        });
  }

  private static Fault omitDependencies(PrimaryRegion region) {
    if (!region.sendsDependencies) {
      return null;
    }
    region.sendsDependencies = false;
    return new Fault("all clients", () -> region.sendsDependencies = true);
  }

  private Fault suspendHost(SimulatedHost host) {
    host.suspend();
    return new Fault(host.getName(), host::resume);
  }

  /** A hole that the restarted process leaves in a file shows only after a power loss. */
  private Fault failSync(SimulatedHost host) {
    host.getDisk().failSyncAfter(random.nextInt(MAX_DISK_OPERATIONS));
    return new Fault(
        host.getName(),
        () -> {
          restartHost(host);
          simulation.schedule(
              random.nextLong(SECONDS.toNanos(1)),
              () -> {
                if (!stopped && random.nextBoolean()) {
                  activateFault(FaultType.POWER_LOSS, cutPower(List.of(host.getName())));
                }
              });
        });
  }

  private Fault stopAgent(ExpectedSource source) {
    PrimaryRegion primary = system.getPrimary();
    return random.nextBoolean()
        ? cutPower(List.of(primary.getHost(source).getName()))
        : killNode(system.getNode(primary.config.findAgentOf(source.name).orElseThrow().name()));
  }

  private Fault killNode(SimulatedNode node) {
    node.getProcess().kill();
    return new Fault(node.name, node::startIfStopped);
  }

  /** Restarts {@code node} repeatedly while {@code fault} is active. */
  private void scheduleRestart(SimulatedNode node, Fault fault) {
    simulation.schedule(
        random.nextLong(MAX_CRASH_INTERVAL_NANOS),
        () -> {
          if (activeFaults.contains(fault)) {
            node.getProcess().kill();
            node.startIfStopped();
            scheduleRestart(node, fault);
          }
        });
  }

  /**
   * Isolates one standby. When that ends, another loses data, and the only up-to-date one stops.
   */
  private Fault isolateStandbyUntilDataLoss(List<String> group, Predicate<SimulatedHost> dataLoss) {
    List<String> standbys = new ArrayList<>(group);
    Collections.shuffle(standbys, random);
    Fault isolation = partitionHosts(List.of(standbys.get(0)), system.listHosts());
    SimulatedHost victim = simulation.getHost(standbys.get(1));
    // The isolated standby then never sees the victim in a newer state than that of its snapshot.
    boolean hidesLoss = random.nextBoolean();
    if (hidesLoss) {
      diskLosses.renewStandbySnapshot(victim);
    }
    return new Fault(
        standbys.toString(),
        () -> {
          if (hidesLoss) {
            simulation.getNetwork().resetConnections(standbys.subList(0, 1), system.listHosts());
          }
          isolation.undo().run();
          if (!stopped && dataLoss.test(victim)) {
            restartHost(victim);
            activateFault(FaultType.KILL, killNode(system.getNode(standbys.get(2))));
          }
        });
  }

  /** Delays the other sources' markers until {@code source} serves again with a lost disk. */
  private Fault delayMarkersAcrossDiskLoss(ExpectedSource source) {
    // A second loss would usually keep the cuts with late markers from being saved.
    if (markersDelayed) {
      return null;
    }
    markersDelayed = true;
    // The pause keeps the source's later epochs out of the clients' tokens.
    SimulatedProcess service = system.getNode(source.name).getProcess();
    service.pause();
    PrimaryRegion primary = system.getPrimary();
    Fault partition =
        partitionHosts(
            primary.coordinatorHosts,
            primary.sources.stream()
                .filter(other -> !other.equals(source))
                .map(other -> primary.getHost(other).getName())
                .toList());
    return new Fault(
        source.name,
        () -> {
          if (!stopped
              && primary.equals(system.getPrimary())
              && diskLosses.tryLoseSourceDisk(source)) {
            restartHost(primary.getHost(source));
            activateFault(FaultType.PARTITION, partition);
          } else {
            partition.undo().run();
            service.resume();
          }
        });
  }

  /**
   * Lets only the agent of {@code source} accept epochs. When that ends, the coordinators lose
   * their disks, and reach an image of the source instead of that agent.
   */
  private Fault wipeCoordinatorsWithImage(ExpectedSource source) {
    PrimaryRegion primary = system.getPrimary();
    List<String> host = List.of(primary.getHost(source).getName());
    List<String> otherHosts =
        primary.sources.stream()
            .filter(other -> !other.equals(source))
            .map(other -> primary.getHost(other).getName())
            .toList();
    Fault lag = partitionHosts(primary.coordinatorHosts, otherHosts);
    Fault linkOutage = partitionHosts(host, system.getLayout().listStandbys());
    return new Fault(
        source.name,
        () -> {
          Fault image =
              !stopped && primary.equals(system.getPrimary())
                  ? diskLosses.bootSourceImage(source)
                  : null;
          if (image != null) {
            activateFault(FaultType.SOURCE_IMAGE, image);
            if (diskLosses.tryWipeAllCoordinators()) {
              primary.coordinatorHosts.forEach(name -> restartHost(simulation.getHost(name)));
            }
          }
          lag.undo().run();
          linkOutage.undo().run();
          if (image != null) {
            activateFault(FaultType.HOST_ISOLATION, partitionHosts(host, system.listHosts()));
          }
        });
  }

  /** The old primary keeps reaching {@code standby}, and starts a generation that only it knows. */
  private Fault promoteWithoutStandby(String standby, ExpectedSource source) {
    Fault promotion = operator.promoteTimeline();
    if (promotion == null) {
      return null;
    }
    activateFault(FaultType.PROMOTION, promotion);
    operator.reseedSource(source);
    return partitionHosts(List.of(standby), system.listPromotionHosts());
  }

  private Fault limitFreeSpace(List<String> names, int maxFreeBytes) {
    List<SimulatedHost> hosts = names.stream().map(simulation::getHost).toList();
    hosts.stream()
        .map(SimulatedHost::getDisk)
        .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(maxFreeBytes)));
    return new Fault(
        names.toString(),
        () -> {
          for (SimulatedHost host : hosts) {
            host.getDisk().setCapacityBytes(Long.MAX_VALUE);
            restartHost(host);
          }
        });
  }

  private Fault cutPower(List<String> names) {
    List<SimulatedHost> hosts = names.stream().map(simulation::getHost).toList();
    hosts.forEach(SimulatedHost::losePower);
    return new Fault(names.toString(), () -> hosts.forEach(this::restartHost));
  }

  private Fault partitionHosts(List<String> hosts, List<String> otherHosts) {
    network.partition(hosts, otherHosts);
    return new Fault(hosts + " and " + otherHosts, () -> network.heal(hosts, otherHosts));
  }

  private Fault createDamageFault(FileDamageFaults.Damage damage) {
    return damage == null
        ? null
        : new Fault(damage.description(), () -> restartHost(damage.host()));
  }

  private Fault createRestartFault(SimulatedHost host) {
    return new Fault(host.getName(), () -> restartHost(host));
  }

  /** Starts the host's stopped nodes in random order, so that an agent can precede its service. */
  private void restartHost(SimulatedHost host) {
    host.getDisk().cancelScheduledFault();
    system.listNodes().stream()
        .filter(node -> node.host.equals(host))
        .forEach(
            node ->
                simulation.schedule(
                    random.nextLong(MILLISECONDS.toNanos(random.nextBoolean() ? 1 : 300)),
                    node::startIfStopped));
  }

  private List<String> selectHosts() {
    return system.listHosts().stream().filter(_ -> random.nextInt(3) == 0).toList();
  }

  private <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
