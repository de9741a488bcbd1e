package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Trimmed segment files of one log that wait to be overwritten as new segments. Freeing a file's
 * blocks can stall every sync on the device; see journal/segment-reuse.md. One thread adds files,
 * and another takes them.
 */
final class SpareSegments {
  static final int MAX_COUNT = 3;

  private static final String SUFFIX = ".spare";

  private final Disk disk;
  private final Path directory;
  private final long segmentBytes;
  private final Queue<Path> files = new ConcurrentLinkedQueue<>();

  /** Takes over the spare files in {@code directory}. */
  SpareSegments(Disk disk, Path directory, long segmentBytes) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    disk.listNames(directory).stream()
        .filter(name -> name.endsWith(SUFFIX))
        .map(directory::resolve)
        .forEach(files::add);
  }

  /** Durably removes {@code segment} from the log and keeps it, unless there are enough spares. */
  boolean tryAddSegment(Path segment) throws IOException {
    if (files.size() >= MAX_COUNT || !isReusable(segment)) {
      return false;
    }
    Path spare = segment.resolveSibling(segment.getFileName() + SUFFIX);
    disk.rename(segment, spare);
    // A power loss must not return an overwritten file to the log.
    disk.syncDirectory(directory);
    return files.add(spare);
  }

  /** Acts like {@link LogFormat#createSegment}, with a spare file if there is one. */
  void createSegment(long basePosition, long fingerprint) throws IOException {
    for (Path spare = files.poll(); spare != null; spare = files.poll()) {
      if (isReusable(spare)) {
        LogFormat.reuseAsSegment(disk, spare, basePosition, fingerprint);
        return;
      }
      disk.delete(spare);
    }
    LogFormat.createSegment(disk, directory, basePosition, fingerprint);
  }

  void deleteFiles() throws IOException {
    for (Path spare = files.poll(); spare != null; spare = files.poll()) {
      disk.delete(spare);
      disk.syncDirectory(directory);
    }
  }

  private boolean isReusable(Path path) throws IOException {
    if (!disk.exists(path) || disk.hasOtherLinks(path)) {
      return false;
    }
    try (DiskFile file = disk.openForReading(path)) {
      // A file grows by part of an entry with each use.
      return file.getSize() >= segmentBytes && file.getSize() <= 2 * segmentBytes;
    }
  }
}
