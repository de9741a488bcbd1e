package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.history.PhaseKind;
import io.crosscut.historycheck.support.InputException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the {@code source_break} phases excuse: only their streams, and only from the first one's
 * start. Without such a phase, it excuses nothing.
 */
final class SourceBreaks {
  /** A source's disk records a saved cut late, so a break can flag cuts from this much earlier. */
  private static final long FLAG_MARGIN_US = 2_000_000;

  private final Set<String> brokenStreams = new HashSet<>();
  private final Set<Long> flaggedEpochs = new HashSet<>();
  private final NavigableSet<Long> gapStartEpochs = new TreeSet<>();
  private long startUs = Long.MAX_VALUE;
  private long endUs = Long.MIN_VALUE;

  /** The newest cut that was announced before {@link #startUs}. */
  private long lastIntactEpoch = Long.MAX_VALUE;

  private long minFlaggedEpoch = Long.MAX_VALUE;

  SourceBreaks(List<Event> events, AnnouncementCheck announcements) {
    HistoryDirectory.selectEvents(events, Phase.class).stream()
        .sorted(Comparator.comparingLong(Phase::timeUs))
        .forEachOrdered(this::addPhase);
    if (!brokenStreams.isEmpty()) {
      lastIntactEpoch = announcements.getHighestEpoch(startUs);
      minFlaggedEpoch = announcements.getHighestEpoch(startUs - FLAG_MARGIN_US);
    }
    for (Event event : events) {
      if (event instanceof CutMarkers cut && cut.flagged() && mayFlagCut(cut.epoch())) {
        flaggedEpochs.add(cut.epoch());
      } else if (event instanceof CutListing listing) {
        listing.gaps().stream()
            .filter(gap -> !precedesBreak(gap.first()))
            .forEach(gap -> gapStartEpochs.add(gap.first()));
      }
    }
  }

  boolean mayFlagCut(long epoch) {
    return epoch >= minFlaggedEpoch;
  }

  boolean requiresClosure(long epoch) {
    return !flaggedEpochs.contains(epoch);
  }

  boolean isBroken(String stream) {
    return brokenStreams.contains(stream);
  }

  boolean changesBrokenStream(Operation write) {
    return write.request.changes().stream().anyMatch(change -> isBroken(change.key().stream()));
  }

  boolean precedesBreak(long epoch) {
    return epoch <= lastIntactEpoch;
  }

  boolean isAnsweredBeforeBreak(Operation operation) {
    return operation.reply != null
        && operation.clock.getLatestUs(operation.reply.timeUs()) <= startUs;
  }

  boolean isRequestedAfterBreakStart(Operation operation) {
    return operation.clock.getEarliestUs(operation.request.timeUs()) > startUs;
  }

  /** Returns whether a gap after the start of a break lies between the two cuts. */
  boolean hasReseedBetween(long earlierEpoch, long epoch) {
    return !gapStartEpochs.subSet(earlierEpoch, epoch).isEmpty();
  }

  /** Returns whether cut {@code epoch} may lack {@code write}, which {@code earlierEpoch} has. */
  boolean mayDropWrite(Operation write, long earlierEpoch, long epoch) {
    return changesBrokenStream(write)
        && write.clock.getEarliestUs(write.request.timeUs()) <= endUs
        && hasReseedBetween(earlierEpoch, epoch);
  }

  private void addPhase(Phase phase) {
    if (phase.kind() != PhaseKind.SOURCE_BREAK) {
      endUs = Math.min(endUs, phase.timeUs());
      return;
    }
    List<String> streams = phase.brokenStreams();
    if (streams == null || streams.isEmpty()) {
      throw new InputException(
          "source_break phase " + phase.name() + " names no stream; record it with --broken");
    }
    brokenStreams.addAll(streams);
    startUs = Math.min(startUs, phase.timeUs());
    endUs = Long.MAX_VALUE;
  }
}
