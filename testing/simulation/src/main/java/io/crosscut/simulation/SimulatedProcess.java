package io.crosscut.simulation;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One run of a node: its event loop, workers, connections and file locks. */
public final class SimulatedProcess {
  /** Unwinds the task in which a process was killed. */
  static final class TerminationError extends Error {
    TerminationError() {
      super("the simulated process has stopped", null, false, false);
    }
  }

  private static final long TASK_DELAY_NANOS = 1_000;
  private static final long MAX_TIMER_DELAY_NANOS = 200_000;

  private final Simulation simulation;
  private final SimulatedHost host;
  private final String name;
  private final Platform platform;
  private final Queue<Runnable> suspendedTasks = new ArrayDeque<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private boolean running = true;
  private boolean paused;
  private @Nullable Throwable failure;

  SimulatedProcess(Simulation simulation, SimulatedHost host, String name) {
    this.simulation = simulation;
    this.host = host;
    this.name = name;
    platform =
        new Platform(
            host.getClock(),
            new Loop(),
            simulation.getNetwork().createProcessNetwork(this),
            new ProcessDisk(host.getDisk(), this),
            new SplittableRandom(simulation.getRandom().nextLong()));
  }

  public String getName() {
    return name;
  }

  public SimulatedHost getHost() {
    return host;
  }

  public Platform getPlatform() {
    return platform;
  }

  /** Returns whether the process exists, paused or not. */
  public boolean isRunning() {
    return running;
  }

  public boolean isPaused() {
    return running && paused;
  }

  /**
   * Returns whether a worker task that started at or before {@code nanos} still awaits its
   * callback. Its writes are already durable, but the event loop does not have its result.
   */
  public boolean hasPendingTaskStartedBy(long nanos) {
    return running && workers.stream().anyMatch(worker -> worker.hasTaskStartedBy(nanos));
  }

  /** Returns the exception that stopped the process, if one did. */
  public Optional<Throwable> getFailure() {
    return Optional.ofNullable(failure);
  }

  /** Acts like SIGKILL: closes connections and releases locks. Unsynced writes stay cached. */
  public void kill() {
    if (running) {
      running = false;
      suspendedTasks.clear();
      host.removeProcess(this);
      simulation.getNetwork().closeSockets(this);
    }
  }

  /**
   * Kills the process in the middle of a task, after {@code operationCount} more modifications of
   * its host's disk.
   */
  public void killAfterDiskOperations(int operationCount) {
    host.getDisk().scheduleFault(operationCount, this::kill);
  }

  /** Acts like SIGSTOP: the host still accepts connections, but no task runs. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    scheduleSuspendedTasks();
    paused = false;
  }

  void scheduleSuspendedTasks() {
    simulation.schedule(0, this::runSuspendedTask);
  }

  Simulation getSimulation() {
    return simulation;
  }

  void start(SimulatedHost.EntryPoint entryPoint) {
    scheduleTask(
        0,
        () -> {
          try {
            entryPoint.start(platform);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  void scheduleTask(long delayNanos, Runnable task) {
    simulation.schedule(delayNanos, () -> runTask(task));
  }

  void runTask(Runnable task) {
    if (!running) {
      return;
    }
    if (!canRun() || !suspendedTasks.isEmpty()) {
      suspendedTasks.add(task);
    } else {
      runGuarded(task);
    }
  }

  private boolean canRun() {
    return !paused && !host.getClock().isStopped();
  }

  private void runSuspendedTask() {
    if (canRun() && !suspendedTasks.isEmpty()) {
      scheduleSuspendedTasks();
      runGuarded(suspendedTasks.remove());
    }
  }

  private void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      if (running) {
        failure =
            e instanceof UncheckedIOException wrapper ? requireNonNull(wrapper.getCause()) : e;
        kill();
        simulation.reportFailure(this, failure);
      }
    }
  }

  private final class Loop implements EventLoop {
    @Override
    public void execute(Runnable task) {
      scheduleTask(TASK_DELAY_NANOS, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      SimulatedClock clock = host.getClock();
      long dueAtNanos = clock.getMonotonicNanos() + delayNanos;
      scheduleTask(
          clock.toTrueNanos(Math.max(0, delayNanos))
              + simulation.getRandom().nextLong(MAX_TIMER_DELAY_NANOS),
          () -> {
            // Time remains if the host was suspended meanwhile.
            long remainingNanos = dueAtNanos - clock.getMonotonicNanos();
            if (remainingNanos > 0) {
              schedule(remainingNanos, task);
            } else {
              task.run();
            }
          });
    }

    @Override
    public Worker createWorker(String workerName) {
      workers.add(new SimulatedWorker(SimulatedProcess.this, simulation.getRandom()));
      return workers.getLast();
    }
  }
}
