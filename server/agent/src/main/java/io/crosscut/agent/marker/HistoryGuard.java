package io.crosscut.agent.marker;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.marker.MarkerJournal;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import java.io.IOException;
import java.util.List;

/**
 * Compares the source with the standbys' markers, and releases the history that two standbys store.
 * For the source thread.
 */
public final class HistoryGuard {
  private final SourceAdapter source;
  private final MarkerJournal journal;

  public HistoryGuard(SourceAdapter source, MarkerJournal journal) {
    this.source = source;
    this.journal = journal;
  }

  /**
   * Verifies that a marker that a standby has seen is in the journal and still valid in the log. An
   * external source's server is not asked: its cursor compares each marker that it reaches, and
   * {@link #verifyNoBreak} the newest.
   */
  public void verifyMarker(long epoch, long markerHash) throws IOException {
    if (epoch > journal.getLastEpoch()) {
      if (source.getClosure() != null) {
        // The coordinators supply the marker, and close no epoch twice.
        return;
      }
      throw createJournalError(
          epoch,
          "the backup knows marker "
              + epoch
              + ", but the marker journal ends at "
              + journal.getLastEpoch());
    }
    if (epoch >= journal.getFirstEpoch()) {
      MarkerEntry entry = journal.readEntry(epoch);
      if (entry.computeHash() != markerHash) {
        throw createJournalError(
            epoch, "marker " + epoch + " in the journal differs from the backup's");
      }
      if (source.getClosure() == null) {
        verifyUnlessTrimmed(entry);
      }
    }
  }

  /**
   * Returns whether this host has placed that marker, also if it has since lost only its journal.
   */
  public boolean hasPlacedMarker(long epoch, long markerHash) throws IOException {
    try {
      verifyMarker(epoch, markerHash);
      return true;
    } catch (SourceTrimmedException journalLost) {
      return true;
    } catch (SourceDivergedException different) {
      return false;
    }
  }

  /** Verifies that the source has lost nothing that {@code markers} or the journal refer to. */
  public void verifyNoBreak(List<NewestMarker> markers) throws IOException {
    for (NewestMarker marker : markers) {
      if (!hasLostOnlyJournal(marker.epoch())) {
        verifyMarker(marker.epoch(), marker.hash());
      }
    }
    MarkerEntry entry = journal.getLastEntry();
    if (entry != null) {
      verifyUnlessTrimmed(entry);
    }
  }

  /**
   * Releases history before {@code epoch}, and returns the oldest epoch at which a session can
   * resume. A failover can strand everything after {@code announcedEpoch}, so that stays listable.
   */
  public long releaseBefore(long epoch, long announcedEpoch) throws IOException {
    if (epoch >= journal.getFirstEpoch() && epoch <= journal.getLastEpoch()) {
      long savedEpoch = Math.min(epoch, announcedEpoch);
      source.retainUnsavedFrom(
          savedEpoch < journal.getFirstEpoch() ? null : journal.readEntry(savedEpoch).marker());
      source.retainFrom(journal.readEntry(epoch).marker());
      journal.trimBefore(savedEpoch);
    }
    return getOldestResumeEpoch();
  }

  /** Returns the epoch before the oldest delta whose marker is in the journal. */
  public long getOldestResumeEpoch() {
    return Math.max(journal.getFirstEpoch(), journal.getGeneration()) - 1;
  }

  /**
   * Returns whether the journal lacks markers that it once had, by the service's own record. Place
   * no marker then: that would erase the evidence of {@link #hasLostOnlyJournal}.
   */
  public boolean isJournalLost() throws IOException {
    return journal.hasLostLastEntry()
        || journal.getLastEpoch() < source.readMarkerProgress().journaledEpoch();
  }

  /**
   * Returns whether the journal is lost, but the service's {@code placedEpoch} still covers marker
   * {@code epoch}. After a rollback of the host, both would be older. The journal of an external
   * source is only a cache.
   */
  private boolean hasLostOnlyJournal(long epoch) throws IOException {
    return source.getClosure() != null
        || (isJournalLost() && epoch <= source.readMarkerProgress().placedEpoch());
  }

  private IOException createJournalError(long epoch, String mismatch) throws IOException {
    return hasLostOnlyJournal(epoch)
        ? new SourceTrimmedException(mismatch + "; the agent's data_directory was old or empty")
        : new SourceDivergedException(mismatch + "; the host had an old or empty disk");
  }

  private void verifyUnlessTrimmed(MarkerEntry entry) throws IOException {
    try {
      source.verifyMarker(entry.marker());
    } catch (SourceTrimmedException trimmed) {
      // The log has grown past the marker, and a read from there reports that.
    }
  }
}
