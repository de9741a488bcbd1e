package io.crosscut.platform.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** One value in {@link BinaryCodec}'s form. Its byte arrays must not change until it is copied. */
public final class ValueOutput {
  private final ByteWriter fields = new ByteWriter();
  private final List<byte[]> payloads = new ArrayList<>();
  private long payloadBytes;

  ValueOutput() {}

  /** Returns the number of bytes that {@link #copyTo} writes. */
  public long getSize() {
    return payloadBytes + Integer.BYTES + fields.getSize();
  }

  /** Writes the value at the position of the big-endian {@code target}, and advances it. */
  public void copyTo(ByteBuffer target) {
    target.putInt(fields.getSize()).put(fields.getArray(), 0, fields.getSize());
    for (byte[] payload : payloads) {
      target.put(payload);
    }
  }

  public void writeBoolean(boolean value) {
    fields.writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    fields.writeVarLong(Integer.toUnsignedLong(value));
  }

  public void writeLong(long value) {
    fields.writeVarLong(value);
  }

  public void writeDouble(double value) {
    fields.writeLong(Double.doubleToLongBits(value));
  }

  void writeUuid(UUID value) {
    fields.writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  void writeString(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    fields.writeVarLong(bytes.length).writeBytes(bytes, 0, bytes.length);
  }

  void writeLongs(long[] values) {
    writeInt(values.length);
    for (long value : values) {
      writeLong(value);
    }
  }

  void writePayload(byte[] payload) {
    writeInt(payload.length);
    payloads.add(payload);
    payloadBytes += payload.length;
  }
}
