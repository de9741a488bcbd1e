package io.crosscut.bench.run;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.Observations;
import io.crosscut.platform.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The requirements on a whole run, each of which applies to certain schedules. */
final class RunRequirements {
  private static final double MIN_BURST_BOUND_MS = 2000;
  private static final double MAX_GROWTH = 1.1;
  private static final double MEMORY_MARGIN_MB = 64;
  private static final double DISK_MARGIN_MB = 16;
  private static final double CLOCK_MARGIN_MS = 50;
  private static final int MIN_RETENTION_PERIOD_COUNT = 6;
  private static final List<Role> SHIPPING_ROLES = List.of(Role.AGENT, Role.STANDBY);

  private final RunRecord run;
  private final List<AppliedFault> faults;
  private final List<Requirement> requirements = new ArrayList<>();

  RunRequirements(RunRecord run) {
    this.run = run;
    faults = run.faults().stream().filter(applied -> !run.isAfterLoad(applied)).toList();
  }

  List<Requirement> listRequirements() {
    return List.copyOf(requirements);
  }

  /** Applies on several hosts, where the checks of ages and outages allow for the clock error. */
  void checkClockError() {
    requirements.addAll(
        listClockRequirements(
            run.hosts().getClockErrorNanos() / 1e6,
            requireNonNullElse(run.context().workload().getLink().rttMs(), 0.0)));
  }

  static List<Requirement> listClockRequirements(double clockErrorMs, double rttMs) {
    return clockErrorMs == 0
        ? List.of()
        : List.of(
            Requirement.requireAtMost("clock_error_ms", clockErrorMs, rttMs / 2 + CLOCK_MARGIN_MS));
  }

  /** Applies if the load alone puts an ideal sender behind. */
  void checkBurst(BenchReport.LinkFigures link, double boundMs, List<Long> windowMsBySecond) {
    if (boundMs < MIN_BURST_BOUND_MS
        || run.context().workload().getTopology().getBackupStartsAtS() > 0
        || !faults.stream()
            .allMatch(
                applied -> applied.getFault().action() == Schedule.Action.RESET_LINK_CONNECTIONS)) {
      return;
    }
    double exemptBytes =
        run.hosts().getUnfinishedUploadBytes()
            + faults.stream()
                .mapToDouble(
                    reset ->
                        FaultAnalysis.IN_FLIGHT_S
                            * run.link().getBytesPerS(reset.getAppliedNanos()))
                .sum();
    double payloadBytes = (double) Math.max(1, link.compressedPayloadBytes());
    long worstMs = Collections.max(windowMsBySecond);
    if (run.hasLinkEmulator()) {
      requirements.add(
          Requirement.requireAtLeast(
              "utilization_while_behind", link.utilizationWhileBehind(), 0.95));
      requirements.add(
          Requirement.requireAtMost(
              "link_bytes_per_payload_byte",
              link.bytes() / payloadBytes,
              1 + FaultAnalysis.MAX_LINK_OVERHEAD + exemptBytes / payloadBytes));
    }
    requirements.add(
        Requirement.requireAtMost(
            "max_loss_window_ms",
            (double) worstMs,
            MAX_GROWTH * boundMs + 250 + faults.size() * FaultAnalysis.IN_FLIGHT_S * 1000));
    // The backlog doubles after this second, and memory must not follow it.
    int halfSecond =
        (int) windowMsBySecond.stream().takeWhile(windowMs -> windowMs < worstMs / 2).count();
    SHIPPING_ROLES.forEach(
        role ->
            checkGrowth(
                role + "_rss_mb",
                run.resources().listRssBytesBySecond().get(role.toString()),
                halfSecond,
                MEMORY_MARGIN_MB));
  }

  /** Applies if each fault hits one coordinator or one standby. */
  void checkGaps(List<Observations.Gap> gaps) {
    if (faults.stream()
        .allMatch(
            applied ->
                applied.listNodes().size() == 1
                    && Set.of(Role.COORDINATOR, Role.STANDBY)
                        .contains(applied.listNodes().getFirst().role()))) {
      requirements.add(Requirement.requireAtMost("gap_count", (double) gaps.size(), 0));
    }
  }

  /** In a run of many retention periods, the last third may need little more than the rest. */
  void checkResourceBounds() {
    Workload.TopologySpec topology = run.context().workload().getTopology();
    Map<String, List<Long>> diskBytes = run.resources().listDiskBytesBySecond();
    if (topology.standbyDiskBytes() != null) {
      requirements.add(
          Requirement.requireAtMost(
              "max_standby_disk_mb",
              findMaxMb(diskBytes.get(Role.STANDBY.toString()), 0, Integer.MAX_VALUE),
              topology.standbyDiskBytes() / 1e6));
    }
    if (topology.standbyDiskBytes() != null
        && topology.retentionS() != null
        && getLoadS() >= MIN_RETENTION_PERIOD_COUNT * topology.retentionS()) {
      for (Role role : ResourceSampler.ROLES_WITH_DATA) {
        checkGrowth(
            role + "_rss_mb",
            run.resources().listRssBytesBySecond().get(role.toString()),
            getLoadS() * 2 / 3,
            MEMORY_MARGIN_MB);
        // With an archive, the sources may outgrow the standbys.
        if (role != Role.STANDIN || !topology.hasArchive()) {
          checkGrowth(
              role + "_disk_mb",
              diskBytes.get(role.toString()),
              getLoadS() * 2 / 3,
              DISK_MARGIN_MB);
        }
      }
    }
  }

  /**
   * A backup that starts late must save its first cut during load. If that cut needs a snapshot,
   * which it does not while the sources have their whole logs, status must show the progress first.
   */
  void checkSeeding(BackupObserver observer) {
    double startS = run.context().workload().getTopology().getBackupStartsAtS();
    if (startS == 0) {
      return;
    }
    ScheduleClock clock = run.context().clock();
    Long savedNanos = observer.findFirstAnnouncementNanos();
    Double seedingS = savedNanos == null ? null : clock.toSeconds(savedNanos) - startS;
    requirements.add(Requirement.requireAtMost("seeding_s", seedingS, getLoadS() - startS));
    if (seedingS != null && observer.getCuts().hasSeededFirstCut()) {
      requirements.add(
          Requirement.requireAtMost(
              "seeding_shown_s",
              observer
                  .getStatuses()
                  .findIntervals(
                      new Interval(clock.toNanos(startS), run.loadEndNanos()),
                      StatusLog.Entry::isSeeding)
                  .stream()
                  .findFirst()
                  .map(shown -> clock.toSeconds(shown.fromNanos()) - startS)
                  .orElse(null),
              seedingS));
    }
  }

  /** Applies without faults, which would decide both percentiles. */
  void checkCompaction(BenchReport.Compaction compaction) {
    if (faults.isEmpty()) {
      requirements.add(
          Requirement.requireAtMost(
              "p99_during_compaction_ms",
              compaction.lossWindowDuringMs().p99(),
              MAX_GROWTH * compaction.lossWindowOutsideMs().p99()));
    }
  }

  private void checkGrowth(
      String name, @Nullable List<Long> bytesBySecond, int fromSecond, double marginMb) {
    requirements.add(
        Requirement.requireAtMost(
            name,
            findMaxMb(bytesBySecond, fromSecond, getLoadS()),
            MAX_GROWTH * findMaxMb(bytesBySecond, 0, fromSecond) + marginMb));
  }

  private int getLoadS() {
    return (int) run.context().clock().toSeconds(run.loadEndNanos());
  }

  private static double findMaxMb(
      @Nullable List<Long> bytesBySecond, int fromSecond, int toSecond) {
    return requireNonNull(bytesBySecond).stream()
            .limit(toSecond)
            .skip(fromSecond)
            .reduce(0L, Math::max)
        / 1e6;
  }
}
