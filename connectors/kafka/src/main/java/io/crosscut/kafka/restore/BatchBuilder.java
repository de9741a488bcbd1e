package io.crosscut.kafka.restore;

import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one non-transactional batch. The client library's builder refuses a timestamp before
 * 1970, which brokers accept and other clients send.
 */
final class BatchBuilder {
  private static final int INITIAL_BYTES = 4096;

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

  void addRecord(
      long timestampMs, @Nullable ByteBuffer key, @Nullable ByteBuffer value, Header[] headers)
      throws IOException {
    if (recordCount == 0) {
      // The header's timestamp may not be negative, but a record's difference from it may.
      baseTimestampMs = Math.max(0, timestampMs);
    }
    maxTimestampMs = Math.max(maxTimestampMs, timestampMs);
    var _ =
        DefaultRecord.writeTo(
            records, recordCount++, timestampMs - baseTimestampMs, key, value, headers);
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
