package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.cut.PartitionId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The fetched batches that a scan still needs. A cut reads each batch for its transactions, for its
 * tokens and for shipping, and the broker should send it only once. The newest are on the heap, and
 * the others in a {@link BatchSpool}.
 */
final class BatchCache {
  /** The log has no record from {@code fetchOffset} to the start of {@code batch}. */
  private static final class Entry {
    final PartitionId partition;
    final long fetchOffset;
    LogBatch batch;

    Entry(PartitionId partition, long fetchOffset, LogBatch batch) {
      this.partition = partition;
      this.fetchOffset = fetchOffset;
      this.batch = batch;
    }
  }

  /** The heap objects of an entry, which exceed the bytes of a small batch. */
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  private final Map<PartitionId, NavigableMap<Long, Entry>> entriesByLastOffset = new HashMap<>();
  private final SequencedSet<Entry> entriesByAge = new LinkedHashSet<>();

  /** Those that still share the buffer of their response. */
  private final SequencedSet<Entry> backlogEntries = new LinkedHashSet<>();

  private final long maxBytes;
  private final @Nullable BatchSpool spool;
  private long byteCount;

  BatchCache(long maxBytes, @Nullable BatchSpool spool) {
    this.maxBytes = maxBytes;
    this.spool = spool;
  }

  /** Adds the batches that a fetch at {@code fetchOffset} has returned. */
  void addBatches(PartitionId partition, long fetchOffset, List<LogBatch> batches) {
    addBatches(partition, fetchOffset, batches, /* isBacklog= */ false);
  }

  /**
   * With {@code isBacklog}, more than the heap's limit follows these batches, so they move to the
   * spool before the next fetch. The collector would otherwise copy each into its old generation.
   */
  void addBatches(
      PartitionId partition, long fetchOffset, List<LogBatch> batches, boolean isBacklog) {
    boolean movesToSpool = isBacklog && spool != null && !partition.isOffsetsLog();
    long offset = fetchOffset;
    for (LogBatch batch : batches) {
      Entry entry =
          new Entry(
              partition,
              Math.min(offset, batch.header().baseOffset()),
              movesToSpool ? batch : batch.detachFromBuffer());
      Entry replaced = getEntries(partition).put(batch.header().lastOffset(), entry);
      if (replaced != null) {
        forgetEntry(replaced);
      }
      (movesToSpool ? backlogEntries : entriesByAge).add(entry);
      byteCount += batch.bytes().remaining() + ENTRY_OVERHEAD_BYTES;
      offset = batch.header().nextOffset();
    }
  }

  /** Returns the first batch with a record at or after {@code offset}, if it is known. */
  @Nullable LogBatch findBatch(PartitionId partition, long offset) {
    Map.Entry<Long, Entry> next = getEntries(partition).ceilingEntry(offset);
    if (next != null && next.getValue().fetchOffset <= offset) {
      return next.getValue().batch;
    }
    return spool == null ? null : spool.findBatch(partition, offset);
  }

  /** Call it before a fetch, so that the fetched batches stay until they have been read. */
  void evictOldest() {
    while (!backlogEntries.isEmpty()) {
      Entry entry = backlogEntries.removeFirst();
      if (requireNonNull(spool).addBatch(entry.partition, entry.fetchOffset, entry.batch)) {
        getEntries(entry.partition).remove(entry.batch.header().lastOffset());
        forgetEntry(entry);
      } else {
        entry.batch = entry.batch.detachFromBuffer();
        entriesByAge.add(entry);
      }
    }
    while (byteCount > maxBytes) {
      Entry entry = entriesByAge.getFirst();
      getEntries(entry.partition).remove(entry.batch.header().lastOffset());
      forgetEntry(entry);
      // Only the closures read an offsets log, and they read its newest batches.
      if (spool != null && !entry.partition.isOffsetsLog()) {
        var _ = spool.addBatch(entry.partition, entry.fetchOffset, entry.batch);
      }
    }
    if (spool != null) {
      spool.finishWrites();
    }
  }

  void discardBatchesBefore(PartitionId partition, long offset) {
    NavigableMap<Long, Entry> entries = getEntries(partition);
    while (!entries.isEmpty() && entries.firstKey() < offset) {
      forgetEntry(entries.pollFirstEntry().getValue());
    }
    if (spool != null) {
      spool.discardBatchesBefore(partition, offset);
    }
  }

  void discardSpool() {
    if (spool != null) {
      spool.discardAllBatches();
    }
  }

  private void forgetEntry(Entry entry) {
    entriesByAge.remove(entry);
    backlogEntries.remove(entry);
    byteCount -= entry.batch.bytes().remaining() + ENTRY_OVERHEAD_BYTES;
  }

  private NavigableMap<Long, Entry> getEntries(PartitionId partition) {
    return entriesByLastOffset.computeIfAbsent(partition, _ -> new TreeMap<>());
  }
}
