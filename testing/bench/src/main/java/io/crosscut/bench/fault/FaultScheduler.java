package io.crosscut.bench.fault;

import io.crosscut.bench.run.BackgroundTasks;
import io.crosscut.bench.run.BackupObserver;
import io.crosscut.bench.workload.Schedule.Fault;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Applies a workload's faults at their times, in the file's order where the times are equal. */
public final class FaultScheduler implements AutoCloseable {

  /** Status may show the state before an undo for this long. */
  private static final Duration STATUS_DELAY = Duration.ofMillis(350);

  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final double STANDBY_TIMEOUT_S = 60;
  private static final double UNAIDED_RECOVERY_TIMEOUT_S = 5;

  /** {@code hottest} counts the writes of this time, because the busy keys can change. */
  private static final double ACTIVITY_PERIOD_S = 2;

  private final FaultContext context;
  private final StateSnapshots snapshots;
  private final FaultActions actions;
  private final SplittableRandom random;
  private final Consumer<AppliedFault> listener;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final List<AppliedFault> appliedFaults = new CopyOnWriteArrayList<>();

  /** The time of the first fault that is not yet applied. */
  private volatile double nextFaultS;

  public FaultScheduler(FaultContext context, Consumer<AppliedFault> listener) {
    this.context = context;
    this.listener = listener;
    random = new SplittableRandom(context.workload().getSeed());
    snapshots = new StateSnapshots(context);
    actions = new FaultActions(context, snapshots);
  }

  public void start() {
    tasks.startTask("snapshots", snapshots::takeSnapshots);
    tasks.startTask("faults", this::applyFaults);
  }

  /** Waits until every fault up to {@code timeS} is applied. */
  public void awaitFaultsUpTo(double timeS) throws IOException, InterruptedException {
    while (nextFaultS <= timeS) {
      tasks.requireNoFailure();
      Thread.sleep(1);
    }
  }

  /** Waits until every fault is applied and, if it is temporary, undone. */
  public void awaitCompletion() throws IOException, InterruptedException {
    tasks.awaitTasks();
  }

  /**
   * Waits while temporary faults disable two standbys of a group, and then until the standbys
   * answer or {@link #STANDBY_TIMEOUT_S} has passed.
   */
  public void awaitStandbys() throws IOException, InterruptedException {
    BackupObserver observer = context.observer();
    double disabledAtS = context.clock().getElapsedS();
    double recoveryEndS = 0;
    while (observer != null) {
      tasks.requireNoFailure();
      boolean hasQuorum = context.hasStandbyQuorum();
      if (hasQuorum && observer.isCatalogAnswering()) {
        return;
      }
      // A fault is marked as undone before its nodes are started.
      long restartedNanos = System.nanoTime() - RESTART_DELAY.toNanos();
      if (appliedFaults.stream()
          .anyMatch(
              applied -> applied.isTemporary() && applied.getUndoneNanos() > restartedNanos)) {
        disabledAtS = context.clock().getElapsedS();
      } else if (!hasQuorum || context.clock().getElapsedS() > disabledAtS + STANDBY_TIMEOUT_S) {
        return;
      } else if (context.clock().getElapsedS()
          > Math.max(disabledAtS, recoveryEndS) + UNAIDED_RECOVERY_TIMEOUT_S) {
        // This is repeated, because it fails until the rebooted standby listens.
        StandbyRecovery.recoverGroups(context, appliedFaults);
        recoveryEndS = context.clock().getElapsedS();
      }
      Thread.sleep(50);
    }
  }

  public List<AppliedFault> listAppliedFaults() {
    return List.copyOf(appliedFaults);
  }

  @Override
  public void close() {
    tasks.close();
  }

  private void applyFaults() throws IOException, InterruptedException {
    List<Fault> faults =
        context.workload().getSchedule().faults().stream()
            .sorted(Comparator.comparingDouble(Fault::atS))
            .toList();
    for (int index = 0; index < faults.size(); index++) {
      Fault fault = faults.get(index);
      nextFaultS = fault.atS();
      if (context.clock().getElapsedS() < fault.atS() - ACTIVITY_PERIOD_S) {
        context.clock().sleepUntil(fault.atS() - ACTIVITY_PERIOD_S);
        actions.resetWriteCounts();
      }
      context.clock().sleepUntil(fault.atS());
      if (Objects.equals(fault.afterRejoin(), true)
          && !context.exchange().shareValue("rejoined", Boolean.class, this::awaitRejoin)) {
        context
            .skipped()
            .addItem(fault.formatLabel(), "the load ended while it waited for after_rejoin");
        continue;
      }
      AppliedFault applied = new AppliedFault(fault, index);
      try {
        tasks.startTask(fault.action().toString(), actions.applyFault(applied));
        appliedFaults.add(applied);
        listener.accept(applied);
      } catch (FaultNotApplicableException e) {
        context.skipped().addItem(fault.formatLabel(), String.valueOf(e.getMessage()));
      }
    }
    nextFaultS = Double.POSITIVE_INFINITY;
  }

  /** Returns false if the load ends first. */
  private boolean awaitRejoin() throws InterruptedException {
    for (boolean hasWaited = false; context.isLoadRunning(); hasWaited = true) {
      long statusNanos = System.nanoTime() - STATUS_DELAY.toNanos();
      BackupObserver observer = context.observer();
      if (appliedFaults.stream().allMatch(earlier -> earlier.getUndoneNanos() < statusNanos)
          && (observer == null || observer.areCoordinatorsWorking())) {
        // Status changes at a fixed point of an epoch, and the fault must not.
        if (hasWaited) {
          Thread.sleep(
              random.nextLong(context.cluster().getConfig().getEpochInterval().toMillis()));
        }
        return true;
      }
      Thread.sleep(10);
    }
    return false;
  }
}
