package io.crosscut.standin.store;

import io.crosscut.standin.backlog.ObsoleteBlob;
import io.crosscut.standin.backlog.TrimmableState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** A {@link StateStore} as the trimmer sees it. {@link BlobTracker} lists its obsolete blobs. */
public final class TrimmableStore implements TrimmableState {
  private final StateStore store;

  public TrimmableStore(StateStore store) {
    this.store = store;
  }

  @Override
  public long readDurablePosition() throws IOException {
    // Without a write-ahead log, this tier skips the memtables.
    try (ReadOptions options = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER)) {
      byte[] checkpoint =
          store
              .getHandle()
              .get(options, StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.CHECKPOINT));
      return StoreKeys.decodeLong(checkpoint);
    } catch (RocksDBException e) {
      throw StateStore.createReadError(e);
    }
  }

  @Override
  public void flushState() throws IOException {
    try (FlushOptions options =
        new FlushOptions().setWaitForFlush(true).setAllowWriteStall(false)) {
      StateWriter.runAction(() -> store.getHandle().flush(options));
    }
  }

  @Override
  public long readObsoleteBytes(long position) throws IOException {
    AtomicLong byteCount = new AtomicLong();
    scanEntries(
        position,
        (_, value) -> {
          long earlierBytes = ByteBuffer.wrap(value).getLong(Long.BYTES);
          byteCount.set(store.readLong(BlobTracker.TOTAL_BYTES_KEY) - earlierBytes);
          return false;
        });
    return byteCount.get();
  }

  @Override
  public void scanObsoleteBlobs(long startPosition, long endPosition, ObsoleteBlob.Visitor visitor)
      throws IOException {
    scanEntries(
        startPosition,
        (key, value) -> {
          ByteBuffer suffix = StateStore.wrapSuffix(key);
          long removalPosition = suffix.getLong();
          if (removalPosition < endPosition) {
            UUID id = new UUID(suffix.getLong(), suffix.getLong());
            long diskBytes =
                value.length > 2 * Long.BYTES ? ByteBuffer.wrap(value).getLong(2 * Long.BYTES) : 0;
            visitor.visitBlob(
                new ObsoleteBlob(id, StoreKeys.decodeLong(value), removalPosition, diskBytes));
          }
          return removalPosition < endPosition;
        });
  }

  @Override
  public void removeObsoleteBlob(ObsoleteBlob blob) throws IOException {
    try (WriteOptions options = new WriteOptions().setDisableWAL(true)) {
      StateWriter.runAction(
          () -> {
            store.getHandle().delete(options, StoreKeys.createBlobKey(blob.id()));
            store
                .getHandle()
                .delete(options, BlobTracker.createEntryKey(blob.removalPosition(), blob.id()));
          });
    }
  }

  private void scanEntries(long position, StateStore.RawVisitor visitor) throws IOException {
    store.scanRange(
        StoreKeys.SERVER_INDEX,
        StoreKeys.OBSOLETE_BLOB,
        StoreKeys.encodeLongs(position),
        false,
        visitor);
  }
}
