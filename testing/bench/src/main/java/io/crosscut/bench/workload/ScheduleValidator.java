package io.crosscut.bench.workload;

import static io.crosscut.bench.workload.WorkloadValidator.MAX_TIME_MS;
import static io.crosscut.bench.workload.WorkloadValidator.MAX_TIME_S;

import io.crosscut.bench.workload.Schedule.Fault;
import io.crosscut.bench.workload.Schedule.Freshness;
import io.crosscut.bench.workload.Schedule.Restore;
import java.util.regex.Pattern;

/** Checks the ranges, targets and required keys of the {@code [schedule]} table. */
final class ScheduleValidator {
  private static final String KINDS =
      "shard|partition|stream|objects|agent|source_host|client|coordinator|standby|primary|follower";
  private static final String SELECTORS = "any|hottest|half|third|all";
  private static final Pattern TARGET =
      Pattern.compile("previous|(" + KINDS + ")(:(\\d{1,9}|" + SELECTORS + "))?");
  private static final Pattern CUT =
      Pattern.compile("newest|oldest|at:\\d{1,9}(\\.\\d+)?|random:[1-9]\\d{0,5}");

  private ScheduleValidator() {}

  static void validateSchedule(Workload workload, KeyPath path) {
    Schedule schedule = workload.getSchedule();
    boolean hasEarlierTarget = false;
    for (int index = 0; index < schedule.faults().size(); index++) {
      Fault fault = schedule.faults().get(index);
      KeyPath faultPath = path.resolveElement("faults", index);
      validateFaultValues(workload, fault, faultPath);
      validateRequiredKeys(fault, faultPath);
      faultPath.require(
          hasEarlierTarget || !"previous".equals(fault.target()),
          "target",
          "is 'previous', but no earlier fault has a target; write KIND:SELECTOR");
      hasEarlierTarget |= fault.target() != null;
    }
    for (int index = 0; index < schedule.restores().size(); index++) {
      Restore restore = schedule.restores().get(index);
      KeyPath restorePath = path.resolveElement("restores", index);
      restorePath.requireRange("at_s", restore.atS(), 0, MAX_TIME_S);
      restorePath.requireRange("kill_restore_at_fraction", restore.killRestoreAtFraction(), 0, 1);
      restore
          .cuts()
          .forEach(
              cut ->
                  restorePath.require(
                      CUT.matcher(cut).matches(),
                      "cuts",
                      "contains '" + cut + "'; write newest, oldest, at:SECONDS or random:COUNT"));
    }
    for (int index = 0; index < schedule.freshness().size(); index++) {
      Freshness window = schedule.freshness().get(index);
      KeyPath windowPath = path.resolveElement("freshness", index);
      windowPath.requireRange("from_s", window.fromS(), 0, MAX_TIME_S);
      windowPath.requireRange("to_s", window.toS(), window.fromS(), MAX_TIME_S);
      windowPath.requireRange("p99_ms", window.p99Ms(), 0, MAX_TIME_MS);
      windowPath.requireRange("max_ms", window.maxMs(), 0, MAX_TIME_MS);
      windowPath.requireRange("max_gap_between_cuts_s", window.maxGapBetweenCutsS(), 0, MAX_TIME_S);
    }
  }

  private static void validateFaultValues(Workload workload, Fault fault, KeyPath path) {
    path.requireRange("at_s", fault.atS(), 0, MAX_TIME_S);
    path.requireRange("for_s", fault.forS(), 0, MAX_TIME_S);
    path.requireRange("count", fault.count(), 1, 1e9);
    path.requireRange("group", fault.group(), 1, WorkloadValidator.MAX_GROUP_COUNT);
    path.requireRange("to_s", fault.toS(), 0, fault.atS());
    path.requireRange("every_ms", fault.everyMs(), 1, MAX_TIME_MS);
    path.requireInterval("pause_ms", fault.pauseMs(), 0, MAX_TIME_MS);
    path.requireRange("down_s", fault.downS(), 0, MAX_TIME_S);
    path.requireRange("delay_ms", fault.delayMs(), 0, MAX_TIME_MS);
    path.requireRange("reorder_percent", fault.reorderPercent(), 0, 100);
    path.requireRange("mib_s", fault.mibS(), 0, 1e9);
    path.requireRange("iops", fault.iops(), 0, 1e9);
    path.requireRange("cpu_share", fault.cpuShare(), 0.01, 1);
    path.requireRange("by_ms", fault.byMs(), -1e13, 1e13);
    path.requireName(
        "topic", fault.topic(), workload.getTopology().topics().keySet(), "topology.topics");
    WorkloadValidator.validateLink(
        new Workload.LinkSpec(
            fault.rttMs(), fault.jitterMs(), fault.mbitS(), fault.lossPercent(), fault.mtu()),
        path);
    if (fault.target() != null) {
      validateTarget("target", fault.target(), path);
    }
    fault.from().forEach(target -> validateTarget("from", target, path));
  }

  private static void validateTarget(String key, String target, KeyPath path) {
    path.require(
        TARGET.matcher(target).matches(),
        key,
        "is '"
            + target
            + "'; write coordinator, previous or KIND:SELECTOR, where KIND is "
            + KINDS
            + " and SELECTOR is an index or "
            + SELECTORS);
  }

  private static void validateRequiredKeys(Fault fault, KeyPath path) {
    String context = "do = \"" + fault.action() + "\"";
    switch (fault.action()) {
      case SET_LINK, RESET_LINK_CONNECTIONS, ADD_PARTITIONS, ADD_GROUP, REGION_LOSS -> {}
      default -> path.requirePresent("target", fault.target(), context);
    }
    switch (fault.action()) {
      case ROLLBACK -> path.requirePresent("to_s", fault.toS(), context);
      case PAUSE_REPEATEDLY -> {
        path.requirePresent("every_ms", fault.everyMs(), context);
        path.requirePresent(
            "pause_ms", fault.pauseMs().isEmpty() ? null : fault.pauseMs(), context);
      }
      case DELAY_BACKUP_TRAFFIC -> path.requirePresent("delay_ms", fault.delayMs(), context);
      case LIMIT_NETWORK -> path.requirePresent("mbit_s", fault.mbitS(), context);
      case LIMIT_CPU -> path.requirePresent("cpu_share", fault.cpuShare(), context);
      case SLOW_DISK ->
          path.require(
              fault.mibS() != null || fault.iops() != null,
              "mib_s",
              "is missing; add mib_s or iops");
      case STEP_CLOCK -> path.requirePresent("by_ms", fault.byMs(), context);
      case MOVE_SOURCE -> path.requirePresent("group", fault.group(), context);
      case ADD_PARTITIONS -> path.requirePresent("topic", fault.topic(), context);
      default -> {}
    }
  }
}
