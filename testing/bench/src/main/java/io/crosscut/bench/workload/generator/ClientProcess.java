package io.crosscut.bench.workload.generator;

import io.crosscut.bench.workload.client.ServiceClient;
import io.crosscut.standinclient.ServiceDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * One of the workload's {@code client_processes}, emulated in this JVM: a pause or a partition
 * delays its requests and replies, and a kill replaces its library instance. Thread-safe.
 */
public final class ClientProcess {
  /** A direction of the traffic between a client and a stream's server. */
  public enum Direction {
    REQUESTS,
    REPLIES
  }

  private record Route(Direction direction, String stream) {}

  private final Supplier<ServiceClient> libraryFactory;
  private final List<Route> blockedRoutes = new ArrayList<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private volatile Incarnation incarnation;
  private volatile boolean hasFault;
  private volatile boolean isDown;
  private boolean isPaused;

  /** The process from a start to the next kill, with its own connections and causal token. */
  final class Incarnation {
    final ServiceClient library = libraryFactory.get();
    private final CompletableFuture<Void> exit = new CompletableFuture<>();

    ClientProcess getProcess() {
      return ClientProcess.this;
    }

    boolean isKilled() {
      return exit.isDone();
    }

    boolean hasFault() {
      return hasFault;
    }

    void runAfterKill(Runnable task) {
      Future<?> _ = exit.thenRun(task);
    }

    /** Makes this client's later writes follow everything that {@code sender} has seen. */
    void importToken(Incarnation sender) {
      library.importToken(sender.library.exportToken());
    }

    /** Runs {@code task}, on any thread, once no fault blocks that traffic or this is killed. */
    void runWhenUnblocked(Direction direction, String stream, Runnable task) {
      if (hasFault) {
        synchronized (ClientProcess.this) {
          if (!isKilled()
              && (isDown || isPaused || blockedRoutes.contains(new Route(direction, stream)))) {
            deferredTasks.add(() -> runWhenUnblocked(direction, stream, task));
            return;
          }
        }
      }
      task.run();
    }

    private void terminate() {
      exit.complete(null);
      library.close();
    }
  }

  ClientProcess(Supplier<ServiceClient> libraryFactory) {
    this.libraryFactory = libraryFactory;
    incarnation = new Incarnation();
  }

  /** Drops the token and the connections. The unanswered operations stay unacknowledged. */
  public void killProcess() {
    changeFaults(() -> isDown = true);
    replaceIncarnation();
  }

  public void restartProcess() {
    changeFaults(() -> isDown = false);
  }

  public void setPaused(boolean paused) {
    changeFaults(() -> isPaused = paused);
  }

  /** Blocks the traffic in {@code direction} for {@code streams} until {@link #unblockTraffic}. */
  public void blockTraffic(Direction direction, List<String> streams) {
    changeFaults(() -> streams.forEach(stream -> blockedRoutes.add(new Route(direction, stream))));
  }

  /** Undoes one {@link #blockTraffic}. */
  public void unblockTraffic(Direction direction, List<String> streams) {
    changeFaults(
        () -> streams.forEach(stream -> blockedRoutes.remove(new Route(direction, stream))));
  }

  Incarnation getIncarnation() {
    return incarnation;
  }

  synchronized void updateDirectory(ServiceDirectory directory) {
    incarnation.library.updateDirectory(directory);
  }

  boolean isDown() {
    return isDown;
  }

  /** Kills the process and, unless it is down, starts it again at once. */
  void replaceIncarnation() {
    Incarnation previous;
    synchronized (this) {
      previous = incarnation;
      incarnation = new Incarnation();
    }
    terminateIncarnation(previous);
  }

  void close() {
    terminateIncarnation(incarnation);
  }

  private void terminateIncarnation(Incarnation target) {
    target.terminate();
    changeFaults(() -> {});
  }

  /** Applies {@code change}, and evaluates the deferred tasks again. */
  private void changeFaults(Runnable change) {
    List<Runnable> tasks;
    synchronized (this) {
      change.run();
      hasFault = isDown || isPaused || !blockedRoutes.isEmpty();
      tasks = List.copyOf(deferredTasks);
      deferredTasks.clear();
    }
    tasks.forEach(Runnable::run);
  }
}
