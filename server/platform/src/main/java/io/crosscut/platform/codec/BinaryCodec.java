package io.crosscut.platform.codec;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Encodes records as the Protocol Buffers messages that the {@code src/main/proto} directories
 * define. docs/reference/formats.md has the rules for changing one. The content of a byte array is
 * copied once in each direction.
 */
public final class BinaryCodec {
  /** Only the part of a byte array that falls into this buffer is copied twice. */
  private static final int MAX_STREAM_BUFFER_BYTES = 1024;

  private BinaryCodec() {}

  /** Encodes {@code value}. Only the same {@code type} decodes it. */
  public static <T> byte[] encode(T value, Class<T> type) {
    return encodeFields(value, type).toByteArray();
  }

  /** Encodes {@code value} without copying its byte arrays, to which the result refers. */
  public static <T> ValueOutput encodeFields(T value, Class<? extends T> type) {
    ValueOutput output = new ValueOutput();
    MessageCodec.getCodec(type).prependFields(output, value);
    return output;
  }

  /**
   * Decodes {@code bytes}, which may also be what release 1.0.0 stored.
   *
   * @throws CorruptDataException if {@code bytes} is not a valid value
   * @throws UnsupportedFormatException if the value needs a later release
   */
  public static <T> T decode(byte[] bytes, Class<T> type) throws IOException {
    return decode(CodedInputStream.newInstance(Release1Converter.convertIfOld(bytes, type)), type);
  }

  /** Decodes all of {@code input}, which must be in memory and know its available bytes. */
  public static <T> T decode(InputStream input, Class<T> type) throws IOException {
    int byteCount = input.available();
    CodedInputStream codedInput =
        CodedInputStream.newInstance(input, Math.clamp(byteCount, 16, MAX_STREAM_BUFFER_BYTES));
    codedInput.pushLimit(byteCount);
    return decode(codedInput, type);
  }

  private static <T> T decode(CodedInputStream input, Class<T> type) throws IOException {
    try {
      return type.cast(MessageCodec.getCodec(type).readFields(input, 0));
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (IOException e) {
      throw new CorruptDataException(
          "cannot decode " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }
}
