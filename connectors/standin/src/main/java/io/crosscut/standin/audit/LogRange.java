package io.crosscut.standin.audit;

import io.crosscut.connector.audit.Coverage;
import io.crosscut.connector.audit.StrandedWriteReader;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.DirectoryOrigin;
import io.crosscut.standin.log.LogHistory;
import io.crosscut.standin.log.PublishedLog;
import io.crosscut.standin.store.RestoredStore;
import io.crosscut.standin.store.StateStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stand-in's log that follows the final cut.
 *
 * @param retainedPosition the start of the oldest segment
 * @param markerPosition the final cut's marker, or the end of what an old disk has of that cut;
 *     null if neither is known
 * @param endPosition the end of the stored bytes
 * @param journaledPosition the agent's last marker, before which every entry was committed
 * @param problems why records after the final cut may be missing from the range
 */
record LogRange(
    long retainedPosition,
    @Nullable Long markerPosition,
    @Nullable String markerId,
    long endPosition,
    long journaledPosition,
    List<LogHistory.Run> runs,
    List<String> problems) {
  static String formatMarker(Marker marker) {
    LogPosition position = LogPosition.fromMarker(marker);
    return position.offset() + ":" + HexFormat.of().toHexDigits(position.fingerprint());
  }

  static String describeMissingRecords(Marker marker) {
    return "its log lacks records that were committed before marker "
        + marker.epoch()
        + "; the disk is old or damaged";
  }

  /** Compares the log of {@code standin} with the markers of {@code cut}. */
  static LogRange locateCut(Disk disk, StandinConfig standin, StrandedWriteReader.FinalMarkers cut)
      throws IOException {
    List<String> problems = new ArrayList<>();
    Marker marker = cut.marker();
    Marker lastMarker = cut.lastMarker();
    Path logDirectory = CommitLog.getLogDirectory(standin.dataDirectory());
    try (LogReader reader = new LogReader(disk, logDirectory)) {
      StoredLog log =
          new StoredLog(
              reader,
              LogHistory.read(disk, standin.dataDirectory()),
              reader
                  .findNextSegment(-1)
                  .orElseThrow(() -> new IOException(logDirectory + " contains no log")));
      if (lastMarker != null && log.contradictsMarker(lastMarker)) {
        problems.add(describeMissingRecords(lastMarker));
      }
      Long markerPosition = null;
      if (cut.excludesSource()) {
        markerPosition = 0L;
      } else if (marker == null && lastMarker == null && isUnmarkedPromotion(disk, standin)) {
        markerPosition = 0L;
        problems.add(Coverage.UNCONFIRMED_START);
      } else if (cut.mayPrecedeTimeline() && isRestoredAt(disk, standin, cut.epoch())) {
        // A separate backup reuses the epochs of the preceding timeline, whose cut this can be.
        marker = null;
        markerPosition = 0L;
        problems.add(Coverage.UNCONFIRMED_START);
      } else if (marker != null && !log.contradictsMarker(marker)) {
        markerPosition = PublishedLog.getPosition(marker);
      } else if (marker != null && log.findRollbackPosition(marker).isPresent()) {
        // What the service has written since carries old epochs.
        markerPosition = log.findRollbackPosition(marker).getAsLong();
        problems.add(describeMissingRecords(marker));
      } else {
        problems.add(
            (marker == null
                    ? "neither a standby nor its agent's journal supplied"
                    : "its log does not match")
                + " the marker of cut "
                + cut.epoch()
                + ", so only records of later epochs are listed");
      }
      if (markerPosition != null && log.isTrimmedAt(markerPosition)) {
        problems.add(
            "its log was trimmed from the final cut at position "
                + markerPosition
                + " to position "
                + log.retainedPosition()
                + "; compare 'crosscut dump' of it with a restore of the final cut");
      }
      // Read first, because a running service raises both.
      long syncedPosition = reader.readSyncedPosition();
      long endPosition = reader.findStoredEndPosition();
      if (endPosition < syncedPosition) {
        problems.add(
            "its log is truncated: it ends at position %d, but was synced up to position %d"
                .formatted(endPosition, syncedPosition));
      }
      return new LogRange(
          log.retainedPosition(),
          markerPosition,
          marker == null ? null : formatMarker(marker),
          endPosition,
          PublishedLog.getPosition(lastMarker),
          log.history().map(LogHistory::runs).orElse(List.of()),
          problems);
    }
  }

  /** This is also true of a copy from before the first marker, and after damage to its epoch. */
  private static boolean isUnmarkedPromotion(Disk disk, StandinConfig standin) throws IOException {
    return DirectoryOrigin.isRestored(disk, standin.dataDirectory())
        && DirectoryOrigin.readPlacedEpoch(disk, standin.dataDirectory()) == 0;
  }

  private static boolean isRestoredAt(Disk disk, StandinConfig standin, long epoch)
      throws IOException {
    if (!DirectoryOrigin.isRestored(disk, standin.dataDirectory())) {
      return false;
    }
    try (StateStore store = StateStore.openReadOnly(standin.dataDirectory())) {
      return RestoredStore.findRestoredCut(store)
          .filter(progress -> progress.getLastEpoch() == epoch)
          .isPresent();
    } catch (IOException _) {
      // The log of a damaged store is still listed, and the standbys decide where its cut is.
      return true;
    }
  }

  private record StoredLog(LogReader reader, Optional<LogHistory> history, long retainedPosition) {
    /** The fingerprint of a position is in the entry that ends there. */
    boolean isTrimmedAt(long position) {
      return retainedPosition > 0 && position <= retainedPosition;
    }

    /**
     * Returns where the service has continued a copy of the log that ended before {@code marker}.
     */
    OptionalLong findRollbackPosition(Marker marker) {
      return history.stream()
          .flatMapToLong(
              stored ->
                  stored.findNextRunStart(LogPosition.fromMarker(marker).fingerprint()).stream())
          .filter(position -> position < PublishedLog.getPosition(marker))
          .findFirst();
    }

    boolean contradictsMarker(Marker marker) throws IOException {
      long position = PublishedLog.getPosition(marker);
      try {
        return !isTrimmedAt(position)
            && (history.isEmpty()
                || history
                        .get()
                        .computeMarkerFingerprint(position, reader.readFingerprint(position))
                    != LogPosition.fromMarker(marker).fingerprint());
      } catch (CorruptDataException _) {
        return true;
      }
    }
  }
}
