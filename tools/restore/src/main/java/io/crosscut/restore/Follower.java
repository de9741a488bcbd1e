package io.crosscut.restore;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.TaskScope;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Keeps a target at the newest announced cut. */
public final class Follower {
  /** Receives the follower's events on its thread. */
  public interface Listener {
    /**
     * The target has durably applied cut {@code epoch}. Called about once a second, also for the
     * same cut.
     *
     * @param maxApplyDuration the longest time from reading a watermark to having applied its cut,
     *     since the previous call
     */
    void onCutDurable(long epoch, Duration maxApplyDuration) throws IOException;

    /** The standbys cannot supply the next cut at present. The follower retries. */
    void onUnavailable(String cause);
  }

  /** Throws unless the standbys' cuts may be applied to the target. */
  @FunctionalInterface
  public interface HistoryCheck {
    void requireContinuedHistory() throws IOException;
  }

  /** Bounds what a promotion must apply again after the follower was killed. */
  private static final Duration SYNC_INTERVAL = Duration.ofSeconds(1);

  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(10);

  private final CatalogClient catalog;
  private final Restorer.Planner planner;
  private final Restorer restorer;
  private final HistoryCheck historyCheck;
  private final Listener listener;

  private long appliedEpoch;

  private long syncDeadlineNanos = System.nanoTime();
  private long maxApplyNanos;

  public Follower(
      CatalogClient catalog, Restorer restorer, HistoryCheck historyCheck, Listener listener) {
    this(catalog, catalog::planRestore, restorer, historyCheck, listener);
  }

  /** Creates a follower of only those sources that the plans of {@code planner} have. */
  public Follower(
      CatalogClient catalog,
      Restorer.Planner planner,
      Restorer restorer,
      HistoryCheck historyCheck,
      Listener listener) {
    this.catalog = catalog;
    this.planner = planner;
    this.restorer = restorer;
    this.historyCheck = historyCheck;
    this.listener = listener;
  }

  /** Follows until {@code isStopRequested}, which also cancels the application of a cut. */
  public void followUntil(BooleanSupplier isStopRequested) throws IOException {
    try (TaskScope scope = new TaskScope(Executors.newSingleThreadExecutor())) {
      Future<Void> following = scope.submitTask(this::followCuts);
      while (!isStopRequested.getAsBoolean()) {
        if (following.isDone()) {
          Futures.awaitResult(following);
        }
        LockSupport.parkNanos(STOP_POLL_INTERVAL.toNanos());
      }
    }
    restorer.syncSources();
  }

  /** Ends only with an exception: when the thread is interrupted, or the target fails. */
  private Void followCuts() throws IOException {
    while (true) {
      try {
        applyNewestCut();
      } catch (DataUnavailableException e) {
        listener.onUnavailable(String.valueOf(e.getMessage()));
        Restorer.sleepBeforeRetry();
      }
      if (appliedEpoch > 0 && System.nanoTime() - syncDeadlineNanos >= 0) {
        syncDeadlineNanos = System.nanoTime() + SYNC_INTERVAL.toNanos();
        restorer.syncSources();
        listener.onCutDurable(appliedEpoch, Duration.ofNanos(maxApplyNanos));
        maxApplyNanos = 0;
      }
    }
  }

  private void applyNewestCut() throws IOException {
    Optional<RestorePlan> plan = awaitPlan();
    historyCheck.requireContinuedHistory();
    if (plan.isPresent()) {
      long startNanos = System.nanoTime();
      restorer.applyCut(plan.get());
      appliedEpoch = plan.get().epoch();
      maxApplyNanos = Math.max(maxApplyNanos, System.nanoTime() - startNanos);
    }
  }

  /** Returns the plan of the newest announced cut; empty if no new one is announced in time. */
  private Optional<RestorePlan> awaitPlan() throws IOException {
    try {
      long epoch = catalog.awaitSavedEpochAbove(appliedEpoch, SYNC_INTERVAL);
      if (epoch > appliedEpoch) {
        return Optional.of(planner.planRestore(epoch));
      }
      if (!catalog.readWatermark().confirmed()) {
        throw new IOException("only one standby answers, so no newer cut can be confirmed");
      }
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException | UsageException e) {
      throw new DataUnavailableException(e.getMessage(), e);
    }
    return Optional.empty();
  }
}
