package io.crosscut.standin.store;

import io.crosscut.client.HybridTimestamp;
import io.crosscut.standin.log.Checkpoint;
import io.crosscut.standin.log.LogRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Applies a log to a store, each block atomically with its end position. Every flushed state is
 * therefore the state at a known block boundary, which snapshots rely on. One thread uses it.
 */
public final class LogApplier implements LogRecord.Visitor {
  static final byte[] POSITION_KEY =
      StoreKeys.createKey(StoreKeys.SERVER_INDEX, StoreKeys.APPLIED_POSITION);

  private final StateWriter writer;
  private final @Nullable BlobTracker blobTracker;
  private long appliedPosition;
  private HybridTimestamp lastTimestamp = HybridTimestamp.ZERO;

  /** Without {@code hasBlobs}, no record needs a lookup of the value that it replaces. */
  public LogApplier(StateStore store, boolean hasBlobs) throws IOException {
    writer = store.getWriter();
    blobTracker = hasBlobs ? new BlobTracker(store) : null;
    appliedPosition = store.readLong(POSITION_KEY);
  }

  /** Returns the end of the last block that the store shows. */
  public long getAppliedPosition() {
    return appliedPosition;
  }

  /** Skips a record that the store already shows. */
  @Override
  public void visitRecord(LogRecord record) throws IOException {
    if (record.position() > appliedPosition) {
      lastTimestamp = record.timestamp();
      writer.addRecord(record.streamIndex(), record.bytes(), record.offset(), record.length());
      if (blobTracker != null) {
        blobTracker.visitRecord(record);
      }
    }
  }

  @Override
  public void finishBlock(long endPosition) throws IOException {
    if (endPosition > appliedPosition) {
      if (blobTracker != null) {
        blobTracker.finishBlock(endPosition);
      }
      writer.putCheckpoint(POSITION_KEY, new Checkpoint(endPosition, lastTimestamp));
      writer.writeBatch();
      appliedPosition = endPosition;
    }
  }
}
