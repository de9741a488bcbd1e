package io.crosscut.bench.run;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.LoadReport;
import io.crosscut.platform.Role;
import java.util.Locale;

/** The failure conditions that apply with and without backup. */
final class RunFailures {
  /** A spare kills an unresponsive agent, and the runner notices that, within this time. */
  private static final long TAKEOVER_NANOS = SECONDS.toNanos(5);

  private RunFailures() {}

  /** Adds unexpected exits, refused operations and incomplete load to the run's findings. */
  static WriteCompletion checkRun(RunRecord run) {
    Findings findings = run.findings();
    ScheduleClock clock = run.context().clock();
    run.hosts().addFindings(findings);
    for (HostResult.ReplacedAgent agent : run.hosts().listReplacedAgents()) {
      Interval takeover = new Interval(agent.nanos() - TAKEOVER_NANOS, agent.nanos());
      if (run.faults().stream()
          .noneMatch(
              applied ->
                  applied.listNames(Role.AGENT).contains(agent.name())
                      && applied.getInterval().overlaps(takeover))) {
        findings.addError(
            String.format(
                Locale.ROOT,
                "%s exited by SIGKILL at %.1f s, although no fault targeted it",
                agent.name(),
                clock.toSeconds(agent.nanos())));
      }
    }
    LoadReport load = run.hosts().mergeLoadReports();
    if (load.failedOperationCount() > 0) {
      findings.addError(
          "the services refused "
              + load.failedOperationCount()
              + " operations, first: "
              + load.firstFailure());
    }
    WriteCompletion completion =
        WriteCompletion.countWrites(
            run.hosts().mergeWriteCounts(),
            new Interval(clock.startNanos(), run.loadEndNanos()),
            run.faults().stream()
                .filter(AppliedFault::affectsService)
                .map(AppliedFault::getInterval)
                .toList());
    completion.checkCompletion(findings, run.context().skipped());
    return completion;
  }
}
