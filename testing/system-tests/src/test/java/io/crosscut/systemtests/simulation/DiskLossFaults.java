package io.crosscut.systemtests.simulation;

import io.crosscut.coordinator.Coordinator;
import io.crosscut.platform.Disk;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Wipes or rolls back disks within the failure model: one standby of each group at a time, and one
 * or all coordinators.
 */
final class DiskLossFaults {
  private final SimulatedSystem system;
  private final Map<String, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
  private final Map<ExpectedSource, MemorySnapshot> memorySnapshots = new HashMap<>();
  private final SourceCopyFaults copies;
  private BooleanSupplier coordinatorRepaired = () -> true;

  /**
   * Takes the snapshots that disks are rolled back to. Run some epochs without faults afterwards: a
   * source's old disk that no reachable node has seen in a newer state cannot be told from an
   * intact one.
   */
  DiskLossFaults(SimulatedSystem system) {
    this.system = system;
    // A disk from before the first admission would act like an empty one, and not like an old one.
    system.runUntil(
        "every source of the topology serves", this::servesAllSources, Scenario.TIMEOUT);
    system
        .listNodes()
        .forEach(
            node ->
                snapshots.computeIfAbsent(
                    node.host.getName(), _ -> node.host.getDisk().takeSnapshot()));

    copies = new SourceCopyFaults(system);
  }

  /** Replaces the snapshot of a standby's disk, unless that disk may have damage. */
  void renewStandbySnapshot(SimulatedHost host) {
    if (system.checker.getGroupOf(host.getName()).isRepaired()) {
      snapshots.put(host.getName(), host.getDisk().takeSnapshot());
    }
  }

  /** Returns false without a change if a standby is still being repaired. */
  boolean tryLoseStandbyDisk(SimulatedHost host) {
    if (!tryAdmitStandbyLoss(host)) {
      return false;
    }
    replaceDisk(host);
    system.checker.recordDiskLoss(host.getName());
    return true;
  }

  /** Returns whether {@code host} may lose data now. */
  boolean tryAdmitStandbyLoss(SimulatedHost host) {
    return system.checker.getGroupOf(host.getName()).isRepaired();
  }

  /** Returns false without a change if a coordinator is still being repaired. */
  boolean tryLoseCoordinatorDisk(SimulatedHost host) {
    if (!tryAdmitCoordinatorLoss()) {
      return false;
    }
    replaceDisk(host);
    return true;
  }

  /** Returns false without a change if a coordinator is still being repaired. */
  boolean tryWipeAllCoordinators() {
    if (!tryAdmitCoordinatorLoss()) {
      return false;
    }
    system
        .getPrimary()
        .coordinatorHosts
        .forEach(name -> system.simulation.getHost(name).wipeDisk());
    system.checker.expected.epochRecords.recordCoordinatorLogLoss(
        system.getPrimary().config.getTimeline(), readJournaledEpoch());
    return true;
  }

  /** A marker has the next epoch's record. A damaged journal counts as having every record. */
  private long readJournaledEpoch() {
    PrimaryRegion primary = system.getPrimary();
    long markerEpoch = 0;
    for (ExpectedSource source : primary.sources) {
      if (source.journalDamaged) {
        return Long.MAX_VALUE;
      }
      try {
        if (primary.config.findAgentOf(source.name).isPresent()) {
          markerEpoch = Math.max(markerEpoch, primary.readLastMarkerEpoch(source));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return markerEpoch + 1;
  }

  /** Returns whether coordinators may lose data now, and if so expects that they do. */
  boolean tryAdmitCoordinatorLoss() {
    if (!coordinatorRepaired.getAsBoolean()) {
      return false;
    }
    long openEpoch = listReports().mapToLong(CoordinatorReport::openEpoch).max().orElse(0);
    coordinatorRepaired =
        () ->
            listReports()
                .allMatch(
                    report ->
                        report.openEpoch() > openEpoch + 2 && !report.state().equals("recovering"));
    return true;
  }

  /** Returns false without a change unless {@link #isLossDetectable}. */
  boolean tryLoseAgentDirectory(ExpectedSource source) {
    if (!isLossDetectable(source)) {
      return false;
    }
    SimulatedHost host = system.getPrimary().getHost(source);
    AgentConfig agent = system.getPrimary().config.findAgentOf(source.name).orElseThrow();
    listAgentProcesses(source).forEach(SimulatedProcess::kill);
    try {
      source.recordJournalLoss(system.getPrimary().readLastMarkerEpoch(source));
      Disk disk = host.getDisk().openDirectly();
      disk.deleteRecursively(agent.dataDirectory());
      disk.syncDirectory(agent.dataDirectory().getParent());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  /** Returns false without a change unless {@link #isLossDetectable}. */
  boolean tryLoseSourceDisk(ExpectedSource source) {
    if (!isLossDetectable(source)) {
      return false;
    }
    SimulatedHost host = system.getPrimary().getHost(source);
    try {
      system.getPrimary().recordBreak(source);
      source.rolledBack |= replaceDisk(host);
      system.getPrimary().restoreBlobs(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return true;
  }

  /** The first call in a boot only takes the snapshot. Returns whether the host is rolled back. */
  boolean tryRestoreSourceMemory(ExpectedSource source) {
    MemorySnapshot snapshot = memorySnapshots.get(source);
    if (snapshot == null || !snapshot.hasCurrentBlock()) {
      if (!source.isBroken() && MemorySnapshot.isServing(system.getPrimary(), source)) {
        memorySnapshots.put(source, new MemorySnapshot(system.getPrimary(), source));
      }
      return false;
    }
    if (!snapshot.precedesCut(system.checker.getAnnouncedEpoch()) || !isLossDetectable(source)) {
      return false;
    }
    try {
      system.getPrimary().recordBreak(source);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    snapshot.restoreHost();
    source.rolledBack = true;
    return true;
  }

  /**
   * Kills the agents of {@code source}. The end of the fault returns the host to its disk of this
   * instant, unless another fault has started an agent or lost data there, and runs {@code
   * restart}. Returns null if that does not apply.
   *
   * @param keepsMemory the service restarts now, and continues with that run's id after the
   *     rollback, like a snapshot with memory from just after its start
   */
  Fault startUnnoticedRollback(ExpectedSource source, boolean keepsMemory, Runnable restart) {
    if (!canStartCopy(source)
        || (keepsMemory && !MemorySnapshot.isServing(system.getPrimary(), source))) {
      return null;
    }
    PrimaryRegion primary = system.getPrimary();
    SimulatedHost host = primary.getHost(source);
    List<SimulatedProcess> agents = listAgentProcesses(source);
    agents.forEach(SimulatedProcess::kill);
    SimulatedDisk.Snapshot disk = host.getDisk().takeSnapshot();
    long revealedCount =
        source.getLineage().writes.stream().filter(write -> write.revealed).count();
    source.receivesEvidence = true;
    MemorySnapshot memory = keepsMemory ? new MemorySnapshot(primary, source) : null;
    long startNanos = host.getClock().getMonotonicNanos();
    if (keepsMemory) {
      system.getNode(source.name).getProcess().kill();
      source.pinnedStartNanos = startNanos;
      system.getNode(source.name).startIfStopped();
    }
    return new Fault(
        host.getName(),
        () -> {
          if (primary.equals(system.getPrimary())
              && agents.equals(listAgentProcesses(source))
              && canStartCopy(source)) {
            source.recordUnnoticedRollback(revealedCount);
            // The checker cannot return to a snapshot that has the removed writes.
            memorySnapshots.remove(source);
            if (keepsMemory && memory.hasCurrentBlock()) {
              source.pinnedStartNanos = startNanos;
              source.hasForkedRun = true;
              source.getLineage().writes.stream()
                  .skip(revealedCount)
                  .forEach(write -> write.wasUnpublished = true);
              memory.restoreHost();
            } else {
              host.rollBackDisk(disk);
            }
          }
          restart.run();
        });
  }

  private List<SimulatedProcess> listAgentProcesses(ExpectedSource source) {
    String agent = system.getPrimary().config.findAgentOf(source.name).orElseThrow().name();
    return system.getPrimary().nodes.stream()
        .filter(node -> node.name.startsWith(agent))
        .map(SimulatedNode::getProcess)
        .toList();
  }

  /** Returns whether a copy of a source still runs, because its writes are not yet flagged. */
  boolean hasRunningCopy() {
    return !copies.isIdle();
  }

  /** See {@link SourceCopyFaults#startUnreportedAgents}. */
  void startUnreportedAgents() {
    copies.startUnreportedAgents();
  }

  private boolean canStartCopy(ExpectedSource source) {
    return !copies.hasCopyOf(source) && canAddCopy(source);
  }

  /** Unlike {@link #canStartCopy}, permits running copies of {@code source}. */
  private boolean canAddCopy(ExpectedSource source) {
    return isLineageAnnounced(source) && !mayHaveLostEvidence(source);
  }

  /** Boots the old disk on a second host. Returns null if that does not apply. */
  Fault bootSourceImage(ExpectedSource source) {
    SimulatedDisk.Snapshot disk = snapshots.get(system.getPrimary().getHost(source).getName());
    return disk != null && canAddCopy(source) ? copies.bootImage(source, disk) : null;
  }

  /** Returns null if that does not apply. */
  Fault startSecondAgent(ExpectedSource source) {
    return canAddCopy(source) ? copies.startSecondAgent(source) : null;
  }

  /** Flips a bit of a checkpointed frame, unless a standby is still being repaired. */
  boolean tryDamageFrame(SimulatedHost host) {
    if (!system.checker.getGroupOf(host.getName()).isRepaired()) {
      return false;
    }
    RandomGenerator random = system.simulation.getRandom();
    DurableImage image = system.checker.getImage(host.getName());
    LogImage log = image.listLogs().get(random.nextInt(image.listLogs().size()));
    try {
      return log.damageCheckpointedFrame(host.getDisk(), random);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the announced cut has the present lineage, and no copy could replace it. */
  private boolean isLossDetectable(ExpectedSource source) {
    return !copies.hasCopyOf(source) && isLineageAnnounced(source);
  }

  private boolean isLineageAnnounced(ExpectedSource source) {
    long epoch = system.checker.getAnnouncedEpoch();
    return !source.journalDamaged
        && system.checker.expected.isInCut(source, epoch)
        && system.checker.savedCuts.getContent(epoch).get(source).lineage().lastEpoch
            == Long.MAX_VALUE;
  }

  private static boolean mayHaveLostEvidence(ExpectedSource source) {
    return source.mayHaveBreak() || source.hasLostJournal();
  }

  private boolean servesAllSources() {
    return system.getPrimary().sources.stream()
        .filter(system::isInTopology)
        .noneMatch(source -> system.getPrimary().getService(source.name).refusesWrites());
  }

  private Stream<CoordinatorReport> listReports() {
    return system.getPrimary().coordinators.values().stream().map(Coordinator::createReport);
  }

  /** Returns whether the new disk is old, as opposed to empty. */
  private boolean replaceDisk(SimulatedHost host) {
    if (system.simulation.getRandom().nextBoolean() || !snapshots.containsKey(host.getName())) {
      host.wipeDisk();
      return false;
    }
    host.rollBackDisk(snapshots.get(host.getName()));
    return true;
  }
}
