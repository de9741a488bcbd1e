package io.crosscut.restore;

import io.crosscut.admin.Cut;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** Chooses the cut for a point in time. */
public final class CutSelector {
  /** Reads restorable cuts. */
  @FunctionalInterface
  public interface CutSource {
    /** Returns the cuts {@code epochs} in ascending order. */
    List<Cut> readCuts(IntervalSet epochs) throws IOException;

    default Cut readCut(long epoch) throws IOException {
      return readCuts(IntervalSet.ofRange(epoch, epoch)).getFirst();
    }
  }

  private CutSelector() {}

  /**
   * Returns the newest of the cuts {@code epochs} that is certain to contain no write issued after
   * {@code time}, provided that no source host's clock is off by more than {@code maxClockError}.
   *
   * @throws UsageException if {@code time} lies outside the backup
   */
  public static long findCutAt(
      CutSource cutReader,
      IntervalSet epochs,
      Instant time,
      Duration maxClockError,
      Duration epochInterval)
      throws IOException {
    Cut newest = cutReader.readCut(epochs.getLast());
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
    long epoch = findCutPlacedBefore(cutReader, epochs, time.minus(maxClockError), epochInterval);
    if (epoch == 0) {
      throw new UsageException(
          "every restorable cut may contain writes issued after "
              + time
              + "; choose a time from "
              + cutReader.readCut(epochs.findFirstPresent(0)).endedAt().plus(maxClockError)
              + " on, or use --cut");
    }
    return epoch;
  }

  /**
   * Returns the newest of the cuts {@code epochs} with no marker after {@code latestPlacement}, or
   * 0.
   */
  public static long findCutPlacedBefore(
      CutSource cutReader, IntervalSet epochs, Instant latestPlacement, Duration epochInterval)
      throws IOException {
    return new CutTimeScan(cutReader, latestPlacement, epochInterval).findCrossing(epochs);
  }
}
