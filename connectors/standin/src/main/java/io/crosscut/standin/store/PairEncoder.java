package io.crosscut.standin.store;

import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationReader;
import io.crosscut.connector.source.MutationVisitor;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Translates mutations into the keys and values of the state store. */
final class PairEncoder implements MutationVisitor {
  /** Receives the changes. The buffers are direct, and valid during the call only. */
  interface PairSink {
    void putPair(ByteBuffer key, ByteBuffer value) throws IOException;

    void deleteKey(ByteBuffer key) throws IOException;

    /** Deletes the sequence entries of a stream below {@code startOffset}. */
    void deleteEntries(int streamIndex, long startOffset) throws IOException;
  }

  private final PairSink sink;
  private int streamIndex;
  private ByteBuffer keyBuffer = ByteBuffer.allocateDirect(2048);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(64 << 10);

  PairEncoder(PairSink sink) {
    this.sink = sink;
  }

  void encodeRecord(int recordStreamIndex, byte[] bytes, int offset, int length)
      throws IOException {
    streamIndex = recordStreamIndex;
    MutationReader.visitMutations(bytes, offset, length, this);
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    startKey(StoreKeys.MAP_ENTRY, key.remaining()).put(key);
    startValue(1 + value.remaining()).put(StoredValue.INLINE_TAG).put(value);
    putPair();
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    startKey(StoreKeys.MAP_ENTRY, key.remaining()).put(key);
    valueBuffer
        .clear()
        .put(StoredValue.BLOB_TAG)
        .putLong(blob.id().getMostSignificantBits())
        .putLong(blob.id().getLeastSignificantBits())
        .putLong(blob.size())
        .put(blob.sha256());
    putPair();
    keyBuffer.clear().put(StoreKeys.createBlobKey(blob.id()));
    valueBuffer.clear();
    putPair();
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    sink.deleteKey(startKey(StoreKeys.MAP_ENTRY, key.remaining()).put(key).flip());
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    startKey(StoreKeys.SEQUENCE_ENTRY, Long.BYTES).putLong(offset);
    startValue(Integer.BYTES + key.remaining() + value.remaining())
        .putInt(key.remaining())
        .put(key)
        .put(value);
    putPair();
  }

  @Override
  public void trim(long startOffset) throws IOException {
    startKey(StoreKeys.START_OFFSET, 0);
    startValue(Long.BYTES).putLong(startOffset);
    putPair();
    sink.deleteEntries(streamIndex, startOffset);
  }

  private ByteBuffer startKey(byte kind, int suffixBytes) {
    keyBuffer = clearOrGrow(keyBuffer, StoreKeys.PREFIX_BYTES + suffixBytes);
    return keyBuffer.putShort((short) streamIndex).put(kind);
  }

  private ByteBuffer startValue(int byteCount) {
    valueBuffer = clearOrGrow(valueBuffer, byteCount);
    return valueBuffer;
  }

  private void putPair() throws IOException {
    sink.putPair(keyBuffer.flip(), valueBuffer.flip());
  }

  private static ByteBuffer clearOrGrow(ByteBuffer buffer, int byteCount) {
    return byteCount <= buffer.capacity()
        ? buffer.clear()
        : ByteBuffer.allocateDirect(Math.max(byteCount, 2 * buffer.capacity()));
  }
}
