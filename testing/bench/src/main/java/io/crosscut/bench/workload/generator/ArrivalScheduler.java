package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.Workload;
import io.crosscut.bench.workload.generator.ClientProcess.Incarnation;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Starts the instances of all scheduled chains at their times, whatever earlier instances are
 * doing.
 */
final class ArrivalScheduler implements Runnable {
  private final LoadContext context;
  private final List<LoadWorker> workers;
  private final PriorityQueue<ChainArrivals> chains =
      new PriorityQueue<>(
          Comparator.<ChainArrivals>comparingDouble(chain -> chain.nextTimeS)
              .thenComparingInt(chain -> chain.plan.index()));

  private volatile double scheduledUntilS;

  private static final class ChainArrivals {
    final ChainPlan plan;
    final boolean isDivided;
    final ArrivalProcess process;
    final SplittableRandom random;
    double nextTimeS;
    long sequence;
    long startedCount;

    ChainArrivals(ChainPlan plan, Workload workload, SplittableRandom random) {
      isDivided = !LoadShare.usesConsumedTopic(workload, plan.spec());
      this.plan = plan;
      this.random = random;
      process = new ArrivalProcess(plan.spec(), workload.durationS(), random.split());
      nextTimeS = process.drawTimeS();
    }
  }

  ArrivalScheduler(
      LoadContext context,
      List<LoadWorker> workers,
      List<ChainPlan> plans,
      SplittableRandom random) {
    this.context = context;
    this.workers = workers;
    plans.forEach(plan -> chains.add(new ChainArrivals(plan, context.workload, random.split())));
  }

  /** Returns the time of the next instance; {@code duration_s} if there is none. */
  double getScheduledUntilS() {
    return scheduledUntilS;
  }

  @Override
  public void run() {
    try {
      startInstances();
    } catch (RuntimeException | Error e) {
      context.termination.completeExceptionally(e);
    }
  }

  private boolean isOwnInstance(ChainArrivals chain) {
    return context.share.contains(chain.isDivided ? chain.plan.index() + chain.sequence : 0);
  }

  private void startInstances() {
    long instanceCount = 0;
    while (!chains.isEmpty()
        && Double.isFinite(chains.element().nextTimeS)
        && !context.termination.isDone()) {
      scheduledUntilS = chains.element().nextTimeS;
      if (!isOwnInstance(chains.element())) {
        ChainArrivals chain = chains.remove();
        // The draws of this host's instances must not depend on the number of hosts.
        var _ = chain.random.split();
        chain.sequence++;
        chain.nextTimeS = chain.process.drawTimeS();
        chains.add(chain);
        continue;
      }
      long scheduledNanos = context.getStartNanos() + Math.round(chains.element().nextTimeS * 1e9);
      long delayNanos = scheduledNanos - System.nanoTime();
      if (delayNanos > 0) {
        LockSupport.parkNanos(delayNanos);
        continue;
      }
      ChainArrivals chain = chains.remove();
      LoadWorker worker = workers.get((int) (instanceCount++ % workers.size()));
      Incarnation client = context.clients.selectClient(chain.plan.index() + chain.startedCount++);
      StepResult origin =
          StepResult.createEmpty(
              new Progress(client, Recorder.NO_DEPENDENCIES, scheduledNanos, false));
      ChainInstance instance =
          new ChainInstance(
              worker, chain.plan, chain.sequence++, chain.random.split(), origin, null);
      if (context.getInstanceMemoryFraction() < 1) {
        instance.start();
      } else {
        worker.updateRecords(statistics -> statistics.addInstance(chain.plan.index(), true));
      }
      chain.nextTimeS = chain.process.drawTimeS();
      chains.add(chain);
    }
    if (chains.isEmpty() || !Double.isFinite(chains.element().nextTimeS)) {
      scheduledUntilS = context.workload.durationS();
    }
  }
}
