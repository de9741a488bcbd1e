package io.crosscut.bench.run;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.fault.ServerNodes;
import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.run.BenchReport.FreshnessLimits;
import io.crosscut.bench.run.BenchReport.FreshnessResult;
import io.crosscut.bench.services.ServerSet;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.LossWindow;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.bench.workload.check.ServiceOutages;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates the loss window over the parts of a run that the report names. */
final class FreshnessAnalysis {
  /** Covers shipping, two fsyncs and scheduling, on top of one epoch and one round trip. */
  private static final double NORMAL_MARGIN_MS = 100;

  private final RunRecord run;
  private final LossWindow lossWindow;
  private final ScheduleClock clock;
  private final ServiceOutages outages;
  private final LossWindow windowWithoutOutages;

  /** The backup is behind while the loss window exceeds this. */
  private final double normalLimitMs;

  FreshnessAnalysis(RunRecord run, LossWindow lossWindow) {
    this.run = run;
    this.lossWindow = lossWindow;
    clock = run.context().clock();
    outages = findOutages(run);
    windowWithoutOutages = lossWindow.subtractOutages(outages);
    ClusterConfig config = run.context().cluster().getConfig();
    LinkSettings link = run.link().getSettingsAt(Long.MIN_VALUE);
    normalLimitMs =
        config.getEpochInterval().toMillis() + link.rttMs() + link.jitterMs() + NORMAL_MARGIN_MS;
  }

  /**
   * Only replicated servers are excused, from a fault of theirs until they have had time to
   * recover.
   */
  private static ServiceOutages findOutages(RunRecord run) {
    ServerNodes servers = run.context().nodeFaults().getServers();
    LoadGenerator generator = run.context().generator();
    if (!servers.areReplicated() || generator == null) {
      return ServiceOutages.NONE;
    }
    List<Interval> outages = new ArrayList<>();
    for (ServerSet set : servers.listSets()) {
      List<Interval> faults =
          run.faults().stream()
              .filter(AppliedFault::affectsService)
              .filter(
                  applied ->
                      servers.selectServers(applied.listNodes()).stream()
                          .map(servers::getSet)
                          .anyMatch(set::equals))
              .map(
                  applied ->
                      new Interval(
                          applied.getAppliedNanos(),
                          (applied.getUndoneNanos() == Long.MAX_VALUE
                                  ? applied.getAppliedNanos()
                                  : applied.getUndoneNanos())
                              + TimeUnit.SECONDS.toNanos(Schedule.SERVICE_RECOVERY_S)))
              .toList();
      outages.addAll(
          ServiceOutages.findOutages(
              generator.getHistory(), set.type(), faults, run.loadEndNanos()));
    }
    return new ServiceOutages(outages);
  }

  /** Returns the greatest loss window without the time for which a faulted service was down. */
  double measureMaxWithoutOutagesMs(Interval interval) {
    return windowWithoutOutages
        .measureLoss(List.of(outages.toAvailableInterval(interval)))
        .windowMs()
        .max();
  }

  LossWindow.Summary measureRun() {
    return lossWindow.measureLoss(run.getMeasuredFromNanos(), run.loadEndNanos());
  }

  boolean isBehind(long nanos) {
    return lossWindow.getWindowMs(nanos) > normalLimitMs;
  }

  List<Long> listMaximaBySecond() {
    return IntStream.iterate(
            0, second -> clock.toNanos(second) < run.loadEndNanos(), second -> second + 1)
        .mapToObj(
            second ->
                Math.round(
                    lossWindow
                        .measureLoss(
                            clock.toNanos(second),
                            Math.min(run.loadEndNanos(), clock.toNanos(second + 1)))
                        .windowMs()
                        .max()))
        .toList();
  }

  double measureMaxMs(Interval interval) {
    return Math.max(
        lossWindow.getWindowMs(interval.fromNanos()), measureIntervals(List.of(interval)).max());
  }

  /** Returns null unless the measured time had both compaction and none. */
  BenchReport.@Nullable Compaction measureCompaction(StatusLog statuses) {
    Interval measured = new Interval(run.getMeasuredFromNanos(), run.loadEndNanos());
    List<Interval> during = statuses.findIntervals(measured, StatusLog.Entry::isCompacting);
    List<Interval> outside = statuses.findIntervals(measured, status -> !status.isCompacting());
    return during.isEmpty() || outside.isEmpty()
        ? null
        : new BenchReport.Compaction(
            during.stream().mapToLong(Interval::getLengthNanos).sum() / 1e9,
            measureIntervals(during),
            measureIntervals(outside));
  }

  private Percentiles measureIntervals(List<Interval> intervals) {
    return lossWindow.measureLoss(intervals).windowMs();
  }

  /** Returns the seconds until the backup was no longer behind; null if it still was at the end. */
  @Nullable Double findRecoveryS(Interval interval) {
    return lossWindow.findRecoveryS(interval.fromNanos(), interval.toNanos(), normalLimitMs);
  }

  double getNormalLimitMs() {
    return normalLimitMs;
  }

  /** A window ends at the loss of the region at the latest. */
  Optional<FreshnessResult> measureWindow(Schedule.Freshness window) {
    double toS = Math.min(window.toS(), run.context().workload().getSchedule().findRegionLossS());
    if (toS <= window.fromS()) {
      run.context()
          .skipped()
          .addItem(
              "freshness from " + window.fromS() + " to " + window.toS() + " s",
              "it covers no time before the loss of the region");
      return Optional.empty();
    }
    Interval interval = new Interval(clock.toNanos(window.fromS()), clock.toNanos(toS));
    Interval available = outages.toAvailableInterval(interval);
    LossWindow.Summary summary =
        windowWithoutOutages.measureFreshness(available.fromNanos(), available.toNanos());
    Percentiles totalMs =
        lossWindow.measureFreshness(interval.fromNanos(), interval.toNanos()).windowMs();
    Percentiles windowMs = summary.windowMs();
    boolean passed =
        isWithin(windowMs.p99(), window.p99Ms())
            && isWithin(windowMs.max(), window.maxMs())
            && isWithin(summary.maxGapBetweenCutsS(), window.maxGapBetweenCutsS());
    return Optional.of(
        new FreshnessResult(
            window.tier(),
            window.fromS(),
            toS,
            windowMs.p99(),
            windowMs.max(),
            summary.maxGapBetweenCutsS(),
            outages.measureOutageMs(interval),
            totalMs.p99(),
            totalMs.max(),
            new FreshnessLimits(window.p99Ms(), window.maxMs(), window.maxGapBetweenCutsS()),
            passed));
  }

  private static boolean isWithin(double value, @Nullable Double limit) {
    return limit == null || value <= limit;
  }
}
