package io.crosscut.standinclient.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.HybridTimestamp;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.Consumer;

/** Encodes one frame: a 4-byte length and big-endian fields. */
public final class FrameWriter {
  /** Fits the reply to a write. */
  private static final int DEFAULT_CAPACITY_BYTES = 56;

  private byte[] bytes;
  private ByteBuffer buffer;

  public FrameWriter() {
    this(DEFAULT_CAPACITY_BYTES);
  }

  FrameWriter(int capacityBytes) {
    bytes = new byte[capacityBytes];
    buffer = ByteBuffer.wrap(bytes).position(Integer.BYTES);
  }

  public FrameWriter writeByte(int value) {
    reserveBytes(1).put((byte) value);
    return this;
  }

  public FrameWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public FrameWriter writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
    return this;
  }

  public FrameWriter writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
    return this;
  }

  public FrameWriter writeUuid(UUID value) {
    return writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  public FrameWriter writeTimestamp(HybridTimestamp value) {
    value.writeTo(reserveBytes(HybridTimestamp.BYTES));
    return this;
  }

  /** Writes a key or a name, which must be well-formed UTF-16 and within the key limit. */
  public FrameWriter writeKey(String key) {
    byte[] encoded = key.getBytes(UTF_8);
    Limits.checkRange("key length in bytes", encoded.length, 0, Limits.MAX_KEY_BYTES);
    for (int index = 0; index < key.length(); index++) {
      // The encoder replaces an unpaired surrogate with '?', which would merge distinct keys.
      if (Character.isSurrogate(key.charAt(index))) {
        if (!new String(encoded, UTF_8).equals(key)) {
          throw new IllegalArgumentException(
              "key contains an unpaired surrogate; pass valid Unicode");
        }
        break;
      }
    }
    return writeValue(encoded);
  }

  public FrameWriter writeValue(byte[] value) {
    return writeValue(ByteBuffer.wrap(value));
  }

  /** Writes the remaining bytes of {@code value} with their count, without moving its position. */
  public FrameWriter writeValue(ByteBuffer value) {
    Limits.checkRange("value length in bytes", value.remaining(), 0, Limits.MAX_VALUE_BYTES);
    reserveBytes(Integer.BYTES + value.remaining())
        .putInt(value.remaining())
        .put(value.duplicate());
    return this;
  }

  /** Writes each element after a true byte, and a false byte at the end. */
  public <T> FrameWriter writeList(Iterable<T> elements, Consumer<T> elementWriter) {
    for (T element : elements) {
      writeBoolean(true);
      elementWriter.accept(element);
    }
    return writeBoolean(false);
  }

  byte[] getArray() {
    return bytes;
  }

  public int getSize() {
    return buffer.position();
  }

  /** Returns the complete frame, which shares this writer's array. */
  public ByteBuffer toFrame() {
    return ByteBuffer.wrap(bytes, 0, getSize()).putInt(0, getSize() - Integer.BYTES);
  }

  private ByteBuffer reserveBytes(int byteCount) {
    int requiredBytes = getSize() + byteCount;
    if (requiredBytes > bytes.length) {
      Limits.checkRange("request size in bytes", requiredBytes, 0, Limits.MAX_FRAME_BYTES);
      bytes =
          Arrays.copyOf(
              bytes,
              Math.min(Limits.MAX_FRAME_BYTES, Math.max(2 * bytes.length, requiredBytes + 16)));
      buffer = ByteBuffer.wrap(bytes).position(getSize());
    }
    return buffer;
  }
}
