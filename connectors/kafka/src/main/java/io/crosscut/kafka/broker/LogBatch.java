package io.crosscut.kafka.broker;

import static java.util.Objects.requireNonNull;

import io.crosscut.kafka.cut.LogPrefix;
import io.crosscut.kafka.cut.OpenTransaction;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.apache.kafka.common.utils.internals.CloseableIterator;

/** A record batch, with its bytes as the broker stores them. Nobody moves their position. */
public record LogBatch(RecordBatch header, ByteBuffer bytes) {
  /** Receives the records of a batch. */
  @FunctionalInterface
  public interface RecordVisitor {
    void visitRecord(Record record) throws IOException;
  }

  /** Receives a record whose {@code content} is its key, value and headers in Kafka's encoding. */
  @FunctionalInterface
  public interface EncodedRecordVisitor {
    void visitRecord(long offset, long timestampMs, ByteBuffer content) throws IOException;
  }

  /** Splits {@code log} into batches, and omits an incomplete last one. */
  public static List<LogBatch> parseBatches(ByteBuffer log) {
    List<LogBatch> batches = new ArrayList<>();
    int position = log.position();
    for (RecordBatch batch : MemoryRecords.readableRecords(log.slice()).batches()) {
      batches.add(new LogBatch(batch, log.slice(position, batch.sizeInBytes())));
      position += batch.sizeInBytes();
    }
    return batches;
  }

  /** Returns an equal batch that does not keep a much larger response reachable. */
  @SuppressWarnings("ByteBufferBackingArray") // The size of the whole array is what matters.
  LogBatch detachFromBuffer() {
    return bytes.remaining() >= bytes.array().length - bytes.array().length / 8
        ? this
        : parseBatches(ByteBuffer.wrap(Utils.toArray(bytes))).getFirst();
  }

  /** Returns whether it has records of a transaction, which compaction can have removed. */
  public boolean hasTransactionalData() {
    return header.isTransactional() && !header.isControlBatch() && countRecords() > 0;
  }

  public boolean isCommitMarker() {
    return header.isControlBatch()
        && countRecords() > 0
        && ControlRecordType.parse(header.iterator().next().key()) == ControlRecordType.COMMIT;
  }

  /** Returns whether compaction has changed the batch, or removed batches since {@code offset}. */
  public boolean isCompactedSince(long offset) {
    return header.baseOffset() > offset
        || countRecords() != header.nextOffset() - header.baseOffset()
        || header.deleteHorizonMs().isPresent();
  }

  public int countRecords() {
    return requireNonNull(header.countOrNull());
  }

  /** Decompresses the records one at a time. A control batch has none for applications. */
  public void visitRecords(RecordVisitor visitor) throws IOException {
    if (header.isControlBatch()) {
      return;
    }
    try (CloseableIterator<Record> records = header.streamingIterator(BufferSupplier.create())) {
      while (records.hasNext()) {
        visitor.visitRecord(records.next());
      }
    }
  }

  /** Unlike {@link #visitRecords}, this keeps the bytes of a header name that is not UTF-8. */
  public void visitEncodedRecords(EncodedRecordVisitor visitor) throws IOException {
    if (header.isControlBatch() || countRecords() == 0) {
      return;
    }
    DefaultRecordBatch batch = (DefaultRecordBatch) header;
    if (!batch.isCompressed()) {
      ByteBuffer records = bytes.slice().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
      for (int count = countRecords(); count > 0; count--) {
        int length = ByteUtils.readVarint(records);
        visitBody(batch, records.slice(records.position(), length), visitor);
        records.position(records.position() + length);
      }
      return;
    }
    try (InputStream records = openCompressedRecords()) {
      for (int count = countRecords(); count > 0; count--) {
        visitBody(
            batch, ByteBuffer.wrap(records.readNBytes(ByteUtils.readVarint(records))), visitor);
      }
    }
  }

  /** Decompresses the records in Kafka's encoding. No setting of a broker limits their size. */
  public InputStream openCompressedRecords() {
    return ((DefaultRecordBatch) header).recordInputStream(BufferSupplier.create());
  }

  private static void visitBody(
      DefaultRecordBatch batch, ByteBuffer body, EncodedRecordVisitor visitor) throws IOException {
    // The first byte has attributes, of which Kafka defines none.
    long createTimeMs = batch.baseTimestamp() + ByteUtils.readVarlong(body.position(1));
    long offset = batch.baseOffset() + ByteUtils.readVarint(body);
    boolean hasAppendTime = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    visitor.visitRecord(offset, hasAppendTime ? batch.maxTimestamp() : createTimeMs, body);
  }

  /** Returns {@code prefix}, which this batch follows, with this batch. */
  public LogPrefix extendPrefix(LogPrefix prefix) {
    List<OpenTransaction> transactions = prefix.openTransactions();
    if (header.isControlBatch()) {
      transactions =
          transactions.stream().filter(open -> open.producerId() != header.producerId()).toList();
    } else if (hasTransactionalData() && prefix.findTransaction(header.producerId()).isEmpty()) {
      transactions = new ArrayList<>(transactions);
      transactions.add(
          new OpenTransaction(
              header.producerId(), header.producerEpoch(), header.baseOffset(), false));
    }
    return new LogPrefix(
        header.nextOffset(), header.partitionLeaderEpoch(), (int) header.checksum(), transactions);
  }
}
