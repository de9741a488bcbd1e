package io.crosscut.admin.wait;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.SavedHistory;
import io.crosscut.client.CausalToken;
import io.crosscut.client.InvalidTokenException;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.platform.Futures;
import io.crosscut.protocol.config.ClusterConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Waits until causal or dependency tokens are in announced cuts. Thread-safe. One thread follows
 * the catalog for all callers, and only while there is one.
 */
public final class TokenWaiter implements Closeable {
  private record Wait(
      List<CausalToken> tokens,
      long deadlineNanos,
      CompletableFuture<List<WaitResult>> result,
      AtomicReference<List<WaitResult>> lastResults)
      implements EvaluationQueue.Entry {
    @Override
    public int countProofs() {
      return tokens.stream().mapToInt(token -> token.proofs().size()).sum();
    }

    @Override
    public boolean isDone() {
      return result.isDone();
    }

    /** The running evaluation can take as long as the timeout of its queries. */
    void endIfOverdue() {
      List<WaitResult> results = requireNonNull(lastResults.get());
      if (!results.isEmpty() && System.nanoTime() - deadlineNanos >= 0) {
        result.complete(results);
      }
    }

    void offerResults(List<WaitResult> results) {
      lastResults.set(results);
      if (results.stream().anyMatch(offered -> offered.state() != State.PENDING)
          || System.nanoTime() - deadlineNanos >= 0) {
        result.complete(results);
      }
    }
  }

  /** Bounds how late a timeout, a promotion or a break is noticed. A new cut is noticed at once. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Lets a working catalog answer first, because its result names the cause. */
  private static final Duration DEADLINE_MARGIN = POLL_INTERVAL.multipliedBy(3);

  private final CatalogClient catalog;
  private final UUID clusterId;
  private final BlockingQueue<Wait> arrivals = new LinkedBlockingQueue<>();
  private final Thread thread;
  private final EvaluationQueue<Wait> evaluationQueue = new EvaluationQueue<>();
  private final Semaphore evaluationSignals = new Semaphore(0);
  private final Thread evaluationThread;
  private final DependencyWaiter dependencyWaiter;
  private final Thread dependencyThread;

  /** At least as new as the history for which any wait was queued. */
  private volatile @Nullable SavedHistory latestHistory;

  /** Whether the thread is waiting for the successor of {@link #latestHistory}. */
  private volatile boolean isFollowingCatalog;

  /** Creates a waiter that closes {@code catalog} when it is closed. */
  public TokenWaiter(CatalogClient catalog, UUID clusterId) {
    this.catalog = catalog;
    this.clusterId = clusterId;
    dependencyWaiter = new DependencyWaiter(catalog, POLL_INTERVAL);
    dependencyThread =
        Thread.ofPlatform().name("dependency-waiter").daemon().start(dependencyWaiter::serveWaits);
    evaluationThread =
        Thread.ofPlatform().name("token-evaluator").daemon().start(this::serveEvaluations);
    thread = Thread.ofPlatform().name("token-waiter").daemon().start(this::serveWaits);
  }

  /** Also asks the replica groups that {@code edited} adds. */
  public void updateConfig(ClusterConfig edited) {
    catalog.updateConfig(edited);
  }

  /**
   * Returns the verdict on {@code encodedToken}. It is {@link State#PENDING} only after {@code
   * timeout} and one attempt to read the catalog.
   */
  public CompletableFuture<WaitResult> awaitToken(String encodedToken, Duration timeout) {
    return awaitTokens(List.of(encodedToken), timeout).thenApply(List::getFirst);
  }

  /** Acts like {@link #awaitToken}, and returns as soon as any token is not pending. */
  public CompletableFuture<List<WaitResult>> awaitTokens(
      List<String> encodedTokens, Duration timeout) {
    if (encodedTokens.stream().anyMatch(WaitResult::isDependencyToken)) {
      return awaitDependencyTokens(encodedTokens, timeout);
    }
    List<CausalToken> tokens = new ArrayList<>();
    List<WaitResult> refusals = new ArrayList<>();
    for (String encodedToken : encodedTokens) {
      try {
        tokens.add(CausalToken.parse(encodedToken).requireCluster(clusterId).requireWrites());
        refusals.add(new WaitResult(State.PENDING, "another token of the request is invalid"));
      } catch (InvalidTokenException e) {
        refusals.add(new WaitResult(State.INVALID, String.valueOf(e.getMessage())));
      }
    }
    if (tokens.isEmpty() || tokens.size() < encodedTokens.size()) {
      return CompletableFuture.completedFuture(refusals);
    }
    Wait wait =
        new Wait(
            tokens,
            System.nanoTime() + timeout.toNanos(),
            new CompletableFuture<>(),
            new AtomicReference<>(List.of()));
    arrivals.add(wait);
    // The thread drains the arrivals after each later read of the catalog.
    if (isFollowingCatalog) {
      queueEvaluations(List.of(wait));
    }
    return wait.result();
  }

  /** A backup takes tokens of one kind, so the others of a mixed request are left to the next. */
  private CompletableFuture<List<WaitResult>> awaitDependencyTokens(
      List<String> encodedTokens, Duration timeout) {
    return dependencyWaiter
        .awaitTokens(encodedTokens.stream().filter(WaitResult::isDependencyToken).toList(), timeout)
        .thenApply(List::iterator)
        .thenApply(
            results ->
                encodedTokens.stream()
                    .map(
                        token ->
                            WaitResult.isDependencyToken(token)
                                ? results.next()
                                : new WaitResult(
                                    State.PENDING, "the request also has a dependency token"))
                    .toList());
  }

  /**
   * Acts like {@link #awaitTokens}, but also ends after {@code timeout} while a read of the catalog
   * blocks.
   */
  public CompletableFuture<List<WaitResult>> pollTokens(
      List<String> encodedTokens, Duration timeout) {
    WaitResult pending =
        new WaitResult(
            State.PENDING, "no two standbys have answered in time; see 'crosscut status'");
    return awaitTokens(encodedTokens, timeout)
        .completeOnTimeout(
            Collections.nCopies(encodedTokens.size(), pending),
            timeout.plus(DEADLINE_MARGIN).toMillis(),
            MILLISECONDS);
  }

  private void serveWaits() {
    List<Wait> waits = new ArrayList<>();
    try {
      while (true) {
        waits.removeIf(wait -> wait.result().isDone());
        if (waits.isEmpty()) {
          waits.add(arrivals.take());
        }
        try {
          followCatalog(waits);
        } catch (IOException e) {
          arrivals.drainTo(waits);
          WaitResult pending = new WaitResult(State.PENDING, String.valueOf(e.getMessage()));
          waits.forEach(
              wait -> wait.offerResults(Collections.nCopies(wait.tokens().size(), pending)));
          Thread.sleep(POLL_INTERVAL);
        } catch (RuntimeException e) {
          waits.forEach(wait -> wait.result().completeExceptionally(e));
        }
      }
    } catch (InterruptedException _) {
      // This waiter was closed.
    }
  }

  /** Evaluates {@code waits} against each new cut, until none is left. */
  private void followCatalog(List<Wait> waits) throws IOException {
    SavedHistory history = SavedHistory.readFrom(catalog);
    try {
      while (true) {
        latestHistory = history;
        isFollowingCatalog = true;
        arrivals.drainTo(waits);
        waits.forEach(Wait::endIfOverdue);
        waits.removeIf(wait -> wait.result().isDone());
        if (waits.isEmpty()) {
          return;
        }
        queueEvaluations(waits);
        history =
            SavedHistory.readFrom(
                catalog, catalog.awaitWatermarkAbove(history.watermark().epoch(), POLL_INTERVAL));
      }
    } finally {
      isFollowingCatalog = false;
    }
  }

  private void queueEvaluations(List<Wait> waits) {
    evaluationQueue.addWaits(waits);
    evaluationSignals.release();
  }

  private void serveEvaluations() {
    try {
      while (true) {
        evaluationSignals.acquire();
        evaluationSignals.drainPermits();
        evaluateWaits(evaluationQueue.takeWaits(), requireNonNull(latestHistory));
      }
    } catch (InterruptedException _) {
      // This waiter was closed.
    }
  }

  private void evaluateWaits(List<Wait> waits, SavedHistory history) {
    Iterator<CompletableFuture<WaitResult>> evaluations =
        evaluateTokens(waits.stream().flatMap(wait -> wait.tokens().stream()).toList(), history)
            .iterator();
    for (Wait wait : waits) {
      var _ =
          Futures.collectResults(wait.tokens().stream().map(_ -> evaluations.next()).toList())
              .thenAccept(wait::offerResults)
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      wait.result().completeExceptionally(failure);
                    }
                    evaluationQueue.finishEvaluation(wait);
                    boolean hasMissedCut =
                        requireNonNull(latestHistory).watermark().epoch()
                            > history.watermark().epoch();
                    queueEvaluations(hasMissedCut ? List.of(wait) : List.of());
                  });
    }
  }

  private List<CompletableFuture<WaitResult>> evaluateTokens(
      List<CausalToken> tokens, SavedHistory history) {
    try {
      return TokenEvaluator.evaluateTokens(tokens, history, catalog.getProofReader());
    } catch (RuntimeException e) {
      return Collections.nCopies(tokens.size(), CompletableFuture.failedFuture(e));
    }
  }

  /** Stops the threads. Unfinished waits are never completed. */
  @Override
  public void close() {
    thread.interrupt();
    evaluationThread.interrupt();
    dependencyThread.interrupt();
    try (catalog) {
      thread.join();
      evaluationThread.join();
      dependencyThread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
