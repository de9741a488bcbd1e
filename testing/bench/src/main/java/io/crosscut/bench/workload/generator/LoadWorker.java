package io.crosscut.bench.workload.generator;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.generator.ClientProcess.Direction;
import io.crosscut.bench.workload.generator.ClientProcess.Incarnation;
import io.crosscut.standinclient.StandinException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs chain instances, with a limit on the memory of its unanswered requests. The
 * limit on instances bounds its task queue. Its monitor guards its statistics and every change to
 * the history that another thread makes for it, so that both are final after {@link #stop}.
 */
final class LoadWorker {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MEMORY_POLL_NANOS = MILLISECONDS.toNanos(1);

  /**
   * The memory of an unanswered request besides its payload: frame header, futures and map entry.
   */
  private static final long REQUEST_OVERHEAD_BYTES = 1000;

  /** The path of a request. {@code onKilled} replaces the reply if {@code client} is killed. */
  record Channel(Incarnation client, String stream, Runnable onKilled) {
    void runWhenUnblocked(Direction direction, Runnable task) {
      client.runWhenUnblocked(direction, stream, task);
    }
  }

  final LoadContext context;
  private final LoadStatistics statistics;
  private final ScheduledThreadPoolExecutor executor;
  private final long maxRequestBytes;
  private final LongAdder requestBytes = new LongAdder();
  private final Deque<Runnable> waitingSteps = new ArrayDeque<>();
  private boolean isStopped;

  LoadWorker(LoadContext context, int index, long maxRequestBytes) {
    this.context = context;
    this.maxRequestBytes = maxRequestBytes;
    statistics = new LoadStatistics(context);
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name("load-worker-" + index).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  void executeTask(Runnable task) {
    scheduleTask(task, 0);
  }

  void scheduleTask(Runnable task, long delayNanos) {
    Future<?> _ = executor.schedule(() -> runOrFail(task), delayNanos, NANOSECONDS);
  }

  /** Runs {@code step} on this thread once the unanswered requests are below their limit. */
  void runWhenMemoryIsFree(Runnable step) {
    waitingSteps.add(step);
    if (waitingSteps.size() == 1) {
      runWaitingSteps();
    }
  }

  /**
   * Sends a request that contains {@code payloadBytes}, again after each refusal, and passes the
   * reply to {@code onReply} on a connection's thread. A refused request has changed nothing.
   */
  <T> void sendWithRetries(
      Channel channel,
      long payloadBytes,
      Supplier<CompletableFuture<T>> request,
      Consumer<T> onReply) {
    // The caller keeps the payload for a retry, and the client keeps its frame.
    Call<T> call = new Call<>(channel, REQUEST_OVERHEAD_BYTES + 2 * payloadBytes, request, onReply);
    // A request that a fault blocks in its client must not use up the limit of the other clients.
    if (channel.client().hasFault()) {
      channel.runWhenUnblocked(Direction.REQUESTS, call::start);
    } else {
      call.start();
    }
  }

  /** Applies {@code update} under the monitor, unless the worker has stopped. */
  synchronized void updateRecords(Consumer<LoadStatistics> update) {
    if (!isStopped) {
      update.accept(statistics);
    }
  }

  synchronized void readStatistics(Consumer<LoadStatistics> reader) {
    reader.accept(statistics);
  }

  void stop() {
    synchronized (this) {
      isStopped = true;
    }
    executor.shutdownNow();
    executor.close();
  }

  /** Leaves out the refusals that the workload itself causes. */
  private void recordFailure(Throwable failure, String stream, long sentNanos) {
    boolean isExpected =
        failure instanceof StandinException refusal
            && switch (refusal.getCode()) {
              case OVERLOADED, DOWNLOAD_LOST -> true;
              case STORAGE_FAILURE ->
                  hasFault(Set.of(Schedule.Action.FILL_DISK), stream, sentNanos);
              // A server without its disk cannot tell whether a write in flight was applied.
              case UNAVAILABLE ->
                  hasFault(
                      Set.of(Schedule.Action.WIPE, Schedule.Action.ROLLBACK), stream, sentNanos);
              default -> false;
            };
    if (!isExpected) {
      updateRecords(counters -> counters.addFailure(failure));
    }
  }

  private boolean hasFault(Set<Schedule.Action> actions, String stream, long sentNanos) {
    return context
        .workload
        .getSchedule()
        .mayAffectRequest(
            actions,
            stream,
            context.convertToLoadTimeS(sentNanos),
            context.convertToLoadTimeS(System.nanoTime()));
  }

  private void runWaitingSteps() {
    while (!waitingSteps.isEmpty()
        && requestBytes.sum() < maxRequestBytes
        && !context.termination.isDone()) {
      // The step stays queued while it runs, so that a step that it starts only joins the queue.
      waitingSteps.getFirst().run();
      waitingSteps.removeFirst();
    }
    if (!waitingSteps.isEmpty()) {
      scheduleTask(this::runWaitingSteps, MEMORY_POLL_NANOS);
    }
  }

  private void runOrFail(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      context.termination.completeExceptionally(e);
    }
  }

  /** One request and its retries. Without a fault, it allocates no task. */
  private final class Call<T> implements BiConsumer<T, @Nullable Throwable> {
    private final Channel channel;
    private final long retainedBytes;
    private final Supplier<CompletableFuture<T>> request;
    private final Consumer<T> onReply;
    private long sentNanos;

    Call(
        Channel channel,
        long retainedBytes,
        Supplier<CompletableFuture<T>> request,
        Consumer<T> onReply) {
      this.channel = channel;
      this.retainedBytes = retainedBytes;
      this.request = request;
      this.onReply = onReply;
    }

    void start() {
      requestBytes.add(retainedBytes);
      sendAttempt();
    }

    @Override
    public void accept(T reply, @Nullable Throwable failure) {
      if (channel.client().hasFault()) {
        channel.runWhenUnblocked(Direction.REPLIES, () -> handleReply(reply, failure));
      } else {
        handleReply(reply, failure);
      }
    }

    private void sendAttempt() {
      sentNanos = System.nanoTime();
      Future<?> _ = request.get().whenComplete(this);
    }

    private void handleReply(T reply, @Nullable Throwable failure) {
      try {
        if (channel.client().isKilled()) {
          requestBytes.add(-retainedBytes);
          channel.onKilled().run();
        } else if (failure == null) {
          requestBytes.add(-retainedBytes);
          onReply.accept(reply);
        } else {
          recordFailure(
              failure instanceof CompletionException
                  ? requireNonNullElse(failure.getCause(), failure)
                  : failure,
              channel.stream(),
              sentNanos);
          scheduleTask(this::sendAttempt, RETRY_DELAY_NANOS);
        }
      } catch (RuntimeException | Error e) {
        context.termination.completeExceptionally(e);
      }
    }
  }
}
