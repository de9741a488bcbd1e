package io.crosscut.bench.run;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.run.LoadAnalysis.Phase;
import io.crosscut.bench.workload.check.LatencyHistogram;
import io.crosscut.bench.workload.check.Percentiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The write latency in one phase of a run, and in the same seconds of a run without backup.
 *
 * @param phase a fault, the recovery after it, or the whole run
 */
public record LatencyComparison(
    String phase, double fromS, double toS, Percentiles withBackupMs, Percentiles withoutBackupMs) {
  /** {@code results} are those of the faults of {@code run}. */
  static List<LatencyComparison> compareRuns(
      RunRecord run, List<BenchReport.FaultResult> results, RunRecord baseline)
      throws IOException, InterruptedException {
    ScheduleClock clock = run.context().clock();
    double endS = clock.toSeconds(run.loadEndNanos());
    List<Phase> phases = new ArrayList<>();
    phases.add(new Phase("whole run", clock.toSeconds(run.getMeasuredFromNanos()), endS));
    for (int index = 0; index < results.size(); index++) {
      AppliedFault applied = run.faults().get(index);
      String name = applied.getFault().formatLabel();
      double appliedS = clock.toSeconds(applied.getAppliedNanos());
      double undoneS = Math.min(endS, clock.toSeconds(applied.getUndoneNanos()));
      double recoveredS =
          Math.min(endS, appliedS + requireNonNullElse(results.get(index).recoveryS(), endS));
      if (!run.isAfterLoad(applied)) {
        phases.add(new Phase(name, appliedS, undoneS));
      }
      if (recoveredS > undoneS) {
        phases.add(new Phase("backlog after " + name, undoneS, recoveredS));
      }
    }
    List<LoadAnalysis.Latencies> hosts =
        run.load().measureLatencies(new LoadAnalysis.Phases(phases), baseline.load());
    return IntStream.range(0, phases.size())
        .mapToObj(
            index ->
                new LatencyComparison(
                    phases.get(index).name(),
                    phases.get(index).fromS(),
                    phases.get(index).toS(),
                    LatencyHistogram.mergePercentiles(
                        hosts.stream().map(host -> host.withBackup().get(index))),
                    LatencyHistogram.mergePercentiles(
                        hosts.stream().map(host -> host.withoutBackup().get(index)))))
        .toList();
  }
}
