package io.crosscut.platform.system;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Reads a file with {@code O_DIRECT}. It keeps the bytes that the device has supplied beyond the
 * last request. Measurements: journal/compaction-throughput.md.
 */
final class DirectReader implements Closeable {
  private static final int BUFFER_BYTES = 1 << 20;
  private static final int MAX_BLOCK_BYTES = 64 << 10;
  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate(BUFFER_BYTES, MAX_BLOCK_BYTES).asByteBuffer());

  private final FileChannel channel;
  private final int blockBytes;
  private final int readAheadBytes;
  private final ByteBuffer surplus;
  private long surplusOffset;

  DirectReader(Path path, int readAheadBytes) throws IOException {
    this.readAheadBytes = readAheadBytes;
    blockBytes = DirectIo.getBlockBytes(path);
    if (blockBytes > MAX_BLOCK_BYTES) {
      throw new IOException("block size " + blockBytes + " exceeds " + MAX_BLOCK_BYTES);
    }
    surplus = ByteBuffer.allocate(readAheadBytes + blockBytes).limit(0);
    channel = FileChannel.open(path, StandardOpenOption.READ, DirectIo.OPTION);
  }

  /** Acts like {@link FileChannel#read(ByteBuffer, long)}. */
  int readBytes(ByteBuffer destination, long offset) throws IOException {
    if (offset >= surplusOffset && offset < surplusOffset + surplus.limit()) {
      return copyBytes(surplus, (int) (offset - surplusOffset), destination);
    }
    int skippedBytes = (int) (offset % blockBytes);
    int requestedBytes =
        Math.min(BUFFER_BYTES, skippedBytes + destination.remaining() + readAheadBytes);
    ByteBuffer blocks =
        BUFFERS.get().clear().limit(Math.ceilDiv(requestedBytes, blockBytes) * blockBytes);
    int byteCount = channel.read(blocks, offset - skippedBytes);
    if (byteCount <= skippedBytes) {
      return -1;
    }
    int copiedBytes = copyBytes(blocks.flip(), skippedBytes, destination);
    surplusOffset = offset + copiedBytes;
    surplus.clear().put(blocks.position(skippedBytes + copiedBytes)).flip();
    return copiedBytes;
  }

  private static int copyBytes(ByteBuffer source, int sourceOffset, ByteBuffer destination) {
    int byteCount = Math.min(source.limit() - sourceOffset, destination.remaining());
    destination.put(source.slice(sourceOffset, byteCount));
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
