package io.crosscut.standby.compaction;

import io.crosscut.platform.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One mutation in the form in which it is sorted: its length, the length of its sort key, the index
 * of its input, the index of the run that it was first written to, the sort key, and the encoded
 * mutation, which is empty for a delete or a trim. The sort key is the stream index, a kind, and
 * the key or offset. Entries stay inside large arrays, so that a run in memory adds nothing to the
 * collector's pauses.
 *
 * @param mutationStart the array offset at which the sort key ends
 * @param end the array offset after the entry
 */
record SortEntry(byte[] bytes, int offset, int mutationStart, int end) {
  /** The kinds, in the order of a stream's logical state. */
  static final byte KEY = 0;

  static final byte TRIM = 1;
  static final byte APPEND = 2;

  private static final int INPUT_INDEX_OFFSET = 2 * Integer.BYTES;
  private static final int RUN_INDEX_OFFSET = INPUT_INDEX_OFFSET + Long.BYTES;
  private static final int SORT_KEY_OFFSET = RUN_INDEX_OFFSET + Integer.BYTES;
  private static final int KEY_OFFSET = SORT_KEY_OFFSET + Integer.BYTES;

  static SortEntry decode(byte[] bytes, int offset) {
    return new SortEntry(
        bytes,
        offset,
        offset + SORT_KEY_OFFSET + readInt(bytes, offset + Integer.BYTES),
        offset + readInt(bytes, offset));
  }

  static void writeSortKey(ByteWriter output, int streamIndex, byte kind, ByteBuffer key) {
    output.writeInt((streamIndex << Byte.SIZE) | kind).writeBytes(key);
  }

  static void writeEntry(
      ByteWriter output, long inputIndex, int runIndex, ByteWriter sortKey, ByteWriter mutation) {
    output
        .writeInt(SORT_KEY_OFFSET + sortKey.getSize() + mutation.getSize())
        .writeInt(sortKey.getSize())
        .writeLong(inputIndex)
        .writeInt(runIndex)
        .writeBytes(sortKey.getArray(), 0, sortKey.getSize())
        .writeBytes(mutation.getArray(), 0, mutation.getSize());
  }

  int compareKeys(SortEntry other) {
    return Arrays.compareUnsigned(
        bytes,
        getSortKeyStart(),
        mutationStart,
        other.bytes,
        other.getSortKeyStart(),
        other.mutationStart);
  }

  /**
   * Returns whether the source committed this mutation after {@code other}, which has the same sort
   * key.
   */
  boolean isNewerThan(SortEntry other) {
    int order =
        Arrays.compareUnsigned(
            bytes,
            offset + INPUT_INDEX_OFFSET,
            getSortKeyStart(),
            other.bytes,
            other.offset + INPUT_INDEX_OFFSET,
            other.getSortKeyStart());
    // Entries of the same input and run meet only in that run's buffer.
    return order == 0 ? offset > other.offset : order > 0;
  }

  int getSortKeyStart() {
    return offset + SORT_KEY_OFFSET;
  }

  int getLength() {
    return end - offset;
  }

  long getInputIndex() {
    return readLong(offset + INPUT_INDEX_OFFSET);
  }

  int getStreamIndex() {
    return readInt(bytes, getSortKeyStart()) >>> Byte.SIZE;
  }

  byte getKind() {
    return bytes[offset + KEY_OFFSET - 1];
  }

  /** Returns the key of a {@link #KEY}. */
  ByteBuffer getKey() {
    return ByteBuffer.wrap(bytes, offset + KEY_OFFSET, mutationStart - offset - KEY_OFFSET);
  }

  /** Returns the offset of an {@link #APPEND}, or the start offset of a {@link #TRIM}. */
  long getSequenceOffset() {
    return readLong(offset + KEY_OFFSET);
  }

  int getMutationLength() {
    return end - mutationStart;
  }

  private long readLong(int start) {
    return ((long) readInt(bytes, start) << Integer.SIZE)
        | Integer.toUnsignedLong(readInt(bytes, start + Integer.BYTES));
  }

  /** A {@code VarHandle} is not inlined within the depth that a standby's JVM options allow. */
  private static int readInt(byte[] bytes, int start) {
    return (bytes[start] << 24)
        | ((bytes[start + 1] & 0xFF) << 16)
        | ((bytes[start + 2] & 0xFF) << 8)
        | (bytes[start + 3] & 0xFF);
  }
}
