package io.crosscut.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.services.ServerType;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Runs one workload and its schedule on a new cluster, checks it, and stops everything. Every host
 * of the {@link Placement} runs this class, and gets the same report.
 */
public final class Bench {
  private static final Duration MIN_EPOCH_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_EPOCH_INTERVAL = Duration.ofHours(1);

  private final Workload workload;
  private final BenchOptions options;
  private final Placement placement;
  private final BenchListener listener;
  private final ClusterPlan plan;

  /** Evaluates a finished run while its cluster still exists. */
  @FunctionalInterface
  interface Evaluation<T> {
    T evaluateRun(RunRecord run) throws IOException, InterruptedException;
  }

  public Bench(
      Workload unscaledWorkload,
      BenchOptions options,
      Placement placement,
      BenchListener listener) {
    Duration interval = options.epochInterval();
    if (interval != null
        && (interval.compareTo(MIN_EPOCH_INTERVAL) < 0
            || interval.compareTo(MAX_EPOCH_INTERVAL) > 0
            || interval.toNanos() % 1_000_000 != 0)) {
      throw new UsageException(
          "--epoch-interval is "
              + interval.toNanos() / 1e6
              + " ms; use whole milliseconds from 10ms to 1h");
    }
    this.workload = unscaledWorkload.scale(options.scale());
    this.options = options;
    this.placement = placement;
    this.listener = listener;
    if (options.services() == ServerType.REAL && placement.file() != null) {
      throw new UsageException("--services real runs on one machine; omit --hosts");
    }
    int clientCount = workload.getTopology().getClientProcesses();
    if (clientCount < placement.listLoadHosts().size()) {
      throw new UsageException(
          "load in the hosts file has "
              + placement.listLoadHosts().size()
              + " entries, but the workload has client_processes = "
              + clientCount
              + "; each load host needs a client");
    }
    long addedGroupCount =
        workload.getSchedule().faults().stream()
            .filter(fault -> fault.action() == Schedule.Action.ADD_GROUP)
            .count();
    plan = ClusterPlan.fromWorkload(workload, interval, placement, (int) addedGroupCount);
  }

  /** Issues the certificates of all nodes that the hosts file lists. */
  public void issueCertificates() throws IOException {
    ClusterPlan.fromWorkload(workload, null, placement, 0).issueCertificates(placement);
  }

  public BenchReport runWorkload() throws IOException, InterruptedException {
    RunRecord baseline = options.comparesWithoutBackup() ? runBaseline() : null;
    return runCluster(options.directory(), options.withBackup(), run -> shareReport(run, baseline));
  }

  /** Runs without backup on the same file system, and leaves nothing. */
  private RunRecord runBaseline() throws IOException, InterruptedException {
    Evaluation<RunRecord> awaitAllHosts =
        run -> {
          run.context().exchange().awaitAllHosts("baseline");
          return run;
        };
    if (options.directory() == null) {
      return runCluster(null, false, awaitAllHosts);
    }
    Directories.requireUnused(options.directory());
    Path directory = options.directory().resolve("no-backup");
    RunRecord baseline = runCluster(directory, false, awaitAllHosts);
    Directories.deleteRecursively(directory);
    return baseline;
  }

  private <T> T runCluster(@Nullable Path directory, boolean withBackup, Evaluation<T> evaluation)
      throws IOException, InterruptedException {
    try (Workspace workspace = new Workspace(directory)) {
      if (options.services() == ServerType.REAL) {
        listener.onStage("Starting PostgreSQL, Kafka and an S3 server");
      }
      LocalCluster cluster =
          workspace.createCluster(
              plan, withBackup, placement, workspace.startServices(options.services(), plan));
      if (placement.listHosts().size() > 1) {
        listener.onStage("Waiting for all " + placement.listHosts().size() + " hosts");
      }
      try (HostExchange exchange = HostExchange.open(placement, computeRunDigest(withBackup))) {
        try {
          return new HostRun(workload, options, plan, listener, workspace, cluster, exchange)
              .runAndEvaluate(evaluation);
        } catch (IOException | RuntimeException e) {
          exchange.reportFailure(e);
          throw e;
        }
      }
    }
  }

  /** A host that has lost the observer reports what it has measured itself, as a failed run. */
  private BenchReport shareReport(RunRecord run, @Nullable RunRecord baseline)
      throws IOException, InterruptedException {
    HostExchange exchange = run.context().exchange();
    try {
      if (!placement.isObserver() && options.withBackup()) {
        run.load().checkHistories(null);
      }
      if (!placement.isObserver() && baseline != null) {
        run.load().measureLatencies(null, baseline.load());
      }
      return exchange.shareValue(
          "report",
          BenchReport.class,
          () -> new ReportBuilder(run).buildReport(options, plan.hosts(), baseline));
    } catch (IOException e) {
      if (!exchange.isObserverLost()) {
        throw e;
      }
      return new ReportBuilder(run).buildReport(options, plan.hosts(), null);
    }
  }

  /** Covers every input from which the hosts derive the cluster, the load and the faults. */
  private String computeRunDigest(boolean withBackup) {
    String inputs =
        Arrays.asList(
                workload,
                placement.file(),
                options.epochInterval(),
                withBackup,
                options.comparesWithoutBackup(),
                options.isStrict(),
                options.runsRestores())
            .toString();
    return UUID.nameUUIDFromBytes(inputs.getBytes(UTF_8)).toString();
  }
}
