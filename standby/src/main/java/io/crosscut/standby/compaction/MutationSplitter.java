package io.crosscut.standby.compaction;

import io.crosscut.core.codec.ByteWriter;
import io.crosscut.core.source.BlobReference;
import io.crosscut.core.source.MutationReader;
import io.crosscut.core.source.MutationVisitor;
import io.crosscut.core.source.MutationWriter;
import io.crosscut.core.source.RecordSink;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Turns each mutation of the records of one input into a {@link SortEntry}. */
final class MutationSplitter implements RecordSink, MutationVisitor {
  private final MutationSorter sorter;
  private final long inputIndex;
  private final ByteWriter mutation = new ByteWriter();
  private final MutationWriter encoder = new MutationWriter(mutation);
  private final ByteBuffer offsetKey = ByteBuffer.allocate(Long.BYTES);
  private int streamIndex;

  MutationSplitter(MutationSorter sorter, long inputIndex) {
    this.sorter = sorter;
    this.inputIndex = inputIndex;
  }

  @Override
  public void acceptRecord(int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    encoder.put(key, value);
    addEntry(SortEntry.KEY, key);
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    encoder.putBlob(key, blob);
    addEntry(SortEntry.KEY, key);
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    addEntry(SortEntry.KEY, key);
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    encoder.append(offset, key, value);
    addEntry(SortEntry.APPEND, offsetKey.putLong(0, offset));
  }

  @Override
  public void trim(long startOffset) throws IOException {
    addEntry(SortEntry.TRIM, offsetKey.putLong(0, startOffset));
  }

  private void addEntry(byte kind, ByteBuffer key) throws IOException {
    sorter.addEntry(inputIndex, streamIndex, kind, key, mutation);
    mutation.clear();
  }
}
