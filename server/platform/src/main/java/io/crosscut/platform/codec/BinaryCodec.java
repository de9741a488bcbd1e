package io.crosscut.platform.codec;

import java.nio.ByteBuffer;

/**
 * A positional binary encoding, derived from a type's declaration. It is for values that are
 * encoded many times a second; {@link Cbor} describes itself, and suits the others. Adding,
 * removing or reordering a record's components changes the format, and so does renaming a variant
 * of a sealed type or an enum constant. See journal/wire-codec.md.
 *
 * <p>A value is a 32-bit length, that many bytes of fields as {@link ValueCodecs} defines them, and
 * then the content of each byte array in order. A payload is therefore copied once in each
 * direction, into memory of its exact size.
 */
public final class BinaryCodec {
  private BinaryCodec() {}

  /** Encodes {@code value}. Only the same {@code type} decodes it. */
  public static <T> byte[] encode(T value, Class<T> type) {
    ValueOutput output = encodeFields(value, type);
    byte[] bytes = new byte[Math.toIntExact(output.getSize())];
    output.copyTo(ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Encodes {@code value} without copying its byte arrays, to which the result refers. */
  public static <T> ValueOutput encodeFields(T value, Class<T> type) {
    ValueOutput output = new ValueOutput();
    ValueCodecs.getCodec(type).writeValue(output, value);
    return output;
  }

  /** Decodes {@code bytes}, which must contain exactly one value. */
  public static <T> T decode(byte[] bytes, Class<T> type) throws CorruptDataException {
    return decode(new ByteReader(bytes, 0, bytes.length), type);
  }

  public static <T> T decode(ByteSource source, Class<T> type) throws CorruptDataException {
    ValueCodec codec = ValueCodecs.getCodec(type);
    ValueInput input = new ValueInput(source);
    try {
      T value = type.cast(codec.readValue(input));
      input.requireEnd();
      return value;
    } catch (CorruptDataException | RuntimeException e) {
      // A record's constructor refuses invalid components with an unchecked exception.
      throw new CorruptDataException(
          "cannot decode " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
