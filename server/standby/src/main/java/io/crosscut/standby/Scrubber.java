package io.crosscut.standby;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.platform.Worker;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.standby.store.DeltaCheck;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreLayout;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all stored deltas and bases repeatedly, and makes damaged ones incomplete, so that the
 * {@link Repairer} fetches their frames from a peer. {@code verify} starts a pass at full speed.
 */
public final class Scrubber {
  private static final Logger LOGGER = LoggerFactory.getLogger(Scrubber.class);
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
  private static final long PAUSE_BETWEEN_PASSES_NANOS = SECONDS.toNanos(10);
  private static final long MAX_PASS_SECONDS = DAYS.toSeconds(7);
  private static final long MIN_BYTES_PER_SECOND = 4_000_000;
  private static final long STEP_BYTES = 4 << 20;
  private static final long VERIFY_STEP_BYTES = 64 << 20;
  private static final long MAX_STEP_DELTAS = 2048;
  private static final int MAX_CORRUPT_OBJECT_COUNT = 100;
  private static final int MAX_EARLIER_RESULT_COUNT = 64;

  /** Only {@code verify} uses more than one. Measurements: journal/verify-speed.md. */
  private static final int THREAD_COUNT = 4;

  /** The cost of locating a delta, so that a pass over empty deltas is paced too. */
  private static final long DELTA_OVERHEAD_BYTES = 16 << 10;

  private record ScrubThread(Worker worker, StoreReader reader) {}

  /** The deltas that are reserved for one thread. It may check only the first of them. */
  private record Step(SequenceId sequence, long firstEpoch, long lastEpoch) {}

  private record StepResult(long deltaCount, long byteCount, List<DeltaCheck> failedChecks) {}

  private record PassResult(long checkedBytes, long damagedCount, List<String> corruptObjects) {}

  private final Clock clock;
  private final StoreWriter writer;
  private final Deque<ScrubThread> idleThreads = new ArrayDeque<>();
  private final List<Step> runningSteps = new ArrayList<>();
  private final Map<SequenceId, IntervalSet> uncheckedEpochs = new LinkedHashMap<>();
  private final Map<SequenceId, IntervalSet> suspectEpochs = new LinkedHashMap<>();
  private final Set<String> corruptObjects = new LinkedHashSet<>();

  /** By verification id, for callers that still poll while another's pass runs. */
  private final SequencedMap<Long, PassResult> earlierResults = new LinkedHashMap<>();

  private long verificationId;
  private boolean verifying;
  private long checkedBytes;
  private long damagedCount;
  private long dueAtNanos;

  Scrubber(Platform platform, StoreLayout layout, StoreWriter writer) {
    clock = platform.clock();
    this.writer = writer;
    for (int index = 0; index < THREAD_COUNT; index++) {
      // A cached page would hide damage on the device.
      StoreReader reader = new StoreReader(platform.disk(), layout);
      reader.bypassCache();
      idleThreads.add(new ScrubThread(platform.loop().createWorker("scrub-" + index), reader));
    }
    dueAtNanos = clock.getMonotonicNanos() + PAUSE_BETWEEN_PASSES_NANOS;
    platform.loop().scheduleRepeatedly(TICK_NANOS, this::startSteps);
  }

  /** Checks a delta that a read has failed on, ahead of the pass. */
  public void prioritizeCheck(SequenceId sequence, long epoch) {
    suspectEpochs.merge(sequence, IntervalSet.ofRange(epoch, epoch), IntervalSet::unite);
    startSteps();
  }

  /** Starts the verification that {@code query} names, unless it or another has started. */
  Verification verifyStore(Verify query, long repairedBytes) {
    PassResult earlier = earlierResults.get(query.id());
    if (earlier == null && !verifying && query.id() != verificationId) {
      earlierResults.put(verificationId, getPassResult());
      if (earlierResults.size() > MAX_EARLIER_RESULT_COUNT) {
        earlierResults.pollFirstEntry();
      }
      verificationId = query.id();
      verifying = true;
      checkedBytes = 0;
      damagedCount = 0;
      corruptObjects.clear();
      startPass();
      startSteps();
    }
    PassResult result = earlier == null ? getPassResult() : earlier;
    return new Verification(
        earlier != null || !verifying,
        result.checkedBytes(),
        result.damagedCount(),
        repairedBytes,
        writer.getDurableState().getMissingCuts(),
        result.corruptObjects());
  }

  private PassResult getPassResult() {
    return new PassResult(checkedBytes, damagedCount, List.copyOf(corruptObjects));
  }

  private void startPass() {
    DurableState durableState = writer.getDurableState();
    durableState
        .listSequences()
        .forEach(
            sequence ->
                uncheckedEpochs.put(
                    sequence, durableState.getSequence(sequence).getStoredEpochs()));
  }

  private void startSteps() {
    while (runningSteps.size() < (verifying ? THREAD_COUNT : 1)) {
      boolean passDue = verifying || clock.getMonotonicNanos() - dueAtNanos >= 0;
      if (!checkNextDeltas(suspectEpochs) && !(passDue && checkNextDeltas(uncheckedEpochs))) {
        if (passDue && runningSteps.isEmpty()) {
          verifying = false;
          dueAtNanos = clock.getMonotonicNanos() + PAUSE_BETWEEN_PASSES_NANOS;
          startPass();
        }
        return;
      }
    }
  }

  /**
   * Starts on the oldest of {@code pending} that are still stored and not reserved; false if there
   * is none. The deltas of all sources share a log, so this order reads it once.
   */
  private boolean checkNextDeltas(Map<SequenceId, IntervalSet> pending) {
    pending.replaceAll(
        (sequence, epochs) ->
            epochs.intersect(writer.getDurableState().getSequence(sequence).getStoredEpochs()));
    pending.values().removeIf(IntervalSet::isEmpty);
    Optional<Step> next =
        pending.entrySet().stream()
            .flatMap(entry -> planStep(entry.getKey(), entry.getValue()).stream())
            .min(Comparator.comparingLong(Step::firstEpoch));
    next.ifPresent(step -> runStep(step, pending));
    return next.isPresent();
  }

  private Optional<Step> planStep(SequenceId sequence, IntervalSet epochs) {
    IntervalSet unreserved = epochs;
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
                                / (verifying && sequence.isBase() ? THREAD_COUNT : 1))));
  }

  private void runStep(Step step, Map<SequenceId, IntervalSet> pending) {
    ScrubThread thread = idleThreads.removeFirst();
    long startedForId = verificationId;
    long maxBytes = verifying ? VERIFY_STEP_BYTES : STEP_BYTES;
    runningSteps.add(step);
    thread
        .worker()
        .submit(
            () -> checkDeltas(thread.reader(), step, maxBytes),
            result -> {
              if (startedForId == verificationId) {
                pending.computeIfPresent(
                    step.sequence(),
                    (_, epochs) ->
                        epochs.subtract(
                            IntervalSet.ofRange(
                                step.firstEpoch(), step.firstEpoch() + result.deltaCount() - 1)));
              }
              countBytes(result);
              reopenDamagedDeltas(
                  step.sequence(),
                  result.failedChecks(),
                  () -> {
                    runningSteps.remove(step);
                    idleThreads.addFirst(thread);
                    startSteps();
                  });
            });
  }

  /**
   * Runs on a scrub thread. Closing {@code reader} frees deleted files, and lets the next step
   * notice their absence.
   */
  private static StepResult checkDeltas(StoreReader reader, Step step, long maxBytes)
      throws IOException {
    List<DeltaCheck> failedChecks = new ArrayList<>();
    long deltaCount = 0;
    long byteCount = 0;
    try (reader) {
      for (;
          step.firstEpoch() + deltaCount <= step.lastEpoch()
              && byteCount + deltaCount * DELTA_OVERHEAD_BYTES < maxBytes;
          deltaCount++) {
        DeltaCheck check = reader.checkDelta(step.sequence(), step.firstEpoch() + deltaCount);
        byteCount += check.getByteCount();
        if (check.damage() != null || check.corruptObject() != null) {
          failedChecks.add(check);
        }
      }
    }
    return new StepResult(deltaCount, byteCount, failedChecks);
  }

  private void countBytes(StepResult result) {
    DurableState durableState = writer.getDurableState();
    long byteCount = result.byteCount();
    long bytesPerSecond =
        Math.max(
            MIN_BYTES_PER_SECOND,
            (durableState.deltas().byteCount() + durableState.getBaseBytes()) / MAX_PASS_SECONDS);
    dueAtNanos =
        clock.getMonotonicNanos()
            + (long)
                (1e9 * (byteCount + result.deltaCount() * DELTA_OVERHEAD_BYTES) / bytesPerSecond);
    checkedBytes += verifying ? byteCount : 0;
  }

  private void reopenDamagedDeltas(
      SequenceId sequence, List<DeltaCheck> checks, Runnable callback) {
    IntervalSet knownEpochs = writer.getDurableState().getSequence(sequence).corruptEpochs();
    List<DeltaCheck> failed = new ArrayList<>();
    for (DeltaCheck check : checks) {
      if (check.corruptObject() != null && corruptObjects.size() < MAX_CORRUPT_OBJECT_COUNT) {
        corruptObjects.add(check.corruptObject() + " of " + sequence.source());
      }
      if (check.damage() != null || !knownEpochs.contains(check.epoch())) {
        failed.add(check);
      }
    }

    if (failed.isEmpty()) {
      callback.run();
      return;
    }
    writer.reopenDeltas(
        sequence,
        failed,
        damaged -> {
          damaged.stream().findFirst().ifPresent(Scrubber::logDamage);
          damagedCount += verifying ? damaged.size() : 0;
          callback.run();
        });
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
