package io.crosscut.bench.run;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.check.Percentiles;
import io.crosscut.bench.workload.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * The write latency in one phase of a run, and in the same seconds of a run without backup.
 *
 * @param phase a fault, the recovery after it, or the whole run
 */
public record LatencyComparison(
    String phase, double fromS, double toS, Percentiles withBackupMs, Percentiles withoutBackupMs) {
  /** {@code results} are those of the faults of {@code run}. */
  static List<LatencyComparison> compareRuns(
      RunRecord run, List<BenchReport.FaultResult> results, RunRecord baseline) {
    ScheduleClock clock = run.context().clock();
    double endS = clock.toSeconds(run.loadEndNanos());
    List<LatencyComparison> phases = new ArrayList<>();
    phases.add(
        comparePhase(
            "whole run", clock.toSeconds(run.getMeasuredFromNanos()), endS, run, baseline));
    for (int index = 0; index < results.size(); index++) {
      AppliedFault applied = run.faults().get(index);
      String name = applied.getFault().formatLabel();
      double appliedS = clock.toSeconds(applied.getAppliedNanos());
      double undoneS = Math.min(endS, clock.toSeconds(applied.getUndoneNanos()));
      double recoveredS =
          Math.min(endS, appliedS + requireNonNullElse(results.get(index).recoveryS(), endS));
      if (!run.isAfterLoad(applied)) {
        phases.add(comparePhase(name, appliedS, undoneS, run, baseline));
      }
      if (recoveredS > undoneS) {
        phases.add(comparePhase("backlog after " + name, undoneS, recoveredS, run, baseline));
      }
    }
    return phases;
  }

  private static LatencyComparison comparePhase(
      String phase, double fromS, double toS, RunRecord run, RunRecord baseline) {
    return new LatencyComparison(
        phase, fromS, toS, measureLatency(run, fromS, toS), measureLatency(baseline, fromS, toS));
  }

  private static Percentiles measureLatency(RunRecord run, double fromS, double toS) {
    History history = run.history();
    Interval interval =
        new Interval(run.context().clock().toNanos(fromS), run.context().clock().toNanos(toS));
    Histogram micros = new Histogram(3);
    IntStream.range(0, history.getWriteCount())
        .filter(
            write ->
                history.isAcknowledged(write) && interval.contains(history.getIssuedNanos(write)))
        .forEach(write -> micros.recordValue(history.getLatencyNanos(write) / 1000));
    return Percentiles.fromMicros(micros);
  }
}
