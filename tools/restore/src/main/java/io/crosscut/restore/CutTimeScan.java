package io.crosscut.restore;

import io.crosscut.admin.Cut;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Finds the cut after which the markers' times pass {@code limit}. Wall clocks can be stepped, so
 * there can be several such crossings, and a bisection could return any. The first is certain to
 * precede every later write. A later one is taken only if the coordinator's clock confirms it, and
 * did not pass {@code limit} before.
 */
final class CutTimeScan {
  private static final int PAGE_EPOCH_COUNT = 1024;

  /** The greatest difference between times that still counts as agreement, besides one epoch. */
  private static final Duration TOLERANCE = Duration.ofSeconds(1);

  private final CutSelector.CutSource source;
  private final Instant limit;
  private final Duration epochInterval;
  private @Nullable Cut previous;
  private @Nullable Long crossingEpoch;

  CutTimeScan(CutSelector.CutSource source, Instant limit, Duration epochInterval) {
    this.source = source;
    this.limit = limit;
    this.epochInterval = epochInterval;
  }

  /** Returns the last of {@code epochs} before the crossing, or 0 if all follow it. */
  long findCrossing(IntervalSet epochs) throws IOException {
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
    return crossingEpoch == null ? epochs.getLast() : crossingEpoch;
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
    // The coordinator's clock may pass the limit within the page.
    if (isLateByBothClocks(end)) {
      return false;
    }
    previous = end;
    return true;
  }

  /** Returns whether the crossing is final. */
  private boolean scanPage(IntervalSet page) throws IOException {
    for (Cut cut : source.readCuts(page)) {
      Cut before = previous;
      previous = cut;
      if (isLate(cut) && (before == null || !isLate(before))) {
        if (before != null && isConfirmedCrossing(before, cut)) {
          crossingEpoch = before.epoch();
          return true;
        }
        if (crossingEpoch == null) {
          crossingEpoch = before == null ? 0 : before.epoch();
        }
      }
      if (isLateByBothClocks(cut)) {
        return true;
      }
    }
    return false;
  }

  private boolean isLate(Cut cut) {
    return cut.markersPlacedBefore().isAfter(limit);
  }

  private boolean isLateByBothClocks(Cut cut) {
    Instant openedAt = cut.nextEpochOpenedAt();
    return isLate(cut) && openedAt != null && openedAt.isAfter(limit);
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
