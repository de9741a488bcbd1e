package io.crosscut.kafka.restore;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Encodes one non-transactional batch. The client library's builder refuses a timestamp before
 * 1970, and replaces a header name that is not UTF-8. Brokers accept both from other clients.
 */
final class BatchBuilder {
  private static final int INITIAL_BYTES = 4096;

  /** The lengths -1 and -1 and the count 0, as zigzag varints. */
  private static final ByteBuffer EMPTY_CONTENT = ByteBuffer.wrap(new byte[] {1, 1, 0});

  private final CompressionType compression;
  private final ByteBufferOutputStream bytes = new ByteBufferOutputStream(INITIAL_BYTES);
  private final DataOutputStream records;
  private int recordCount;
  private long baseTimestampMs;
  private long maxTimestampMs = RecordBatch.NO_TIMESTAMP;

  BatchBuilder(CompressionType compression) {
    this.compression = compression;
    bytes.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    records =
        new DataOutputStream(
            Compression.of(compression).build().wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2));
  }

  CompressionType getCompression() {
    return compression;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Takes the record's key, value and headers in Kafka's encoding, in a buffer with an array. */
  void addRecord(long timestampMs, ByteBuffer content) throws IOException {
    if (recordCount == 0) {
      // The header's timestamp may not be negative, but a record's difference from it may.
      baseTimestampMs = Math.max(0, timestampMs);
    }
    maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
    long deltaMs = timestampMs - baseTimestampMs;
    ByteUtils.writeVarint(
        1
            + ByteUtils.sizeOfVarlong(deltaMs)
            + ByteUtils.sizeOfVarint(recordCount)
            + content.remaining(),
        records);
    // Kafka defines no attributes of a record.
    records.write(0);
    ByteUtils.writeVarlong(deltaMs, records);
    ByteUtils.writeVarint(recordCount++, records);
    records.write(content.array(), content.arrayOffset() + content.position(), content.remaining());
  }

  /** Adds a record with a null key, a null value and no header. */
  void addEmptyRecord(long timestampMs) throws IOException {
    addRecord(timestampMs, EMPTY_CONTENT);
  }

  MemoryRecords buildBatch() throws IOException {
    records.close();
    ByteBuffer batch = bytes.buffer().flip();
    DefaultRecordBatch.writeHeader(
        batch.duplicate(),
        /* baseOffset= */ 0,
        /* lastOffsetDelta= */ recordCount - 1,
        batch.remaining(),
        RecordBatch.MAGIC_VALUE_V2,
        compression,
        TimestampType.CREATE_TIME,
        baseTimestampMs,
        maxTimestampMs,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        /* isTransactional= */ false,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        recordCount);
    return MemoryRecords.readableRecords(batch.slice());
  }
}
