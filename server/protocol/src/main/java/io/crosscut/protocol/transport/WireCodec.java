package io.crosscut.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.ValueOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The form of a value on a connection: a 32-bit length, then a body in {@link BinaryCodec}'s form.
 */
public final class WireCodec {
  private WireCodec() {}

  /** Returns the number of bytes that {@code body} takes on a connection. */
  public static long getWireBytes(ValueOutput body) {
    return Integer.BYTES + body.getSize();
  }

  /** Returns one buffer with the length and the content of each of {@code bodies}. */
  public static ByteBuf joinBodies(List<ValueOutput> bodies, ByteBufAllocator allocator) {
    int byteCount = 0;
    for (ValueOutput body : bodies) {
      byteCount = Math.toIntExact(byteCount + getWireBytes(body));
    }
    ByteBuf buffer = allocator.directBuffer(byteCount).writerIndex(byteCount);
    ByteBuffer view = buffer.nioBuffer();
    for (ValueOutput body : bodies) {
      body.copyTo(view.putInt((int) body.getSize()));
    }
    return buffer;
  }

  /** Release 1.0.0 started a body with the high byte of a length, and no tag is 0. */
  static boolean isFromRelease1(ByteBuf body) {
    return body.isReadable() && body.getByte(body.readerIndex()) == 0;
  }

  /** Returns a {@code Refusal} in the encoding of release 1.0.0, which makes that peer log why. */
  static ByteBuf createRelease1Refusal(ByteBufAllocator allocator) {
    ByteWriter fields = new ByteWriter().writeVarLong(Integer.toUnsignedLong("Refusal".hashCode()));
    fields.writeSized(
        UTF_8.encode("it runs a later release than 1.0.0; upgrade this installation"));
    return allocator
        .directBuffer()
        .writeInt(Integer.BYTES + fields.getSize())
        .writeInt(fields.getSize())
        .writeBytes(fields.asByteBuffer());
  }

  /** Consumes {@code body}, which must contain exactly one value. */
  public static <T> T decodeBody(ByteBuf body, Class<T> type) throws IOException {
    return BinaryCodec.decode(new ByteBufInputStream(body), type);
  }
}
