package io.crosscut.standin.store;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.platform.Disk;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.log.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Collects the blobs that the log after a store's state commits or replaces, and writes nothing.
 */
public final class UnappliedBlobs implements LogRecord.Visitor {
  private final StateStore store;
  private final long appliedPosition;
  private final BlobChanges changes = new BlobChanges();
  private final Set<UUID> committedIds = new HashSet<>();
  private final List<BlobReference> replacedBlobs = new ArrayList<>();

  private UnappliedBlobs(StateStore store) throws IOException {
    this.store = store;
    appliedPosition = store.readLong(LogApplier.POSITION_KEY);
  }

  /** Makes the log of a stopped service durable, and reads it. */
  public static UnappliedBlobs readLog(Disk disk, Path dataDirectory, StateStore store)
      throws IOException {
    UnappliedBlobs blobs = new UnappliedBlobs(store);
    CommitLog.replayLog(
        disk,
        dataDirectory,
        store.readAppliedCheckpoint(),
        disk.exists(dataDirectory.resolve(BlobFiles.DIRECTORY_NAME)) ? blobs : _ -> {});
    blobs.changes.drainChanges(
        key -> BlobChanges.findReadableBlob(store, key),
        (_, oldBlob, newBlob) -> {
          if (oldBlob != null) {
            blobs.replacedBlobs.add(oldBlob);
          }
          if (newBlob != null) {
            blobs.committedIds.add(newBlob.id());
          }
        });
    return blobs;
  }

  @Override
  public void visitRecord(LogRecord record) throws IOException {
    if (record.position() > appliedPosition) {
      changes.addRecord(
          record.position(),
          record.streamIndex(),
          record.bytes(),
          record.offset(),
          record.length());
    }
  }

  /** Returns whether a record in the store or in the log has referred to {@code blobId}. */
  public boolean isCommitted(UUID blobId) throws IOException {
    return committedIds.contains(blobId) || store.isBlobCommitted(blobId);
  }

  public List<BlobReference> listReplacedBlobs() {
    return replacedBlobs;
  }
}
