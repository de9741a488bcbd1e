package io.crosscut.standby.compaction;

import io.crosscut.core.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * One mutation in the form in which it is sorted: its length, the length of its sort key, the index
 * of its input, the sort key, and the encoded mutation, which is empty for a delete. The sort key
 * is the stream index, a kind, and the key or offset. Entries stay inside large arrays, so that a
 * run in memory adds nothing to the collector's pauses.
 */
record SortEntry(byte[] bytes, int offset) {
  /** The kinds, in the order of a stream's logical state. */
  static final byte KEY = 0;

  static final byte TRIM = 1;
  static final byte APPEND = 2;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int INPUT_INDEX_OFFSET = 2 * Integer.BYTES;
  private static final int SORT_KEY_OFFSET = INPUT_INDEX_OFFSET + Long.BYTES;
  private static final int KIND_OFFSET = SORT_KEY_OFFSET + Integer.BYTES;
  private static final int KEY_OFFSET = KIND_OFFSET + Byte.BYTES;

  static void writeEntry(
      ByteWriter output,
      long inputIndex,
      int streamIndex,
      byte kind,
      ByteBuffer key,
      ByteWriter mutation) {
    int mutationOffset = KEY_OFFSET + key.remaining();
    output
        .writeInt(mutationOffset + mutation.getSize())
        .writeInt(mutationOffset - SORT_KEY_OFFSET)
        .writeLong(inputIndex)
        .writeInt(streamIndex)
        .writeByte(kind)
        .writeBytes(key)
        .writeBytes(mutation.getArray(), 0, mutation.getSize());
  }

  int compareKeys(SortEntry other) {
    return Arrays.compareUnsigned(
        bytes,
        offset + SORT_KEY_OFFSET,
        getMutationStart(),
        other.bytes,
        other.offset + SORT_KEY_OFFSET,
        other.getMutationStart());
  }

  int getLength() {
    return (int) INT.get(bytes, offset);
  }

  long getInputIndex() {
    return (long) LONG.get(bytes, offset + INPUT_INDEX_OFFSET);
  }

  int getStreamIndex() {
    return (int) INT.get(bytes, offset + SORT_KEY_OFFSET);
  }

  byte getKind() {
    return bytes[offset + KIND_OFFSET];
  }

  /** Returns the offset of an {@link #APPEND}, or the start offset of a {@link #TRIM}. */
  long getSequenceOffset() {
    return (long) LONG.get(bytes, offset + KEY_OFFSET);
  }

  int getMutationStart() {
    return offset + SORT_KEY_OFFSET + (int) INT.get(bytes, offset + Integer.BYTES);
  }

  int getMutationLength() {
    return offset + getLength() - getMutationStart();
  }
}
