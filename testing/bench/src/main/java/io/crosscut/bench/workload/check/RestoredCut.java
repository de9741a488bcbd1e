package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.history.History;
import io.crosscut.bench.workload.history.Payloads;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What the services returned for one restored cut, reduced to the ids of the writes. */
public final class RestoredCut {
  private final History history;
  private final long epoch;
  private final Map<String, StreamContent> streams = new ConcurrentHashMap<>();
  private final Violations violations = new Violations();

  public RestoredCut(History history, long epoch) {
    this.history = history;
    this.epoch = epoch;
  }

  /** The batches of one stream must arrive in order, on one thread at a time. */
  public void addBatch(RecordBatch batch) {
    StreamContent content = getStream(batch.stream());
    for (ByteBuffer records = ByteBuffer.wrap(batch.records()); records.hasRemaining(); ) {
      content.addRecord(RestoredRecord.readFrom(records));
    }
    RecordBatch.StreamSummary summary = batch.summary();
    if (summary != null) {
      content.recordCount = summary.recordCount();
      content.payloadBytes = summary.payloadBytes();
      content.startOffset = summary.startOffset();
      content.endOffset = summary.endOffset();
      summary
          .committedOffsetsByGroup()
          .forEach(
              (group, offset) ->
                  content.committedOffsetsByGroupHash.put(
                      Payloads.hashKey(group), offset.longValue()));
      summary
          .skippedMessages()
          .forEach(
              description ->
                  violations.addViolation(
                      ViolationType.SKIPPED_MESSAGE, () -> "in cut " + epoch + ", " + description));
    }
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns the violations that single records show. */
  Violations getViolations() {
    return violations;
  }

  Collection<StreamContent> getStreams() {
    return streams.values();
  }

  StreamContent getStream(String name) {
    return streams.computeIfAbsent(name, StreamContent::new);
  }

  /** The content of one stream. One thread fills it. */
  final class StreamContent {
    private final String name;
    private final int stream;

    /** The writes of this run that were found, in the order read. */
    final IntArrayList writes = new IntArrayList();

    /** For a queue partition, the offset of each element of {@link #writes}. */
    final LongArrayList offsets = new LongArrayList();

    final Long2LongMap committedOffsetsByGroupHash = new Long2LongOpenHashMap();
    long startOffset;
    long endOffset;
    long recordCount;
    long payloadBytes;

    private StreamContent(String name) {
      this.name = name;
      stream = history.findStream(name);
    }

    private void addRecord(RestoredRecord record) {
      int write = record.write();
      if (write < 0 || write >= history.getWriteCount() || history.getStream(write) < 0) {
        violations.addViolation(
            ViolationType.INVENTED_RECORD,
            () -> formatRecord(record) + " stems from no completed write");
        return;
      }
      if (history.getStream(write) != stream
          || (int) history.getKeyHash(write) != record.keyHash()) {
        violations.addViolation(
            ViolationType.WRONG_BYTES,
            () ->
                formatRecord(record)
                    + " has the payload of write "
                    + write
                    + ", which went to another key or stream");
        return;
      }
      if (history.getChecksum(write) != record.checksum()) {
        violations.addViolation(
            ViolationType.WRONG_BYTES,
            () -> formatRecord(record) + " differs from the payload of write " + write);
      }
      writes.add(write);
      if (record.offset() >= 0) {
        offsets.add(record.offset());
      }
    }

    private String formatRecord(RestoredRecord record) {
      return "in cut "
          + epoch
          + ", the record of "
          + name
          + (record.offset() < 0
              ? " with the key hash " + Integer.toHexString(record.keyHash())
              : " at offset " + record.offset());
    }
  }
}
