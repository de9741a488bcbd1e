package io.crosscut.standin.store;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Turns the trims of one open store into disjoint range deletions, because RocksDB's memory for
 * overlapping ones is quadratic. Callers pass the trims in the order of the log.
 */
final class TrimmedRanges {
  private final Map<Integer, Long> startOffsetsByStream = new ConcurrentHashMap<>();

  /** Adds the deletion of the entries below {@code startOffset} to {@code batch}. */
  void addDeletion(WriteBatch batch, int streamIndex, long startOffset) throws RocksDBException {
    Long previousOffset = startOffsetsByStream.put(streamIndex, startOffset);
    // A trim that does not advance is a replay, which may have appended deleted entries again.
    long firstOffset = previousOffset != null && previousOffset < startOffset ? previousOffset : 0;
    if (firstOffset < startOffset) {
      batch.deleteRange(
          StoreKeys.createSequenceKey(streamIndex, firstOffset),
          StoreKeys.createSequenceKey(streamIndex, startOffset));
    }
  }
}
