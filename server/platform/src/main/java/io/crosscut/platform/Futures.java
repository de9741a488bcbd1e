package io.crosscut.platform;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Turns the results of asynchronous I/O into blocking calls. */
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
