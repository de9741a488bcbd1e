package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.ClusterStatus.NodeStatus;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.run.BenchReport.FaultResult;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.config.NodeConfig;
import io.crosscut.standin.StandinConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Measures each fault, and the requirements on those that no other fault overlaps. */
final class FaultAnalysis {
  /** The traffic that can be in flight when a connection fails, and is then sent again. */
  static final double IN_FLIGHT_S = 0.5;

  static final double MAX_LINK_OVERHEAD = 0.03;

  private static final double MAX_REACTION_S = 1;
  private static final double MAX_MACHINE_FAULT_MS = 500;

  private final RunRecord run;
  private final FreshnessAnalysis freshness;
  private final NavigableMap<Long, LinkAnalysis.EpochLoad> epochs;
  private final Map<Integer, Long> returnNanosByFault;
  private final BackupObserver observer;
  private final ClusterConfig config;

  FaultAnalysis(
      RunRecord run,
      FreshnessAnalysis freshness,
      NavigableMap<Long, LinkAnalysis.EpochLoad> epochs,
      Map<Integer, Long> returnNanosByFault) {
    this.run = run;
    this.returnNanosByFault = returnNanosByFault;
    this.freshness = freshness;
    this.epochs = epochs;
    observer = requireNonNull(run.context().observer());
    config = run.context().cluster().getConfig();
  }

  FaultResult measureFault(AppliedFault applied) {
    Interval period = findPeriod(applied);
    double maxWindowMs = freshness.measureMaxMs(period);
    if (run.isAfterLoad(applied)) {
      return FaultResult.create(applied, maxWindowMs, null, List.of());
    }
    List<Requirement> requirements = new ArrayList<>();
    if (run.context().nodeFaults().getServers().areReplicated()) {
      requirements.add(
          Requirement.requireAtMost(
              "window_without_service_outage_ms",
              freshness.measureMaxWithoutOutagesMs(period),
              MAX_MACHINE_FAULT_MS));
    }
    if (isIsolated(applied, period)) {
      boolean storesCut = maxWindowMs > 2 * freshness.getNormalLimitMs();
      if (storesCut && blocksSourceHosts(run, applied)) {
        requirements.addAll(checkBlockedHosts(applied, period));
      }
      if (period.contains(applied.getUndoneNanos())) {
        if (storesCut
            && !hasGap(period)
            && (blocksSourceHosts(run, applied)
                || applied.getFault().action() == Schedule.Action.SET_LINK)) {
          requirements.add(checkCatchUp(applied, period));
        }
        if (applied.getFault().action() != Schedule.Action.STEP_CLOCK
            && applied.listNodes().size() == 1
            && applied.listNames(Role.STANDBY).size() == 1) {
          requirements.addAll(checkRepair(applied, period));
        }
      }
    }
    return FaultResult.create(applied, maxWindowMs, freshness.findRecoveryS(period), requirements);
  }

  /** A fault answers for the time until the first fault after its undo, or the end of load. */
  private Interval findPeriod(AppliedFault applied) {
    long lastEffectNanos =
        applied.getUndoneNanos() == Long.MAX_VALUE
            ? applied.getAppliedNanos()
            : applied.getUndoneNanos();
    return new Interval(
        Math.min(applied.getAppliedNanos(), run.loadEndNanos()),
        run.faults().stream()
            .filter(later -> later.getFault().atS() > applied.getFault().atS())
            .mapToLong(AppliedFault::getAppliedNanos)
            .filter(nanos -> nanos > lastEffectNanos)
            .reduce(run.loadEndNanos(), Math::min));
  }

  private boolean isIsolated(AppliedFault applied, Interval period) {
    return run.faults().stream()
        .filter(
            other ->
                !other.equals(applied)
                    && !run.isAfterLoad(other)
                    && other.getFault().action() != Schedule.Action.STEP_CLOCK)
        .noneMatch(other -> other.getInterval().overlaps(period));
  }

  /** After a gap, recovery takes the time of a new base, not that of the backlog. */
  private boolean hasGap(Interval period) {
    long firstEpoch = observer.getSavedEpochAt(period.fromNanos());
    long lastEpoch = observer.getSavedEpochAt(period.toNanos());
    return observer.getCuts().listGaps().stream()
        .anyMatch(gap -> firstEpoch < gap.firstEpoch() && gap.lastEpoch() < lastEpoch);
  }

  private static boolean blocksSourceHosts(RunRecord run, AppliedFault applied) {
    if (!run.context().nodeFaults().getServers().listSets().isEmpty()) {
      return false;
    }
    return switch (applied.getFault().action()) {
      case KILL, PAUSE, POWER_LOSS, DESTROY, PARTITION, DELAY_BACKUP_TRAFFIC ->
          applied.listNodes().stream()
              .map(LocalNode::role)
              .collect(Collectors.toSet())
              .equals(Set.of(Role.STANDIN, Role.AGENT));
      default -> false;
    };
  }

  private List<Requirement> checkBlockedHosts(AppliedFault applied, Interval period) {
    List<String> hosts = applied.listNames(Role.STANDIN);
    List<String> otherHosts =
        config.listSources(StandinConfig.class).stream()
            .map(NodeConfig::name)
            .filter(name -> !hosts.contains(name))
            .toList();
    Set<String> streams = Set.copyOf(run.context().listStreams(hosts));
    Requirement naming =
        Requirement.requireAtMost(
            "streams_named_s",
            findDelayS(period, status -> status.blockingStreams().equals(streams)),
            MAX_REACTION_S);
    if (otherHosts.isEmpty()) {
      return List.of(naming);
    }
    Interval outage =
        new Interval(period.fromNanos(), Math.min(period.toNanos(), applied.getUndoneNanos()));
    return List.of(
        naming,
        Requirement.requireAtMost(
            "other_hosts_lag_s",
            observer
                .getStatuses()
                .measureShippingLagS(outage, otherHosts, config.getEpochInterval()),
            MAX_REACTION_S));
  }

  private Requirement checkCatchUp(AppliedFault applied, Interval period) {
    long returnNanos =
        Math.min(
            returnNanosByFault.getOrDefault(applied.getIndex(), applied.getUndoneNanos()),
            period.toNanos());
    double backlogS =
        run.link()
            .computeCatchUpS(
                epochs.tailMap(observer.getSavedEpochAt(period.fromNanos()), false).values(),
                returnNanos,
                run.link().countBytes(new Interval(period.fromNanos(), returnNanos)));
    return Requirement.requireAtMost(
        "recovery_after_return_s",
        freshness.findRecoveryS(new Interval(returnNanos, period.toNanos())),
        MAX_REACTION_S + backlogS);
  }

  /** A restarted host has returned when its service acknowledges a write. */
  static List<LoadAnalysis.Restart> listRestarts(RunRecord run) {
    return run.faults().stream()
        .filter(
            applied ->
                Set.of(Schedule.Action.KILL, Schedule.Action.POWER_LOSS)
                        .contains(applied.getFault().action())
                    && blocksSourceHosts(run, applied))
        .map(
            applied ->
                new LoadAnalysis.Restart(
                    applied.getIndex(),
                    run.context().listStreams(applied.listNames(Role.STANDIN)),
                    applied.getUndoneNanos()))
        .toList();
  }

  /**
   * The repair must end before the next fault, and add nothing to the link but what was in flight.
   */
  private List<Requirement> checkRepair(AppliedFault applied, Interval period) {
    String standby = applied.listNames(Role.STANDBY).getFirst();
    Interval afterUndo = new Interval(applied.getUndoneNanos(), period.toNanos());
    long repairedNanos =
        observer
            .getStatuses()
            .findIntervals(
                afterUndo, status -> !NodeStatus.UP.equals(status.statesByNode().get(standby)))
            .stream()
            .mapToLong(Interval::toNanos)
            .max()
            .orElse(afterUndo.fromNanos());
    double payloadBytes =
        epochs
            .subMap(
                observer.getSavedEpochAt(period.fromNanos()),
                false,
                observer.getSavedEpochAt(period.toNanos()),
                true)
            .values()
            .stream()
            .mapToDouble(LinkAnalysis.EpochLoad::compressedBytes)
            .sum();
    Requirement repair =
        Requirement.requireAtMost(
            "repair_s",
            repairedNanos == period.toNanos()
                ? null
                : (repairedNanos - afterUndo.fromNanos()) / 1e9,
            afterUndo.getLengthNanos() / 1e9);
    if (!run.hasLinkEmulator()) {
      return List.of(repair);
    }
    return List.of(
        repair,
        Requirement.requireAtMost(
            "link_bytes_per_payload_byte",
            run.link().countBytes(period) / Math.max(1, payloadBytes),
            1 + MAX_LINK_OVERHEAD + IN_FLIGHT_S * 1e9 / period.getLengthNanos()));
  }

  private @Nullable Double findDelayS(Interval period, Predicate<StatusLog.Entry> condition) {
    return observer.getStatuses().findIntervals(period, condition).stream()
        .findFirst()
        .map(first -> (first.fromNanos() - period.fromNanos()) / 1e9)
        .orElse(null);
  }
}
