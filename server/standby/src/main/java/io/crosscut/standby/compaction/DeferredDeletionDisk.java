package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.ForwardingDisk;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standby.store.StoreLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Moves large log segments aside instead of deleting them, so that they can be truncated in small
 * steps. A file system that discards gigabytes at once stalls every sync meanwhile. Measurements:
 * journal/compaction-throughput.md.
 */
public final class DeferredDeletionDisk extends ForwardingDisk {
  static final long STEP_BYTES = 8 << 20;

  private record PendingFile(Path path, long byteCount) {}

  private final Path directory;
  private final Queue<PendingFile> pendingFiles = new ConcurrentLinkedQueue<>();
  private final AtomicLong deferredBytes = new AtomicLong();
  private final AtomicLong fileCount = new AtomicLong();
  private volatile boolean deferring;
  private long truncatedBytes;

  public DeferredDeletionDisk(Disk disk, StoreLayout layout) {
    super(disk);
    directory = layout.getScratchDirectory().resolve("expired");
  }

  @Override
  public void delete(Path file) throws IOException {
    long byteCount = 0;
    if (deferring && LogReader.isSegment(file) && exists(file) && !hasOtherLinks(file)) {
      try (DiskFile segment = openForReading(file)) {
        byteCount = segment.getSize();
      }
    }
    if (byteCount <= STEP_BYTES) {
      super.delete(file);
      return;
    }
    Path target = directory.resolve(Long.toString(fileCount.incrementAndGet()));
    createDirectories(directory);
    rename(file, target);
    // A power loss must not return a truncated segment to its log.
    syncDirectory(requireNonNull(file.getParent()));
    pendingFiles.add(new PendingFile(target, byteCount));
    deferredBytes.addAndGet(byteCount);
  }

  void setDeferring(boolean value) {
    deferring = value;
  }

  /** Returns the size of the files that were moved aside since the last call. */
  long takeDeferredBytes() {
    return deferredBytes.getAndSet(0);
  }

  /**
   * Frees up to {@code maxBytes} of the oldest such file, which must exist, and returns the count.
   * One thread calls it.
   */
  long freeBytes(long maxBytes) throws IOException {
    PendingFile pending = pendingFiles.element();
    long remainingBytes = pending.byteCount() - truncatedBytes;
    if (remainingBytes <= maxBytes) {
      super.delete(pendingFiles.remove().path());
      truncatedBytes = 0;
      return remainingBytes;
    }
    try (DiskFile file = openForWriting(pending.path())) {
      file.truncate(remainingBytes - maxBytes);
    }
    truncatedBytes += maxBytes;
    return maxBytes;
  }
}
