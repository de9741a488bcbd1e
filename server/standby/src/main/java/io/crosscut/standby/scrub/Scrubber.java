package io.crosscut.standby.scrub;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Verification;
import io.crosscut.protocol.message.CatalogProtocol.Verify;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.scrub.DeltaChecker.StepResult;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreLayout;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * Passes all stored deltas and bases to a {@link DeltaChecker}, repeatedly. A restart continues the
 * pass, and {@code verify} starts one at full speed.
 */
public final class Scrubber {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);
  private static final long PAUSE_BETWEEN_PASSES_NANOS = SECONDS.toNanos(10);

  /** Half a week, because data that arrives during a pass is read only by the next one. */
  private static final long MAX_PASS_SECONDS = HOURS.toSeconds(84);

  private static final long MIN_BYTES_PER_SECOND = 4_000_000;
  private static final long VERIFY_STEP_BYTES = 64 << 20;
  private static final int MAX_CORRUPT_OBJECT_COUNT = 100;
  private static final int MAX_EARLIER_RESULT_COUNT = 64;

  private record PassResult(long checkedBytes, long damagedCount, List<String> corruptObjects) {}

  private final Clock clock;
  private final StoreWriter writer;
  private final DeltaChecker checker;
  private final ScrubProgressFile progressFile;
  private final long maxPassSeconds;
  private final Map<SequenceId, IntervalSet> suspectEpochs = new LinkedHashMap<>();
  private final Set<String> corruptObjects = new LinkedHashSet<>();

  /** By verification id, for callers that still poll while another's pass runs. */
  private final SequencedMap<Long, PassResult> earlierResults = new LinkedHashMap<>();

  /** Each pass has a new map, so that a step of the previous pass does not count for it. */
  private Map<SequenceId, IntervalSet> uncheckedEpochs;

  private long verificationId;
  private boolean verifying;
  private long checkedBytes;
  private long readBytesBeforeVerification;
  private long damagedCount;
  private long bytesPerSecond = MIN_BYTES_PER_SECOND;
  private long dueAtNanos;

  public Scrubber(Platform platform, StoreLayout layout, StoreWriter writer) {
    this(platform, layout, writer, MAX_PASS_SECONDS);
  }

  Scrubber(Platform platform, StoreLayout layout, StoreWriter writer, long maxPassSeconds) {
    clock = platform.clock();
    this.writer = writer;
    this.maxPassSeconds = maxPassSeconds;
    checker = new DeltaChecker(platform, layout, writer, "scrub");
    progressFile = new ScrubProgressFile(platform, layout);
    uncheckedEpochs = progressFile.readUncheckedEpochs();
    dueAtNanos = clock.getMonotonicNanos() + PAUSE_BETWEEN_PASSES_NANOS;
    platform.loop().scheduleRepeatedly(TICK_NANOS, this::startSteps);
  }

  /** Checks a delta that a read has failed on, ahead of the pass. */
  public void prioritizeCheck(SequenceId sequence, long epoch) {
    suspectEpochs.merge(sequence, IntervalSet.ofRange(epoch, epoch), IntervalSet::unite);
    startSteps();
  }

  /** Starts the verification that {@code query} names, unless it or another has started. */
  public Verification verifyStore(Verify query, long repairedBytes) {
    PassResult earlier = earlierResults.get(query.id());
    if (earlier == null && !verifying && query.id() != verificationId) {
      earlierResults.put(verificationId, getPassResult());
      if (earlierResults.size() > MAX_EARLIER_RESULT_COUNT) {
        earlierResults.pollFirstEntry();
      }
      verificationId = query.id();
      verifying = true;
      checkedBytes = 0;
      readBytesBeforeVerification = checker.getReadBytes();
      damagedCount = 0;
      corruptObjects.clear();
      startPass();
      startSteps();
    }
    PassResult result = earlier == null ? getPassResult() : earlier;
    boolean finished = earlier != null || !verifying;
    return new Verification(
        finished,
        // One delta can take longer than the caller's timeout without progress.
        finished ? result.checkedBytes() : checker.getReadBytes() - readBytesBeforeVerification,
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
    uncheckedEpochs = new LinkedHashMap<>();
    for (SequenceId sequence : durableState.listSequences()) {
      uncheckedEpochs.put(sequence, durableState.getSequence(sequence).getStoredEpochs());
    }
    progressFile.resetInterval();
  }

  private void startSteps() {
    boolean usesAllThreads = verifying || bytesPerSecond > MIN_BYTES_PER_SECOND;
    while (checker.getRunningStepCount() < (usesAllThreads ? DeltaChecker.THREAD_COUNT : 1)) {
      boolean passDue = verifying || clock.getMonotonicNanos() - dueAtNanos >= 0;
      if (!checkNextDeltas(suspectEpochs) && !(passDue && checkNextDeltas(uncheckedEpochs))) {
        if (passDue && checker.getRunningStepCount() == 0) {
          verifying = false;
          dueAtNanos = clock.getMonotonicNanos() + PAUSE_BETWEEN_PASSES_NANOS;
          startPass();
        }
        return;
      }
    }
  }

  /** Starts a step on those of {@code pending} that are still stored; false if there is none. */
  private boolean checkNextDeltas(Map<SequenceId, IntervalSet> pending) {
    pending.replaceAll(
        (sequence, epochs) ->
            epochs.intersect(writer.getDurableState().getSequence(sequence).getStoredEpochs()));
    pending.values().removeIf(IntervalSet::isEmpty);
    return checker.tryStartStep(
        pending, verifying ? VERIFY_STEP_BYTES : DeltaChecker.STEP_BYTES, this::finishStep);
  }

  private void finishStep(StepResult result) {
    result.corruptObjects().stream()
        .limit(MAX_CORRUPT_OBJECT_COUNT - corruptObjects.size())
        .forEach(corruptObjects::add);
    if (verifying) {
      checkedBytes += result.byteCount();
      damagedCount += result.damagedCount();
    } else {
      bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, computePassBytes() / maxPassSeconds);
      // Counting from the previous deadline makes up for the step's duration and the timer's delay.
      long nowNanos = clock.getMonotonicNanos();
      dueAtNanos =
          nowNanos
              + Math.max(dueAtNanos - nowNanos, -2 * TICK_NANOS)
              + (long) (1e9 * result.getCostBytes() / bytesPerSecond);
    }
    progressFile.saveIfDue(uncheckedEpochs);
    startSteps();
  }

  /** Returns the cost of a pass over the whole store. */
  private long computePassBytes() {
    DurableState durableState = writer.getDurableState();
    long deltaCount =
        durableState.listSequences().stream()
            .map(sequence -> durableState.getSequence(sequence).getStoredEpochs())
            .flatMap(epochs -> epochs.listRanges().stream())
            .mapToLong(range -> range.last() - range.first() + 1)
            .sum();
    return DeltaChecker.computeCostBytes(
        durableState.deltas().byteCount() + durableState.getBaseBytes(), deltaCount);
  }
}
