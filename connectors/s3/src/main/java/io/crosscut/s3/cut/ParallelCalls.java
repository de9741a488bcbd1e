package io.crosscut.s3.cut;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Runs remote calls concurrently. */
final class ParallelCalls {
  private static final int MAX_CONCURRENCY = 32;

  interface Call<T, R> {
    R callServer(T argument) throws IOException;
  }

  private ParallelCalls() {}

  /** Returns the results in the order of {@code arguments}. The first failure cancels the rest. */
  static <T, R> List<R> mapInParallel(List<T> arguments, Call<T, R> call) throws IOException {
    try {
      return arguments.stream()
          .gather(
              Gatherers.mapConcurrent(
                  MAX_CONCURRENCY,
                  argument -> {
                    try {
                      return call.callServer(argument);
                    } catch (IOException e) {
                      throw new UncheckedIOException(e);
                    }
                  }))
          .toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }
}
