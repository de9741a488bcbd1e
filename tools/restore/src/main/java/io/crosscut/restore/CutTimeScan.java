package io.crosscut.restore;

import io.crosscut.admin.Cut;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cut after which the markers' times pass {@code limit}. Wall clocks can be stepped, so
 * there can be several such crossings, and a bisection could return any. The scan ends at the first
 * one that the sources' and the coordinator's clocks show without a jump. It omits one that is
 * reversed before the coordinator's clock passes {@code limit}. If all clocks jump over {@code
 * limit} and later return, an outage and a corrected step look alike, so it returns both crossings.
 */
final class CutTimeScan {
  private static final int PAGE_EPOCH_COUNT = 1024;

  /** A page is read in batches, so that the cuts after the crossing are not read. */
  private static final int BATCH_EPOCH_COUNT = 128;

  /** The greatest difference between times that still counts as agreement, besides one epoch. */
  private static final Duration TOLERANCE = Duration.ofSeconds(1);

  private final CutSelector.CutSource source;
  private final Instant limit;
  private final Duration epochInterval;
  private @Nullable Cut previous;
  private final List<Long> crossingEpochs = new ArrayList<>();

  /** The last cut before the times passed {@code limit}, until they return below it. */
  private @Nullable Long openCrossingEpoch;

  private boolean hasCoordinatorCrossed;

  CutTimeScan(CutSelector.CutSource source, Instant limit, Duration epochInterval) {
    this.source = source;
    this.limit = limit;
    this.epochInterval = epochInterval;
  }

  /** Returns the last of {@code epochs} before each possible crossing, or 0 if all follow it. */
  List<Long> findCrossings(IntervalSet epochs) throws IOException {
    IntervalSet remaining = epochs;
    while (!remaining.isEmpty()) {
      long firstEpoch = remaining.findFirstPresent(0);
      IntervalSet page =
          remaining.intersect(IntervalSet.ofRange(firstEpoch, firstEpoch + PAGE_EPOCH_COUNT - 1));
      if (!trySkipPage(page) && scanPage(page)) {
        break;
      }
      remaining = remaining.subtract(page);
    }
    crossingEpochs.add(openCrossingEpoch == null ? epochs.getLast() : openCrossingEpoch);
    return crossingEpochs;
  }

  /** Skips a page that took the expected time, and is far from {@code limit}. */
  private boolean trySkipPage(IntervalSet page) throws IOException {
    Cut start = previous;
    if (start == null) {
      return false;
    }
    Cut end = source.readCut(page.getLast());
    Duration expected = epochInterval.multipliedBy(end.epoch() - start.epoch());
    Instant endTime = end.markersPlacedBefore();
    if (isWithin(endTime, limit, expected.multipliedBy(2))
        || !isWithin(endTime, start.markersPlacedBefore().plus(expected), expected.dividedBy(4))) {
      return false;
    }
    var _ = visitCut(end);
    return true;
  }

  /** Returns whether the scan has ended. */
  private boolean scanPage(IntervalSet page) throws IOException {
    for (IntervalSet remaining = page; !remaining.isEmpty(); ) {
      long firstEpoch = remaining.findFirstPresent(0);
      IntervalSet batch = IntervalSet.ofRange(firstEpoch, firstEpoch + BATCH_EPOCH_COUNT - 1);
      for (Cut cut : source.readCuts(remaining.intersect(batch))) {
        if (visitCut(cut)) {
          return true;
        }
      }
      remaining = remaining.subtract(batch);
    }
    return false;
  }

  /** Returns whether the scan has ended. */
  private boolean visitCut(Cut cut) {
    Cut before = previous;
    previous = cut;
    Instant openedAt = cut.nextEpochOpenedAt();
    boolean isCoordinatorLate = openedAt != null && openedAt.isAfter(limit);
    if (openCrossingEpoch == null && isLate(cut)) {
      openCrossingEpoch = before == null ? 0 : before.epoch();
      hasCoordinatorCrossed = false;
      if (before != null && isConfirmedCrossing(before, cut)) {
        return true;
      }
    }
    if (openCrossingEpoch == null) {
      return false;
    }
    if (isLate(cut) || isCoordinatorLate) {
      hasCoordinatorCrossed |= isCoordinatorLate || openedAt == null;
    } else {
      if (hasCoordinatorCrossed) {
        crossingEpochs.add(openCrossingEpoch);
      }
      openCrossingEpoch = null;
    }
    return false;
  }

  private boolean isLate(Cut cut) {
    return cut.markersPlacedBefore().isAfter(limit);
  }

  private boolean isConfirmedCrossing(Cut before, Cut after) {
    Instant time = after.markersPlacedBefore();
    Instant openedAt = after.nextEpochOpenedAt();
    Duration tolerance = TOLERANCE.plus(epochInterval);
    return isWithin(before.markersPlacedBefore(), time, tolerance)
        && (openedAt == null || isWithin(openedAt, time, tolerance));
  }

  private static boolean isWithin(Instant first, Instant second, Duration distance) {
    return Duration.between(first, second).abs().compareTo(distance) <= 0;
  }
}
