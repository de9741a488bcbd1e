package io.crosscut.platform.system;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Appends to a file with {@code O_DIRECT}. The device takes whole blocks only, so the last block is
 * padded with zeros, and written again when it grows. Measurements: journal/standby-write-path.md.
 */
final class DirectAppender implements Closeable {

  /**
   * Small appends overwrite these zeros, so their sync does not wait for the file system's journal.
   */
  private static final int PREALLOCATION_BYTES = 16 << 10;

  private final FileChannel channel;
  private final int blockBytes;
  private final Arena arena;
  private final MemorySegment memory;
  private final ByteBuffer buffer;
  private long bufferOffset;
  private long paddedEndOffset;

  /**
   * Continues after the last byte of {@code existing}, a readable channel of the file {@code path}.
   */
  @SuppressWarnings("MustBeClosedChecker") // close() closes arena.
  DirectAppender(Path path, FileChannel existing, int bufferBytes) throws IOException {
    blockBytes = DirectIo.getBlockBytes(path);
    channel =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE, DirectIo.OPTION);
    arena = Arena.ofShared();
    try {
      memory = arena.allocate(Math.max(bufferBytes, blockBytes), blockBytes);
      buffer = memory.asByteBuffer();
      bufferOffset = existing.size() - existing.size() % blockBytes;
      channel.read(buffer, bufferOffset);
    } catch (IOException | RuntimeException | Error e) {
      try (arena;
          channel) {
        throw e;
      }
    }
  }

  /** Returns the size of the file without padding. */
  long getEndOffset() {
    return bufferOffset + buffer.position();
  }

  void appendBytes(ByteBuffer source) throws IOException {
    while (source.hasRemaining()) {
      int byteCount = Math.min(source.remaining(), buffer.remaining());
      buffer.put(source.slice(source.position(), byteCount));
      source.position(source.position() + byteCount);
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
    }
  }

  /** Passes all appended bytes to the device. */
  void flushBuffer() throws IOException {
    int byteCount = buffer.position();
    int extraBytes = getEndOffset() > paddedEndOffset ? PREALLOCATION_BYTES : 0;
    int paddedBytes =
        Math.min(buffer.capacity(), Math.ceilDiv(byteCount + extraBytes, blockBytes) * blockBytes);
    paddedEndOffset = Math.max(paddedEndOffset, bufferOffset + paddedBytes);
    memory.asSlice(byteCount, paddedBytes - byteCount).fill((byte) 0);
    for (ByteBuffer blocks = buffer.slice(0, paddedBytes); blocks.hasRemaining(); ) {
      channel.write(blocks, bufferOffset + blocks.position());
    }
    int wholeBlockBytes = byteCount - byteCount % blockBytes;
    buffer.flip().position(wholeBlockBytes).compact();
    bufferOffset += wholeBlockBytes;
  }

  /**
   * Removes the padding durably, so that a read past the last appended byte finds the end of the
   * file.
   */
  @Override
  public void close() throws IOException {
    try (arena;
        channel) {
      flushBuffer();
      channel.truncate(getEndOffset());
      channel.force(false);
    }
  }
}
