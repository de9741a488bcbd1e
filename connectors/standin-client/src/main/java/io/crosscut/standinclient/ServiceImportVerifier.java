package io.crosscut.standinclient;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.client.CausalContext;
import io.crosscut.client.HybridTimestamp;
import io.crosscut.client.ImportVerifier;
import io.crosscut.client.UnverifiedImportException;
import io.crosscut.standinclient.wire.ImportVerdict;
import java.io.Closeable;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Verifies imports at the stand-ins. It has its own connections and thread, so an import can wait
 * for it in a callback of another request. Thread-safe.
 *
 * <p>One server with an enforced key suffices, unless a token has omitted imports and all that it
 * carries are forged. The omitted ones are then unknown, but the clocks of all sources bound them.
 */
final class ServiceImportVerifier implements ImportVerifier, Closeable {
  /** After this, the other servers are asked too. */
  private static final long FIRST_SERVER_TIMEOUT_MS = 100;

  private static final long TIMEOUT_MS = 5_000;

  private final StreamTable streams;
  private final Duration outageTimeout;

  /** Has no imports, so the sessions send only the requests of this class. */
  private final CausalContext emptyContext;

  /** Each has an unanswered request that has timed out, so no further import waits for it. */
  private final Set<ServerSession> overdueSessions = ConcurrentHashMap.newKeySet();

  /** The last one whose verdict has sufficed. */
  private volatile @Nullable ServerSession preferredSession;

  // Guarded by this.
  private final Map<InetSocketAddress, ServerSession> sessions = new HashMap<>();
  private boolean isClosed;

  ServiceImportVerifier(StreamTable streams, Duration outageTimeout) {
    this.streams = streams;
    this.outageTimeout = outageTimeout;
    ServiceDirectory directory = streams.getDirectory();
    emptyContext = new CausalContext(directory.getClusterId(), directory.getTimeline());
  }

  @Override
  public HybridTimestamp verifyImports(List<HybridTimestamp> imports, long maxOmittedEpoch) {
    Verification verification = new Verification(imports, maxOmittedEpoch);
    ServerSession preferred = preferredSession;
    if (preferred != null) {
      awaitCompletion(verification.askServer(preferred), FIRST_SERVER_TIMEOUT_MS);
    }
    if (!verification.result.isDone()) {
      CompletableFuture<?> allAnswers =
          CompletableFuture.allOf(
              listSessions().stream()
                  .map(verification::askServer)
                  .toArray(CompletableFuture<?>[]::new));
      awaitCompletion(CompletableFuture.anyOf(verification.result, allAnswers), TIMEOUT_MS);
    }
    return verification.finish();
  }

  private synchronized List<ServerSession> listSessions() {
    if (isClosed) {
      return List.of();
    }
    ServiceDirectory directory = streams.getDirectory();
    for (String stream : directory.getStreams()) {
      sessions.computeIfAbsent(directory.getAddress(stream), this::createSession);
    }
    return List.copyOf(sessions.values());
  }

  private ServerSession createSession(InetSocketAddress address) {
    return new ServerSession(
        streams,
        address,
        emptyContext,
        new ImportReplacer(streams.getDirectory(), emptyContext, List.of()),
        outageTimeout,
        SharedLoops::getVerificationLoop);
  }

  /** Returns when {@code future} is done, at the timeout, or at an interrupt. */
  private static void awaitCompletion(Future<?> future, long timeoutMs) {
    try {
      future.get(timeoutMs, MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException reportedByFinish) {
      // Verification.finish names the servers that have failed or not answered.
    }
  }

  @Override
  public void close() {
    List<ServerSession> closed;
    synchronized (this) {
      isClosed = true;
      closed = List.copyOf(sessions.values());
    }
    closed.forEach(ServerSession::close);
  }

  /** One call of {@link #verifyImports}. */
  private final class Verification {
    private final List<HybridTimestamp> imports;
    private final long maxOmittedEpoch;
    private final CompletableFuture<HybridTimestamp> result = new CompletableFuture<>();

    /** Used by the calling thread only. */
    private final Map<ServerSession, CompletableFuture<?>> answers = new HashMap<>();

    // Guarded by this.
    private final Set<String> clusterSources = new TreeSet<>();
    private final List<String> answeredSources = new ArrayList<>();
    private HybridTimestamp greatest = HybridTimestamp.ZERO;
    private Optional<String> failureMessage = Optional.empty();

    Verification(List<HybridTimestamp> imports, long maxOmittedEpoch) {
      this.imports = imports;
      this.maxOmittedEpoch = maxOmittedEpoch;
    }

    /** Returns a future that completes normally when {@code session} has answered or failed. */
    CompletableFuture<?> askServer(ServerSession session) {
      if (overdueSessions.contains(session)) {
        return CompletableFuture.completedFuture(false);
      }
      return answers.computeIfAbsent(
          session,
          unused ->
              session
                  .verifyImports(imports)
                  .thenAccept(verdict -> addVerdict(session, verdict))
                  .handle((done, failure) -> failure == null || addFailure(failure)));
    }

    private synchronized boolean addFailure(Throwable failure) {
      failureMessage = Optional.ofNullable(failure.getCause()).map(Throwable::getMessage);
      return false;
    }

    private synchronized void addVerdict(ServerSession session, ImportVerdict verdict) {
      greatest = HybridTimestamp.max(greatest, verdict.timestamp());
      clusterSources.addAll(verdict.clusterSources());
      answeredSources.add(session.findSource());
      if (verdict.coversImports() && verdict.timestamp().epoch() >= maxOmittedEpoch) {
        if (result.complete(verdict.timestamp())) {
          preferredSession = session;
        }
      } else if (answeredSources.containsAll(clusterSources)) {
        result.complete(greatest);
      }
    }

    HybridTimestamp finish() {
      if (result.isDone()) {
        return result.join();
      }
      answers.forEach(
          (session, answer) -> {
            if (overdueSessions.add(session)) {
              CompletableFuture<?> unused = answer.thenRun(() -> overdueSessions.remove(session));
            }
          });
      throw new UnverifiedImportException(describeFailure());
    }

    private synchronized String describeFailure() {
      List<String> missingSources = new ArrayList<>(clusterSources);
      missingSources.removeAll(answeredSources);
      return "the causal token was not imported, because "
          + (maxOmittedEpoch > 0
              ? "its exporter had more unverified imports than a token can carry"
              : "this process has too many unverified imports")
          + ", and their verification needs an answer from "
          + (clusterSources.isEmpty() ? "any stand-in" : "the sources " + missingSources)
          + failureMessage.map(message -> " (" + message + ")").orElse("")
          + "; repeat the import when those servers are reachable and in the ServiceDirectory";
    }
  }
}
