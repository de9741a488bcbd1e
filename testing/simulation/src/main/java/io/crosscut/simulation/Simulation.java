package io.crosscut.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.platform.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A single-threaded discrete-event simulation of hosts, processes, disks and a network. The same
 * seed and the same calls produce the same run.
 */
public final class Simulation {
  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNanos != other.timeNanos
          ? Long.compare(timeNanos, other.timeNanos)
          : Long.compare(sequence, other.sequence);
    }
  }

  private static final int MAX_PREEMPTION_DEPTH = 3;
  private static final double MIN_PREEMPTION_NANOS = 100_000;
  private static final double MAX_PREEMPTION_NANOS = 60_000_000;

  private final long seed;
  private final SplittableRandom random;
  private final SimulatedNetwork network = new SimulatedNetwork(this);
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<String, SimulatedHost> hosts = new LinkedHashMap<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private BiConsumer<SimulatedProcess, Throwable> failureHandler =
      (process, cause) -> {
        throw new AssertionError("process " + process.getName() + " failed: " + cause, cause);
      };
  private @Nullable SimulatedProcess workerProcess;
  private @Nullable AssertionError preemptedFailure;
  private double preemptionProbability;
  private int preemptionDepth;

  /** The earliest deadline of the nested runs in progress. */
  private long preemptionEndNanos = Long.MAX_VALUE;

  private long nowNanos;
  private long scheduledEventCount;

  public Simulation(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  /** Returns the host that addresses name {@code name}, and creates it on first use. */
  public SimulatedHost getHost(String name) {
    return hosts.computeIfAbsent(name, _ -> new SimulatedHost(this, name));
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  /** Returns the seeded source for all of a test's random choices. */
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns the true time since the start, which no simulated process can read. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of events created so far. Equal runs have equal counts. */
  public long getScheduledEventCount() {
    return scheduledEventCount;
  }

  /** Runs {@code invariant}, which throws on a violation, after every event. */
  public void addInvariant(Runnable invariant) {
    invariants.add(invariant);
  }

  /** Sets the reaction to an exception that has stopped a process. The default fails the run. */
  public void setFailureHandler(BiConsumer<SimulatedProcess, Throwable> handler) {
    failureHandler = handler;
  }

  /** Runs {@code action} outside any process, after {@code delayNanos}. */
  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduledEventCount++, action));
  }

  /** Sets the probability that {@link #offerPreemption} suspends a task. The default is 0. */
  public void setPreemptionProbability(double probability) {
    preemptionProbability = probability;
  }

  /**
   * Marks a point at which a worker's thread can be descheduled: other events may run for up to 60
   * ms before this returns. Each file write and sync is such a point. Does nothing outside a worker
   * task, or once a suspended task or the caller of {@link #runFor} is due to continue.
   */
  public void offerPreemption() {
    SimulatedProcess process = workerProcess;
    if (process == null
        || preemptionProbability == 0
        || preemptionDepth == MAX_PREEMPTION_DEPTH
        || nowNanos >= preemptionEndNanos
        || random.nextDouble() >= preemptionProbability) {
      return;
    }
    double durationNanos =
        MIN_PREEMPTION_NANOS
            * StrictMath.pow(MAX_PREEMPTION_NANOS / MIN_PREEMPTION_NANOS, random.nextDouble());
    workerProcess = null;
    preemptionDepth++;
    try {
      runFor(Duration.ofNanos((long) durationNanos));
    } catch (AssertionError e) {
      preemptedFailure = e;
      throw e;
    } finally {
      preemptionDepth--;
      workerProcess = process;
    }
    if (!process.isRunning()) {
      throw new SimulatedProcess.TerminationError();
    }
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /**
   * Runs until {@code condition} holds, or throws an {@link AssertionError} after {@code timeout}.
   */
  public void runUntil(String description, BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError(
          formatContext() + "timeout of " + timeout + " elapsed before: " + description);
    }
  }

  /**
   * Runs until {@code condition} holds or {@code timeout} elapses, and returns whether it holds.
   */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    long outerEndNanos = preemptionEndNanos;
    preemptionEndNanos = Math.min(outerEndNanos, deadlineNanos);
    try {
      return runEvents(condition, deadlineNanos);
    } finally {
      preemptionEndNanos = outerEndNanos;
    }
  }

  private boolean runEvents(BooleanSupplier condition, long deadlineNanos) {
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return condition.getAsBoolean();
      }
      events.remove();
      nowNanos = event.timeNanos;
      try {
        event.action.run();
        invariants.forEach(Runnable::run);
      } catch (AssertionError | RuntimeException e) {
        if (preemptedFailure == null) {
          throw new AssertionError(formatContext() + e.getMessage(), e);
        }
      }
      // The preempted task's process may have caught it.
      if (preemptedFailure != null) {
        throw preemptedFailure;
      }
    }
    return true;
  }

  <T> T runWorkerTask(SimulatedProcess process, Worker.Task<T> task) throws IOException {
    workerProcess = process;
    try {
      return task.run();
    } finally {
      workerProcess = null;
    }
  }

  void reportFailure(SimulatedProcess process, Throwable cause) {
    failureHandler.accept(process, cause);
  }

  private String formatContext() {
    return "seed " + seed + " at " + NANOSECONDS.toMillis(nowNanos) + " ms: ";
  }
}
