package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;

import io.crosscut.core.protocol.EpochProtocol.CoordinatorReport;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedHost;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Wipes or rolls back disks within the failure model: one standby at a time, and one or all
 * coordinators.
 */
final class DiskLossFaults {
  private final SimulatedSystem system;
  private final Map<String, SimulatedDisk.Snapshot> snapshots = new HashMap<>();
  private BooleanSupplier coordinatorRepaired = () -> true;

  /**
   * Takes the snapshots that disks are rolled back to. Run some epochs without faults afterwards:
   * an old disk that no reachable node has seen in a newer state cannot be told from an intact one.
   */
  DiskLossFaults(SimulatedSystem system) {
    this.system = system;
    system.nodes.forEach(
        node ->
            snapshots.computeIfAbsent(
                node.host.getName(), _ -> node.host.getDisk().takeSnapshot()));
  }

  /** Returns false without a change if a standby is still being repaired. */
  boolean tryLoseStandbyDisk(SimulatedHost host) {
    if (!system.checker.areStandbysRepaired()) {
      return false;
    }
    replaceDisk(host);
    system.checker.recordDiskLoss(host.getName());
    return true;
  }

  /** Returns false without a change if a coordinator is still being repaired. */
  boolean tryLoseCoordinatorDisk(SimulatedHost host) {
    if (!coordinatorRepaired.getAsBoolean()) {
      return false;
    }
    recordCoordinatorDiskLoss();
    replaceDisk(host);
    return true;
  }

  /** Returns false without a change if a coordinator is still being repaired. */
  boolean tryWipeAllCoordinators() {
    if (!coordinatorRepaired.getAsBoolean()) {
      return false;
    }
    recordCoordinatorDiskLoss();
    COORDINATORS.forEach(name -> system.simulation.getHost(name).wipeDisk());
    return true;
  }

  private void recordCoordinatorDiskLoss() {
    long openEpoch =
        COORDINATORS.stream().mapToLong(name -> getReport(name).openEpoch()).max().orElseThrow();
    coordinatorRepaired =
        () ->
            COORDINATORS.stream()
                .map(this::getReport)
                .allMatch(
                    report ->
                        report.openEpoch() > openEpoch + 2 && !report.state().equals("recovering"));
  }

  /** Returns false without a change if a source has already lost its disk. */
  boolean tryLoseSourceDisk(SourceHistory history) {
    if (system.histories.stream().anyMatch(SourceHistory::isBroken)) {
      return false;
    }
    SimulatedHost host = system.simulation.getHost(history.topology.name());
    try {
      history.recordBreak(
          MarkerJournal.readLastEpoch(
              host.getDisk().openDirectly(),
              system.config.findAgentOf(host.getName()).orElseThrow().dataDirectory()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    replaceDisk(host);
    return true;
  }

  private CoordinatorReport getReport(String coordinator) {
    return system.coordinators.get(coordinator).createReport();
  }

  private void replaceDisk(SimulatedHost host) {
    if (system.simulation.getRandom().nextBoolean()) {
      host.wipeDisk();
    } else {
      host.rollBackDisk(snapshots.get(host.getName()));
    }
  }
}
