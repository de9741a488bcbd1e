package io.crosscut.standby.compaction;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.connector.source.MutationWriter;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.platform.codec.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Splits records into mutations, and drops those that an {@link ObsoleteFilter} recognizes. */
final class MutationSplitter implements RecordSink, MutationVisitor {
  /** Receives the fields of a {@link SortEntry}, which are valid during the call. */
  @FunctionalInterface
  interface EntrySink {
    void addEntry(ByteWriter sortKey, ByteWriter mutation) throws IOException;
  }

  private final ObsoleteFilter filter;
  private final EntrySink sink;
  private final ByteWriter sortKey = new ByteWriter();
  private final ByteWriter mutation = new ByteWriter();
  private final MutationWriter encoder = new MutationWriter(mutation);
  private final ByteBuffer offsetKey = ByteBuffer.allocate(Long.BYTES);
  private int streamIndex;

  MutationSplitter(ObsoleteFilter filter, EntrySink sink) {
    this.filter = filter;
    this.sink = sink;
  }

  @Override
  public void acceptRecord(int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    if (startKeyEntry(key)) {
      encoder.put(key, value);
      finishEntry();
    }
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    if (startKeyEntry(key)) {
      encoder.putBlob(key, blob);
      finishEntry();
    }
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    if (startKeyEntry(key)) {
      finishEntry();
    }
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    if (offset >= filter.getStartOffset(streamIndex)) {
      startEntry(SortEntry.APPEND, offsetKey.putLong(0, offset));
      encoder.append(offset, key, value);
      finishEntry();
    }
  }

  @Override
  public void trim(long startOffset) throws IOException {
    if (filter.addTrim(streamIndex, startOffset)) {
      startEntry(SortEntry.TRIM, offsetKey.putLong(0, startOffset));
      finishEntry();
    }
  }

  /** Returns false if the mutation of {@code key} is obsolete. */
  private boolean startKeyEntry(ByteBuffer key) {
    startEntry(SortEntry.KEY, key);
    return filter.addKey(sortKey);
  }

  private void startEntry(byte kind, ByteBuffer key) {
    sortKey.clear();
    SortEntry.writeSortKey(sortKey, streamIndex, kind, key);
  }

  private void finishEntry() throws IOException {
    sink.addEntry(sortKey, mutation);
    mutation.clear();
  }
}
