package io.crosscut.standin.log;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** What the log's history and the placed epoch show about the timeline of a data directory. */
public final class DirectoryOrigin {
  private DirectoryOrigin() {}

  /**
   * Throws unless {@code dataDirectory} can be the output of the promotion whose timeline has its
   * first marker in {@code firstEpoch}.
   */
  public static void requirePromotedData(Disk disk, Path dataDirectory, long firstEpoch)
      throws IOException {
    Optional<LogHistory> history = LogHistory.readIfIntact(disk, dataDirectory);
    long placedEpoch = readPlacedEpoch(disk, dataDirectory);
    // A directory that is bound to the timeline has lower epochs only from another backup of it.
    if (history.filter(LogHistory::startsWithEmptyState).isPresent()
        || (placedEpoch > 0 && placedEpoch < firstEpoch && !hasTimeline(disk, dataDirectory))) {
      String message =
          "data_directory "
              + dataDirectory
              + " lacks the data that 'crosscut promote' has written for this timeline";
      // Unless this directory has markers of the timeline, its cuts are those of another one.
      throw placedEpoch < firstEpoch
          ? new SourceDivergedException(message)
          : new SourceDivergedException(message, firstEpoch - 1);
    }
  }

  /** Returns whether {@code dataDirectory} has state that precedes its log. */
  public static boolean isRestored(Disk disk, Path dataDirectory) throws IOException {
    return !readHistory(disk, dataDirectory).startsWithEmptyState();
  }

  /** Returns whether {@code marker} was placed in {@code dataDirectory}. */
  public static boolean hasMarker(Disk disk, Path dataDirectory, Marker marker) throws IOException {
    LogPosition position = LogPosition.fromMarker(marker);
    long placedEpoch = readPlacedEpoch(disk, dataDirectory);
    // An agent of version 1.0.0 stores no placed epoch.
    return readHistory(disk, dataDirectory).matchesRun(position.offset(), position.fingerprint())
        && (placedEpoch == 0 || placedEpoch >= marker.epoch());
  }

  private static LogHistory readHistory(Disk disk, Path dataDirectory) throws IOException {
    return LogHistory.readIfIntact(disk, dataDirectory).orElse(LogHistory.EMPTY);
  }

  private static boolean hasTimeline(Disk disk, Path dataDirectory) throws IOException {
    try {
      return DataDirectory.hasTimeline(disk, dataDirectory);
    } catch (CorruptDataException _) {
      return false;
    }
  }

  /** Returns the greatest epoch of any marker in {@code dataDirectory}, or 0. */
  public static long readPlacedEpoch(Disk disk, Path dataDirectory) throws IOException {
    return new PlacedEpochFile(disk, dataDirectory).readProgress().placedEpoch();
  }
}
