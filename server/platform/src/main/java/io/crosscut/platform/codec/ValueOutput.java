package io.crosscut.platform.codec;

import com.google.protobuf.CodedOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * One encoded value. Its byte arrays must not change until it is copied.
 *
 * <p>It is written from its end, so the length of a nested message is known when its prefix is
 * written. {@link CodedOutputStream} would need a second traversal of the value for the lengths.
 */
public final class ValueOutput {
  /** A byte array that precedes the last {@code followingBytes} bytes of {@code buffer}. */
  private record Payload(byte[] content, int followingBytes) {}

  private final List<Payload> payloads = new ArrayList<>();
  private byte[] buffer = new byte[128];
  private int bufferedBytes;
  private long payloadBytes;

  ValueOutput() {}

  /** Returns the number of bytes that {@link #copyTo} writes. */
  public long getSize() {
    return payloadBytes + bufferedBytes;
  }

  /** Writes the value at the position of {@code target}, and advances it. */
  public void copyTo(ByteBuffer target) {
    int remainingBytes = bufferedBytes;
    for (int index = payloads.size() - 1; index >= 0; index--) {
      Payload payload = payloads.get(index);
      target.put(buffer, buffer.length - remainingBytes, remainingBytes - payload.followingBytes);
      target.put(payload.content);
      remainingBytes = payload.followingBytes;
    }
    target.put(buffer, buffer.length - remainingBytes, remainingBytes);
  }

  public byte[] toByteArray() {
    byte[] bytes = new byte[Math.toIntExact(getSize())];
    copyTo(ByteBuffer.wrap(bytes));
    return bytes;
  }

  void prependKey(int tag, int wireType) {
    prependVarint((long) tag << 3 | wireType);
  }

  void prependVarint(long value) {
    int offset = reserveBytes(CodedOutputStream.computeUInt64SizeNoTag(value));
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      buffer[offset++] = (byte) (rest | 0x80);
    }
    buffer[offset] = (byte) rest;
  }

  void prependFixed64(long value) {
    int offset = reserveBytes(Long.BYTES);
    for (int index = 0; index < Long.BYTES; index++) {
      buffer[offset + index] = (byte) (value >>> (Byte.SIZE * index));
    }
  }

  /** Prepends {@code content} with its length, and copies it only in {@link #copyTo}. */
  void prependBytes(byte[] content) {
    payloads.add(new Payload(content, bufferedBytes));
    payloadBytes += content.length;
    prependVarint(content.length);
  }

  /** Prepends the length of what was prepended since {@link #getSize} was {@code previousSize}. */
  void prependLengthSince(long previousSize) {
    prependVarint(getSize() - previousSize);
  }

  private int reserveBytes(int byteCount) {
    if (bufferedBytes + byteCount > buffer.length) {
      byte[] larger = new byte[Math.multiplyExact(buffer.length, 4)];
      System.arraycopy(buffer, 0, larger, larger.length - buffer.length, buffer.length);
      buffer = larger;
    }
    bufferedBytes += byteCount;
    return buffer.length - bufferedBytes;
  }
}
