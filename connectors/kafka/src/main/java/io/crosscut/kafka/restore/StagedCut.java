package io.crosscut.kafka.restore;

import io.crosscut.connector.restore.StagedSource;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.kafka.broker.LogBatch;
import io.crosscut.kafka.cut.CompactedPrefixes;
import io.crosscut.kafka.cut.CutCodec;
import io.crosscut.kafka.cut.CutRecords;
import io.crosscut.kafka.cut.CutState;
import io.crosscut.kafka.cut.OpenTransaction;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.CorruptDataException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Reads what {@link CutRecords} has stored. */
final class StagedCut {
  /** Receives the batches of a partition in offset order. */
  @FunctionalInterface
  interface BatchVisitor {
    void visitBatch(LogBatch batch) throws IOException;
  }

  private final StagedSource source;
  private final CutState state;

  StagedCut(StagedSource source) throws IOException {
    this.source = source;
    StreamVisitor visitor = new StreamVisitor(_ -> {});
    source.scanStream(0, visitor);
    if (visitor.state == null) {
      throw new CorruptDataException("source " + source.getTopology().name() + " has no state");
    }
    state = visitor.state;
  }

  CutState getState() {
    return state;
  }

  /**
   * Visits the batches whose records a {@code read_committed} consumer gets: not those of aborted
   * transactions, nor of transactions that the cut has without their commit.
   */
  void scanCommittedBatches(int streamIndex, BatchVisitor visitor) throws IOException {
    Set<Long> droppedFirstOffsets = new HashSet<>();
    Map<Long, Long> firstOffsetsByProducer = new HashMap<>();
    scanBatches(
        streamIndex,
        batch -> {
          Long firstOffset = trackTransaction(firstOffsetsByProducer, batch);
          if (firstOffset != null && batch.header().isControlBatch() && !batch.isCommitMarker()) {
            droppedFirstOffsets.add(firstOffset);
          }
        });
    state.partitions().get(streamIndex).prefix().openTransactions().stream()
        .filter(OpenTransaction::isCommitted)
        .forEach(open -> firstOffsetsByProducer.remove(open.producerId()));
    droppedFirstOffsets.addAll(firstOffsetsByProducer.values());
    firstOffsetsByProducer.clear();
    scanBatches(
        streamIndex,
        batch -> {
          if (!droppedFirstOffsets.contains(trackTransaction(firstOffsetsByProducer, batch))) {
            visitor.visitBatch(batch);
          }
        });
  }

  private void scanBatches(int streamIndex, BatchVisitor visitor) throws IOException {
    CompactedPrefixes.Prefix prefix = state.compactedPrefixes().getPrefix(streamIndex);
    AtomicInteger partCount = new AtomicInteger();
    source.scanStream(
        streamIndex,
        new StreamVisitor(visitor) {
          @Override
          public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
            // The keys precede the entries. The other parts are of an unfinished copy.
            if (blob.id().getMostSignificantBits() == prefix.id()) {
              scanPart(blob, visitor);
              partCount.incrementAndGet();
            }
          }
        });
    requireParts(streamIndex, partCount.get());
  }

  private void scanPart(BlobReference blob, BatchVisitor visitor) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(source.openBlob(blob)))) {
      for (int length = input.readInt(); length != 0; length = input.readInt()) {
        ByteReader.checkLength(length, RecordSink.MAX_RECORD_BYTES);
        byte[] batch = new byte[length];
        input.readFully(batch);
        visitor.visitBatch(LogBatch.parseBatches(ByteBuffer.wrap(batch)).getFirst());
      }
    }
  }

  /** Fails unless the stream has all parts of its compacted prefix. */
  private void requireParts(int streamIndex, int partCount) throws CorruptDataException {
    int expectedCount = state.compactedPrefixes().getPrefix(streamIndex).partCount();
    if (partCount != expectedCount) {
      throw new CorruptDataException(
          "%s has %d of its %d compacted parts"
              .formatted(state.partitions().get(streamIndex).id(), partCount, expectedCount));
    }
  }

  /** Returns the first offset of the transaction that {@code batch} continues or ends, if any. */
  private static @Nullable Long trackTransaction(
      Map<Long, Long> firstOffsetsByProducer, LogBatch batch) {
    long producerId = batch.header().producerId();
    if (batch.header().isControlBatch()) {
      return firstOffsetsByProducer.remove(producerId);
    }
    return batch.hasTransactionalData()
        ? firstOffsetsByProducer.computeIfAbsent(producerId, _ -> batch.header().baseOffset())
        : null;
  }

  private static class StreamVisitor implements MutationVisitor {
    private final BatchVisitor visitor;
    private @Nullable CutState state;

    StreamVisitor(BatchVisitor visitor) {
      this.visitor = visitor;
    }

    @Override
    public void put(ByteBuffer key, ByteBuffer value) throws IOException {
      state = CutCodec.decodeState(Utils.toArray(value));
    }

    @Override
    public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
      visitor.visitBatch(LogBatch.parseBatches(value).getFirst());
    }

    @Override
    public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {}

    @Override
    public void delete(ByteBuffer key) {}

    @Override
    public void trim(long startOffset) {}
  }
}
