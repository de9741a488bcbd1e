package io.crosscut.standby.scrub;

import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DeltaCheck;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads stored deltas and parts of bases from the device, in steps on several threads. It makes
 * damaged ones incomplete, so that the repairer fetches their frames from a peer.
 */
public final class DeltaChecker {
  /**
   * The result of one step.
   *
   * @param corruptObjects describes each object that fails its SHA-256 check
   */
  public record StepResult(
      long deltaCount, long byteCount, long damagedCount, List<String> corruptObjects) {
    public long getCostBytes() {
      return computeCostBytes(byteCount, deltaCount);
    }
  }

  /** Measurements: journal/verify-speed.md. */
  public static final int THREAD_COUNT = 4;

  /** The cost of a paced step. */
  public static final long STEP_BYTES = 4 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaChecker.class);
  private static final long MAX_STEP_DELTAS = 2048;

  /** The cost of locating a delta, so that a pass over empty deltas is paced too. */
  private static final long DELTA_OVERHEAD_BYTES = 16 << 10;

  private record CheckThread(Worker worker, StoreReader reader) {}

  /** The deltas that are reserved for one thread. It may check only the first of them. */
  private record Step(SequenceId sequence, long firstEpoch, long lastEpoch) {}

  private record ReadResult(long deltaCount, long byteCount, List<DeltaCheck> failedChecks) {}

  private final StoreWriter writer;
  private final Deque<CheckThread> idleThreads = new ArrayDeque<>();
  private final List<Step> runningSteps = new ArrayList<>();
  private final List<StoreReader> readers = new ArrayList<>();

  public DeltaChecker(
      Platform platform, StoreLayout layout, StoreWriter writer, String threadName) {
    this.writer = writer;
    for (int index = 0; index < THREAD_COUNT; index++) {
      // A cached page would hide damage on the device.
      StoreReader reader = new StoreReader(platform.disk(), layout);
      reader.bypassCache();
      readers.add(reader);
      idleThreads.add(
          new CheckThread(platform.loop().createWorker(threadName + "-" + index), reader));
    }
  }

  static long computeCostBytes(long byteCount, long deltaCount) {
    return byteCount + deltaCount * DELTA_OVERHEAD_BYTES;
  }

  /** Returns the bytes that all steps have read, the running ones included. */
  long getReadBytes() {
    return readers.stream().mapToLong(StoreReader::getCheckedBytes).sum();
  }

  public int getRunningStepCount() {
    return runningSteps.size();
  }

  /**
   * Starts on the oldest of {@code pendingEpochs} that are stored and not reserved; false if there
   * is none. The deltas of all sources share a log, so this order reads it once. The step removes
   * what it has read from {@code pendingEpochs} once the durable state shows any damage.
   */
  public boolean tryStartStep(
      Map<SequenceId, IntervalSet> pendingEpochs, long maxBytes, Consumer<StepResult> callback) {
    Optional<Step> next =
        pendingEpochs.entrySet().stream()
            .flatMap(entry -> planStep(entry.getKey(), entry.getValue()).stream())
            .min(Comparator.comparingLong(Step::firstEpoch));
    next.ifPresent(step -> runStep(step, pendingEpochs, maxBytes, callback));
    return next.isPresent();
  }

  private Optional<Step> planStep(SequenceId sequence, IntervalSet epochs) {
    IntervalSet unreserved =
        epochs.intersect(writer.getDurableState().getSequence(sequence).getStoredEpochs());
    for (Step step : runningSteps) {
      if (step.sequence().equals(sequence)) {
        unreserved = unreserved.subtract(IntervalSet.ofRange(step.firstEpoch(), step.lastEpoch()));
      }
    }
    return unreserved.listRanges().stream()
        .findFirst()
        .map(
            range ->
                new Step(
                    sequence,
                    range.first(),
                    range.first()
                        + Math.min(
                            MAX_STEP_DELTAS - 1,
                            (range.last() - range.first())
                                / (sequence.isBase() ? THREAD_COUNT : 1))));
  }

  private void runStep(
      Step step,
      Map<SequenceId, IntervalSet> pendingEpochs,
      long maxBytes,
      Consumer<StepResult> callback) {
    CheckThread thread = idleThreads.removeFirst();
    runningSteps.add(step);
    thread
        .worker()
        .submit(
            () -> checkDeltas(thread.reader(), step, maxBytes),
            result ->
                reopenDamagedDeltas(
                    step.sequence(),
                    result.failedChecks(),
                    damaged -> {
                      IntervalSet readEpochs =
                          IntervalSet.ofRange(
                              step.firstEpoch(), step.firstEpoch() + result.deltaCount() - 1);
                      pendingEpochs.computeIfPresent(
                          step.sequence(), (_, epochs) -> epochs.subtract(readEpochs));
                      runningSteps.remove(step);
                      idleThreads.addFirst(thread);
                      damaged.stream().findFirst().ifPresent(DeltaChecker::logDamage);
                      callback.accept(
                          new StepResult(
                              result.deltaCount(),
                              result.byteCount(),
                              damaged.size(),
                              listCorruptObjects(result.failedChecks())));
                    }));
  }

  /**
   * Runs on a check thread. Closing {@code reader} frees deleted files, and lets the next step
   * notice their absence.
   */
  private static ReadResult checkDeltas(StoreReader reader, Step step, long maxBytes)
      throws IOException {
    List<DeltaCheck> failedChecks = new ArrayList<>();
    long deltaCount = 0;
    long byteCount = 0;
    try (reader) {
      for (;
          step.firstEpoch() + deltaCount <= step.lastEpoch()
              && computeCostBytes(byteCount, deltaCount) < maxBytes;
          deltaCount++) {
        DeltaCheck check = reader.checkDelta(step.sequence(), step.firstEpoch() + deltaCount);
        byteCount += check.getByteCount();
        if (check.damage() != null || check.corruptObject() != null) {
          failedChecks.add(check);
        }
      }
    }
    return new ReadResult(deltaCount, byteCount, failedChecks);
  }

  private void reopenDamagedDeltas(
      SequenceId sequence, List<DeltaCheck> checks, Consumer<List<DeltaCheck>> callback) {
    IntervalSet knownEpochs = writer.getDurableState().getSequence(sequence).corruptEpochs();
    List<DeltaCheck> failed =
        checks.stream()
            .filter(check -> check.damage() != null || !knownEpochs.contains(check.epoch()))
            .toList();
    if (failed.isEmpty()) {
      callback.accept(failed);
    } else {
      writer.reopenDeltas(sequence, failed, callback);
    }
  }

  private static List<String> listCorruptObjects(List<DeltaCheck> checks) {
    return checks.stream()
        .filter(check -> check.corruptObject() != null)
        .map(check -> check.corruptObject() + " of " + check.sequence().source())
        .toList();
  }

  private static void logDamage(DeltaCheck check) {
    String delta = check.sequence().describeDelta(check.epoch());
    if (check.corruptObject() == null) {
      LOGGER.error(
          "stored data of {} is damaged, and will be fetched from a peer: {}",
          delta,
          check.damage());
    } else {
      LOGGER.error(
          "{} fails its SHA-256 check, so the cuts that need {} are lost",
          check.corruptObject(),
          delta);
    }
  }
}
