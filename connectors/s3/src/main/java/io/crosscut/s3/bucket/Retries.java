package io.crosscut.s3.bucket;

import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.s3.bucket.Bucket.RefusedException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Lets a long job, which a failure would start again, outlast a restart of the server. */
public final class Retries {
  public static final Duration RESTART_DURATION = Duration.ofMinutes(1);

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  public interface Attempt<T> {
    T runAttempt() throws IOException;
  }

  private Retries() {}

  public static <T> T retryFor(Duration duration, Attempt<T> attempt) throws IOException {
    long firstFailureNanos = 0;
    for (int failureCount = 0; ; failureCount++) {
      try {
        return attempt.runAttempt();
      } catch (SourceTrimmedException | SourceDivergedException | RefusedException e) {
        throw e;
      } catch (IOException e) {
        if (failureCount == 0) {
          firstFailureNanos = System.nanoTime();
        }
        if (System.nanoTime() - firstFailureNanos >= duration.toNanos()) {
          throw e;
        }
      }
      try {
        Thread.sleep(RETRY_INTERVAL);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted before a retry");
      }
    }
  }
}
