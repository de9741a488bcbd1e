package io.crosscut.bench.fault;

import io.crosscut.bench.emulation.EffectTable;
import io.crosscut.bench.emulation.HostEffect;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.workload.Schedule.Action;
import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.bench.workload.Workload;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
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
    ClusterConfig config = cluster.getConfig();
    SequencedMap<String, Role> rolesByHost = new LinkedHashMap<>();
    for (NodeConfig node : config.listNodes()) {
      // An agent names the host of an unmodified server, which is no node.
      String host = HostEffect.getHost(config, node.name());
      rolesByHost.putIfAbsent(host, node.getRole() == Role.AGENT ? Role.STANDIN : node.getRole());
    }
    addInitialEffects(table, rolesByHost, workload);
    return table;
  }

  /** Adds the effects that the hosts of the new {@code standbys} have from their start. */
  static void prepareHosts(EffectTable table, List<NodeConfig> standbys, Workload workload)
      throws IOException {
    SequencedMap<String, Role> rolesByHost = new LinkedHashMap<>();
    standbys.forEach(standby -> rolesByHost.put(standby.name(), standby.getRole()));
    addInitialEffects(table, rolesByHost, workload);
  }

  private static void addInitialEffects(
      EffectTable table, SequencedMap<String, Role> rolesByHost, Workload workload)
      throws IOException {
    List<Fault> faults = workload.getSchedule().faults();
    Workload.ClockSpec clocks = workload.clocks();
    SplittableRandom random = new SplittableRandom(workload.getSeed());
    List<HostEffect> effects = new ArrayList<>();
    for (Map.Entry<String, Role> entry : rolesByHost.entrySet()) {
      String host = entry.getKey();
      if (faults.stream().anyMatch(fault -> needsJournal(fault, entry.getValue()))) {
        effects.add(new HostEffect.Journaling(host));
      }
      if (clocks != null) {
        effects.add(
            new HostEffect.ClockOffset(
                host, Math.round(drawValue(clocks.offsetMs(), random) * 1000)));
        effects.add(
            new HostEffect.ClockDrift(
                host, drawValue(clocks.driftPpm(), random), System.nanoTime()));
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
