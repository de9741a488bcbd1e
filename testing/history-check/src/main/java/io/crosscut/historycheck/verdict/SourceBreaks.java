package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.history.PhaseKind;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/** What a {@code source_break} phase excuses. Without such a phase, it excuses nothing. */
final class SourceBreaks {
  private final boolean injected;
  private final Set<Long> flaggedEpochs = new HashSet<>();
  private final NavigableSet<Long> gapStartEpochs = new TreeSet<>();

  SourceBreaks(List<Event> events) {
    injected =
        HistoryDirectory.selectEvents(events, Phase.class).stream()
            .anyMatch(phase -> phase.kind() == PhaseKind.SOURCE_BREAK);
    for (Event event : events) {
      if (injected && event instanceof CutMarkers cut && cut.flagged()) {
        flaggedEpochs.add(cut.epoch());
      } else if (injected && event instanceof CutListing listing) {
        listing.gaps().forEach(gap -> gapStartEpochs.add(gap.first()));
      }
    }
  }

  boolean isInjected() {
    return injected;
  }

  boolean requiresClosure(long epoch) {
    return !flaggedEpochs.contains(epoch);
  }

  /**
   * Returns whether cut {@code epoch} must contain cut {@code earlierEpoch}: no reseed is between.
   */
  boolean extendsCut(long epoch, long earlierEpoch) {
    return earlierEpoch <= epoch && gapStartEpochs.subSet(earlierEpoch, epoch).isEmpty();
  }
}
