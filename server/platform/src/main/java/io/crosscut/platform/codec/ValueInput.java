package io.crosscut.platform.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/** Reads what {@link ValueOutput} writes. No length causes an allocation before it is checked. */
public final class ValueInput {
  private static final int MAX_DEPTH = 64;

  private final ByteReader fields;
  private final ByteSource source;
  private int depth;

  ValueInput(ByteSource source) throws CorruptDataException {
    byte[] bytes = source.readBytes(ByteBuffer.wrap(source.readBytes(Integer.BYTES)).getInt());
    fields = new ByteReader(bytes, 0, bytes.length);
    this.source = source;
  }

  public boolean readBoolean() throws CorruptDataException {
    byte value = fields.readByte();
    if (value != 0 && value != 1) {
      throw new CorruptDataException("boolean " + value + " is neither 0 nor 1");
    }
    return value == 1;
  }

  public int readInt() throws CorruptDataException {
    long value = fields.readVarLong();
    if (value >>> Integer.SIZE != 0) {
      throw new CorruptDataException("integer " + value + " exceeds 32 bits");
    }
    return (int) value;
  }

  public long readLong() throws CorruptDataException {
    return fields.readVarLong();
  }

  public double readDouble() throws CorruptDataException {
    return Double.longBitsToDouble(fields.readLong());
  }

  UUID readUuid() throws CorruptDataException {
    return new UUID(fields.readLong(), fields.readLong());
  }

  String readString() throws CorruptDataException {
    return new String(fields.readBytes(readInt()), UTF_8);
  }

  long[] readLongs() throws CorruptDataException {
    long[] values = new long[readElementCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readLong();
    }
    return values;
  }

  byte[] readPayload() throws CorruptDataException {
    return source.readBytes(readInt());
  }

  /** Reads the size of a collection, each of whose elements takes at least one byte. */
  int readElementCount() throws CorruptDataException {
    int count = readInt();
    ByteReader.checkLength(count, fields.getRemainingBytes());
    return count;
  }

  /** Bounds the recursion of a type that contains itself. */
  Object readNestedValue(ValueCodec codec) throws CorruptDataException {
    if (++depth > MAX_DEPTH) {
      throw new CorruptDataException("values are nested more than " + MAX_DEPTH + " deep");
    }
    Object value = codec.readValue(this);
    depth--;
    return value;
  }

  void requireEnd() throws CorruptDataException {
    if (fields.hasRemaining() || source.hasRemaining()) {
      throw new CorruptDataException("bytes follow the end of the value");
    }
  }
}
