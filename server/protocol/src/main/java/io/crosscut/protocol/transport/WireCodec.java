package io.crosscut.protocol.transport;

import io.crosscut.platform.codec.BinaryCodec;
import io.crosscut.platform.codec.ByteReader;
import io.crosscut.platform.codec.ByteSource;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.ValueOutput;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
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
  public static <T> T decodeBody(ByteBuf body, Class<T> type) throws CorruptDataException {
    return BinaryCodec.decode(new BufferSource(body), type);
  }

  private record BufferSource(ByteBuf buffer) implements ByteSource {
    @Override
    public byte[] readBytes(int length) throws CorruptDataException {
      ByteReader.checkLength(length, buffer.readableBytes());
      byte[] array = new byte[length];
      buffer.readBytes(array);
      return array;
    }

    @Override
    public boolean hasRemaining() {
      return buffer.isReadable();
    }
  }
}
