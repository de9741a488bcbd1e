package io.crosscut.standins.store;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.MutationReader;
import io.crosscut.core.source.MutationVisitor;
import io.crosscut.standins.log.Checkpoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Applies records to a {@link StateStore}, for the live server, recovery and restore alike.
 * Applying a suffix of the log again has no net effect. One thread at a time uses it.
 */
public final class StateWriter implements Closeable {
  interface RocksAction {
    void run() throws RocksDBException;
  }

  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final RocksDB database;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();
  private final Applier applier = new Applier();
  private long batchBytes;

  StateWriter(RocksDB database) {
    this.database = database;
  }

  /**
   * Applies one record atomically. Readers may see it at once, and do after {@link #writeBatch}.
   */
  public void applyRecord(int streamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    addRecord(streamIndex, bytes, offset, length);
    if (batchBytes >= MAX_BATCH_BYTES) {
      writeBatch();
    }
  }

  /** Adds a record to the batch, which only {@link #writeBatch} applies. */
  void addRecord(int streamIndex, byte[] bytes, int offset, int length) throws IOException {
    applier.streamIndex = streamIndex;
    MutationReader.visitMutations(bytes, offset, length, applier);
    batchBytes += length;
  }

  void putLongs(byte[] key, long... values) throws IOException {
    putRawValue(key, StoreKeys.encodeLongs(values));
  }

  void putRawValue(byte[] key, byte[] value) throws IOException {
    runAction(() -> batch.put(key, value));
  }

  /** Stores the position up to which all records and all sessions were passed to this writer. */
  public void putCheckpoint(Checkpoint checkpoint) throws IOException {
    byte[] value = new byte[Long.BYTES + HybridTimestamp.BYTES];
    checkpoint.timestamp().writeTo(ByteBuffer.wrap(value).putLong(checkpoint.position()));
    runAction(
        () -> batch.put(StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.CHECKPOINT), value));
  }

  public void putSession(long sessionId, byte[] encodedSession) throws IOException {
    runAction(() -> batch.put(StoreKeys.createSessionKey(sessionId), encodedSession));
  }

  /** Makes everything applied so far visible. Batches become durable in this order. */
  public void writeBatch() throws IOException {
    if (batch.count() > 0) {
      runAction(() -> database.write(writeOptions, batch));
      batch.clear();
      batchBytes = 0;
    }
  }

  /** Makes everything applied so far durable. */
  public void flushStore() throws IOException {
    writeBatch();
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      runAction(() -> database.flush(options));
    }
  }

  static void runAction(RocksAction action) throws IOException {
    try {
      action.run();
    } catch (RocksDBException e) {
      throw new IOException("cannot write the state store: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    batch.close();
    writeOptions.close();
  }

  private final class Applier implements MutationVisitor {
    private int streamIndex;
    private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(2048);
    private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(64 << 10);

    @Override
    public void put(ByteBuffer key, ByteBuffer value) throws IOException {
      startKey(StoreKeys.MAP_ENTRY, key.remaining()).put(key);
      startValue(1 + value.remaining()).put(StoredValue.INLINE_TAG).put(value);
      putEntry();
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
      startKey(StoreKeys.MAP_ENTRY, key.remaining()).put(key);
      valueBuffer
          .clear()
          .put(StoredValue.BLOB_TAG)
          .putLong(blob.id().getMostSignificantBits())
          .putLong(blob.id().getLeastSignificantBits())
          .putLong(blob.size())
          .put(blob.sha256());
      putEntry();
      runAction(() -> batch.put(StoreKeys.createBlobKey(blob.id()), new byte[0]));
    }

    @Override
    public void delete(ByteBuffer key) throws IOException {
      startKey(StoreKeys.MAP_ENTRY, key.remaining()).put(key);
      runAction(() -> batch.delete(keyBuffer.flip()));
    }

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
      startKey(StoreKeys.SEQUENCE_ENTRY, Long.BYTES).putLong(offset);
      startValue(Integer.BYTES + key.remaining() + value.remaining())
          .putInt(key.remaining())
          .put(key)
          .put(value);
      putEntry();
    }

    @Override
    public void trim(long startOffset) throws IOException {
      runAction(
          () -> {
            batch.put(
                StoreKeys.createKey(streamIndex, StoreKeys.START_OFFSET),
                StoreKeys.encodeLongs(startOffset));
            batch.deleteRange(
                StoreKeys.createSequenceKey(streamIndex, 0),
                StoreKeys.createSequenceKey(streamIndex, startOffset));
          });
    }

    private ByteBuffer startKey(byte kind, int suffixBytes) {
      keyBuffer = clearOrGrow(keyBuffer, StoreKeys.PREFIX_BYTES + suffixBytes);
      return keyBuffer.putShort((short) streamIndex).put(kind);
    }

    private ByteBuffer startValue(int byteCount) {
      valueBuffer = clearOrGrow(valueBuffer, byteCount);
      return valueBuffer;
    }

    private void putEntry() throws IOException {
      runAction(() -> batch.put(keyBuffer.flip(), valueBuffer.flip()));
    }

    private static ByteBuffer clearOrGrow(ByteBuffer buffer, int byteCount) {
      return byteCount <= buffer.capacity()
          ? buffer.clear()
          : ByteBuffer.allocateDirect(Math.max(byteCount, 2 * buffer.capacity()));
    }
  }
}
