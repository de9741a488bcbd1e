package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableSet;

/** Discards the entries of a closed {@link RecordLog} from its damage on. */
public final class LogTruncation {
  private LogTruncation() {}

  /** Makes the log end at {@code position}, which a {@link DamagedLogException} has named. */
  public static void truncateLog(Disk disk, Path directory, long position) throws IOException {
    NavigableSet<Long> basePositions = LogFormat.listBasePositions(disk, directory);
    for (long basePosition : basePositions.tailSet(position, false).reversed()) {
      disk.delete(LogFormat.getSegmentPath(directory, basePosition));
      disk.syncDirectory(directory);
    }
    Long basePosition = basePositions.floor(position);
    if (basePosition == null || !tryTruncateSegment(disk, directory, basePosition, position)) {
      LogFormat.createSegment(disk, directory, position, 0);
    }
    new SyncedPositionFile(disk, directory, position).close();
  }

  private static boolean tryTruncateSegment(
      Disk disk, Path directory, long basePosition, long position) throws IOException {
    long offset = LogFormat.getFileOffset(basePosition, position);
    try (DiskFile segment =
        disk.openForWriting(LogFormat.getSegmentPath(directory, basePosition))) {
      if (segment.getSize() < offset) {
        return false;
      }
      segment.truncate(offset);
      segment.sync();
      return true;
    }
  }
}
