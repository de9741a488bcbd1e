package io.crosscut.admin.wait;

import io.crosscut.admin.CatalogClient;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.client.wait.WaitResult;
import io.crosscut.client.wait.WaitResult.State;
import io.crosscut.externalclient.InvalidDependencyTokenException;
import io.crosscut.externalclient.WaitToken;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * The part of a {@link TokenWaiter} for the tokens of external sources. The markers decide those,
 * so its thread reads each new cut once for all callers.
 */
final class DependencyWaiter {
  private record Wait(
      List<WaitToken> tokens,
      long startNanos,
      Duration timeout,
      CompletableFuture<List<WaitResult>> result) {
    void offerResults(List<WaitResult> results) {
      if (results.stream().anyMatch(offered -> offered.state() != State.PENDING)
          || System.nanoTime() - startNanos >= timeout.toNanos()) {
        result.complete(results);
      }
    }

    void offerResult(WaitResult common) {
      offerResults(Collections.nCopies(tokens.size(), common));
    }
  }

  private final CatalogClient catalog;
  private final Duration pollInterval;
  private final DependencyRulesReader rulesReader;
  private final BlockingQueue<Wait> arrivals = new LinkedBlockingQueue<>();

  DependencyWaiter(CatalogClient catalog, Duration pollInterval) {
    this.catalog = catalog;
    this.pollInterval = pollInterval;
    rulesReader = new DependencyRulesReader(catalog.getDeltaReader());
  }

  /** See {@link TokenWaiter#awaitTokens}. */
  CompletableFuture<List<WaitResult>> awaitTokens(List<String> encodedTokens, Duration timeout) {
    List<WaitToken> tokens = new ArrayList<>();
    List<WaitResult> refusals = new ArrayList<>();
    for (String encodedToken : encodedTokens) {
      try {
        tokens.add(decodeToken(encodedToken));
        refusals.add(new WaitResult(State.PENDING, "another token of the request is invalid"));
      } catch (InvalidDependencyTokenException e) {
        refusals.add(new WaitResult(State.INVALID, String.valueOf(e.getMessage())));
      }
    }
    if (tokens.size() < encodedTokens.size()) {
      return CompletableFuture.completedFuture(refusals);
    }
    Wait wait = new Wait(tokens, System.nanoTime(), timeout, new CompletableFuture<>());
    arrivals.add(wait);
    return wait.result();
  }

  /** Runs until its thread is interrupted. */
  void serveWaits() {
    List<Wait> waits = new ArrayList<>();
    long epoch = 0;
    try {
      while (true) {
        waits.removeIf(wait -> wait.result().isDone());
        if (waits.isEmpty()) {
          waits.add(arrivals.take());
          epoch = -1;
        }
        try {
          Reading reading = catalog.awaitWatermarkAbove(epoch, pollInterval);
          arrivals.drainTo(waits);
          epoch = reading.watermark().epoch();
          evaluateWaits(waits, reading);
        } catch (IOException e) {
          arrivals.drainTo(waits);
          WaitResult pending =
              new WaitResult(State.PENDING, e.getMessage() + "; see 'crosscut status'");
          waits.forEach(wait -> wait.offerResult(pending));
          Thread.sleep(pollInterval);
        } catch (RuntimeException e) {
          waits.forEach(wait -> wait.result().completeExceptionally(e));
        }
      }
    } catch (InterruptedException _) {
      // The waiter was closed.
    }
  }

  private void evaluateWaits(List<Wait> waits, Reading reading) throws IOException {
    long nowNanos = System.nanoTime();
    OptionalLong ageNanos = reading.computeProvenAgeNanos(nowNanos);
    DependencyRules rules = rulesReader.readRules(SavedHistory.readFrom(catalog, reading));
    for (Wait wait : waits) {
      if (rules.contentsBySource().isEmpty()) {
        wait.offerResult(
            new WaitResult(
                State.INVALID,
                "it is a dependency token, but no source of this backup takes those; use the causal"
                    + " token of its client library"));
        continue;
      }
      boolean followsRequest =
          ageNanos.isPresent() && ageNanos.getAsLong() < nowNanos - wait.startNanos();
      wait.offerResults(
          wait.tokens().stream().map(token -> rules.evaluateToken(token, followsRequest)).toList());
    }
  }

  private static WaitToken decodeToken(String encodedToken) {
    WaitToken waitToken = WaitToken.decodeText(encodedToken);
    if (waitToken.token().dependencies().isEmpty() && waitToken.token().isComplete()) {
      throw new InvalidDependencyTokenException(
          "it is empty; export it after the writes are acknowledged, from the context that made"
              + " them");
    }
    return waitToken;
  }
}
