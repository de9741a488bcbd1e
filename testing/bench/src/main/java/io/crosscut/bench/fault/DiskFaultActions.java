package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.emulation.DiskRollback;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.emulation.LimitedDisk;
import io.crosscut.bench.run.BackgroundTasks.Task;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.platform.Role;
import io.crosscut.platform.storage.DataDirectory;
import io.crosscut.platform.system.SystemDisk;
import io.crosscut.standin.ServiceType;
import io.crosscut.standin.StandinConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** The faults that change what a disk contains or accepts. */
final class DiskFaultActions {
  private static final Duration EXIT_POLL_INTERVAL = Duration.ofMillis(20);

  /** How long after the end of {@code fill_disk} a node may still exit from its error. */
  private static final double EXIT_TIMEOUT_S = 3;

  private final FaultContext context;
  private final FaultTargets targets;
  private final NodeFaults nodeFaults;
  private final ScheduleClock clock;
  private final SplittableRandom random;

  private final StateSnapshots snapshots;

  DiskFaultActions(
      FaultContext context, FaultTargets targets, StateSnapshots snapshots, long seed) {
    this.snapshots = snapshots;
    this.context = context;
    this.targets = targets;
    nodeFaults = context.nodeFaults();
    clock = context.clock();
    random = new SplittableRandom(seed);
  }

  Task wipeDisks(AppliedFault applied)
      throws FaultNotApplicableException, IOException, InterruptedException {
    targets.selectDiskUsers(applied);
    requireReplicas(applied);
    return replaceDisks(
        applied, Long.MIN_VALUE, killAndChangeDisks(applied, DiskFaultActions::deleteData));
  }

  Task destroyNodes(AppliedFault applied)
      throws FaultNotApplicableException, IOException, InterruptedException {
    targets.selectDiskUsers(applied);
    return destroySelectedNodes(applied);
  }

  Task destroySelectedNodes(AppliedFault applied) throws IOException, InterruptedException {
    return killAndChangeDisks(applied, DiskFaultActions::deleteData);
  }

  /**
   * The partition keeps the kernel's resets from the peers, because a host without power sends
   * nothing. An unmodified server has no emulated network, so it is paused until the power returns.
   */
  Task cutPower(AppliedFault applied)
      throws FaultNotApplicableException, IOException, InterruptedException {
    List<String> hosts = targets.selectHosts(applied);
    List<LocalNode> servers = nodeFaults.getServers().selectServers(applied.listNodes());
    List<LocalNode> nodes =
        applied.listNodes().stream().filter(node -> !servers.contains(node)).toList();
    context.skipServerEffect(applied, "loss of unsynced data");
    nodeFaults.pauseNodes(servers);
    List<HostEffect.Partition> partition =
        HostFaultActions.createPartition(hosts, targets.listAllHosts(), true);
    context.effects().addEffects(partition);
    Task rollback =
        killAndChangeDisks(
            applied, nodes, (_, disk) -> applied.addDiskChanges(disk.undoUnsyncedChanges()));
    rebootHosts(hosts);
    Task restart =
        applied.scheduleRestart(
            clock,
            () -> {
              context.effects().removeEffects(partition);
              nodeFaults.killNodes(servers);
              nodeFaults.resumeNodes(servers);
              nodeFaults.restartNodes(applied.listNodes());
            });
    return () -> {
      rollback.run();
      restart.run();
    };
  }

  Task rollBackDisks(AppliedFault applied)
      throws FaultNotApplicableException, IOException, InterruptedException {
    targets.selectDiskUsers(applied);
    requireReplicas(applied);
    double toS = requireNonNull(applied.getFault().toS());
    long diskNanos = snapshots.getRollbackNanos(toS);
    return replaceDisks(
        applied,
        diskNanos,
        killAndChangeDisks(
            applied,
            (node, disk) -> {
              if (nodeFaults.getServers().isServer(node)) {
                snapshots.restoreSnapshot(node, toS);
                return;
              }
              applied.addDiskChanges(disk.undoChangesAfter(diskNanos));
              if (node.role() == Role.STANDIN) {
                snapshots.restoreSnapshot(node, toS);
              }
              // The journal has no record of directories, which a disk from before the node's first
              // start lacks.
              if (DataDirectory.readIdentity(new SystemDisk(), requireNonNull(node.dataDirectory()))
                  .isEmpty()) {
                deleteData(node, disk);
              }
            }));
  }

  /** A node that exits on the disk's error is restarted when the disk has space again. */
  Task fillDisks(AppliedFault applied) throws FaultNotApplicableException, IOException {
    Fault fault = applied.getFault();
    List<HostEffect.DiskFull> effects =
        targets.selectHosts(applied).stream().map(HostEffect.DiskFull::new).toList();
    context.skipServerEffect(applied, "full disk");
    context.effects().addEffects(effects);
    double endS =
        fault.forS() == null ? context.workload().durationS() : clock.getElapsedS() + fault.forS();
    return () -> {
      List<LocalNode> exitedNodes = new ArrayList<>();
      while (clock.getElapsedS() < endS) {
        exitedNodes.addAll(suspendExitedNodeRestarts(applied));
        Thread.sleep(EXIT_POLL_INTERVAL);
      }
      if (fault.forS() != null) {
        applied.markUndone();
        context.effects().removeEffects(effects);
        nodeFaults.restartNodes(exitedNodes);
      }
      while (clock.getElapsedS() < endS + EXIT_TIMEOUT_S) {
        List<LocalNode> lateNodes = suspendExitedNodeRestarts(applied);
        if (fault.forS() != null) {
          nodeFaults.restartNodes(lateNodes);
        }
        Thread.sleep(EXIT_POLL_INTERVAL);
      }
    };
  }

  Task flipStoredBits(AppliedFault applied) throws FaultNotApplicableException, IOException {
    List<Path> directories =
        targets.selectNodes(applied).stream()
            .filter(context.cluster()::isOwnNode)
            .flatMap(node -> Stream.ofNullable(node.dataDirectory()))
            .distinct()
            .toList();
    int flippedCount = 0;
    for (Path directory : directories) {
      flippedCount +=
          BitFlipper.flipBits(directory, requireNonNullElse(applied.getFault().count(), 1), random);
    }
    if (flippedCount == 0 && applied.listNodes().stream().allMatch(context.cluster()::isOwnNode)) {
      throw new FaultNotApplicableException("the target stores no data");
    }
    applied.addDiskChanges(flippedCount);
    return applied::markUndone;
  }

  /**
   * Returns the task that runs {@code change}, which leaves the disks as of {@code diskNanos}, and
   * restarts.
   */
  private Task replaceDisks(AppliedFault applied, long diskNanos, Task change) throws IOException {
    List<String> sources = applied.listNames(Role.STANDIN);
    rebootHosts(sources);
    if (nodeFaults.getServers().areReplicated()
        && (!sources.isEmpty() || !applied.listNames(Role.AGENT).isEmpty())) {
      // The other replicas have every write, so no loss is excused, and nobody intervenes.
      Task restart =
          applied.scheduleRestart(clock, () -> nodeFaults.restartNodes(applied.listNodes()));
      return () -> {
        change.run();
        restart.run();
      };
    }
    applied.setDiskNanos(diskNanos);
    if (context.generator() != null
        && sources.stream()
            .anyMatch(
                source ->
                    ServiceType.fromConfig(
                            context.cluster().getConfig().getSource(source, StandinConfig.class))
                        == ServiceType.QUEUE)) {
      context.generator().restartConsumers();
    }
    Task restart =
        applied.scheduleRestart(clock, () -> nodeFaults.restartNodes(applied.listNodes()));
    return () -> {
      change.run();
      restart.run();
      for (String agent : applied.listNames(Role.AGENT)) {
        new OperatorActions(context)
            .reseedAfterDivergence(context.cluster().getConfig().getAgent(agent).source());
      }
    };
  }

  private void requireReplicas(AppliedFault applied) throws FaultNotApplicableException {
    ServerNodes servers = nodeFaults.getServers();
    if (!servers.areReplicated() && !servers.selectServers(applied.listNodes()).isEmpty()) {
      throw new FaultNotApplicableException(
          "an unmodified server gets its data back only with source_replicas = 3");
    }
  }

  private void rebootHosts(List<String> hosts) throws IOException {
    context
        .effects()
        .addEffects(
            hosts.stream()
                .map(
                    host ->
                        new HostEffect.Reboot(
                            host,
                            new UUID(random.nextLong(), random.nextLong()),
                            System.nanoTime()))
                .toList());
  }

  @FunctionalInterface
  private interface DiskChange {
    void changeDisk(LocalNode node, DiskRollback disk) throws IOException;
  }

  private Task killAndChangeDisks(AppliedFault applied, DiskChange change)
      throws IOException, InterruptedException {
    return killAndChangeDisks(applied, applied.listNodes(), change);
  }

  /** Kills {@code nodes} now, and returns the task that runs {@code change} on their disks. */
  private Task killAndChangeDisks(AppliedFault applied, List<LocalNode> nodes, DiskChange change)
      throws IOException, InterruptedException {
    nodeFaults.killNodes(nodes);
    return () -> {
      // Overlapping faults must not change one disk concurrently.
      synchronized (this) {
        for (LocalNode node : nodes) {
          if (node.instance() == 0 && !node.isClient() && context.cluster().isOwnNode(node)) {
            try (DiskRollback disk =
                new DiskRollback(
                    context.effects().getJournalDirectory(node.name()),
                    isUndoneLater(applied.getFault(), node))) {
              change.changeDisk(node, disk);
            }
          }
        }
      }
    };
  }

  private boolean isUndoneLater(Fault fault, LocalNode node) {
    return context.workload().getSchedule().faults().stream()
        .anyMatch(
            later ->
                later.action() == Schedule.Action.ROLLBACK
                    && later.atS() > fault.atS()
                    && HostEmulation.canHit(later, node.role())
                    && requireNonNull(later.toS())
                        <= clock.getElapsedS() + requireNonNullElse(fault.forS(), 0.0));
  }

  private static void deleteData(LocalNode node, DiskRollback disk) throws IOException {
    disk.deleteDirectory(requireNonNull(node.dataDirectory()));
  }

  /** An exit with any other error remains an entry of the report's {@code errors}. */
  private List<LocalNode> suspendExitedNodeRestarts(AppliedFault applied)
      throws IOException, InterruptedException {
    List<LocalNode> exitedNodes = new ArrayList<>();
    for (LocalNode node : context.cluster().listCrashedNodes()) {
      if (applied.listNodes().contains(node)
          && context.cluster().describeCrash(node).contains(LimitedDisk.NO_SPACE_MESSAGE)) {
        exitedNodes.add(node);
      }
    }
    nodeFaults.suspendNodeRestarts(exitedNodes);
    return exitedNodes;
  }
}
