package io.crosscut.kafka.broker;

import io.crosscut.kafka.cut.PartitionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The most recently fetched batches. A cut reads each batch for its transactions, for its tokens
 * and for shipping, and the broker should send it only once.
 */
final class BatchCache {
  /** The log has no record from {@code fetchOffset} to the start of {@code batch}. */
  private record Entry(PartitionId partition, long fetchOffset, LogBatch batch) {}

  /** The heap objects of an entry, which exceed the bytes of a small batch. */
  private static final int ENTRY_OVERHEAD_BYTES = 300;

  private final Map<PartitionId, NavigableMap<Long, Entry>> entriesByLastOffset = new HashMap<>();
  private final Deque<Entry> entriesByAge = new ArrayDeque<>();
  private final long maxBytes;
  private long byteCount;

  BatchCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds the batches that a fetch at {@code fetchOffset} has returned. */
  void addBatches(PartitionId partition, long fetchOffset, List<LogBatch> batches) {
    long offset = fetchOffset;
    for (LogBatch batch : batches) {
      Entry entry = new Entry(partition, Math.min(offset, batch.header().baseOffset()), batch);
      getEntries(partition).put(batch.header().lastOffset(), entry);
      entriesByAge.addLast(entry);
      byteCount += batch.bytes().remaining() + ENTRY_OVERHEAD_BYTES;
      offset = batch.header().nextOffset();
    }
  }

  /** Returns the first batch with a record at or after {@code offset}, if it is known. */
  @Nullable LogBatch findBatch(PartitionId partition, long offset) {
    Map.Entry<Long, Entry> next = getEntries(partition).ceilingEntry(offset);
    return next != null && next.getValue().fetchOffset <= offset ? next.getValue().batch : null;
  }

  /** Call it before a fetch, so that the fetched batches stay until they have been read. */
  void evictOldest() {
    while (byteCount > maxBytes) {
      Entry entry = entriesByAge.removeFirst();
      getEntries(entry.partition).remove(entry.batch.header().lastOffset(), entry);
      byteCount -= entry.batch.bytes().remaining() + ENTRY_OVERHEAD_BYTES;
    }
  }

  private NavigableMap<Long, Entry> getEntries(PartitionId partition) {
    return entriesByLastOffset.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
