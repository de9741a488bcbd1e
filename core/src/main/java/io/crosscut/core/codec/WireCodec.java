package io.crosscut.core.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * The form of a record on a connection: a 32-bit body length, then a body of a 32-bit CBOR length,
 * the CBOR, and the content of each byte array in order. The CBOR has only the arrays' lengths, so
 * a payload is copied once in each direction, into memory of its exact size.
 */
public final class WireCodec {
  private static final CBORMapper MAPPER =
      Cbor.createMapperBuilder()
          .addModule(
              new SimpleModule()
                  .addSerializer(byte[].class, new PayloadSerializer())
                  .addDeserializer(byte[].class, new PayloadDeserializer()))
          .build();

  private static final class Payloads {
    final List<byte[]> arrays = new ArrayList<>();
    long byteCount;
  }

  private WireCodec() {}

  /**
   * Returns the length and the body of {@code value}.
   *
   * @throws IllegalArgumentException if they exceed {@code maxBytes}
   */
  public static ByteBuf encode(Object value, ByteBufAllocator allocator, int maxBytes) {
    Payloads payloads = new Payloads();
    byte[] cbor = MAPPER.writer().withAttribute(Payloads.class, payloads).writeValueAsBytes(value);
    long byteCount = 2L * Integer.BYTES + cbor.length + payloads.byteCount;
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(
          value.getClass().getSimpleName()
              + " of "
              + byteCount
              + " bytes exceeds the limit of "
              + maxBytes);
    }
    ByteBuf buffer = allocator.directBuffer((int) byteCount);
    buffer.writeInt((int) byteCount - Integer.BYTES).writeInt(cbor.length).writeBytes(cbor);
    payloads.arrays.forEach(buffer::writeBytes);
    return buffer;
  }

  /** Consumes {@code body}, which must hold exactly one value. */
  public static <T> T decodeBody(ByteBuf body, Class<T> type) throws CorruptDataException {
    if (body.readableBytes() < Integer.BYTES) {
      throw new CorruptDataException(
          "a body of " + body.readableBytes() + " bytes has no CBOR length");
    }
    byte[] cbor = readArray(body, body.readInt());
    T value = Cbor.decode(MAPPER.readerFor(type).withAttribute(ByteBuf.class, body), cbor, type);
    if (body.isReadable()) {
      throw new CorruptDataException(body.readableBytes() + " bytes follow the last payload");
    }
    return value;
  }

  private static byte[] readArray(ByteBuf body, int length) throws CorruptDataException {
    ByteReader.checkLength(length, body.readableBytes());
    byte[] array = new byte[length];
    body.readBytes(array);
    return array;
  }

  private static final class PayloadSerializer extends ValueSerializer<byte[]> {
    @Override
    public void serialize(byte[] array, JsonGenerator generator, SerializationContext context) {
      Payloads payloads = (Payloads) context.getAttribute(Payloads.class);
      payloads.arrays.add(array);
      payloads.byteCount += array.length;
      generator.writeNumber(array.length);
    }
  }

  private static final class PayloadDeserializer extends ValueDeserializer<byte[]> {
    @Override
    public byte[] deserialize(JsonParser parser, DeserializationContext context) {
      try {
        return readArray((ByteBuf) context.getAttribute(ByteBuf.class), parser.getIntValue());
      } catch (CorruptDataException e) {
        return context.reportInputMismatch(byte[].class, "%s", e.getMessage());
      }
    }
  }
}
