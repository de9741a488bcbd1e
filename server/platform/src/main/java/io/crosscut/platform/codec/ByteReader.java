package io.crosscut.platform.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Reads what {@link ByteWriter} writes, with bounds checks. */
public final class ByteReader {
  private static final VarHandle BIG_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] bytes;
  private final int limit;
  private int offset;

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.limit = offset + length;
  }

  int getRemainingBytes() {
    return limit - offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }

  public byte readByte() throws CorruptDataException {
    return bytes[skipBytes(Byte.BYTES)];
  }

  public long readLong() throws CorruptDataException {
    return (long) BIG_ENDIAN_LONG.get(bytes, skipBytes(Long.BYTES));
  }

  public long readVarLong() throws CorruptDataException {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CorruptDataException("variable-length integer exceeds 64 bits at offset " + offset);
  }

  /** Reads a variable-length integer that must be a non-negative {@code int}. */
  public int readVarInt() throws CorruptDataException {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new CorruptDataException("integer " + value + " is out of range at offset " + offset);
    }
    return (int) value;
  }

  public byte[] readBytes(int length) throws CorruptDataException {
    int start = skipBytes(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }

  /** Returns a view of a length-prefixed field. */
  public ByteBuffer readSized() throws CorruptDataException {
    int length = readVarInt();
    return ByteBuffer.wrap(bytes, skipBytes(length), length);
  }

  /** Advances by {@code length} bytes and returns the array offset of the first. */
  public int skipBytes(int length) throws CorruptDataException {
    checkLength(length, limit - offset);
    offset += length;
    return offset - length;
  }

  public static void checkLength(int length, int remainingBytes) throws CorruptDataException {
    if (length < 0 || length > remainingBytes) {
      throw new CorruptDataException(
          "field of "
              + Integer.toUnsignedString(length)
              + " bytes exceeds the "
              + remainingBytes
              + " bytes that remain");
    }
  }
}
