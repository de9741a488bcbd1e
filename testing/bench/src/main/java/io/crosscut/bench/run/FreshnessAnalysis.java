package io.crosscut.bench.run;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.link.LinkSettings;
import io.crosscut.bench.run.BenchReport.FreshnessLimits;
import io.crosscut.bench.run.BenchReport.FreshnessResult;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.LossWindow;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.protocol.config.ClusterConfig;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Evaluates the loss window over the parts of a run that the report names. */
final class FreshnessAnalysis {
  /** Covers shipping, two fsyncs and scheduling, on top of one epoch and one round trip. */
  private static final double NORMAL_MARGIN_MS = 100;

  private final RunRecord run;
  private final LossWindow lossWindow;
  private final ScheduleClock clock;

  /** The backup is behind while the loss window exceeds this. */
  private final double normalLimitMs;

  FreshnessAnalysis(RunRecord run, LossWindow lossWindow) {
    this.run = run;
    this.lossWindow = lossWindow;
    clock = run.context().clock();
    ClusterConfig config = run.context().cluster().getConfig();
    LinkSettings link = run.link().getSettingsAt(Long.MIN_VALUE);
    normalLimitMs =
        config.getEpochInterval().toMillis() + link.rttMs() + link.jitterMs() + NORMAL_MARGIN_MS;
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
    LossWindow.Summary summary =
        lossWindow.measureFreshness(clock.toNanos(window.fromS()), clock.toNanos(toS));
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
            new FreshnessLimits(window.p99Ms(), window.maxMs(), window.maxGapBetweenCutsS()),
            passed));
  }

  private static boolean isWithin(double value, @Nullable Double limit) {
    return limit == null || value <= limit;
  }
}
