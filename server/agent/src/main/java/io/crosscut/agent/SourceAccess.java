package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that touches the source and the marker journal. Placing markers and reading
 * records must not overlap, or a read could continue past the position of a marker that is being
 * placed.
 */
final class SourceAccess {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceAccess.class);
  private static final long STALL_THRESHOLD_NANOS = MILLISECONDS.toNanos(200);

  private final Clock clock;
  private final Worker thread;
  private final SnapshotReader.Threads snapshotThreads;
  private final Deque<Long> submissionTimesNanos = new ArrayDeque<>();
  private volatile @Nullable String divergence;
  private volatile @Nullable String damage;

  SourceAccess(Platform platform) {
    clock = platform.clock();
    thread = platform.loop().createWorker("source");
    snapshotThreads = SnapshotReader.Threads.create(platform.loop());
  }

  /** Returns the threads for the records of a snapshot, which no marker concerns. */
  SnapshotReader.Threads getSnapshotThreads() {
    return snapshotThreads;
  }

  /**
   * Runs {@code task} unless the source has diverged. Calls {@code failureCallback} instead of
   * {@code callback} if it has, or if data that the task needs is discarded or damaged.
   */
  <T> void submit(Worker.Task<T> task, Consumer<T> callback, Runnable failureCallback) {
    submitDespiteDivergence(
        () -> {
          requireNoDivergence();
          return task.run();
        },
        callback,
        failureCallback);
  }

  /** Acts like {@link #submit}, for a task that continues no history. */
  <T> void submitDespiteDivergence(
      Worker.Task<T> task, Consumer<T> callback, Runnable failureCallback) {
    submissionTimesNanos.addLast(clock.getMonotonicNanos());
    thread.submit(
        () -> runTask(task),
        result -> {
          submissionTimesNanos.removeFirst();
          result.ifPresentOrElse(callback, failureCallback);
        });
  }

  Optional<String> getDivergence() {
    return Optional.ofNullable(divergence);
  }

  /** Returns why the last snapshot could not be read. */
  Optional<String> getDamage() {
    return Optional.ofNullable(damage);
  }

  void requireNoDivergence() throws SourceDivergedException {
    String cause = divergence;
    if (cause != null) {
      throw new SourceDivergedException(cause);
    }
  }

  /** Call this on the source thread. */
  void recordDivergence(String cause) {
    if (divergence == null) {
      LOGGER.warn("the source differs from its backup: {}", cause);
      divergence = cause;
    }
  }

  /** Accepts the source's present history, of which a snapshot has been opened. */
  void clearDivergence() {
    divergence = null;
    damage = null;
  }

  boolean isStalled() {
    return !submissionTimesNanos.isEmpty()
        && clock.getMonotonicNanos() - submissionTimesNanos.getFirst() > STALL_THRESHOLD_NANOS;
  }

  private <T> Optional<T> runTask(Worker.Task<T> task) throws IOException {
    try {
      return Optional.of(task.run());
    } catch (SourceTrimmedException e) {
      LOGGER.warn("{}", e.getMessage());
    } catch (SourceDamagedException e) {
      if (damage == null) {
        LOGGER.error("the source cannot be seeded, so no cut is saved: {}", e.getMessage());
      }
      damage = String.valueOf(e.getMessage());
    } catch (SourceDivergedException e) {
      recordDivergence(String.valueOf(e.getMessage()));
    }
    return Optional.empty();
  }
}
