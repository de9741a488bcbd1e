package io.crosscut.bench.fault;

import io.crosscut.bench.emulation.EffectTable;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.workload.Schedule.Action;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.bench.workload.Workload;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** Prepares the emulation of a cluster's networks, clocks and disks before its nodes start. */
public final class HostEmulation {
  private static final Set<Action> EMULATED_ACTIONS =
      Set.of(
          Action.PARTITION,
          Action.DELAY_BACKUP_TRAFFIC,
          Action.LIMIT_NETWORK,
          Action.STEP_CLOCK,
          Action.POWER_LOSS,
          Action.ROLLBACK,
          Action.SLOW_DISK,
          Action.FILL_DISK);

  private HostEmulation() {}

  /** Returns the table of effects. The nodes use it only if {@code workload} needs it. */
  public static EffectTable prepareCluster(LocalCluster cluster, Workload workload)
      throws IOException {
    EffectTable table = new EffectTable(cluster.getEmulationDirectory());
    if (workload.clocks() != null
        || workload.getSchedule().faults().stream()
            .anyMatch(
                fault ->
                    isEmulated(fault)
                        || (fault.action() == Action.SET_LINK
                            && cluster.getConfig().link() == null))) {
      cluster.enableEmulation();
    }
    prepareHosts(table, cluster.getConfig().listNodes(), workload);
    return table;
  }

  /** Adds the effects that the hosts of {@code nodes} have from their start. */
  static void prepareHosts(EffectTable table, List<NodeConfig> nodes, Workload workload)
      throws IOException {
    List<Fault> faults = workload.getSchedule().faults();
    Workload.ClockSpec clocks = workload.clocks();
    SplittableRandom random = new SplittableRandom(workload.getSeed());
    List<HostEffect> effects = new ArrayList<>();
    for (NodeConfig node : nodes) {
      if (node.getRole() == Role.AGENT) {
        continue;
      }
      if (faults.stream().anyMatch(fault -> needsJournal(fault, node.getRole()))) {
        effects.add(new HostEffect.Journaling(node.name()));
      }
      if (clocks != null) {
        effects.add(
            new HostEffect.ClockOffset(
                node.name(), Math.round(drawValue(clocks.offsetMs(), random) * 1000)));
        effects.add(
            new HostEffect.ClockDrift(
                node.name(), drawValue(clocks.driftPpm(), random), System.nanoTime()));
      }
    }
    table.addEffects(effects);
  }

  /** A source host that returns with an empty disk has rebooted. */
  private static boolean isEmulated(Fault fault) {
    return EMULATED_ACTIONS.contains(fault.action())
        || (fault.action() == Action.WIPE && canHit(fault, Role.STANDIN));
  }

  /** A journal costs system calls, so only the hosts that {@code fault} could hit keep one. */
  private static boolean needsJournal(Fault fault, Role role) {
    return (fault.action() == Action.POWER_LOSS || fault.action() == Action.ROLLBACK)
        && canHit(fault, role);
  }

  /** Returns whether the target of {@code fault} can be on the host of a node with {@code role}. */
  static boolean canHit(Fault fault, Role role) {
    return switch (fault.parseTarget().kind()) {
      case STANDBY -> role == Role.STANDBY;
      case COORDINATOR -> role == Role.COORDINATOR;
      case PRIMARY, PREVIOUS -> true;
      case CLIENT -> false;
      default -> role == Role.STANDIN || role == Role.AGENT;
    };
  }

  private static double drawValue(List<Double> range, SplittableRandom random) {
    return range.isEmpty()
        ? 0
        : range.getFirst() + random.nextDouble() * (range.getLast() - range.getFirst());
  }
}
