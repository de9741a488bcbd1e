package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.history.Payloads;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the records of one restored stream into batches for the histories that wrote them. A record
 * without a valid header goes to the first history, and one of an unknown run is only counted.
 */
public final class RecordBatcher {
  private static final int BATCH_BYTES = 2048 * RestoredRecord.ENCODED_BYTES;

  private final Map<String, Long> committedOffsetsByGroup = new HashMap<>();
  private final List<String> skippedMessages = new ArrayList<>();
  private long startOffset;
  private long endOffset;

  private final String stream;
  private final List<Integer> runIds;
  private final ObjIntConsumer<RecordBatch> sink;
  private final List<ByteBuffer> buffers;
  private long recordCount;
  private long payloadBytes;

  /** {@code sink} receives each batch with the index of its history in {@code runIds}. */
  public RecordBatcher(String stream, List<Integer> runIds, ObjIntConsumer<RecordBatch> sink) {
    this.stream = stream;
    this.runIds = runIds;
    this.sink = sink;
    buffers = runIds.stream().map(_ -> ByteBuffer.allocate(BATCH_BYTES)).toList();
  }

  /** {@code offset} is -1 unless the record is a message. */
  public void addRecord(String key, byte[] payload, long offset) {
    addRecord(key, payload, Payloads.computeChecksum(payload), payload.length, offset);
  }

  /** Adds a record of {@code byteCount} bytes whose payload starts with {@code header}. */
  public void addRecord(String key, byte[] header, int checksum, long byteCount, long offset) {
    recordCount++;
    payloadBytes += byteCount;
    Payloads.Identity identity = Payloads.readIdentity(header);
    int index = identity == null ? 0 : runIds.indexOf(identity.runId());
    if (index >= 0) {
      RestoredRecord.create(identity, key, checksum, offset).writeTo(buffers.get(index));
      if (!buffers.get(index).hasRemaining()) {
        sendBatch(index, null);
      }
    }
  }

  /** Records the retained offsets of a partition. */
  public void setOffsetRange(long start, long end) {
    startOffset = start;
    endOffset = end;
  }

  public void addCommittedOffset(String group, long offset) {
    committedOffsetsByGroup.put(group, offset);
  }

  /**
   * Checks that a consumer that restarted at {@code offset} has {@code received} every retained
   * message from there on. Call {@link #setOffsetRange} first.
   */
  public void checkResumedConsumer(
      String group, long offset, LongArrayList received, long retainedOffset) {
    if (!RestoredCutReader.isComplete(received, offset, retainedOffset, endOffset)) {
      skippedMessages.add(
          "group %s resumes %s at offset %d and receives %d messages up to the end at %d"
              .formatted(group, stream, offset, received.size(), endOffset));
    }
  }

  /** Sends each history its remaining records and the summary. */
  public void finishStream() {
    for (int index = 0; index < buffers.size(); index++) {
      sendBatch(
          index,
          new RecordBatch.StreamSummary(
              recordCount,
              payloadBytes,
              startOffset,
              endOffset,
              committedOffsetsByGroup,
              index == 0 ? skippedMessages : List.of()));
    }
  }

  private void sendBatch(int index, RecordBatch.@Nullable StreamSummary summary) {
    ByteBuffer buffer = buffers.get(index);
    byte[] records = new byte[buffer.position()];
    buffer.get(0, records).clear();
    sink.accept(new RecordBatch(stream, records, summary), index);
  }
}
