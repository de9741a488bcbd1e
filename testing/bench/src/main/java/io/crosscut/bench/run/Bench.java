package io.crosscut.bench.run;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.emulation.EffectTable;
import io.crosscut.bench.fault.AppliedFault;
import io.crosscut.bench.fault.FaultContext;
import io.crosscut.bench.fault.FaultScheduler;
import io.crosscut.bench.fault.HostEmulation;
import io.crosscut.bench.fault.NodeFaults;
import io.crosscut.bench.link.LinkClient;
import io.crosscut.bench.link.LinkRequest;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.Directories;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.LinkConfig;
import io.crosscut.standin.ServiceDirectories;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs one workload and its schedule on a new local cluster, checks it, and stops everything. */
public final class Bench {
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(250);
  private static final Duration LINK_SAMPLE_PERIOD = Duration.ofMillis(50);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_EPOCH_INTERVAL = Duration.ofMillis(10);
  private static final Duration MAX_EPOCH_INTERVAL = Duration.ofHours(1);

  private static final double UNLIMITED_MBIT_S = 100_000;

  private final Workload workload;
  private final BenchOptions options;
  private final BenchListener listener;
  private final ClusterPlan plan;

  /** Evaluates a finished run while its cluster still exists. */
  @FunctionalInterface
  private interface Evaluation<T> {
    T evaluateRun(RunRecord run) throws IOException;
  }

  public Bench(Workload unscaledWorkload, BenchOptions options, BenchListener listener) {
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
    this.listener = listener;
    plan = ClusterPlan.fromWorkload(workload, interval);
  }

  public BenchReport runWorkload() throws IOException, InterruptedException {
    RunRecord baseline = options.comparesWithoutBackup() ? runBaseline() : null;
    return runCluster(
        options.directory(),
        options.withBackup(),
        run -> new ReportBuilder(run).buildReport(options, plan.hosts(), baseline));
  }

  /** Runs without backup on the same file system, and leaves nothing. */
  private RunRecord runBaseline() throws IOException, InterruptedException {
    if (options.directory() == null) {
      return runCluster(null, false, run -> run);
    }
    Directories.requireUnused(options.directory());
    Path directory = options.directory().resolve("no-backup");
    RunRecord baseline = runCluster(directory, false, run -> run);
    Directories.deleteRecursively(directory);
    return baseline;
  }

  private <T> T runCluster(@Nullable Path directory, boolean withBackup, Evaluation<T> evaluation)
      throws IOException, InterruptedException {
    SkippedItems skipped = new SkippedItems();
    skipped.addUnsupportedSettings(workload, plan.listStreams().size());
    if (!options.runsRestores()) {
      skipped.addItem("restores", "--no-restore");
    }
    if (withBackup && !needsSpares()) {
      skipped.addItem(
          "the agents' warm spares",
          "there are more source hosts than cores, and no fault targets an agent");
    }
    try (Workspace workspace = new Workspace(directory)) {
      LocalCluster cluster = workspace.createCluster(plan, withBackup);
      cluster.enableAccessTiming();
      if (workload.getTopology().getBackupStartsAtS() > 0) {
        cluster.setBackupHidden(true);
      }
      EffectTable effects = HostEmulation.prepareCluster(cluster, workload);
      List<LocalNode> initialNodes =
          listNeededNodes(cluster).filter(node -> !startsLate(node)).toList();
      listener.onStage(
          "Starting "
              + initialNodes.size()
              + " processes in "
              + cluster.getConfigFile().getParent());

      ClusterReadiness.startAndAwait(cluster, initialNodes);
      if (withBackup) {
        listener.onStage(
            "Dashboard: http://" + cluster.getConfig().standbys().getFirst().httpAddress() + "/");
      }
      LinkConfig linkConfig = cluster.getConfig().link();
      try (LoadGenerator generator =
              LoadGenerator.createWithHistory(
                  workload, ServiceDirectories.fromConfig(cluster.getConfig()));
          LinkClient link =
              linkConfig == null ? null : new LinkClient(linkConfig.controlAddress());
          BackupObserver observer = withBackup ? new BackupObserver(cluster.getConfig()) : null) {
        if (observer != null) {
          observer.start();
        }
        loadInitialData(generator, cluster, initialNodes, link);
        listener.onStage(
            "Running " + workload.getName() + " for " + Math.round(workload.durationS()) + " s");
        ScheduleClock clock = new ScheduleClock(generator.start());
        return evaluation.evaluateRun(
            runSchedule(
                workspace,
                new FaultContext(
                    workload,
                    clock,
                    cluster,
                    new NodeFaults(cluster, generator.getClientProcesses()),
                    effects,
                    observer,
                    link,
                    new CopyOnWriteArrayList<>(plan.listStreams()),
                    generator,
                    skipped)));
      }
    }
  }

  /**
   * The backup catches up with the initial data before time zero, from which the link's rate
   * applies.
   */
  private static void loadInitialData(
      LoadGenerator generator,
      LocalCluster cluster,
      List<LocalNode> nodes,
      @Nullable LinkClient link)
      throws IOException, InterruptedException {
    LinkRequest undo = LinkRequest.NO_CHANGE;
    if (link != null) {
      undo = LinkRequest.fromSettings(link.getStatus().settings());
      link.sendRequest(new LinkRequest(null, null, UNLIMITED_MBIT_S, null, null, null));
    }
    generator.prepare();
    ClusterReadiness.awaitReady(cluster, nodes);
    if (link != null) {
      link.sendRequest(undo);
    }
  }

  private RunRecord runSchedule(Workspace workspace, FaultContext context)
      throws IOException, InterruptedException {
    LoadGenerator generator = context.generator();
    Findings findings = new Findings();
    LinkAnalysis linkAnalysis = new LinkAnalysis();
    ResourceSampler resources = new ResourceSampler(context.cluster());
    List<ScheduledRestores.CompletedRestore> completedRestores = List.of();
    List<AppliedFault> appliedFaults;
    try (BackgroundTasks samplers = new BackgroundTasks();
        BackgroundTasks scheduledTasks = new BackgroundTasks();
        FaultScheduler faults = new FaultScheduler(context, listener::onFault)) {
      resources.takeSample();
      samplers.startPeriodicTask("resources", SAMPLE_PERIOD, resources::takeSample);
      samplers.startPeriodicTask(
          "sizes",
          Duration.ofSeconds(1),
          () -> resources.sampleSizes((int) context.clock().getElapsedS()));
      samplers.startPeriodicTask(
          "supervisor",
          SAMPLE_PERIOD,
          () ->
              context
                  .cluster()
                  .restartReplacedAgents()
                  .forEach(
                      agent ->
                          listener.onStage(
                              "Restarting a process of "
                                  + agent.name()
                                  + ", which its spare has replaced")));
      LinkClient link = context.link();
      if (link != null) {
        linkAnalysis.addSample(link.getStatus());
        samplers.startPeriodicTask(
            "link", LINK_SAMPLE_PERIOD, () -> linkAnalysis.addSample(link.getStatus()));
      }
      startBackupLater(context, scheduledTasks);
      faults.start();
      if (context.observer() != null && options.runsRestores()) {
        ScheduledRestores restores =
            new ScheduledRestores(context, faults, workspace, findings, listener);
        completedRestores = restores.getCompletedRestores();
        scheduledTasks.startTask("restores", () -> runRestores(restores, faults, context.clock()));
      }
      awaitEndOfLoad(generator, faults, context);
      context.clock().sleepUntil(getScheduleEndS());
      faults.awaitCompletion();
      scheduledTasks.awaitTasks();
      faults.awaitStandbys();
      samplers.requireNoFailure();
      appliedFaults = faults.listAppliedFaults();
    }
    context.nodeFaults().listCrashes().forEach(findings::addError);
    listener.onStage("Checking the history");
    return new RunRecord(
        context,
        generator.getHistory(),
        generator.getEndNanos(),
        appliedFaults,
        completedRestores,
        linkAnalysis,
        resources,
        findings);
  }

  private void awaitEndOfLoad(LoadGenerator generator, FaultScheduler faults, FaultContext context)
      throws IOException, InterruptedException {
    double endS = Math.min(workload.durationS(), workload.getSchedule().findRegionLossS());
    for (long second = 1; second < endS; second = Math.round(context.clock().getElapsedS()) + 1) {
      generator.awaitEnd(
          Duration.ofNanos(context.clock().toNanos((double) second) - System.nanoTime()));
      listener.onProgress(
          context.clock().getElapsedS(),
          generator.getCounters(),
          Optional.ofNullable(context.observer())
              .flatMap(BackupObserver::findLatestStatus)
              .orElse(null));
    }
    context.clock().sleepUntil(endS);
    faults.awaitFaultsUpTo(endS);
    if (workload.getSchedule().findRegionLossS() > endS) {
      generator.drainInstances(DRAIN_TIMEOUT);
    }
    generator.awaitEnd(Duration.ZERO);
    generator.close();
  }

  /** A schedule without restores gets one of the newest cut at its end. */
  private void runRestores(ScheduledRestores restores, FaultScheduler faults, ScheduleClock clock)
      throws IOException, InterruptedException {
    List<Schedule.Restore> scheduled =
        workload.getSchedule().restores().stream()
            .sorted(Comparator.comparingDouble(Schedule.Restore::atS))
            .toList();
    if (scheduled.isEmpty()) {
      scheduled = List.of(new Schedule.Restore(getScheduleEndS() + 1, List.of(), null, null));
    }
    for (Schedule.Restore restore : scheduled) {
      clock.sleepUntil(restore.atS());
      faults.awaitFaultsUpTo(restore.atS());
      restores.runRestores(restore);
    }
    clock.sleepUntil(getScheduleEndS());
    faults.awaitFaultsUpTo(Double.MAX_VALUE);
    restores.requestUnsavedCut();
  }

  private void startBackupLater(FaultContext context, BackgroundTasks tasks)
      throws IOException, InterruptedException {
    List<LocalNode> lateNodes =
        listNeededNodes(context.cluster()).filter(this::startsLate).toList();
    context.nodeFaults().killNodes(lateNodes);
    if (!lateNodes.isEmpty()) {
      tasks.startTask(
          "backup-start",
          () -> {
            context.clock().sleepUntil(workload.getTopology().getBackupStartsAtS());
            context.cluster().setBackupHidden(false);
            context.nodeFaults().restartNodes(lateNodes);
          });
    }
  }

  /**
   * With more hosts than cores, idle spares take a fifth of the CPU, so they run only if a fault
   * needs them.
   */
  private boolean needsSpares() {
    return Runtime.getRuntime().availableProcessors() >= plan.hosts().getTotal()
        || workload.getSchedule().faults().stream()
            .anyMatch(fault -> fault.target() != null && fault.parseTarget().kind() == Kind.AGENT);
  }

  private Stream<LocalNode> listNeededNodes(LocalCluster cluster) {
    return cluster.listNodes().stream().filter(node -> needsSpares() || node.instance() == 0);
  }

  private boolean startsLate(LocalNode node) {
    return workload.getTopology().getBackupStartsAtS() > 0 && node.isPartOfBackup();
  }

  private double getScheduleEndS() {
    double lastWindowEndS =
        workload.getSchedule().freshness().stream()
            .mapToDouble(Schedule.Freshness::toS)
            .max()
            .orElse(0);
    return Math.min(
        workload.getSchedule().findRegionLossS(), Math.max(workload.durationS(), lastWindowEndS));
  }
}
