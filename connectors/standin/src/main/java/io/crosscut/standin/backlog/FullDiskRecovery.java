package io.crosscut.standin.backlog;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.ClosedLog;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.ControlBlock;
import io.crosscut.standin.log.ControlBlockDirectory;
import io.crosscut.standin.log.LogHistory;
import io.crosscut.standin.store.BlobFiles;
import io.crosscut.standin.store.StateStore;
import io.crosscut.standin.store.TrimmableStore;
import io.crosscut.standin.store.UnappliedBlobs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees what the {@link Trimmer} would, before a server starts on a disk that is too full for the
 * start. It only deletes, because another program may take any space that becomes free.
 */
public final class FullDiskRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(FullDiskRecovery.class);

  /** Suffices for a start and the first flush. */
  private static final long MIN_FREE_BYTES = 256 << 20;

  private final Disk disk;
  private final Path directory;
  private final Path logDirectory;
  private final BlobFiles blobs;

  private FullDiskRecovery(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
    logDirectory = CommitLog.getLogDirectory(directory);
    blobs = new BlobFiles(disk, directory);
  }

  /** Frees space in the locked {@code directory}, whose control block is {@code blockName}. */
  public static void freeSpace(
      Disk disk, Path directory, ControlBlockDirectory controlBlocks, String blockName)
      throws IOException {
    FullDiskRecovery recovery = new FullDiskRecovery(disk, directory);
    if (disk.getFreeBytes(directory) >= MIN_FREE_BYTES
        || !disk.exists(recovery.logDirectory)
        || !StateStore.hasStore(directory)) {
      return;
    }
    ClosedLog.deleteSpareSegments(disk, recovery.logDirectory);
    SnapshotPin.deleteUnlockedPins(disk, directory);
    try (StateStore store = StateStore.openReadOnly(directory)) {
      UnappliedBlobs unapplied = UnappliedBlobs.readLog(disk, directory, store);
      for (UUID blobId : recovery.blobs.listUploadIds()) {
        recovery.blobs.endUpload(blobId, unapplied.isCommitted(blobId));
      }
      recovery.dropBacklog(
          store, unapplied.listReplacedBlobs(), controlBlocks.findBlock(blockName));
    }
  }

  /**
   * Also deletes the obsolete blobs of an open snapshot and of the last flush. An agent that misses
   * one finds its object overwritten, and reseeds.
   */
  private void dropBacklog(
      StateStore store, List<BlobReference> replacedBlobs, Optional<ControlBlock> control)
      throws IOException {
    TrimmableState state = new TrimmableStore(store);
    long position = store.readCheckpoint().position();
    long backlogBytes =
        ClosedLog.countTrimmableBytes(disk, logDirectory, position - 1)
            + state.readObsoleteBytes(0)
            + replacedBlobs.stream().mapToLong(BlobReference::size).sum();
    long freeBytes = disk.getFreeBytes(directory);
    if (freeBytes >= Math.min(backlogBytes, MIN_FREE_BYTES)) {
      return;
    }
    LOGGER.warn(
        "dropping the backup's backlog of up to {} bytes, because {} bytes are free in {}; the"
            + " agent will reseed this source if it needs them",
        backlogBytes,
        freeBytes,
        directory);
    LogHistory.trimToLastFlush(disk, directory);
    control.ifPresent(block -> block.raise(ControlBlock.Field.TRIM_POSITION, position));
    ClosedLog.trimBefore(disk, logDirectory, position - 1);
    List<UUID> blobIds = new ArrayList<>(replacedBlobs.stream().map(BlobReference::id).toList());
    state.scanObsoleteBlobs(0, Long.MAX_VALUE, blob -> blobIds.add(blob.id()));
    if (!blobIds.isEmpty()) {
      blobs.deleteBlobs(blobIds);
    }
  }
}
