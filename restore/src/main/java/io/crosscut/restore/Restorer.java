package io.crosscut.restore;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.catalog.Futures;
import io.crosscut.catalog.RestorePlan;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.restore.RestoreTarget;
import io.crosscut.core.restore.SourceWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Writes a saved cut to a target, all sources in parallel, and verifies it. */
public final class Restorer {
  /**
   * A finished restore.
   *
   * @param digest identifies the cut's logical state, before in-doubt transactions are resolved
   * @param bytes the uncompressed size of the records and blobs that were applied
   */
  public record Result(long epoch, String digest, long bytes, double durationS) {}

  private Restorer() {}

  /** Restores cut {@code epoch} into {@code target} and completes the target. */
  public static Result restoreCut(CatalogClient catalog, long epoch, RestoreTarget target)
      throws IOException {
    long startNanos = System.nanoTime();
    CatalogClient.requireSaved(epoch, catalog.readWatermark());
    List<SourceTopology> sources =
        catalog.planRestore(epoch).sources().stream().map(RestorePlan.SourcePlan::source).toList();
    Map<String, byte[]> streamDigests = new ConcurrentHashMap<>();
    long byteCount = 0;
    try (ExecutorService threads = Executors.newCachedThreadPool();
        ExecutorService digestThreads =
            Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      ExecutorCompletionService<Long> restores = new ExecutorCompletionService<>(threads);
      try {
        for (SourceTopology source : sources) {
          SourceWriter writer = target.createSource(source);
          var _ =
              restores.submit(
                  () -> {
                    DeltaApplier applier = new DeltaApplier(source, writer);
                    new DeltaFetcher(
                            catalog, threads, source.name(), sources.indexOf(source), applier)
                        .applyDeltasThrough(epoch);
                    streamDigests.putAll(computeStreamDigests(source, writer, digestThreads));
                    return applier.getByteCount();
                  });
        }
        for (int index = 0; index < sources.size(); index++) {
          byteCount += Futures.awaitResult(restores.take());
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("the restore was interrupted");
      } finally {
        threads.shutdownNow();
        digestThreads.shutdownNow();
      }
    }
    target.complete();
    return new Result(
        epoch,
        StateDigest.combineStreamDigests(streamDigests),
        byteCount,
        NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 1e3);
  }

  private static Map<String, byte[]> computeStreamDigests(
      SourceTopology source, SourceWriter writer, ExecutorService threads) throws IOException {
    List<Future<byte[]>> futures =
        IntStream.range(0, source.streams().size())
            .mapToObj(index -> threads.submit(() -> StateDigest.computeStreamDigest(writer, index)))
            .toList();
    Map<String, byte[]> digests = new HashMap<>();
    for (int index = 0; index < futures.size(); index++) {
      digests.put(source.streams().get(index), Futures.awaitResult(futures.get(index)));
    }
    return digests;
  }
}
