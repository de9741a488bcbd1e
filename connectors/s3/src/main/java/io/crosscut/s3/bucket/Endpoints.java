package io.crosscut.s3.bucket;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.S3Config;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import io.crosscut.s3.bucket.Bucket.Request;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Sends each request to an endpoint that answers. Thread-safe. */
final class Endpoints {
  /**
   * An endpoint that answers no request for this long is silent. One that is only overloaded still
   * answers some, so hedging does not add to its load.
   */
  private static final long SILENCE_NANOS = MILLISECONDS.toNanos(100);

  private final S3Config config;
  private final List<S3Client> clients;
  private final Duration timeout;
  private final List<RequestLimiter> limiters;
  private final AtomicInteger currentIndex = new AtomicInteger();
  private final AtomicLongArray repliedAtNanos;

  Endpoints(S3Config config, List<S3Client> clients, Duration timeout) {
    this.timeout = timeout;
    limiters = clients.stream().map(_ -> new RequestLimiter()).toList();
    this.config = config;
    this.clients = clients;
    repliedAtNanos =
        new AtomicLongArray(clients.stream().mapToLong(_ -> System.nanoTime()).toArray());
  }

  /**
   * Sends {@code request} to the endpoint that answered last, and after a failure to each next one.
   * The first is tried twice, because a pooled connection may be from before a restart.
   */
  <T> T sendRequest(String action, Request<T> request) throws IOException {
    return tryEndpoints(action, request, currentIndex.get(), 0);
  }

  /**
   * Acts like {@link #sendRequest}, but also asks the next endpoint while one is silent, and
   * returns the first reply. {@code request} must be a short read that can run on several threads
   * at once.
   */
  <T> T sendHedgedRequest(String action, Request<T> request) throws IOException {
    if (clients.size() == 1) {
      return sendRequest(action, request);
    }
    int firstIndex = currentIndex.get();
    CompletionService<T> replies = new ExecutorCompletionService<>(Thread::startVirtualThread);
    List<Future<T>> attempts = new ArrayList<>();
    try {
      Future<T> reply = null;
      while (reply == null && attempts.size() < clients.size()) {
        int skippedCount = attempts.size();
        attempts.add(replies.submit(() -> tryEndpoints(action, request, firstIndex, skippedCount)));
        int index = (firstIndex + skippedCount) % clients.size();
        for (long waitNanos = SILENCE_NANOS;
            reply == null && waitNanos > 0;
            waitNanos = repliedAtNanos.get(index) + SILENCE_NANOS - System.nanoTime()) {
          reply = replies.poll(waitNanos, NANOSECONDS);
        }
      }
      return Futures.awaitResult(reply == null ? replies.take() : reply);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while trying to " + action);
    } finally {
      // The interruption of a virtual thread closes its socket.
      attempts.forEach(attempt -> attempt.cancel(true));
    }
  }

  void close() {
    clients.forEach(S3Client::close);
  }

  private <T> T tryEndpoints(String action, Request<T> request, int firstIndex, int skippedCount)
      throws IOException {
    for (int attempt = 0; ; attempt++) {
      int index = (firstIndex + skippedCount + attempt) % clients.size();
      try {
        T result = sendWithinLimit(request, index);
        recordReply(firstIndex, index);
        return result;
      } catch (SourceTrimmedException e) {
        throw e;
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while trying to " + action);
      } catch (IOException | SdkException | UncheckedIOException e) {
        String message =
            "cannot %s in bucket '%s' at %s: %s"
                .formatted(action, config.bucket(), config.endpoints().get(index), e.getMessage());
        if (e instanceof S3Exception refusal && isRefusal(refusal)) {
          recordReply(firstIndex, index);
          throw new RefusedException(message, refusal);
        }
        if (attempt == clients.size() || Thread.currentThread().isInterrupted()) {
          throw new IOException(message, e);
        }
      }
    }
  }

  /** Repeats a throttled request, until the endpoint has served no request for the timeout. */
  private <T> T sendWithinLimit(Request<T> request, int index)
      throws IOException, InterruptedException {
    RequestLimiter limiter = limiters.get(index);
    long startNanos = System.nanoTime();
    for (int throttledCount = 1; ; throttledCount++) {
      limiter.acquirePermit();
      boolean isThrottled = false;
      try {
        return request.sendRequest(clients.get(index));
      } catch (S3Exception e) {
        isThrottled = isThrottling(e);
        if (!isThrottled || limiter.measureStallNanos(startNanos) >= timeout.toNanos()) {
          throw e;
        }
      } finally {
        limiter.releasePermit(isThrottled);
      }
      RequestLimiter.waitForBackoff(throttledCount);
    }
  }

  /**
   * AWS throttles with 503 SlowDown, whose code the reply to a HEAD lacks. A MinIO node without a
   * quorum also answers 503, and another endpoint is then the faster remedy.
   */
  private boolean isThrottling(S3Exception failure) {
    return failure.isThrottlingException() || (failure.statusCode() == 503 && clients.size() == 1);
  }

  /** Returns whether a repetition of the request would get the same reply. */
  private boolean isRefusal(S3Exception failure) {
    boolean isTimeout =
        failure.statusCode() == 408
            || (failure.awsErrorDetails() != null
                && "RequestTimeout".equals(failure.awsErrorDetails().errorCode()));
    return failure.statusCode() < 500 && !isThrottling(failure) && !isTimeout;
  }

  private void recordReply(int firstIndex, int index) {
    repliedAtNanos.set(index, System.nanoTime());
    currentIndex.compareAndSet(firstIndex, index);
  }
}
