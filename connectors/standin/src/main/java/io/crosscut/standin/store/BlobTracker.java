package io.crosscut.standin.store;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.standin.log.LogRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the blob of each object that a record deletes or overwrites, in that record's batch. An
 * entry has the total size of all earlier entries, so the size of any range takes two lookups.
 */
final class BlobTracker implements LogRecord.Visitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(BlobTracker.class);

  static final byte[] TOTAL_BYTES_KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.OBSOLETE_BYTES);

  /** The disk space that a file takes beyond its content, at most. */
  private static final long FILE_OVERHEAD_BYTES = 4096;

  private final StateStore store;

  private final BlobChanges changes = new BlobChanges();
  private final Map<UUID, Long> unwrittenCommitPositions = new HashMap<>();
  private long totalBytes;

  BlobTracker(StateStore store) throws IOException {
    this.store = store;
    totalBytes = store.readLong(TOTAL_BYTES_KEY);
  }

  /** Call it after {@code record} was added to the batch. */
  @Override
  public void visitRecord(LogRecord record) throws IOException {
    changes.addRecord(
        record.position(), record.streamIndex(), record.bytes(), record.offset(), record.length());
  }

  /** Call it before the batch is written. */
  @Override
  public void finishBlock(long endPosition) throws IOException {
    changes.drainChanges(
        key -> BlobChanges.findReadableBlob(store, key),
        (position, oldBlob, newBlob) -> {
          if (oldBlob != null) {
            addEntry(position, oldBlob);
          }
          if (newBlob != null) {
            unwrittenCommitPositions.put(newBlob.id(), position);
            store.getWriter().putLongs(StoreKeys.createBlobKey(newBlob.id()), position);
          }
        });
    unwrittenCommitPositions.clear();
  }

  static byte[] createEntryKey(long removalPosition, UUID blobId) {
    return StoreKeys.createKey(
        StoreKeys.SERVER_INDEX,
        StoreKeys.OBSOLETE_BLOB,
        StoreKeys.encodeLongs(
            removalPosition, blobId.getMostSignificantBits(), blobId.getLeastSignificantBits()));
  }

  private void addEntry(long position, BlobReference blob) throws IOException {
    Long commitPosition = unwrittenCommitPositions.get(blob.id());
    if (commitPosition == null) {
      try {
        commitPosition = store.readLong(StoreKeys.createBlobKey(blob.id()));
      } catch (IOException e) {
        // Without the position, nothing shows whether the backup still needs the blob.
        LOGGER.warn("the obsolete blob {} is not deleted: {}", blob.id(), e.getMessage());
        return;
      }
    }
    long diskBytes = blob.size() + FILE_OVERHEAD_BYTES;
    store
        .getWriter()
        .putLongs(createEntryKey(position, blob.id()), commitPosition, totalBytes, diskBytes);
    totalBytes += diskBytes;
    store.getWriter().putLongs(TOTAL_BYTES_KEY, totalBytes);
  }
}
