package io.crosscut.bench.fault;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.process.ClusterReadiness;
import io.crosscut.admin.process.LocalNode;
import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.link.LinkRequest;
import io.crosscut.bench.run.BackgroundTasks;
import io.crosscut.bench.run.BackgroundTasks.Task;
import io.crosscut.bench.workload.Schedule.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/**
 * The effect of each {@code do}. An action applies its immediate effect and returns the rest of its
 * work, such as the undo, which then runs on a thread of its own.
 */
final class FaultActions {
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(10);
  private static final double DEFAULT_DOWN_S = 1;
  private static final double CPU_PERIOD_S = 0.1;

  private final FaultContext context;
  private final FaultTargets targets;
  private final HostFaultActions hostActions;
  private final DiskFaultActions diskActions;
  private final LinkFaultActions linkActions;
  private final OperatorActions operator;
  private final NodeFaults nodeFaults;
  private final ScheduleClock clock;
  private final Random random;

  FaultActions(FaultContext context, StateSnapshots snapshots) {
    this.context = context;
    nodeFaults = context.nodeFaults();
    clock = context.clock();
    random = new Random(context.workload().getSeed());
    targets = new FaultTargets(context, random.nextLong());
    operator = new OperatorActions(context);
    linkActions = new LinkFaultActions(context);
    hostActions = new HostFaultActions(context, targets);
    diskActions = new DiskFaultActions(context, targets, snapshots, context.workload().getSeed());
  }

  /** Makes {@code hottest} count only the writes from now on. */
  void resetWriteCounts() {
    targets.resetWriteCounts();
  }

  Task applyFault(AppliedFault applied)
      throws FaultNotApplicableException, IOException, InterruptedException {
    Fault fault = applied.getFault();
    return switch (fault.action()) {
      case KILL -> killNodes(applied);
      case WIPE -> diskActions.wipeDisks(applied);
      case DESTROY -> diskActions.destroyNodes(applied);
      case PAUSE -> pauseNodes(applied);
      case PAUSE_REPEATEDLY -> pauseRepeatedly(applied);
      case ROLLING_RESTART -> restartInTurn(applied);
      case SET_LINK -> linkActions.changeLink(applied);
      case RESET_LINK_CONNECTIONS -> linkActions.resetConnections(applied);
      case REGION_LOSS -> killRegion(applied);
      case POWER_LOSS -> diskActions.cutPower(applied);
      case ROLLBACK -> diskActions.rollBackDisks(applied);
      case FILL_DISK -> diskActions.fillDisks(applied);
      case FLIP_STORED_BITS -> diskActions.flipStoredBits(applied);
      case SLOW_DISK -> hostActions.slowDisks(applied);
      case PARTITION -> hostActions.partitionHosts(applied);
      case DELAY_BACKUP_TRAFFIC, LIMIT_NETWORK -> hostActions.slowBackupTraffic(applied);
      case LIMIT_CPU -> limitCpu(applied);
      case STEP_CLOCK -> hostActions.stepClocks(applied);
      case ADD_PARTITIONS -> operator.addPartitions(applied);
      case ADD_GROUP -> operator.addGroup(applied);
      case MOVE_SOURCE -> operator.moveSources(applied, targets.selectHosts(applied));
    };
  }

  private Task killNodes(AppliedFault applied)
      throws FaultNotApplicableException, IOException, InterruptedException {
    List<LocalNode> nodes = targets.selectNodes(applied);
    nodeFaults.killNodes(nodes);
    return applied.scheduleRestart(clock, () -> nodeFaults.restartNodes(nodes));
  }

  private Task pauseNodes(AppliedFault applied) throws FaultNotApplicableException {
    List<LocalNode> nodes = targets.selectNodes(applied);
    nodeFaults.pauseNodes(nodes);
    return applied.scheduleUndo(clock, () -> nodeFaults.resumeNodes(nodes));
  }

  private Task pauseRepeatedly(AppliedFault applied) throws FaultNotApplicableException {
    Fault fault = applied.getFault();
    List<LocalNode> firstNodes = targets.selectNodes(applied);
    double periodS = requireNonNull(fault.everyMs()) / 1000;
    double endS = Math.min(computeEndS(fault), context.getLoadEndS());
    Random faultRandom = new Random(random.nextLong());
    return () -> {
      try (BackgroundTasks pauses = new BackgroundTasks()) {
        for (int index = 0; fault.atS() + index * periodS < endS; index++) {
          clock.sleepUntil(fault.atS() + index * periodS);
          List<LocalNode> nodes =
              index == 0 ? firstNodes : targets.redrawNodes(applied, faultRandom);
          double startS = clock.getElapsedS();
          double pauseMs =
              fault.pauseMs().getFirst()
                  + faultRandom.nextDouble()
                      * (fault.pauseMs().getLast() - fault.pauseMs().getFirst());
          nodeFaults.pauseNodes(nodes);
          pauses.startTask(
              "pause",
              () -> {
                clock.sleepUntil(startS + pauseMs / 1000);
                nodeFaults.resumeNodes(nodes);
              });
        }
        pauses.awaitTasks();
      }
      applied.markUndone();
    };
  }

  /** Stops the host's processes after {@code cpu_share} of each period, as a cgroup quota does. */
  private Task limitCpu(AppliedFault applied) throws FaultNotApplicableException {
    Fault fault = applied.getFault();
    targets.selectHosts(applied);
    List<LocalNode> nodes = applied.listNodes();
    double runningS = requireNonNull(fault.cpuShare()) * CPU_PERIOD_S;
    return () -> {
      for (double startS = clock.getElapsedS();
          startS < computeEndS(fault) && context.isLoadRunning();
          startS += CPU_PERIOD_S) {
        clock.sleepUntil(startS + runningS);
        nodeFaults.pauseNodes(nodes);
        try {
          clock.sleepUntil(startS + CPU_PERIOD_S);
        } finally {
          nodeFaults.resumeNodes(nodes);
        }
      }
      applied.markUndone();
    };
  }

  private double computeEndS(Fault fault) {
    return fault.forS() == null ? context.workload().durationS() : fault.atS() + fault.forS();
  }

  /** Like an operator, waits for each node to rejoin. {@code for_s} spreads the restarts evenly. */
  private Task restartInTurn(AppliedFault applied) throws FaultNotApplicableException {
    Fault fault = applied.getFault();
    List<List<LocalNode>> selected = targets.resolveTargets(fault);
    int count = requireNonNullElse(fault.count(), selected.size());
    double periodS =
        fault.everyMs() != null
            ? fault.everyMs() / 1000
            : requireNonNullElse(fault.forS(), 0.0) / count;
    return () -> {
      boolean isLoadRunning = true;
      for (int index = 0; index < count; index++) {
        if (!isLoadRunning) {
          context
              .skipped()
              .addItem(
                  (count - index) + " restarts of " + fault.formatLabel(), "the load had ended");
          break;
        }
        List<LocalNode> nodes = selected.get(index % selected.size());
        clock.sleepUntil(fault.atS() + index * periodS);
        applied.addNodes(nodes);
        nodeFaults.killNodes(nodes);
        clock.sleepUntil(clock.getElapsedS() + requireNonNullElse(fault.downS(), DEFAULT_DOWN_S));
        nodeFaults.restartNodes(nodes);
        isLoadRunning =
            context
                .exchange()
                .shareValue(
                    "restarted-" + applied.getIndex(),
                    Boolean.class,
                    () -> {
                      // Another fault may keep the cluster from becoming healthy, which is no
                      // error.
                      ClusterReadiness.pollUntilReady(
                          context.cluster(),
                          nodes.stream().filter(context.cluster().listNodes()::contains).toList(),
                          REJOIN_TIMEOUT);
                      return context.isLoadRunning();
                    });
      }
      applied.markUndone();
    };
  }

  /** The link goes down first, so that the bytes in flight never arrive. */
  private Task killRegion(AppliedFault applied) throws IOException, InterruptedException {
    // Services.destroyServers ends unmodified servers that never return.
    List<LocalNode> nodes =
        (applied.getFault().forS() == null ? context.cluster().listNodes() : context.listNodes())
            .stream().filter(LocalNode::isInPrimaryRegion).toList();
    applied.addNodes(nodes);
    linkActions.addChange(applied, LinkRequest.TAKE_DOWN);
    if (applied.getFault().forS() == null) {
      Task deletion = diskActions.destroySelectedNodes(applied);
      context.cluster().getServices().destroyServers();
      return deletion;
    }
    nodeFaults.killNodes(nodes);
    return applied.scheduleUndo(
        clock,
        () -> {
          linkActions.sendRequest(LinkRequest.RESET_CONNECTIONS);
          linkActions.removeChange(applied);
          nodeFaults.restartNodes(nodes);
        });
  }
}
