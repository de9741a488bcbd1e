package io.crosscut.restore;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.crosscut.connector.source.BlobReference;
import io.crosscut.connector.source.MutationVisitor;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Reduces each mutation to a 128-bit key and a hash of the entry that it leaves under that key. The
 * key's high half is 46 bits of a hash, the kind and the stream index. Its low half is the offset
 * of an append or trim, and otherwise a second, independent hash of the key.
 */
final class MutationHasher implements MutationVisitor {
  /** Receives reduced mutations. {@code entryHash} is 0 for one that leaves no entry. */
  @FunctionalInterface
  interface EntrySink {
    void addEntry(long keyHigh, long keyLow, long entryHash) throws IOException;
  }

  private static final long STREAM_MASK = 0xFFFF;
  private static final long APPEND_FLAG = 1 << 16;
  private static final long TRIM_FLAG = 1 << 17;
  private static final long HASH_MASK = -1L << 18;
  private static final Hasher64 SECOND_KEY_HASHER = Hashing.komihash5_0();

  private final EntrySink sink;
  private int streamIndex;

  MutationHasher(EntrySink sink) {
    this.sink = sink;
  }

  static int getStreamIndex(long keyHigh) {
    return (int) (keyHigh & STREAM_MASK);
  }

  /** Returns the low bits of the hash in {@code keyHigh}. */
  static int getKeyHash(long keyHigh) {
    return (int) (keyHigh >>> Long.numberOfTrailingZeros(HASH_MASK));
  }

  static boolean isAppend(long keyHigh) {
    return (keyHigh & APPEND_FLAG) != 0;
  }

  static boolean isTrim(long keyHigh) {
    return (keyHigh & TRIM_FLAG) != 0;
  }

  /** Sets the stream of the following mutations. */
  MutationHasher selectStream(int index) {
    streamIndex = index;
    return this;
  }

  @Override
  public void put(ByteBuffer key, ByteBuffer value) throws IOException {
    long keyHash = hashBytes(key);
    sink.addEntry(computeKeyHigh(key), keyHash, Hashes.extendChain(keyHash, hashBytes(value)));
  }

  @Override
  public void putBlob(ByteBuffer key, BlobReference blob) throws IOException {
    long keyHash = hashBytes(key);
    sink.addEntry(
        computeKeyHigh(key),
        keyHash,
        Hashes.extendChain(
            Hashes.extendChain(keyHash, blob.size()), hashBytes(ByteBuffer.wrap(blob.sha256()))));
  }

  @Override
  public void delete(ByteBuffer key) throws IOException {
    sink.addEntry(computeKeyHigh(key), hashBytes(key), 0);
  }

  @Override
  public void append(long offset, ByteBuffer key, ByteBuffer value) throws IOException {
    sink.addEntry(
        addStreamIndex(offset) | APPEND_FLAG,
        offset,
        Hashes.extendChain(Hashes.extendChain(offset, hashBytes(key)), hashBytes(value)));
  }

  @Override
  public void trim(long startOffset) throws IOException {
    sink.addEntry(TRIM_FLAG | streamIndex, startOffset, 0);
  }

  private long computeKeyHigh(ByteBuffer buffer) {
    ByteBuffer key = toArrayBuffer(buffer);
    int start = key.arrayOffset() + key.position();
    return addStreamIndex(SECOND_KEY_HASHER.hashBytesToLong(key.array(), start, key.remaining()));
  }

  private long addStreamIndex(long value) {
    return (Hashes.extendChain(streamIndex, value) & HASH_MASK) | streamIndex;
  }

  /** A connector may pass a direct or read-only buffer, which has no accessible array. */
  private static ByteBuffer toArrayBuffer(ByteBuffer buffer) {
    return buffer.hasArray()
        ? buffer
        : ByteBuffer.allocate(buffer.remaining()).put(buffer.duplicate()).flip();
  }

  private static long hashBytes(ByteBuffer buffer) {
    ByteBuffer bytes = toArrayBuffer(buffer);
    int start = bytes.arrayOffset() + bytes.position();
    return Hashes.computeHash(bytes.array(), start, bytes.remaining());
  }
}
