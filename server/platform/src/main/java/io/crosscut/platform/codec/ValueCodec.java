package io.crosscut.platform.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Encodes what follows the key of a field. */
interface ValueCodec {
  /** Returns the codec of a scalar, an enum, a record or a sealed type. */
  static ValueCodec createCodec(Class<?> type) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    for (Scalar scalar : Scalar.values()) {
      if (scalar.type == boxedType) {
        return scalar;
      }
    }
    return type.isEnum() ? new EnumCodec(type) : new MessageCodec.Reference(type);
  }

  default int getWireType() {
    return WIRETYPE_LENGTH_DELIMITED;
  }

  /** Returns the value of an absent field, or null if the field is required. */
  default @Nullable Object getDefaultValue() {
    return null;
  }

  void prependValue(ValueOutput output, Object value);

  /** Reads a value that is within {@code depth} messages. */
  Object readValue(CodedInputStream input, int depth) throws IOException;

  /** The types without a definition in a schema file. */
  @SuppressWarnings("ImmutableEnumChecker") // The default arrays are empty.
  enum Scalar implements ValueCodec {
    BOOL(Boolean.class, WIRETYPE_VARINT, false),
    INT32(Integer.class, WIRETYPE_VARINT, 0),
    INT64(Long.class, WIRETYPE_VARINT, 0L),
    DOUBLE(Double.class, WIRETYPE_FIXED64, 0.0),
    STRING(String.class, WIRETYPE_LENGTH_DELIMITED, ""),
    BYTES(byte[].class, WIRETYPE_LENGTH_DELIMITED, new byte[0]),
    UUID_BYTES(UUID.class, WIRETYPE_LENGTH_DELIMITED, null),
    PACKED_INT64(long[].class, WIRETYPE_LENGTH_DELIMITED, new long[0]);

    private static final int UUID_BYTE_COUNT = 16;

    private final Class<?> type;
    private final int wireType;
    private final @Nullable Object defaultValue;

    Scalar(Class<?> type, int wireType, @Nullable Object defaultValue) {
      this.type = type;
      this.wireType = wireType;
      this.defaultValue = defaultValue;
    }

    @Override
    public int getWireType() {
      return wireType;
    }

    @Override
    public @Nullable Object getDefaultValue() {
      return defaultValue;
    }

    @Override
    public void prependValue(ValueOutput output, Object value) {
      switch (this) {
        case BOOL -> output.prependVarint((Boolean) value ? 1 : 0);
        case INT32 -> output.prependVarint((Integer) value);
        case INT64 -> output.prependVarint((Long) value);
        case DOUBLE -> output.prependFixed64(Double.doubleToRawLongBits((Double) value));
        case STRING -> output.prependBytes(((String) value).getBytes(UTF_8));
        case BYTES -> output.prependBytes((byte[]) value);
        case UUID_BYTES -> {
          output.prependFixed64(Long.reverseBytes(((UUID) value).getLeastSignificantBits()));
          output.prependFixed64(Long.reverseBytes(((UUID) value).getMostSignificantBits()));
          output.prependVarint(UUID_BYTE_COUNT);
        }
        case PACKED_INT64 -> {
          long previousSize = output.getSize();
          long[] elements = (long[]) value;
          for (int index = elements.length - 1; index >= 0; index--) {
            output.prependVarint(elements[index]);
          }
          output.prependLengthSince(previousSize);
        }
      }
    }

    @Override
    public Object readValue(CodedInputStream input, int depth) throws IOException {
      return switch (this) {
        case BOOL -> input.readBool();
        case INT32 -> input.readInt32();
        case INT64 -> input.readInt64();
        case DOUBLE -> input.readDouble();
        case STRING -> input.readString();
        case BYTES -> input.readByteArray();
        case UUID_BYTES -> readUuid(input.readByteArray());
        case PACKED_INT64 -> readLongs(input);
      };
    }

    private static UUID readUuid(byte[] bytes) throws CorruptDataException {
      if (bytes.length != UUID_BYTE_COUNT) {
        throw new CorruptDataException("a UUID has " + bytes.length + " bytes");
      }
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return new UUID(buffer.getLong(), buffer.getLong());
    }

    private static long[] readLongs(CodedInputStream input) throws IOException {
      int outerLimit = input.pushLimit(input.readRawVarint32());
      long[] elements = new long[Math.min(input.getBytesUntilLimit(), 16)];
      int count = 0;
      while (input.getBytesUntilLimit() > 0) {
        if (count == elements.length) {
          elements = Arrays.copyOf(elements, 2 * count);
        }
        elements[count++] = input.readInt64();
      }
      input.popLimit(outerLimit);
      return Arrays.copyOf(elements, count);
    }
  }

  /** Tag 0 is unused, as in every proto3 enum, so a field is required unless it is nullable. */
  final class EnumCodec implements ValueCodec {
    private final Schema schema;
    private final int[] tagsByOrdinal;
    private final Map<Integer, Object> constantsByTag = new HashMap<>();

    EnumCodec(Class<?> type) {
      schema = Schema.getSchema(type);
      Object[] constants = type.getEnumConstants();
      tagsByOrdinal = new int[constants.length];
      for (int ordinal = 0; ordinal < constants.length; ordinal++) {
        tagsByOrdinal[ordinal] = schema.getTag((Enum<?>) constants[ordinal]);
        constantsByTag.put(tagsByOrdinal[ordinal], constants[ordinal]);
      }
    }

    @Override
    public int getWireType() {
      return WIRETYPE_VARINT;
    }

    @Override
    @SuppressWarnings("EnumOrdinal") // The ordinal is only an index.
    public void prependValue(ValueOutput output, Object value) {
      output.prependVarint(tagsByOrdinal[((Enum<?>) value).ordinal()]);
    }

    @Override
    public Object readValue(CodedInputStream input, int depth) throws IOException {
      int tag = input.readEnum();
      Object constant = constantsByTag.get(tag);
      if (constant == null) {
        throw new UnsupportedFormatException(schema.describeUnknown("constant", tag));
      }
      return constant;
    }
  }
}
