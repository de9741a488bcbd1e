package io.crosscut.restore;

import io.crosscut.catalog.CatalogClient;
import io.crosscut.core.UsageException;
import io.crosscut.core.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Chooses the cut for a point in time. */
public final class CutSelector {
  private CutSelector() {}

  /**
   * Returns the newest restorable cut up to {@code savedEpoch} that is certain to hold no write
   * issued after {@code time}, provided that no source host's clock is off by more than {@code
   * maxClockError}.
   */
  public static long findCutAt(
      CatalogClient catalog, long savedEpoch, Instant time, Duration maxClockError)
      throws IOException {
    IntervalSet epochs = catalog.readRestorableCuts().getRestorableEpochs();
    Instant latestPlacement = time.minus(maxClockError);
    long certainEpoch = 0;
    long candidateEpoch = savedEpoch;
    while (certainEpoch < candidateEpoch) {
      long middleEpoch = Math.ceilDiv(certainEpoch + candidateEpoch, 2);
      long epoch = epochs.findFirstPresent(middleEpoch);
      if (epoch > candidateEpoch || readPlacementTime(catalog, epoch).isAfter(latestPlacement)) {
        candidateEpoch = middleEpoch - 1;
      } else {
        certainEpoch = epoch;
      }
    }
    if (certainEpoch == 0) {
      throw new UsageException(
          "every restorable cut may hold writes issued after "
              + time
              + "; choose a time from "
              + readPlacementTime(catalog, epochs.findFirstPresent(0)).plus(maxClockError)
              + " on");
    }
    return certainEpoch;
  }

  private static Instant readPlacementTime(CatalogClient catalog, long epoch) throws IOException {
    return catalog.listCuts(epoch, epoch).getFirst().markersPlacedBefore();
  }
}
