package io.crosscut.agent.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.seeding.SnapshotReader;
import io.crosscut.connector.source.SourceDamagedException;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import java.io.IOException;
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
public final class SourceAccess {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceAccess.class);
  private static final long STALL_THRESHOLD_NANOS = MILLISECONDS.toNanos(200);

  private static final double BACKOFF_FACTOR = 2;

  /** An external service fails over by itself, and the backoff adds at most 2% to its outage. */
  private static final double EXTERNAL_BACKOFF_FACTOR = 1.02;

  private final RetryingWorker thread;
  private final SnapshotReader.Threads snapshotThreads;
  private final EventLoop loop;
  private @Nullable Worker spoolThread;

  private volatile @Nullable String divergence;
  private volatile long lastValidEpoch = Long.MAX_VALUE;
  private volatile @Nullable String damage;
  private volatile Worker.Task<Boolean> reconnectionTask = () -> true;

  public SourceAccess(Platform platform, SourceAdapter source) {
    thread =
        new RetryingWorker(
            platform,
            source.getClosure() == null ? BACKOFF_FACTOR : EXTERNAL_BACKOFF_FACTOR,
            () ->
                runTask(
                    () -> {
                      source.reconnect();
                      return reconnectionTask.run();
                    }));
    loop = platform.loop();
    snapshotThreads = SnapshotReader.Threads.create(platform.loop());
  }

  /**
   * Runs {@code task} after each reconnection, before the failed task and those queued after it.
   */
  void setReconnectionTask(Worker.Task<Boolean> task) {
    reconnectionTask = task;
  }

  /** Returns the threads for the records of a snapshot, which no marker concerns. */
  public SnapshotReader.Threads getSnapshotThreads() {
    return snapshotThreads;
  }

  /** Returns the thread for the chunks of spooled blobs, which no marker concerns. */
  public Worker getSpoolThread() {
    if (spoolThread == null) {
      spoolThread = loop.createWorker("spool-reader");
    }
    return spoolThread;
  }

  /**
   * Runs {@code task} unless the source has diverged. Calls {@code failureCallback} instead of
   * {@code callback} if it has, or if data that the task needs is discarded or damaged. Repeats
   * {@code task} after a {@link SourceFailedException}, so it must be idempotent.
   */
  public <T> void submit(Worker.Task<T> task, Consumer<T> callback, Runnable failureCallback) {
    submitDespiteDivergence(() -> runUnlessDiverged(task), callback, failureCallback);
  }

  /**
   * Acts like {@link #submit}, for a read that no later task depends on. After a {@link
   * SourceFailedException} and the backoff, it calls {@code retryCallback} instead of repeating the
   * read.
   */
  public <T> void submitRead(
      Worker.Task<T> read, Consumer<T> callback, Runnable failureCallback, Runnable retryCallback) {
    thread.submit(
        () -> runTask(() -> runUnlessDiverged(read)),
        result -> result.ifPresentOrElse(callback, failureCallback),
        retryCallback);
  }

  /** Acts like {@link #submit}, for a task that continues no history. */
  public <T> void submitDespiteDivergence(
      Worker.Task<T> task, Consumer<T> callback, Runnable failureCallback) {
    thread.submit(
        () -> runTask(task), result -> result.ifPresentOrElse(callback, failureCallback), null);
  }

  /**
   * Acts like {@link #submitDespiteDivergence}, but also calls {@code failureCallback} instead of
   * repeating {@code task}.
   */
  public <T> void submitOnce(Worker.Task<T> task, Consumer<T> callback, Runnable failureCallback) {
    thread.submit(
        () -> runTask(task),
        result -> result.ifPresentOrElse(callback, failureCallback),
        failureCallback);
  }

  /** See {@link RetryingWorker#findFailure}. */
  public Optional<String> findFailure() {
    return thread.findFailure();
  }

  /** See {@link RetryingWorker#isFailing}. */
  public boolean isFailing() {
    return thread.isFailing();
  }

  public Optional<String> getDivergence() {
    return Optional.ofNullable(divergence);
  }

  /** Returns why the last snapshot could not be read. */
  public Optional<String> getDamage() {
    return Optional.ofNullable(damage);
  }

  public void requireNoDivergence() throws SourceDivergedException {
    String cause = divergence;
    if (cause != null) {
      throw new SourceDivergedException(cause);
    }
  }

  /** Call this on the source thread. */
  public void recordDivergence(String cause) {
    if (divergence == null) {
      LOGGER.warn("the source differs from its backup: {}", cause);
      divergence = cause;
    }
  }

  /** Call this on the source thread. */
  public void recordDivergence(SourceDivergedException cause) {
    lastValidEpoch = Math.min(getLastValidEpoch(), cause.getLastValidEpoch());
    recordDivergence(String.valueOf(cause.getMessage()));
  }

  /** See {@link SourceDivergedException#getLastValidEpoch}. */
  public long getLastValidEpoch() {
    return lastValidEpoch;
  }

  /** Accepts the source's present history, of which a snapshot has been opened. */
  public void clearDivergence() {
    divergence = null;
    lastValidEpoch = Long.MAX_VALUE;
    damage = null;
  }

  /** See {@link RetryingWorker#getQueueingNanos}. */
  public long getQueueingNanos() {
    return thread.getQueueingNanos();
  }

  /** See {@link RetryingWorker#getBusyNanos}. */
  public long getBusyNanos() {
    return thread.getBusyNanos();
  }

  public boolean isStalled() {
    return thread.getQueueingNanos() > STALL_THRESHOLD_NANOS;
  }

  private <T> T runUnlessDiverged(Worker.Task<T> task) throws IOException {
    requireNoDivergence();
    return task.run();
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
      recordDivergence(e);
    }
    return Optional.empty();
  }
}
