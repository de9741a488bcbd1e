package io.crosscut.restore;

import io.crosscut.admin.Cut;
import io.crosscut.admin.TaskScope;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Chooses the cut for a point in time. */
public final class CutSelector {
  private CutSelector() {}

  /**
   * Returns the newest of the cuts {@code epochs} that is certain to contain no write issued after
   * {@code time}, provided that no source host's clock is off by more than {@code maxClockError}.
   *
   * @throws UsageException if {@code time} lies outside the backup
   */
  public static long findCutAt(
      TaskScope.IoFunction<Long, Cut> cutReader,
      IntervalSet epochs,
      Instant time,
      Duration maxClockError)
      throws IOException {
    Cut newest = cutReader.apply(epochs.getLast());
    if (time.isAfter(newest.endedAt())) {
      throw new UsageException(
          "the backup does not reach "
              + time
              + ": its newest cut, "
              + newest.epoch()
              + ", ended at "
              + newest.endedAt()
              + "; choose a time up to that, or use --cut latest");
    }
    long epoch = findCutPlacedBefore(cutReader, epochs, time.minus(maxClockError));
    if (epoch == 0) {
      throw new UsageException(
          "every restorable cut may contain writes issued after "
              + time
              + "; choose a time from "
              + cutReader.apply(epochs.findFirstPresent(0)).endedAt().plus(maxClockError)
              + " on, or use --cut");
    }
    return epoch;
  }

  /**
   * Returns the newest of the cuts {@code epochs} with no marker after {@code latestPlacement}, or
   * 0.
   */
  public static long findCutPlacedBefore(
      TaskScope.IoFunction<Long, Cut> cutReader, IntervalSet epochs, Instant latestPlacement)
      throws IOException {
    long certainEpoch = 0;
    long candidateEpoch = epochs.getLast();
    while (certainEpoch < candidateEpoch) {
      long middleEpoch = Math.ceilDiv(certainEpoch + candidateEpoch, 2);
      long epoch = epochs.findFirstPresent(middleEpoch);
      if (epoch > candidateEpoch
          || cutReader.apply(epoch).markersPlacedBefore().isAfter(latestPlacement)) {
        candidateEpoch = middleEpoch - 1;
      } else {
        certainEpoch = epoch;
      }
    }

    return certainEpoch;
  }
}
