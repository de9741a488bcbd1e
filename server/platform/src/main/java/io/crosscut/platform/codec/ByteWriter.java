package io.crosscut.platform.codec;

import java.nio.ByteBuffer;

/** A reusable, growing output buffer for the per-record formats. Integers are big-endian. */
public final class ByteWriter {
  private static final int MAX_VAR_LONG_BYTES = 10;

  private ByteBuffer buffer = ByteBuffer.allocate(256);

  public ByteWriter writeByte(int value) {
    reserve(Byte.BYTES).put((byte) value);
    return this;
  }

  public ByteWriter writeInt(int value) {
    reserve(Integer.BYTES).putInt(value);
    return this;
  }

  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES).putLong(value);
    return this;
  }

  /** Writes {@code value} as unsigned LEB128. */
  public ByteWriter writeVarLong(long value) {
    ByteBuffer output = reserve(MAX_VAR_LONG_BYTES);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      output.put((byte) (rest | 0x80));
      rest >>>= 7;
    }
    output.put((byte) rest);
    return this;
  }

  public ByteWriter writeBytes(byte[] bytes, int offset, int length) {
    reserve(length).put(bytes, offset, length);
    return this;
  }

  /** Writes the remaining bytes of {@code bytes} without moving its position. */
  public ByteWriter writeBytes(ByteBuffer bytes) {
    int length = bytes.remaining();
    ByteBuffer output = reserve(length);
    output
        .put(output.position(), bytes, bytes.position(), length)
        .position(output.position() + length);
    return this;
  }

  /** Writes the count of remaining bytes in {@code bytes}, then those bytes. */
  public ByteWriter writeSized(ByteBuffer bytes) {
    return writeVarLong(bytes.remaining()).writeBytes(bytes);
  }

  public int getSize() {
    return buffer.position();
  }

  /**
   * Returns the backing array, whose first {@link #getSize} bytes are valid until the next write.
   */
  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from allocate(): its offset is 0.
  public byte[] getArray() {
    return buffer.array();
  }

  /** Returns a view of the written bytes, valid until the next write. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(getArray(), 0, getSize());
  }

  public void clear() {
    buffer.clear();
  }

  private ByteBuffer reserve(int byteCount) {
    if (buffer.remaining() < byteCount) {
      // A power of two, so that the final capacity does not depend on the size of the first write.
      int requiredBytes = buffer.position() + byteCount;
      int capacity = Math.max(requiredBytes, Integer.highestOneBit(requiredBytes - 1) << 1);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
