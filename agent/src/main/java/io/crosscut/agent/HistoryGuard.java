package io.crosscut.agent;

import io.crosscut.core.source.MarkerEntry;
import io.crosscut.core.source.MarkerJournal;
import io.crosscut.core.source.Source;
import io.crosscut.core.source.SourceDivergedException;
import io.crosscut.core.source.SourceTrimmedException;
import java.io.IOException;

/**
 * Compares the source with what the standbys have, and frees what they have. For the source thread.
 */
final class HistoryGuard {
  private final Source source;
  private final MarkerJournal journal;

  HistoryGuard(Source source, MarkerJournal journal) {
    this.source = source;
    this.journal = journal;
  }

  /**
   * Verifies that a marker that a standby has seen is in the journal and still valid in the log.
   */
  void verifyMarker(long epoch, long markerHash) throws IOException {
    if (epoch > journal.getLastEpoch()) {
      throw new SourceDivergedException(
          "a standby has marker "
              + epoch
              + ", but the marker journal ends at "
              + journal.getLastEpoch()
              + "; the host has an old or empty disk");
    }
    if (epoch >= journal.getFirstEpoch()) {
      MarkerEntry entry = journal.readEntry(epoch);
      if (entry.computeHash() != markerHash) {
        throw new SourceDivergedException(
            "marker "
                + epoch
                + " in the journal differs from the standby's; the host had an old or empty disk");
      }
      verifyUnlessTrimmed(entry);
    }
  }

  /** Verifies that the log still contains the journal's newest marker. */
  void verifyLastMarker() throws IOException {
    MarkerEntry entry = journal.getLastEntry();
    if (entry != null) {
      verifyUnlessTrimmed(entry);
    }
  }

  /**
   * Releases history before {@code epoch}, and returns the oldest epoch at which a session can
   * resume.
   */
  long releaseBefore(long epoch) throws IOException {
    if (epoch >= journal.getFirstEpoch() && epoch <= journal.getLastEpoch()) {
      source.retainFrom(journal.readEntry(epoch).marker());
      journal.trimBefore(epoch);
    }
    return getOldestResumeEpoch();
  }

  /** Returns the epoch before the oldest delta whose marker is in the journal. */
  long getOldestResumeEpoch() {
    return Math.max(journal.getFirstEpoch(), journal.getGeneration()) - 1;
  }

  private void verifyUnlessTrimmed(MarkerEntry entry) throws IOException {
    try {
      source.verifyMarker(entry.marker());
    } catch (SourceTrimmedException trimmed) {
      // The log has grown past the marker, and a read from there reports that.
    }
  }
}
