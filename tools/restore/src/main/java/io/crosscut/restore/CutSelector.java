package io.crosscut.restore;

import io.crosscut.admin.Cut;
import io.crosscut.admin.DataUnavailableException;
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
   * @throws UsageException if {@code time} lies outside the backup, or stepped clocks make it
   *     ambiguous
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
    List<Long> crossings =
        findCrossings(cutReader, epochs, time.minus(maxClockError), epochInterval);
    if (crossings.size() > 1) {
      throw new UsageException(
          "the wall clocks passed %s more than once, because they were stepped; choose one of the cuts %s with --cut, or the first if it must have no later write"
              .formatted(time, crossings.stream().filter(crossing -> crossing > 0).toList()));
    }
    long epoch = crossings.getFirst();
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
    return findCrossings(cutReader, epochs, latestPlacement, epochInterval).getLast();
  }

  /** An old held cut can be in an unreachable group, which must not hide the later ranges. */
  private static List<Long> findCrossings(
      CutSource cutReader, IntervalSet epochs, Instant limit, Duration epochInterval)
      throws IOException {
    try {
      return new CutTimeScan(cutReader, limit, epochInterval).findCrossings(epochs);
    } catch (DataUnavailableException unavailable) {
      for (IntervalSet.Range range : epochs.listRanges().reversed()) {
        if (range.first() > epochs.findFirstPresent(0)
            && !cutReader.readCut(range.first()).markersPlacedBefore().isAfter(limit)) {
          return new CutTimeScan(cutReader, limit, epochInterval)
              .findCrossings(
                  epochs.intersect(IntervalSet.ofRange(range.first(), epochs.getLast())));
        }
      }
      throw unavailable;
    }
  }
}
