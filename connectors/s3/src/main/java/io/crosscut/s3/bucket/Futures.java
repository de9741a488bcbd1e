package io.crosscut.s3.bucket;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Waits for requests that run on other threads. */
public final class Futures {
  private Futures() {}

  /** Returns the result of {@code request}, or throws its own {@link IOException}. */
  public static <T> T awaitResult(Future<T> request) throws IOException {
    try {
      return request.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the S3 server");
    }
  }
}
