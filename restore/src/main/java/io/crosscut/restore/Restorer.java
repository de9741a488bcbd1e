package io.crosscut.restore;

import io.crosscut.catalog.DataUnavailableException;
import io.crosscut.catalog.DeltaReader;
import io.crosscut.catalog.Futures;
import io.crosscut.catalog.RestorePlan;
import io.crosscut.catalog.RestorePlan.SourcePlan;
import io.crosscut.core.UsageException;
import io.crosscut.core.config.SourceTopology;
import io.crosscut.core.restore.RestoreTarget;
import io.crosscut.core.restore.SourceWriter;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Brings a target to a saved cut, all sources in parallel, and verifies what it writes. */
public final class Restorer {
  /** Plans a cut, as {@link io.crosscut.catalog.CatalogClient#planRestore} does. */
  @FunctionalInterface
  public interface Planner {
    RestorePlan planRestore(long epoch) throws IOException;
  }

  /** Bounds the memory of a restore with many sources. */
  private static final int MAX_CONCURRENT_SOURCES = 8;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Planner planner;
  private final RestoreTarget target;
  private final Duration retryTimeout;
  private final ProgressCounters counters = new ProgressCounters();
  private final SourceRestorer sourceRestorer;

  /** A source fails when its next data has been unavailable for {@code retryTimeout}. */
  public Restorer(
      Planner planner, DeltaReader reader, RestoreTarget target, Duration retryTimeout) {
    this.planner = planner;
    this.target = target;
    this.retryTimeout = retryTimeout;
    sourceRestorer = new SourceRestorer(reader, target, counters);
  }

  public ProgressCounters.Counts getProgress() {
    return counters.sumCounts();
  }

  /** Applies what the target lacks of a cut, without making it durable. */
  public void applyCut(RestorePlan plan) throws IOException {
    var _ = processSources(plan, source -> applyWithRetries(plan.epoch(), source));
  }

  /** Makes everything that was applied durable. */
  public void syncSources() throws IOException {
    var _ =
        TaskScope.mapInParallel(
            target.listOpenWriters(),
            MAX_CONCURRENT_SOURCES,
            writer -> {
              writer.syncRecords();
              return writer;
            });
  }

  /**
   * Applies what the target lacks of a cut, makes it durable, and returns the digest of the logical
   * state that it then reads from the target.
   */
  public String restoreCut(RestorePlan plan) throws IOException {
    Map<String, byte[]> streamDigests = new HashMap<>();
    processSources(
            plan,
            source -> {
              SourceWriter writer = applyWithRetries(plan.epoch(), source);
              writer.syncRecords();
              return computeStreamDigests(source.source(), writer);
            })
        .forEach(streamDigests::putAll);
    return StateDigest.combineStreamDigests(streamDigests);
  }

  private <T> List<T> processSources(RestorePlan plan, TaskScope.IoFunction<SourcePlan, T> function)
      throws IOException {
    // A later timeline can have other sources.
    for (String name : target.listSourceNames()) {
      if (findSource(plan, name).isEmpty()) {
        target.deleteSource(name);
      }
    }
    counters.resetCounts(plan);
    return TaskScope.mapInParallel(plan.sources(), MAX_CONCURRENT_SOURCES, function);
  }

  /** Each retry has a new plan, because a compaction may have replaced the data of the old one. */
  private SourceWriter applyWithRetries(long epoch, SourcePlan initialPlan) throws IOException {
    SourcePlan plan = initialPlan;
    byte[] failedProgress = null;
    long deadlineNanos = 0;
    while (true) {
      try {
        return sourceRestorer.applyPlan(plan);
      } catch (DataUnavailableException failure) {
        byte[] progress = target.openSource(plan.source()).readProgress();
        if (!Arrays.equals(progress, failedProgress)) {
          failedProgress = progress;
          deadlineNanos = System.nanoTime() + retryTimeout.toNanos();
        } else if (System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        } else {
          sleepBeforeRetry();
        }
        plan = renewPlan(epoch, plan);
      }
    }
  }

  private SourcePlan renewPlan(long epoch, SourcePlan oldPlan) throws IOException {
    try {
      return findSource(planner.planRestore(epoch), oldPlan.source().name()).orElseThrow();
    } catch (UsageException expired) {
      throw new DataUnavailableException(expired.getMessage(), expired);
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException _) {
      // The next read reports which standbys do not answer.
      return oldPlan;
    }
  }

  static void sleepBeforeRetry() throws InterruptedIOException {
    try {
      Thread.sleep(RETRY_INTERVAL);
    } catch (InterruptedException _) {
      throw Futures.convertInterruption();
    }
  }

  private static Optional<SourcePlan> findSource(RestorePlan plan, String name) {
    return plan.sources().stream()
        .filter(source -> source.source().name().equals(name))
        .findFirst();
  }

  private static Map<String, byte[]> computeStreamDigests(
      SourceTopology source, SourceWriter writer) throws IOException {
    List<Integer> indexes = IntStream.range(0, source.streams().size()).boxed().toList();
    List<byte[]> digests =
        TaskScope.mapInParallel(
            indexes,
            Runtime.getRuntime().availableProcessors(),
            index -> StateDigest.computeStreamDigest(writer, index));
    return indexes.stream().collect(Collectors.toMap(source.streams()::get, digests::get));
  }
}
