package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.Confirmation;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.HistoryDirectory;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Checks that the cut which confirmed a token is announced, and contains the token's write. */
final class ConfirmationCheck {
  private final NavigableMap<Long, Long> newestEpochsByListingStartUs = new TreeMap<>();
  private final CausalGraph graph;
  private final CutSequence cuts;

  ConfirmationCheck(List<Event> observations, CausalGraph graph, CutSequence cuts) {
    this.graph = graph;
    this.cuts = cuts;
    for (CutListing listing : HistoryDirectory.selectEvents(observations, CutListing.class)) {
      newestEpochsByListingStartUs.put(listing.startedUs(), listing.range().last());
    }
  }

  void checkConfirmation(Confirmation confirmation, Findings findings) {
    Operation write = graph.getOperation(confirmation.id());
    long epoch = confirmation.epoch();
    Map.Entry<Long, Long> laterListing =
        newestEpochsByListingStartUs.ceilingEntry(write.clock.getLatestUs(confirmation.timeUs()));
    findings.addBoundedCase(
        Check.CONFIRMED_CUT_UNLISTED,
        laterListing == null || laterListing.getValue() >= epoch,
        laterListing != null,
        () ->
            "cut %d confirmed %s, but a later 'cuts list' ends before it".formatted(epoch, write));
    // What a later cut lacks, the confirming cut lacks too.
    Long recordedEpoch = cuts.findCeilingEpoch(epoch);
    if (!cuts.canLocateWrite(recordedEpoch == null ? epoch : recordedEpoch, write)) {
      return;
    }
    findings.addBoundedCase(
        Check.CONFIRMED_WRITE_MISSING,
        recordedEpoch == null || cuts.containsWrite(recordedEpoch, write),
        cuts.hasMarkers(epoch),
        () -> "cut %d confirmed %s, but lacks it".formatted(epoch, write));
  }
}
