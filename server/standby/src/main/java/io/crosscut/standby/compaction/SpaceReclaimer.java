package io.crosscut.standby.compaction;

import io.crosscut.platform.EventLoop;
import io.crosscut.platform.Worker;

/**
 * Frees the files of a {@link DeferredDeletionDisk} at the pace of compaction, or at once if space
 * is short.
 */
final class SpaceReclaimer {
  private static final double MIN_BYTES_PER_SECOND = 400e6;

  private final EventLoop loop;
  private final Worker thread;
  private final DeferredDeletionDisk disk;
  private final DiskBudget budget;
  private final CompactionPacer pacer;
  private long countedBytes;
  private boolean busy;

  SpaceReclaimer(
      EventLoop loop, DeferredDeletionDisk disk, DiskBudget budget, CompactionPacer pacer) {
    this.loop = loop;
    this.disk = disk;
    this.budget = budget;
    this.pacer = pacer;
    thread = loop.createWorker("space-reclaimer");
  }

  /** Returns the bytes of deleted files that the budget counts as used. */
  long getCountedBytes() {
    return countedBytes;
  }

  /** Takes over the files that were deleted since the last call. */
  void reclaimSpace() {
    countBytes(disk.takeDeferredBytes());
    disk.setDeferring(!budget.isShortOfSpace());
    startStep();
  }

  private void startStep() {
    if (busy || countedBytes == 0) {
      return;
    }
    busy = true;
    boolean paced = !budget.isShortOfSpace();
    long maxBytes = paced ? Math.min(countedBytes, DeferredDeletionDisk.STEP_BYTES) : countedBytes;
    double bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, pacer.getBytesPerSecond());
    thread.submit(
        () -> disk.freeBytes(maxBytes),
        freedBytes -> {
          countBytes(-freedBytes);
          loop.schedule(
              paced ? (long) (1e9 * freedBytes / bytesPerSecond) : 0,
              () -> {
                busy = false;
                startStep();
              });
        });
  }

  private void countBytes(long byteCount) {
    countedBytes += byteCount;
    budget.addScratchBytes(byteCount);
  }
}
