package io.crosscut.client.wait;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.client.CausalToken;
import io.crosscut.client.net.ClientThreads;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;

/**
 * Asks one standby about the tokens of concurrent waits, in batches. An answer comes when any token
 * of a batch has a verdict, so a batch has tokens of one epoch. Thread-safe.
 */
final class StandbyPoller {
  record BatchKey(int timeline, long epoch) {
    /** These have no epoch. The first cut that follows their request decides all of them. */
    static final BatchKey DEPENDENCY_TOKENS = new BatchKey(0, -1);

    BatchKey(CausalToken token) {
      this(token.timeline(), token.findGreatestEpoch());
    }
  }

  /** One token in a batch, and the waits that name it. */
  private record Poll(CompletableFuture<WaitResult> answer, List<Future<?>> waits) {}

  /** A request reaches the standby no later than the cut that it waits for, despite this delay. */
  private static final long SEND_INTERVAL_NANOS = 5_000_000;

  /** Each open request needs a connection. */
  private static final int MAX_OPEN_REQUEST_COUNT = 64;

  /**
   * Pending tokens can keep all those requests open, while a queued token is saved. Further
   * requests then take the tokens of all epochs, at an interval at which one is always available.
   */
  private static final int MAX_OVERFLOW_REQUEST_COUNT = 24;

  private static final long OVERFLOW_INTERVAL_NANOS = WaitResult.POLL_DURATION.toNanos() / 20;

  private static final Duration REQUEST_TIMEOUT = WaitResult.POLL_DURATION.plusSeconds(8);

  private final URI uri;
  private final Function<HttpRequest, CompletableFuture<HttpResponse<String>>> requestSender;

  // Guarded by this. A token is queued once, however many waits and attempts name it.
  // Batches leave in order of arrival, because tokens of low epochs can stay pending for ever.
  private final Map<BatchKey, Map<String, Poll>> queuedBatches = new LinkedHashMap<>();
  private long nextSendNanos = System.nanoTime();
  private int openRequestCount;
  private int overflowRequestCount;
  private boolean isSendScheduled;
  private boolean isOverflowScheduled;

  StandbyPoller(
      URI standby, Function<HttpRequest, CompletableFuture<HttpResponse<String>>> requestSender) {
    uri = standby.resolve(WaitResult.PATH);
    this.requestSender = requestSender;
  }

  String getAddress() {
    return uri.getAuthority();
  }

  /**
   * Returns the standby's next answer about the token {@code text}. There may be none once {@code
   * wait} is done.
   */
  synchronized CompletableFuture<WaitResult> pollToken(
      BatchKey batchKey, String text, Future<?> wait) {
    Poll poll =
        queuedBatches
            .computeIfAbsent(batchKey, key -> new LinkedHashMap<>())
            .computeIfAbsent(text, key -> new Poll(new CompletableFuture<>(), new ArrayList<>()));
    poll.waits().add(wait);
    scheduleSend();
    return poll.answer();
  }

  private synchronized void scheduleSend() {
    if (!isSendScheduled && !queuedBatches.isEmpty() && openRequestCount < MAX_OPEN_REQUEST_COUNT) {
      isSendScheduled = true;
      ClientThreads.scheduleTask(
          nextSendNanos - System.nanoTime(),
          NANOSECONDS,
          () -> takeBatches().forEach(batch -> sendBatch(batch, /* isOverflow= */ false)));
    }
    if (!isOverflowScheduled && needsOverflowRequest()) {
      isOverflowScheduled = true;
      ClientThreads.scheduleTask(
          OVERFLOW_INTERVAL_NANOS,
          NANOSECONDS,
          () -> takeOverflowBatch().ifPresent(batch -> sendBatch(batch, /* isOverflow= */ true)));
    }
  }

  private boolean needsOverflowRequest() {
    return !queuedBatches.isEmpty()
        && openRequestCount == MAX_OPEN_REQUEST_COUNT
        && overflowRequestCount < MAX_OVERFLOW_REQUEST_COUNT;
  }

  private synchronized List<Map<String, Poll>> takeBatches() {
    isSendScheduled = false;
    nextSendNanos = System.nanoTime() + SEND_INTERVAL_NANOS;
    removeFinishedWaits();
    List<Map<String, Poll>> batches = new ArrayList<>();
    while (!queuedBatches.isEmpty() && openRequestCount < MAX_OPEN_REQUEST_COUNT) {
      batches.add(takeTokens(1));
      openRequestCount++;
    }
    scheduleSend();
    return batches;
  }

  private synchronized Optional<Map<String, Poll>> takeOverflowBatch() {
    isOverflowScheduled = false;
    removeFinishedWaits();
    if (!needsOverflowRequest()) {
      return Optional.empty();
    }
    Map<String, Poll> batch = takeTokens(queuedBatches.size());
    overflowRequestCount++;
    scheduleSend();
    return Optional.of(batch);
  }

  /** Bounds the queue of a standby that does not answer. */
  private void removeFinishedWaits() {
    for (Map<String, Poll> queued : queuedBatches.values()) {
      queued.values().removeIf(poll -> poll.waits().stream().allMatch(Future::isDone));
    }
    queuedBatches.values().removeIf(Map::isEmpty);
  }

  /** Removes the tokens of the first {@code batchCount} batches that fit into one request. */
  private Map<String, Poll> takeTokens(int batchCount) {
    Map<String, Poll> batch = new LinkedHashMap<>();
    int byteCount = 0;
    for (BatchKey key : queuedBatches.keySet().stream().limit(batchCount).toList()) {
      Map<String, Poll> queued = requireNonNull(queuedBatches.remove(key));
      for (Iterator<Map.Entry<String, Poll>> entries = queued.entrySet().iterator();
          entries.hasNext()
              && byteCount + CausalToken.MAX_ENCODED_LENGTH < WaitResult.MAX_BATCH_BYTES; ) {
        Map.Entry<String, Poll> entry = entries.next();
        batch.put(entry.getKey(), entry.getValue());
        byteCount += Math.max(entry.getKey().length() + 1, WaitResult.MIN_LINE_BYTES);
        entries.remove();
      }
      if (!queued.isEmpty()) {
        queuedBatches.put(key, queued);
        break;
      }
    }
    return batch;
  }

  private void sendBatch(Map<String, Poll> batch, boolean isOverflow) {
    // Each step is a stage, so that a failure of any, even for lack of heap, finishes the request.
    CompletableFuture<?> unused =
        CompletableFuture.completedFuture(batch)
            .thenApply(this::createRequest)
            .thenCompose(requestSender)
            .thenApply(response -> decodeResponse(response, batch.size()))
            .whenComplete(
                (results, failure) -> {
                  finishRequest(isOverflow);
                  int index = 0;
                  for (Poll poll : batch.values()) {
                    if (failure == null) {
                      poll.answer().complete(results.get(index++));
                    } else {
                      poll.answer().completeExceptionally(failure);
                    }
                  }
                });
  }

  private HttpRequest createRequest(Map<String, Poll> batch) {
    return HttpRequest.newBuilder(uri)
        .timeout(REQUEST_TIMEOUT)
        .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", batch.keySet())))
        .build();
  }

  private synchronized void finishRequest(boolean isOverflow) {
    if (isOverflow) {
      overflowRequestCount--;
    } else {
      openRequestCount--;
    }
    scheduleSend();
  }

  private static List<WaitResult> decodeResponse(HttpResponse<String> response, int tokenCount) {
    if (response.statusCode() != HttpURLConnection.HTTP_OK
        || response.body().lines().count() != tokenCount) {
      throw new IllegalStateException(
          "unexpected HTTP status "
              + response.statusCode()
              + " or line count; the standby needs a release after 1.0.0");
    }
    return response.body().lines().map(WaitResult::parseLine).toList();
  }
}
