package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableSet;

/** Operations on the directory of a {@link RecordLog} that is not open. None needs free space. */
public final class ClosedLog {
  private ClosedLog() {}

  /** Acts like {@link RecordLog#scanEntries}, from the synced {@code position} on. */
  public static void scanEntries(
      Disk disk, Path directory, long position, RecordLog.EntryVisitor visitor) throws IOException {
    LogRecovery.findEnd(disk, directory, position, visitor, /* mayReuseSegments= */ true);
  }

  /** Acts like {@link RecordLog#trimBefore}. */
  public static void trimBefore(Disk disk, Path directory, long position) throws IOException {
    NavigableSet<Long> basePositions =
        LogFormat.listBasePositions(disk, directory).headSet(position, true);
    while (basePositions.size() > 1) {
      disk.delete(LogFormat.getSegmentPath(directory, basePositions.removeFirst()));
      disk.syncDirectory(directory);
    }
  }

  /** Returns about how many bytes {@link #trimBefore} would free. */
  public static long countTrimmableBytes(Disk disk, Path directory, long position)
      throws IOException {
    NavigableSet<Long> basePositions =
        LogFormat.listBasePositions(disk, directory).headSet(position, true);
    return basePositions.isEmpty() ? 0 : basePositions.last() - basePositions.first();
  }

  /** Acts like {@link RecordLog#deleteSpareSegments}. */
  public static void deleteSpareSegments(Disk disk, Path directory) throws IOException {
    new SpareSegments(disk, directory, 0).deleteFiles();
  }
}
