package io.crosscut.restore;

import io.crosscut.admin.DeltaClient;
import io.crosscut.admin.TaskScope;
import io.crosscut.admin.decision.CatalogUnavailableException;
import io.crosscut.admin.decision.DecisionClient;
import io.crosscut.admin.decision.Lease;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Keeps the expiry floor from passing the data of a restore. The restore does not wait for the
 * lease, because it must also work while the catalog has no leader.
 */
public final class BackgroundLease implements AutoCloseable {
  private final DecisionClient decisions;
  private final TaskScope scope = new TaskScope(Executors.newVirtualThreadPerTaskExecutor());
  private final Future<Lease> lease;

  /** Completes with the lease, which an advance can precede. */
  private final CompletableFuture<Lease> acquisition = new CompletableFuture<>();

  private final AtomicLong advancedEpoch = new AtomicLong();
  private boolean isReleased;

  /**
   * Tries to lease the cut that {@code cutEpoch} returns until it succeeds or is closed. Each read
   * of {@code deltas} counts as the progress that the lease requires.
   */
  public BackgroundLease(
      ClusterConfig config,
      DeltaClient deltas,
      String purpose,
      Callable<Long> cutEpoch,
      Consumer<String> warnings) {
    decisions = new DecisionClient(config);
    lease =
        scope.submitTask(
            () -> {
              for (boolean hasWarned = false; ; Restorer.sleepBeforeRetry()) {
                try {
                  Lease acquired = decisions.acquireLease(cutEpoch.call(), purpose);
                  acquired.watchProgress(deltas::getReadCount);
                  acquisition.complete(acquired);
                  return acquired;
                } catch (CatalogUnavailableException e) {
                  if (!hasWarned) {
                    warnings.accept("continuing without a lease: " + e.getMessage());
                    hasWarned = true;
                  }
                } catch (IOException | UsageException _) {
                  // The restore itself reports unreachable standbys and expired cuts.
                }
              }
            });
  }

  /** Declares that only the deltas after cut {@code epoch} are still needed. */
  public void advanceTo(long epoch) {
    if (advancedEpoch.getAndSet(epoch) == 0 || acquisition.isDone()) {
      var _ = acquisition.thenAccept(acquired -> acquired.advance(advancedEpoch.get()));
    }
  }

  private Optional<Lease> findLease() {
    return lease.state() == Future.State.SUCCESS
        ? Optional.of(lease.resultNow())
        : Optional.empty();
  }

  /** Releases the lease once. Any thread may call it, while the owner continues. */
  public synchronized void releaseLease() {
    if (!isReleased) {
      isReleased = true;
      scope.close();
      findLease().ifPresent(Lease::close);
    }
  }

  @Override
  public void close() {
    releaseLease();
    decisions.close();
  }
}
