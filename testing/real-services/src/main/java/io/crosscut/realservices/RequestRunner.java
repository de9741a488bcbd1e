package io.crosscut.realservices;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.externalclient.DependencyContext;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Predicate;

/** Runs the blocking calls of a driver on threads, and repeats each until it succeeds. */
final class RequestRunner implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration FAILOVER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration SINGLE_SERVER_TIMEOUT = Duration.ofSeconds(30);

  /** One call of a driver. */
  @FunctionalInterface
  interface Attempt<T> {
    T runAttempt(boolean isRetry) throws IOException, SQLException;
  }

  private final ExecutorService threads;
  private final Predicate<Exception> isTransient;

  /** A failure that is not {@code isTransient} fails its request. */
  RequestRunner(String threadName, int threadCount, Predicate<Exception> isTransient) {
    this.isTransient = isTransient;
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            MILLISECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(threadName + "-", 0).factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** A paused server never answers, so an attempt is short if another server can take over. */
  static Duration selectTimeout(int serverCount) {
    return serverCount > 1 ? FAILOVER_TIMEOUT : SINGLE_SERVER_TIMEOUT;
  }

  /** Makes no further attempt once the caller has completed the result. */
  <T> CompletableFuture<T> submitRequest(DependencyContext context, Attempt<T> attempt) {
    CompletableFuture<T> result = new CompletableFuture<>();
    threads.execute(
        () -> {
          try (DependencyContext.Scope _ = context.makeCurrent()) {
            for (boolean isRetry = false; !result.isDone(); isRetry = true) {
              try {
                result.complete(attempt.runAttempt(isRetry));
              } catch (IOException | SQLException | RuntimeException e) {
                if (!isTransient.test(e) || threads.isShutdown()) {
                  result.completeExceptionally(e);
                } else {
                  Thread.sleep(RETRY_DELAY);
                }
              }
            }
          } catch (InterruptedException | Error e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Also runs {@code cleanup}, in the background, once no attempt is running. */
  void close(Runnable cleanup) {
    close();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              threads.close();
              cleanup.run();
            });
  }
}
