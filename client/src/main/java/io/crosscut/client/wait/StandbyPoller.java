package io.crosscut.client.wait;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.client.CausalToken;
import io.crosscut.client.net.ClientThreads;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Asks one standby about the tokens of concurrent waits, in batches. An answer comes when any token
 * of a batch has a verdict, so a batch has tokens of one epoch. Thread-safe.
 */
final class StandbyPoller {
  private record BatchKey(int timeline, long epoch) {}

  /** One token in a batch, and the waits that name it. */
  private record Poll(CompletableFuture<WaitResult> answer, List<Future<?>> waits) {}

  /** A request reaches the standby no later than the cut that it waits for, despite this delay. */
  private static final long SEND_INTERVAL_NANOS = 5_000_000;

  /** Each open request needs a connection. */
  private static final int MAX_OPEN_REQUEST_COUNT = 64;

  private static final Duration REQUEST_TIMEOUT = WaitResult.POLL_DURATION.plusSeconds(8);

  private final URI uri;
  private final StandbyHttpClient http;

  // Guarded by this. A token is queued once, however many waits and attempts name it.
  private final NavigableMap<BatchKey, Map<String, Poll>> queuedBatches =
      new TreeMap<>(Comparator.comparingInt(BatchKey::timeline).thenComparingLong(BatchKey::epoch));
  private long nextSendNanos = System.nanoTime();
  private int openRequestCount;
  private boolean isSendScheduled;

  StandbyPoller(URI standby, StandbyHttpClient http) {
    uri = standby.resolve(WaitResult.PATH);
    this.http = http;
  }

  String getAddress() {
    return uri.getAuthority();
  }

  /**
   * Returns the standby's next answer about {@code token}, whose encoding is {@code text}. There
   * may be none once {@code wait} is done.
   */
  synchronized CompletableFuture<WaitResult> pollToken(
      CausalToken token, String text, Future<?> wait) {
    Poll poll =
        queuedBatches
            .computeIfAbsent(
                new BatchKey(token.timeline(), token.timestamp().epoch()),
                key -> new LinkedHashMap<>())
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
          () -> takeBatches().forEach(this::sendBatch));
    }
  }

  private synchronized List<Map<String, Poll>> takeBatches() {
    isSendScheduled = false;
    nextSendNanos = System.nanoTime() + SEND_INTERVAL_NANOS;
    // This bounds the queue of a standby that does not answer.
    for (Map<String, Poll> queued : queuedBatches.values()) {
      queued.values().removeIf(poll -> poll.waits().stream().allMatch(Future::isDone));
    }
    queuedBatches.values().removeIf(Map::isEmpty);
    List<Map<String, Poll>> batches = new ArrayList<>();
    while (!queuedBatches.isEmpty() && openRequestCount < MAX_OPEN_REQUEST_COUNT) {
      Map<String, Poll> queued = queuedBatches.firstEntry().getValue();
      Map<String, Poll> batch = new LinkedHashMap<>();
      int byteCount = 0;
      for (Iterator<Map.Entry<String, Poll>> entries = queued.entrySet().iterator();
          entries.hasNext()
              && byteCount + CausalToken.MAX_ENCODED_LENGTH < WaitResult.MAX_BATCH_BYTES; ) {
        Map.Entry<String, Poll> entry = entries.next();
        batch.put(entry.getKey(), entry.getValue());
        byteCount += entry.getKey().length() + 1;
        entries.remove();
      }
      if (queued.isEmpty()) {
        queuedBatches.pollFirstEntry();
      }
      batches.add(batch);
      openRequestCount++;
    }
    return batches;
  }

  private void sendBatch(Map<String, Poll> batch) {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(REQUEST_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(String.join("\n", batch.keySet())))
            .build();
    CompletableFuture<?> unused =
        http.sendRequest(request)
            .thenApply(response -> decodeResponse(response, batch.size()))
            .whenComplete(
                (results, failure) -> {
                  finishRequest();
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

  private synchronized void finishRequest() {
    openRequestCount--;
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
