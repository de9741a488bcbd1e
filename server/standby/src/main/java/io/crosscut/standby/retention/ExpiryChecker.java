package io.crosscut.standby.retention;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Platform;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheck;
import io.crosscut.protocol.message.ReplicationProtocol.ExpiryCheckResult;
import io.crosscut.standby.compaction.Compactor;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.scrub.DeltaChecker;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.StoreLayout;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the data that a proposed floor depends on, for the leader's {@link FloorSelector}. */
public final class ExpiryChecker {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** A deposed leader repeats its request for a while. */
  private static final Comparator<ExpiryCheck> OLDEST_FIRST =
      Comparator.comparingLong(ExpiryCheck::floorEpoch)
          .thenComparingLong(ExpiryCheck::lastEpoch)
          .thenComparingLong(ExpiryCheck::id);

  private final Clock clock;
  private final StoreWriter writer;
  private final Compactor compactor;
  private final DeltaChecker checker;
  private final Supplier<List<ExpiryCheck>> requests;
  private final Runnable resultListener;
  private @Nullable ExpiryCheck request;
  private Map<SequenceId, IntervalSet> uncheckedEpochs = Map.of();
  private boolean started;
  private boolean finished;
  private long dueAtNanos;

  /** Calls {@code resultListener} when the check of one of {@code requests} has finished. */
  public ExpiryChecker(
      Platform platform,
      StoreLayout layout,
      StoreWriter writer,
      Compactor compactor,
      Supplier<List<ExpiryCheck>> requests,
      Runnable resultListener) {
    clock = platform.clock();
    this.writer = writer;
    this.compactor = compactor;
    this.requests = requests;
    this.resultListener = resultListener;
    checker = new DeltaChecker(platform, layout, writer, "expiry-check");
    dueAtNanos = clock.getMonotonicNanos();
    platform.loop().scheduleRepeatedly(INTERVAL_NANOS, this::pollRequests);
  }

  /** The missing cuts are the present ones, so a repair after the check counts. */
  public ExpiryCheckResult createResult() {
    DurableState durableState = writer.getDurableState();
    return request != null && finished && knowsCut(durableState, request.lastEpoch())
        ? new ExpiryCheckResult(
            request.id(),
            durableState
                .getMissingCutsBySource()
                .retainEpochs(IntervalSet.ofRange(request.floorEpoch(), request.lastEpoch())))
        : ExpiryCheckResult.NONE;
  }

  private void pollRequests() {
    ExpiryCheck newest = requests.get().stream().max(OLDEST_FIRST).orElse(null);
    if (!Objects.equals(newest, request)) {
      request = newest;
      started = false;
      finished = false;
    }
    DurableState durableState = writer.getDurableState();
    if (newest != null && !started && knowsCut(durableState, newest.lastEpoch())) {
      started = true;
      uncheckedEpochs = selectInputs(durableState, newest);
    }
    startSteps();
  }

  private static boolean knowsCut(DurableState durableState, long epoch) {
    return durableState.getWatermark().epoch() >= epoch
        && !durableState
            .getWatermark()
            .topologyVersion()
            .isNewerThan(durableState.getTopology().getVersion());
  }

  /**
   * Omits the data of the cut at the present floor, because damage there leaves no cut to keep.
   * After a move, that cut can have another copy.
   */
  private static Map<SequenceId, IntervalSet> selectInputs(
      DurableState durableState, ExpiryCheck check) {
    Map<SequenceId, IntervalSet> inputs = new LinkedHashMap<>();
    for (SequenceId sequence : durableState.listSequences()) {
      GroupView.Share share = durableState.view().getShare(sequence.getDeltas());
      if (share.assignedEpochs().findFirstPresent(check.floorEpoch()) > check.lastEpoch()) {
        continue;
      }
      boolean omitsFloor =
          share.epochs().contains(check.floorEpoch())
              && share.epochs().equals(share.assignedEpochs());
      IntervalSet epochs =
          IntervalSet.ofRange(omitsFloor ? check.floorEpoch() + 1 : 1, check.lastEpoch());
      if (!sequence.isBase()) {
        inputs.put(sequence, epochs);
      } else if (epochs.contains(sequence.baseEpoch())) {
        inputs.put(sequence, durableState.getSequence(sequence).getStoredEpochs());
      }
    }
    return inputs;
  }

  private void startSteps() {
    while (started
        && !finished
        && checker.getRunningStepCount() < DeltaChecker.THREAD_COUNT
        && clock.getMonotonicNanos() - dueAtNanos >= 0) {
      if (!checker.tryStartStep(uncheckedEpochs, DeltaChecker.STEP_BYTES, this::finishStep)) {
        if (checker.getRunningStepCount() == 0) {
          finished = true;
          resultListener.run();
        }
        return;
      }
    }
  }

  private void finishStep(DeltaChecker.StepResult result) {
    // Counting from the previous deadline makes up for the step's duration and the timer's delay.
    long nowNanos = clock.getMonotonicNanos();
    dueAtNanos =
        nowNanos
            + Math.max(dueAtNanos - nowNanos, -2 * INTERVAL_NANOS)
            + compactor.computeCheckNanos(result.getCostBytes());
    startSteps();
  }
}
