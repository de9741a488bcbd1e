package io.crosscut.protocol.transport;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.UnsupportedFormatException;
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

  /** Consumes {@code body}, which must contain exactly one value. */
  public static <T> T decodeBody(ByteBuf body, Class<T> type) throws IOException {
    if (body.isReadable() && body.getByte(body.readerIndex()) == 0) {
      // The positional encoding started with the high byte of a length. No tag is 0.
      throw new UnsupportedFormatException("the peer runs release 1.0.0; upgrade it");
    }
    return BinaryCodec.decode(new ByteBufInputStream(body), type);
  }
}
