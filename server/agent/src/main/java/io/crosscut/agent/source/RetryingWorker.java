package io.crosscut.agent.source;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tasks on the source thread in submission order, and retries with exponential backoff after a
 * {@link SourceFailedException}. No task runs before an earlier one has succeeded, because the
 * admission of streams must follow a seal (rule 16), and shipping the check of a marker (rule 12).
 */
final class RetryingWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryingWorker.class);
  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(25);
  private static final long MAX_BACKOFF_NANOS = SECONDS.toNanos(1);
  private static final int MAX_MESSAGE_LENGTH = 500;

  /** The cause can change during a failure, and some messages differ in each attempt. */
  private static final long MIN_LOG_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** A failure has ended after this time without another. Restarting a session takes less. */
  private static final long RECOVERY_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** {@code task} returns the callback to run on the event loop. */
  private record Request(
      Worker.Task<Runnable> task, @Nullable Runnable abortCallback, long submittedAtNanos) {}

  private final Clock clock;
  private final EventLoop loop;
  private final Worker thread;
  private final Worker.Task<?> reconnection;
  private final double backoffFactor;

  /** Each caller limits the number of its own pending requests. */
  private final Deque<Request> pendingRequests = new ArrayDeque<>();

  /** On the source thread: skips the tasks that were queued behind a failed one. */
  private boolean skipsTasks;

  private boolean backingOff;

  /** Since when {@link #pendingRequests} has not been empty; null while it is. */
  private @Nullable Long busySinceNanos;

  private @Nullable String failure;
  private long backoffNanos;
  private @Nullable String loggedMessage;
  private long loggedAtNanos;

  /** When a request last succeeded for the first time after a failure; null until one has. */
  private @Nullable Long recoveredAtNanos;

  /**
   * Runs {@code reconnection} on the source thread before each retry.
   *
   * @param backoffFactor multiplies the backoff after each failure
   */
  RetryingWorker(Platform platform, double backoffFactor, Worker.Task<?> reconnection) {
    clock = platform.clock();
    loop = platform.loop();
    thread = loop.createWorker("source");
    this.reconnection = reconnection;
    this.backoffFactor = backoffFactor;
  }

  /**
   * Acts like {@link Worker#submit}.
   *
   * @param abortCallback if not null, is called after the backoff instead of repeating {@code task}
   */
  <T> void submit(Worker.Task<T> task, Consumer<T> callback, @Nullable Runnable abortCallback) {
    Request request =
        new Request(
            () -> {
              T result = task.run();
              return () -> callback.accept(result);
            },
            abortCallback,
            clock.getMonotonicNanos());
    pendingRequests.addLast(request);
    if (busySinceNanos == null) {
      busySinceNanos = request.submittedAtNanos;
    }
    if (!backingOff) {
      dispatchRequest(request);
    }
  }

  /** Returns the last error, until the source has recovered. */
  Optional<String> findFailure() {
    if (failure != null
        && recoveredAtNanos != null
        && clock.getMonotonicNanos() - recoveredAtNanos > RECOVERY_INTERVAL_NANOS) {
      LOGGER.info("the source has recovered");
      failure = null;
    }
    return Optional.ofNullable(failure);
  }

  /** Returns whether no request has succeeded since the last error. */
  boolean isFailing() {
    return failure != null && recoveredAtNanos == null;
  }

  /** Returns the age of the oldest pending request, or 0. */
  long getQueueingNanos() {
    return pendingRequests.isEmpty()
        ? 0
        : clock.getMonotonicNanos() - pendingRequests.getFirst().submittedAtNanos;
  }

  /** Returns for how long the thread has had requests without a pause. */
  long getBusyNanos() {
    return busySinceNanos == null || pendingRequests.isEmpty()
        ? 0
        : clock.getMonotonicNanos() - busySinceNanos;
  }

  private void dispatchRequest(Request request) {
    thread.<Runnable>submit(
        () ->
            skipsTasks
                ? () -> {}
                : runTask(
                    () -> {
                      Runnable callback = request.task.run();
                      return () -> completeRequest(callback);
                    }),
        Runnable::run);
  }

  /** Runs on the source thread. */
  private Runnable runTask(Worker.Task<Runnable> task) throws IOException {
    try {
      Runnable callback = task.run();
      skipsTasks = false;
      return callback;
    } catch (SourceFailedException e) {
      skipsTasks = true;
      return () -> scheduleRetry(e);
    }
  }

  private void completeRequest(Runnable callback) {
    pendingRequests.removeFirst();
    if (isFailing()) {
      recoveredAtNanos = clock.getMonotonicNanos();
    }
    callback.run();
    // The callback can submit the next read.
    if (pendingRequests.isEmpty()) {
      busySinceNanos = null;
    }
  }

  private void scheduleRetry(SourceFailedException cause) {
    if (findFailure().isEmpty()) {
      LOGGER.error(
          "the source has failed, so no cut is saved until a retry succeeds: {}",
          cause.getMessage(),
          cause.getCause());
      recordLoggedFailure(cause);
      backoffNanos = MIN_BACKOFF_NANOS;
    } else {
      if (!Objects.equals(cause.getMessage(), loggedMessage)
          && clock.getMonotonicNanos() - loggedAtNanos >= MIN_LOG_INTERVAL_NANOS) {
        LOGGER.error("the source still fails: {}", cause.getMessage());
        recordLoggedFailure(cause);
      }
      backoffNanos = Math.min((long) (backoffFactor * backoffNanos), MAX_BACKOFF_NANOS);
    }
    String message = String.valueOf(cause.getMessage());
    failure = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
    recoveredAtNanos = null;
    backingOff = true;
    loop.schedule(
        backoffNanos, () -> thread.submit(() -> runTask(this::reconnectSource), Runnable::run));
  }

  private void recordLoggedFailure(SourceFailedException cause) {
    loggedMessage = cause.getMessage();
    loggedAtNanos = clock.getMonotonicNanos();
  }

  private Runnable reconnectSource() throws IOException {
    var _ = reconnection.run();
    return this::resumeRequests;
  }

  /** The first pending request is the one that failed. */
  private void resumeRequests() {
    backingOff = false;
    Runnable abortCallback = pendingRequests.getFirst().abortCallback;
    if (abortCallback != null) {
      pendingRequests.removeFirst();
    }
    pendingRequests.forEach(this::dispatchRequest);
    if (abortCallback != null) {
      abortCallback.run();
    }
  }
}
