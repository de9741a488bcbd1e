package io.crosscut.standins.store;

import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.MutationReader;
import io.crosscut.core.source.MutationVisitor;
import io.crosscut.standins.log.LogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * Lists the blob of each object that a record deletes or overwrites, in that record's batch. An
 * entry has the total size of all earlier entries, so the size of any range takes two lookups.
 */
final class BlobTracker implements LogRecord.Visitor, MutationVisitor {
  static final byte[] TOTAL_BYTES_KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.OBSOLETE_BYTES);

  /** The disk space that a file takes beyond its content, at most. */
  private static final long FILE_OVERHEAD_BYTES = 4096;

  private record ObjectKey(int streamIndex, ByteBuffer key) {}

  private final StateStore store;

  /** The blob, if any, of each key that the unwritten batch changes. */
  private final Map<ObjectKey, Optional<BlobReference>> unwrittenBlobs = new HashMap<>();

  private final Map<UUID, Long> unwrittenCommitPositions = new HashMap<>();
  private long totalBytes;
  private int streamIndex;
  private long position;

  BlobTracker(StateStore store) throws IOException {
    this.store = store;
    totalBytes = store.readLong(TOTAL_BYTES_KEY);
  }

  /** Call it after {@code record} was added to the batch. */
  @Override
  public void visitRecord(LogRecord record) throws IOException {
    streamIndex = record.streamIndex();
    position = record.position();
    MutationReader.visitMutations(record.bytes(), record.offset(), record.length(), this);
  }

  /** Call it after the batch was written. */
  @Override
  public void finishBlock(long endPosition) {
    unwrittenBlobs.clear();
    unwrittenCommitPositions.clear();
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    replaceBlob(key, Optional.empty());
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    replaceBlob(key, Optional.of(blob));
    unwrittenCommitPositions.put(blob.id(), position);
    store.getWriter().putLongs(StoreKeys.createBlobKey(blob.id()), position);
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    replaceBlob(key, Optional.empty());
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) {}

  @Override
  public void trim(long startOffset) {}

  static byte[] createEntryKey(long removalPosition, UUID blobId) {
    return StoreKeys.createKey(
        StoreKeys.SERVER_INDEX,
        StoreKeys.OBSOLETE_BLOB,
        StoreKeys.encodeLongs(
            removalPosition, blobId.getMostSignificantBits(), blobId.getLeastSignificantBits()));
  }

  private void replaceBlob(ByteBuffer key, Optional<BlobReference> replacement) throws IOException {
    byte[] keyBytes = new byte[key.remaining()];
    key.get(keyBytes);
    Optional<BlobReference> unwritten =
        unwrittenBlobs.put(new ObjectKey(streamIndex, ByteBuffer.wrap(keyBytes)), replacement);
    if (unwritten == null) {
      if (store.findValue(streamIndex, keyBytes) instanceof StoredValue.Blob(BlobReference blob)) {
        addEntry(blob);
      }
    } else if (unwritten.isPresent()) {
      addEntry(unwritten.get());
    }
  }

  private void addEntry(BlobReference blob) throws IOException {
    Long commitPosition = unwrittenCommitPositions.get(blob.id());
    if (commitPosition == null) {
      commitPosition = store.readLong(StoreKeys.createBlobKey(blob.id()));
    }
    store.getWriter().putLongs(createEntryKey(position, blob.id()), commitPosition, totalBytes);
    totalBytes += blob.size() + FILE_OVERHEAD_BYTES;
    store.getWriter().putLongs(TOTAL_BYTES_KEY, totalBytes);
  }
}
