package io.crosscut.standby.ingest;

import io.crosscut.platform.Disk;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Drops a batch of frames that does not fit on the file system, because another program can take
 * the space after the frames were accepted. They are sent, fetched or built again later.
 */
final class FreeSpaceFilter {
  /** The most that is written between two queries of the file system, besides one batch. */
  private static final long MAX_CREDIT_BYTES = 1 << 20;

  private final Disk disk;
  private final Path directory;
  private final AtomicLong exemptBytes = new AtomicLong();
  private long creditBytes;

  FreeSpaceFilter(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /** Lets {@code byteCount} further bytes pass without free space. Any thread may call it. */
  void exemptBytes(long byteCount) {
    exemptBytes.addAndGet(byteCount);
  }

  /** Returns {@code frames} if they fit, and otherwise none. One disk thread calls it. */
  List<Frame> filterFrames(List<Frame> frames) throws IOException {
    long batchBytes = frames.stream().mapToLong(frame -> frame.payload().length).sum();
    long byteCount =
        Math.max(
            0, batchBytes - exemptBytes.getAndUpdate(bytes -> Math.max(0, bytes - batchBytes)));
    if (byteCount > creditBytes) {
      creditBytes = Math.min(disk.getFreeBytes(directory), byteCount + MAX_CREDIT_BYTES);
      if (byteCount > creditBytes) {
        return List.of();
      }
    }
    creditBytes -= byteCount;
    return frames;
  }
}
