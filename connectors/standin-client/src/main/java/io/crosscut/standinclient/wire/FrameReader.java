package io.crosscut.standinclient.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.client.HybridTimestamp;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Decodes what {@link FrameWriter} encodes. Malformed fields cause {@link
 * IllegalArgumentException}.
 */
public final class FrameReader {
  private final byte[] bytes;
  private final ByteBuffer buffer;

  /** Reads fields from {@code body}, a frame without its length. */
  public FrameReader(byte[] body) {
    bytes = body;
    buffer = ByteBuffer.wrap(body);
  }

  /** Blocks until a whole frame has arrived. */
  public static FrameReader readFrame(DataInputStream input) throws IOException {
    return readFrame(input, Limits.MAX_FRAME_BYTES);
  }

  static FrameReader readFrame(DataInputStream input, int maxLength) throws IOException {
    byte[] body = new byte[checkLength(input.readInt(), maxLength)];
    input.readFully(body);
    return new FrameReader(body);
  }

  static int checkLength(int length, int maxLength) throws IOException {
    if (length <= 0 || length > maxLength) {
      throw new IOException("frame length " + length + " is outside the range 1 to " + maxLength);
    }
    return length;
  }

  public int getSize() {
    return bytes.length;
  }

  byte[] getArray() {
    return bytes;
  }

  /** Returns the last four bytes, and excludes them from later reads. */
  int removeLastInt() {
    int offset = requireBytes(Integer.BYTES).limit() - Integer.BYTES;
    int value = buffer.getInt(offset);
    buffer.limit(offset);
    return value;
  }

  public boolean hasRemaining() {
    return buffer.hasRemaining();
  }

  public int readByte() {
    return requireBytes(1).get();
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return requireBytes(Integer.BYTES).getInt();
  }

  public long readLong() {
    return requireBytes(Long.BYTES).getLong();
  }

  /** Returns the next long without consuming it. */
  public long peekLong() {
    return requireBytes(Long.BYTES).getLong(buffer.position());
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  public HybridTimestamp readTimestamp() {
    return HybridTimestamp.readFrom(requireBytes(HybridTimestamp.BYTES));
  }

  /** Reads a key or a name, which must be valid UTF-8. */
  public String readKey() {
    ByteBuffer view = readView("key length in bytes", Limits.MAX_KEY_BYTES);
    String key = new String(bytes, view.position(), view.remaining(), UTF_8);
    if (key.indexOf(0xFFFD) >= 0 && !UTF_8.encode(key).equals(view)) {
      throw new IllegalArgumentException("key is not valid UTF-8");
    }
    return key;
  }

  public byte[] readValue() {
    ByteBuffer view = readValueView();
    return Arrays.copyOfRange(bytes, view.position(), view.limit());
  }

  /** Reads a value without copying it. */
  public ByteBuffer readValueView() {
    return readView("value length in bytes", Limits.MAX_VALUE_BYTES);
  }

  public <T> List<T> readList(Supplier<T> elementReader) {
    List<T> elements = new ArrayList<>();
    while (readBoolean()) {
      elements.add(elementReader.get());
    }
    return elements;
  }

  private ByteBuffer readView(String lengthName, int maxLength) {
    int length = readInt();
    Limits.checkRange(lengthName, length, 0, maxLength);
    int offset = requireBytes(length).position();
    buffer.position(offset + length);
    return ByteBuffer.wrap(bytes, offset, length);
  }

  private ByteBuffer requireBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      throw new IllegalArgumentException(
          "field of "
              + byteCount
              + " bytes exceeds the "
              + buffer.remaining()
              + " bytes left in the frame");
    }
    return buffer;
  }
}
