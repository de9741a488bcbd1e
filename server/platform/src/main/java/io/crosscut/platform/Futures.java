package io.crosscut.platform;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Combines and awaits the results of asynchronous I/O. */
public final class Futures {
  private Futures() {}

  /** Waits for {@code future}, and rethrows the exception that it failed with. */
  public static <T> T awaitResult(Future<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      throw convertInterruption();
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IOException(e.getCause());
      }
    }
  }

  /** Completes when all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the message of the cause that {@code failure} wraps, or else its own. */
  public static String describeFailure(Throwable failure) {
    return String.valueOf(requireNonNullElse(failure.getCause(), failure).getMessage());
  }

  /** Restores the thread's interrupt status, and returns the exception to throw for it. */
  public static InterruptedIOException convertInterruption() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted");
  }

  /** Acts like {@link Thread#sleep(Duration)} in a method that throws only I/O exceptions. */
  public static void sleepFor(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      throw convertInterruption();
    }
  }
}
