package io.crosscut.restore;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.admin.SavedHistory;
import io.crosscut.admin.TaskScope;
import io.crosscut.connector.restore.RestoreTarget;
import io.crosscut.connector.restore.SourceWriter;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.platform.Futures;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.SourceProgress;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a target to a saved cut, all sources in parallel, and verifies what it writes. */
public final class Restorer {
  /** Plans a cut, as {@link io.crosscut.admin.CatalogClient#planRestore} does. */
  @FunctionalInterface
  public interface Planner {
    RestorePlan planRestore(long epoch) throws IOException;
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Restorer.class);

  /** Bounds the memory of a restore with many sources. */
  private static final int MAX_CONCURRENT_SOURCES = 8;

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  private final Planner planner;
  private final RestoreTarget target;
  private final Duration retryTimeout;
  private final ProgressCounters counters = new ProgressCounters();
  private final SourceRestorer sourceRestorer;
  private final Set<String> verifiedSourceNames = ConcurrentHashMap.newKeySet();
  private boolean isVerificationRequested;

  /** A source fails when its next data has been unavailable for {@code retryTimeout}. */
  public Restorer(
      Planner planner, DeltaReader reader, RestoreTarget target, Duration retryTimeout) {
    this(planner, reader, target, retryTimeout, DataSelection.ALL);
  }

  /** Stores only {@code selection}, for which all plans must be. */
  public Restorer(
      Planner planner,
      DeltaReader reader,
      RestoreTarget target,
      Duration retryTimeout,
      DataSelection selection) {
    this.planner = planner;
    this.target = target;
    this.retryTimeout = retryTimeout;
    sourceRestorer = new SourceRestorer(reader, target, counters, selection);
  }

  public ProgressCounters.Counts getProgress() {
    return counters.sumCounts();
  }

  /**
   * Makes the application of the next cut read all that the target has already, and restore each
   * damaged source again.
   */
  public void requestVerification() {
    // Applies to every planned source, because damage can hide one from listSourceNames.
    isVerificationRequested = true;
    verifiedSourceNames.clear();
  }

  /**
   * Reads {@code sources} of {@code target}, and throws {@link CorruptDataException} unless they
   * are intact and have applied {@code expectedByteCount} bytes. Contacts no standby.
   */
  public static void verifySources(
      RestoreTarget target, List<SourceTopology> sources, long expectedByteCount)
      throws IOException {
    for (SourceTopology source : sources) {
      SourceWriter writer = target.openSource(source);
      SourceVerifier verifier = new SourceVerifier(writer, source.streams().size());
      verifier.readStoredData();
      verifier.requireIntactBlobs();
    }
    long byteCount = countAppliedBytes(target, sources);
    if (byteCount != expectedByteCount) {
      throw new CorruptDataException(
          "the sources have " + byteCount + " of the " + expectedByteCount + " applied bytes");
    }
  }

  /** Returns the bytes that {@code sources} of {@code target} have applied, by their progress. */
  public static long countAppliedBytes(RestoreTarget target, List<SourceTopology> sources)
      throws IOException {
    long byteCount = 0;
    for (SourceTopology source : sources) {
      byteCount +=
          SourceProgress.readFrom(target.openSource(source))
              .map(SourceProgress::byteCount)
              .orElse(0L);
    }
    return byteCount;
  }

  /** Returns whether applying {@code plan} would delete data of a later cut from the target. */
  public boolean hasDataAfter(RestorePlan plan) throws IOException {
    for (String name : target.listSourceNames()) {
      Optional<SourcePlan> source = findSource(plan, name);
      if (source.isEmpty()
          || SourceProgress.readFrom(target.openSource(source.get().source()))
              .filter(progress -> progress.isAfter(plan.epoch()))
              .isPresent()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a source of the target with data that no cut of {@code history} has or had. Applying a
   * cut would delete that data.
   */
  public Optional<String> findSourceOutside(SavedHistory history) throws IOException {
    for (String name : target.listSourceNames()) {
      if (hasDataOutside(name, history)) {
        return Optional.of(name);
      }
    }
    return Optional.empty();
  }

  private boolean hasDataOutside(String sourceName, SavedHistory history) throws IOException {
    Optional<SourceHistory> source =
        history.topology().sources().reversed().stream()
            .filter(known -> known.getName().equals(sourceName))
            .findFirst();
    try {
      return source.isEmpty()
          || SourceProgress.readFrom(target.openSource(source.get().definition()))
              .filter(
                  progress ->
                      history.topology().findGeneration(progress.sequence()).isEmpty()
                          || progress.isAfter(
                              history.findNewestEpoch(progress.sequence().timeline())))
              .isPresent();
    } catch (CorruptDataException _) {
      // Applying a cut reports or repairs the damage.
      return false;
    }
  }

  /** Applies what the target lacks of a cut, without making it durable. */
  public void applyCut(RestorePlan plan) throws IOException {
    var _ = processSources(plan, source -> applyVerified(plan.epoch(), source, null));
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
   * Verifies what the target has, applies what it lacks of a cut, makes that durable, and returns
   * the digest of the logical state.
   *
   * @param temporaryFile a free path on a disk with 24 bytes of space for each mutation
   * @param readsBack whether to also read all stored data, and compare it with the digest
   */
  public String restoreCut(RestorePlan plan, Path temporaryFile, boolean readsBack)
      throws IOException {
    requestVerification();
    Map<String, StreamDigest> streamDigests = new ConcurrentHashMap<>();
    var _ =
        processSources(
            plan,
            source -> {
              List<StreamDigest> digests =
                  restoreSource(plan.epoch(), source, temporaryFile, readsBack);
              for (int index = 0; index < digests.size(); index++) {
                streamDigests.put(source.source().streams().get(index), digests.get(index));
              }
              return digests;
            });
    return StreamDigest.combineDigests(streamDigests);
  }

  private List<StreamDigest> restoreSource(
      long epoch, SourcePlan plan, Path temporaryFile, boolean readsBack) throws IOException {
    int streamCount = plan.source().streams().size();
    try (DigestLog digestLog =
            new DigestLog(temporaryFile, streamCount, DigestLog.DEFAULT_MAX_TABLE_KEYS);
        TaskScope scope = new TaskScope(Executors.newSingleThreadExecutor())) {
      SourceWriter writer = applyVerified(epoch, plan, digestLog);
      Future<List<StreamDigest>> computation =
          digestLog.isStarted() ? scope.submitTask(digestLog::computeDigests) : null;
      writer.syncRecords();
      if (computation == null) {
        return readStreamDigests(writer, streamCount);
      }
      List<StreamDigest> digests = Futures.awaitResult(computation);
      if (readsBack && !digests.equals(readStreamDigests(writer, streamCount))) {
        // A repeated command would otherwise report the digest of the wrong data.
        target.deleteSource(plan.source().name());
        throw new CorruptDataException(
            "the stored data of source "
                + plan.source().name()
                + " differed from what was written, and was deleted; check the output disk, and run"
                + " the command again");
      }
      return digests;
    }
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

  /** Damaged data from the standbys is no reason to delete the source, so it is not caught. */
  private SourceWriter applyVerified(long epoch, SourcePlan plan, @Nullable DigestLog digestLog)
      throws IOException {
    SourceTopology source = plan.source();
    if (!isVerificationRequested || !verifiedSourceNames.add(source.name())) {
      return applyWithRetries(epoch, plan, digestLog);
    }
    SourceVerifier verifier;
    try {
      SourceWriter storedWriter = target.openSource(source);
      verifier = new SourceVerifier(storedWriter, source.streams().size());
      if (SourceProgress.readFrom(storedWriter).isPresent()) {
        verifier.readStoredData();
      }
    } catch (CorruptDataException damage) {
      return rebuildSource(epoch, plan, digestLog, damage);
    }
    SourceWriter writer = applyWithRetries(epoch, plan, digestLog);
    try {
      verifier.requireIntactBlobs();
      return writer;
    } catch (CorruptDataException damage) {
      return rebuildSource(epoch, plan, digestLog, damage);
    }
  }

  private SourceWriter rebuildSource(
      long epoch, SourcePlan plan, @Nullable DigestLog digestLog, CorruptDataException damage)
      throws IOException {
    LOGGER.warn(
        "restoring source {} again, because its copy is damaged ({}); check the output disk",
        plan.source().name(),
        damage.getMessage());
    target.deleteSource(plan.source().name());
    return applyWithRetries(epoch, plan, digestLog);
  }

  /** Each retry has a new plan, because a compaction may have replaced the data of the old one. */
  private SourceWriter applyWithRetries(
      long epoch, SourcePlan initialPlan, @Nullable DigestLog digestLog) throws IOException {
    SourcePlan plan = initialPlan;
    byte[] failedProgress = null;
    long deadlineNanos = 0;
    while (true) {
      try {
        return sourceRestorer.applyPlan(plan, digestLog);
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
    Futures.sleepFor(RETRY_INTERVAL);
  }

  private static Optional<SourcePlan> findSource(RestorePlan plan, String name) {
    return plan.sources().stream()
        .filter(source -> source.source().name().equals(name))
        .findFirst();
  }

  private static List<StreamDigest> readStreamDigests(SourceWriter writer, int streamCount)
      throws IOException {
    return TaskScope.mapInParallel(
        IntStream.range(0, streamCount).boxed().toList(),
        Runtime.getRuntime().availableProcessors(),
        index -> StreamDigest.fromScan(visitor -> writer.scanStream(index, visitor)));
  }
}
