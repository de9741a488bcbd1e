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
import io.crosscut.bench.hosts.ClockMapping;
import io.crosscut.bench.hosts.HostExchange;
import io.crosscut.bench.hosts.Placement;
import io.crosscut.bench.link.LinkClient;
import io.crosscut.bench.link.LinkRequest;
import io.crosscut.bench.link.LinkStatus;
import io.crosscut.bench.local.ClusterPlan;
import io.crosscut.bench.local.LocalCluster;
import io.crosscut.bench.local.Workspace;
import io.crosscut.bench.stall.AccessTimes;
import io.crosscut.bench.trace.NodeTrace;
import io.crosscut.bench.workload.FaultTarget.Kind;
import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.LoadCounters;
import io.crosscut.bench.workload.generator.LoadGenerator;
import io.crosscut.bench.workload.generator.LoadShare;
import io.crosscut.bench.workload.history.History;
import io.crosscut.platform.Role;
import io.crosscut.protocol.CutTrace;
import io.crosscut.protocol.config.LinkConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One host's part of one run: its nodes, its share of the load, and the whole schedule. */
final class HostRun {
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(250);
  private static final Duration LINK_SAMPLE_PERIOD = Duration.ofMillis(50);
  private static final Duration EPOCH_POLL_PERIOD = Duration.ofMillis(4);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);

  /** Lets the start time reach every host before it has passed. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private static final double UNLIMITED_MBIT_S = 100_000;
  private static final String PROGRESS_KEY = "progress";

  private final Workload workload;
  private final BenchOptions options;
  private final ClusterPlan plan;
  private final BenchListener listener;
  private final Workspace workspace;
  private final LocalCluster cluster;
  private final HostExchange exchange;
  private final Placement placement;
  private final boolean withBackup;
  private final SkippedItems skipped = new SkippedItems();
  private final Findings findings = new Findings();
  private final LinkAnalysis linkAnalysis = new LinkAnalysis();
  private final Map<String, LoadCounters> countersByHost = new ConcurrentHashMap<>();
  private final List<HostResult.ReplacedAgent> replacedAgents = new CopyOnWriteArrayList<>();

  HostRun(
      Workload workload,
      BenchOptions options,
      ClusterPlan plan,
      BenchListener listener,
      Workspace workspace,
      LocalCluster cluster,
      HostExchange exchange) {
    this.workload = workload;
    this.options = options;
    this.plan = plan;
    this.listener = listener;
    this.workspace = workspace;
    this.cluster = cluster;
    this.exchange = exchange;
    placement = exchange.getPlacement();
    withBackup = !cluster.getConfig().standbys().isEmpty();
  }

  <T> T runAndEvaluate(Bench.Evaluation<T> evaluation) throws IOException, InterruptedException {
    skipped.addUnsupportedSettings(workload, plan, placement, options.services());
    if (!options.runsRestores()) {
      skipped.addItem("restores", "--no-restore");
    }
    if (withBackup && !needsSpares()) {
      skipped.addItem(
          "the agents' warm spares",
          "there are more source hosts than cores, and no fault targets an agent");
    }
    exchange.subscribeToKey(PROGRESS_KEY, LoadCounters.class, countersByHost::put);
    EffectTable effects = exchange.runSetup(this::startNodes);
    LinkConfig linkConfig = placement.isObserver() ? cluster.getConfig().link() : null;
    try (LoadGenerator generator = createGenerator();
        LinkClient link = linkConfig == null ? null : new LinkClient(linkConfig.controlAddress());
        BackupObserver observer =
            withBackup && placement.isObserver()
                ? new BackupObserver(cluster.getConfig(), cluster.getServices())
                : null) {
      if (observer != null) {
        observer.start();
      }
      RestoredContents contents =
          new RestoredContents(
              workload, exchange, generator == null ? null : generator.getHistory());
      long startNanos = exchange.runSetup(() -> prepareLoad(generator, link));
      ScheduleClock clock = new ScheduleClock(exchange.fitClockMapping().toLocalNanos(startNanos));
      listener.onStage(
          "Running " + workload.getName() + " for " + Math.round(workload.durationS()) + " s");
      clock.sleepUntil(0);
      if (generator != null) {
        generator.start(clock.startNanos(), LoadGenerator.DEFAULT_WARM_UP);
      }
      FaultContext context =
          new FaultContext(
              workload,
              clock,
              cluster,
              new NodeFaults(cluster, generator),
              effects,
              observer,
              link,
              new CopyOnWriteArrayList<>(plan.listStreams()),
              generator,
              skipped,
              exchange);
      return evaluation.evaluateRun(runSchedule(context, new ScheduleClock(startNanos), contents));
    }
  }

  private EffectTable startNodes() throws IOException, InterruptedException {
    cluster.enableAccessTiming();
    if (workload.getTopology().getBackupStartsAtS() > 0) {
      cluster.setBackupHidden(true);
    }
    EffectTable effects = HostEmulation.prepareCluster(cluster, workload);
    exchange.awaitAllHosts("joined");
    listener.onStage(
        "Starting " + listInitialNodes().size() + " processes in " + cluster.getDirectory());
    ClusterReadiness.startAndAwait(cluster, listInitialNodes());
    exchange.awaitAllHosts("started");
    if (withBackup) {
      listener.onStage(
          "Dashboard: http://" + cluster.getConfig().standbys().getFirst().httpAddress() + "/");
    }
    return effects;
  }

  private @Nullable LoadGenerator createGenerator() throws IOException {
    List<String> loadHosts = placement.listLoadHosts();
    int index = loadHosts.indexOf(placement.ownHost());
    return index < 0
        ? null
        : LoadGenerator.createWithHistory(
            workload,
            new LoadShare(index, loadHosts.size()),
            cluster.getServices().createDriver(cluster.getConfig()));
  }

  /**
   * Loads the initial data, and returns time zero on the observer's clock. The backup catches up
   * with that data first, and the link's rate applies only afterwards.
   */
  private long prepareLoad(@Nullable LoadGenerator generator, @Nullable LinkClient link)
      throws IOException, InterruptedException {
    LinkRequest undo = LinkRequest.NO_CHANGE;
    if (link != null) {
      undo = LinkRequest.fromSettings(link.getStatus().settings());
      link.sendRequest(new LinkRequest(null, null, UNLIMITED_MBIT_S, null, null, null));
    }
    if (generator != null) {
      generator.prepare();
    }
    exchange.awaitAllHosts("loaded");
    ClusterReadiness.awaitReady(cluster, listInitialNodes());
    exchange.awaitAllHosts("ready");
    if (link != null) {
      link.sendRequest(undo);
    }
    long delayNanos = placement.listHosts().size() > 1 ? START_DELAY.toNanos() : 0;
    return exchange.shareValue("start", Long.class, () -> System.nanoTime() + delayNanos);
  }

  /** A host that loses the observer stops early. */
  private RunRecord runSchedule(
      FaultContext context, ScheduleClock observerClock, RestoredContents contents)
      throws IOException, InterruptedException {
    ResourceSampler resources = new ResourceSampler(cluster);
    EpochEnds epochEnds = new EpochEnds(cluster.getConfig());
    List<ScheduledRestores.CompletedRestore> completedRestores = List.of();
    FaultScheduler faults = new FaultScheduler(context, listener::onFault);
    try (BackgroundTasks samplers = new BackgroundTasks();
        BackgroundTasks scheduledTasks = new BackgroundTasks();
        faults) {
      startSamplers(context, samplers, resources, epochEnds);
      startBackupLater(context, scheduledTasks);
      faults.start();
      if (context.observer() != null && options.runsRestores()) {
        ScheduledRestores restores =
            new ScheduledRestores(context, faults, workspace, contents, findings, listener);
        completedRestores = restores.getCompletedRestores();
        scheduledTasks.startTask("restores", () -> runRestores(restores, faults, context.clock()));
      }
      awaitEndOfLoad(faults, context);
      resources.sampleCpuShares();
      exchange.shareValue(
          "end",
          Boolean.class,
          () -> {
            context.clock().sleepUntil(getScheduleEndS());
            faults.awaitCompletion();
            scheduledTasks.awaitTasks();
            faults.awaitStandbys();
            return true;
          });
      faults.awaitCompletion();
      scheduledTasks.awaitTasks();
      samplers.requireNoFailure();
    } catch (IOException | IllegalStateException e) {
      if (!exchange.isObserverLost()) {
        throw e;
      }
    }
    listener.onStage("Checking the history");
    ClockMapping clockMapping = exchange.fitClockMapping();
    History history = null;
    if (context.generator() != null) {
      context.generator().close();
      history = context.generator().getHistory();
      history.convertTimes(clockMapping::toObserverNanos);
    }
    FaultContext observerContext = context.withClock(observerClock);
    HostResults hosts =
        new HostResults(
            observerContext,
            exchange.gatherValues(
                "result",
                placement.listHosts(),
                HostResult.class,
                () ->
                    createResult(
                        context, clockMapping, faults.listAppliedFaults(), resources, epochEnds)));
    return new RunRecord(
        observerContext,
        hosts,
        new LoadAnalysis(workload, exchange, observerClock, history, contents),
        hosts.getLoadEndNanos(),
        hosts.mergeFaults(faults.listAppliedFaults()),
        completedRestores,
        linkAnalysis,
        hosts.mergeResources(),
        findings);
  }

  private void startSamplers(
      FaultContext context,
      BackgroundTasks samplers,
      ResourceSampler resources,
      EpochEnds epochEnds)
      throws IOException {
    resources.takeSample();
    samplers.startPeriodicTask("resources", SAMPLE_PERIOD, resources::takeSample);
    samplers.startPeriodicTask(
        "sizes",
        Duration.ofSeconds(1),
        () -> resources.sampleSizes((int) context.clock().getElapsedS()));
    samplers.startPeriodicTask("supervisor", SAMPLE_PERIOD, this::restartReplacedAgents);
    if (withBackup && epochEnds.hasBlocks()) {
      samplers.startPeriodicTask("epochs", EPOCH_POLL_PERIOD, epochEnds::pollBlocks);
    }
    LinkClient link = context.link();
    if (link != null) {
      linkAnalysis.addSample(link.getStatus());
      samplers.startPeriodicTask(
          "link", LINK_SAMPLE_PERIOD, () -> linkAnalysis.addSample(link.getStatus()));
    } else {
      LinkStatus.Counters none = new LinkStatus.Counters(0, 0, 0, 0);
      linkAnalysis.addSample(
          new LinkStatus(System.nanoTime(), plan.getLinkSettings(), 0, none, none));
    }
  }

  private void restartReplacedAgents() throws IOException {
    for (LocalNode agent : cluster.restartReplacedAgents()) {
      replacedAgents.add(new HostResult.ReplacedAgent(agent.name(), System.nanoTime()));
      listener.onStage(
          "Restarting a process of " + agent.name() + ", which its spare has replaced");
    }
  }

  private HostResult createResult(
      FaultContext context,
      ClockMapping clock,
      List<AppliedFault> faults,
      ResourceSampler resources,
      EpochEnds epochEnds)
      throws IOException {
    LoadGenerator generator = context.generator();
    return new HostResult(
        clock.errorNanos(),
        faults.stream()
            .filter(
                applied ->
                    applied.listNodes().isEmpty()
                        || applied.listNodes().stream().anyMatch(cluster::isOwnNode))
            .map(applied -> applied.getTiming(clock))
            .toList(),
        context.nodeFaults().listQuorumOutages().stream()
            .map(
                outage ->
                    new Interval(
                        clock.toObserverNanos(outage.fromNanos()),
                        clock.toObserverNanos(outage.toNanos())))
            .toList(),
        epochEnds.listOpenEpochs(clock),
        resources.getSamples(clock),
        AccessTimes.readTotal(cluster.getAccessTimesDirectory()),
        context.nodeFaults().listCrashes(),
        replacedAgents.stream()
            .map(
                agent ->
                    new HostResult.ReplacedAgent(
                        agent.name(), clock.toObserverNanos(agent.nanos())))
            .toList(),
        skipped.listItems(),
        readTraces(clock),
        generator == null
            ? null
            : new HostResult.Load(
                generator.getSummary(),
                clock.toObserverNanos(generator.getEndNanos()),
                generator.getUnfinishedUploadBytes(),
                generator.getWriteCounts()));
  }

  private List<NodeTrace> readTraces(ClockMapping clock) throws IOException {
    List<NodeTrace> traces = new ArrayList<>();
    for (LocalNode node : cluster.listNodes()) {
      if (CutTrace.IS_ENABLED && Files.exists(cluster.getLogFile(node))) {
        traces.add(NodeTrace.readLog(node.name(), cluster.getLogFile(node), clock));
      }
    }
    return traces;
  }

  private void awaitEndOfLoad(FaultScheduler faults, FaultContext context)
      throws IOException, InterruptedException {
    LoadGenerator generator = context.generator();
    double endS = context.getLoadEndS();
    for (long second = 1; second < endS; second = Math.round(context.clock().getElapsedS()) + 1) {
      context.clock().sleepUntil((double) second);
      exchange.requireObserver();
      if (generator != null) {
        generator.awaitEnd(Duration.ZERO);

        exchange.sendValue(placement.getObserver(), PROGRESS_KEY, generator.getCounters());
      }
      if (placement.isObserver()) {
        listener.onProgress(
            context.clock().getElapsedS(),
            countersByHost.values().stream().reduce(LoadCounters.NONE, LoadCounters::add),
            Optional.ofNullable(context.observer())
                .flatMap(BackupObserver::findLatestStatus)
                .orElse(null));
      }
    }
    context.clock().sleepUntil(endS);
    faults.awaitFaultsUpTo(endS);
    if (generator != null) {
      if (workload.getSchedule().findRegionLossS() > endS) {
        generator.drainInstances(DRAIN_TIMEOUT);
      }
      generator.awaitEnd(Duration.ZERO);
      generator.close();
    }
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
    List<LocalNode> lateNodes = listNeededNodes().filter(this::startsLate).toList();
    context.nodeFaults().killNodes(lateNodes);
    if (!lateNodes.isEmpty()) {
      tasks.startTask(
          "backup-start",
          () -> {
            context.clock().sleepUntil(workload.getTopology().getBackupStartsAtS());
            cluster.setBackupHidden(false);
            context.nodeFaults().restartNodes(lateNodes);
          });
    }
  }

  /**
   * With more sources than cores, idle spares take a fifth of the CPU, so they run only if a fault
   * needs them.
   */
  private boolean needsSpares() {
    return Runtime.getRuntime().availableProcessors() >= cluster.listOwnNodes(Role.STANDIN).size()
        || workload.getSchedule().faults().stream()
            .anyMatch(fault -> fault.target() != null && fault.parseTarget().kind() == Kind.AGENT);
  }

  private Stream<LocalNode> listNeededNodes() {
    boolean needsSpares = needsSpares();
    return cluster.listNodes().stream().filter(node -> needsSpares || node.instance() == 0);
  }

  private List<LocalNode> listInitialNodes() {
    return listNeededNodes().filter(node -> cluster.isOwnNode(node) && !startsLate(node)).toList();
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
