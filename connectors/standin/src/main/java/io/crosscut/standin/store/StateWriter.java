package io.crosscut.standin.store;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standin.log.Checkpoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.FlushOptions;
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

  private record Trim(int streamIndex, long startOffset) {}

  private static final int MAX_BATCH_BYTES = 1 << 20;

  private final RocksDatabase database;
  private final TrimmedRanges trimmedRanges;
  private final List<Trim> trims = new ArrayList<>();
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();
  private final PairEncoder encoder = new PairEncoder(new BatchSink());
  private long batchBytes;

  StateWriter(RocksDatabase database, TrimmedRanges trimmedRanges) {
    this.database = database;
    this.trimmedRanges = trimmedRanges;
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
    encoder.encodeRecord(streamIndex, bytes, offset, length);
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
    putCheckpoint(StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.CHECKPOINT), checkpoint);
  }

  void putCheckpoint(byte[] key, Checkpoint checkpoint) throws IOException {
    byte[] value = new byte[Long.BYTES + HybridTimestamp.BYTES];
    checkpoint.timestamp().writeTo(ByteBuffer.wrap(value).putLong(checkpoint.position()));
    putRawValue(key, value);
  }

  void deleteRawRange(byte[] startKey, byte[] endKey) throws IOException {
    runAction(() -> batch.deleteRange(startKey, endKey));
  }

  /** Makes everything applied so far visible. Batches become durable in this order. */
  public void writeBatch() throws IOException {
    if (batch.count() > 0) {
      // A restore fills several batches at once, so only now is the previous trim known.
      for (Trim trim : trims) {
        runAction(() -> trimmedRanges.addDeletion(batch, trim.streamIndex(), trim.startOffset()));
      }
      trims.clear();
      database.runWrite(() -> database.getHandle().write(writeOptions, batch));
      batch.clear();
      batchBytes = 0;
    }
  }

  /** Makes everything applied so far durable. */
  public void flushStore() throws IOException {
    writeBatch();
    try (FlushOptions options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      database.runWrite(() -> database.getHandle().flush(options));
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

  private final class BatchSink implements PairEncoder.PairSink {
    @Override
    public void putPair(ByteBuffer key, ByteBuffer value) throws IOException {
      runAction(() -> batch.put(key, value));
    }

    @Override
    public void deleteKey(ByteBuffer key) throws IOException {
      runAction(() -> batch.delete(key));
    }

    @Override
    public void deleteEntries(int streamIndex, long startOffset) {
      trims.add(new Trim(streamIndex, startOffset));
    }
  }
}
