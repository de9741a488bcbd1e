package io.crosscut.client.wait;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.client.CausalToken;
import io.crosscut.client.InvalidTokenException;
import io.crosscut.client.net.ClientThreads;
import io.crosscut.client.wait.NotSavedException.Reason;
import io.crosscut.client.wait.StandbyPoller.BatchKey;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;

/**
 * Waits until the writes that a causal token covers are in an announced cut, so that they survive
 * the loss of the primary region. Call it before an irreversible action, such as a payout. For
 * PostgreSQL, Kafka and S3, pass it the result of {@code DependencyContext.exportWaitToken}.
 *
 * <p>It asks all given standbys over HTTPS, takes the first verdict, and needs no secret. It is
 * thread-safe. Share one instance: concurrent waits then share their requests.
 */
public final class SavedCutClient {
  private static final long RETRY_DELAY_MS = 200;

  private final UUID clusterId;
  private final List<StandbyPoller> standbys;

  /**
   * Creates a client, which connects on first use.
   *
   * @param clusterId the {@code cluster_id} of production
   * @param waitAddresses the {@code wait_address} of each standby, as {@code host:port}
   * @param trustFile a copy of the cluster's {@code tls/trust.pem}
   * @throws IOException if {@code trustFile} is unreadable or contains no certificate
   * @throws IllegalArgumentException if {@code waitAddresses} is empty or has an invalid element
   */
  public SavedCutClient(UUID clusterId, List<String> waitAddresses, Path trustFile)
      throws IOException {
    if (waitAddresses.isEmpty()) {
      throw new IllegalArgumentException(
          "waitAddresses is empty; pass each standby's wait_address");
    }
    this.clusterId = clusterId;
    List<URI> uris = waitAddresses.stream().map(SavedCutClient::parseAddress).toList();
    StandbyHttpClient http = new StandbyHttpClient(clusterId, trustFile);
    standbys = uris.stream().map(uri -> new StandbyPoller(uri, http::sendRequest)).toList();
  }

  SavedCutClient(UUID clusterId, List<StandbyPoller> standbys) {
    this.clusterId = clusterId;
    this.standbys = standbys;
  }

  /**
   * Blocks until an announced cut contains every write that {@code token} covers.
   *
   * @param token a token that was exported right after the writes
   * @param timeout the longest wait
   * @return that cut
   * @throws NotSavedException if the writes are not confirmed; do not act on them then
   * @throws InvalidTokenException if the token is corrupt, names no write, or is of another cluster
   *     or a restored copy
   * @throws InterruptedException if the thread is interrupted
   */
  public SavedCut awaitSaved(String token, Duration timeout)
      throws NotSavedException, InterruptedException {
    CompletableFuture<SavedCut> result = awaitSavedAsync(token, timeout);
    try {
      return result.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof NotSavedException cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      result.cancel(false);
    }
  }

  /**
   * Acts like {@link #awaitSaved} without blocking. Cancelling the result ends the wait.
   *
   * @param token a token that was exported right after the writes
   * @param timeout the longest wait
   * @return the cut, or a failure with {@link NotSavedException} or {@link InvalidTokenException}
   * @throws InvalidTokenException if the token is corrupt, names no write, or is of another cluster
   *     or a restored copy
   */
  public CompletableFuture<SavedCut> awaitSavedAsync(String token, Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("timeout is " + timeout + "; it must be positive");
    }
    return createWait(token).startPolling(timeout);
  }

  private Wait createWait(String encodedToken) {
    if (WaitResult.isDependencyToken(encodedToken.strip())) {
      return new Wait(BatchKey.DEPENDENCY_TOKENS, encodedToken.strip());
    }
    CausalToken token = CausalToken.parse(encodedToken).requireCluster(clusterId).requireWrites();
    return new Wait(new BatchKey(token), encodedToken);
  }

  private static URI parseAddress(String address) {
    URI uri = URI.create("https://" + address);
    if (uri.getPort() < 1 || uri.getPort() > 65_535 || !address.equals(uri.getRawAuthority())) {
      throw new IllegalArgumentException("'" + address + "' in waitAddresses is not host:port");
    }
    return uri;
  }

  /** One caller's wait. */
  private final class Wait {
    private final BatchKey batchKey;
    private final String encodedToken;
    private final CompletableFuture<WaitResult> verdict = new CompletableFuture<>();
    private final Map<String, String> detailsByAddress = new ConcurrentSkipListMap<>();

    Wait(BatchKey batchKey, String encodedToken) {
      this.batchKey = batchKey;
      this.encodedToken = encodedToken;
    }

    CompletableFuture<SavedCut> startPolling(Duration timeout) {
      long timeoutMs = MILLISECONDS.convert(timeout);
      ClientThreads.scheduleTimeout(
          verdict,
          timeoutMs,
          () ->
              verdict.complete(
                  new WaitResult(
                      WaitResult.State.PENDING,
                      "no standby confirmed "
                          + (batchKey.epoch() < 0 ? "the token" : "epoch " + batchKey.epoch())
                          + " within "
                          + timeoutMs
                          + " ms")));
      // Asynchronous, because a caller's callback must not delay the other tokens of a batch.
      CompletableFuture<SavedCut> result =
          verdict.thenComposeAsync(this::convertVerdict, ClientThreads::executeTask);
      CompletableFuture<SavedCut> unused =
          result.whenComplete((cut, failure) -> verdict.cancel(false));
      standbys.forEach(this::pollStandby);
      return result;
    }

    private void pollStandby(StandbyPoller standby) {
      if (verdict.isDone()) {
        return;
      }
      CompletableFuture<WaitResult> unused =
          standby
              .pollToken(batchKey, encodedToken, verdict)
              .whenComplete(
                  (result, failure) -> {
                    if (failure != null) {
                      detailsByAddress.put(
                          standby.getAddress(),
                          requireNonNullElse(failure.getCause(), failure).toString());
                      ClientThreads.scheduleTask(
                          RETRY_DELAY_MS, MILLISECONDS, () -> pollStandby(standby));
                    } else if (result.state() == WaitResult.State.PENDING) {
                      detailsByAddress.put(standby.getAddress(), result.detail());
                      pollStandby(standby);
                    } else {
                      verdict.complete(result);
                    }
                  });
    }

    private CompletableFuture<SavedCut> convertVerdict(WaitResult result) {
      return switch (result.state()) {
        case SAVED ->
            CompletableFuture.completedFuture(new SavedCut(result.epoch(), result.flagged()));
        case PENDING ->
            createFailure(
                Reason.TIMEOUT,
                result.detail() + (detailsByAddress.isEmpty() ? "" : ": " + detailsByAddress));
        case LOST -> createFailure(Reason.LOST, result.detail());
        case UNPROVEN -> createFailure(Reason.UNPROVEN, result.detail());
        case HISTORY_BREAK -> createFailure(Reason.HISTORY_BREAK, result.detail());
        case INVALID -> CompletableFuture.failedFuture(new InvalidTokenException(result.detail()));
      };
    }
  }

  private static CompletableFuture<SavedCut> createFailure(Reason reason, String message) {
    return CompletableFuture.failedFuture(new NotSavedException(reason, message));
  }
}
