package io.crosscut.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Reads may run concurrently with each other and with one writer. */
public interface DiskFile extends Closeable {
  /** A suitable argument of {@link #bypassCache} for a file on which no cut waits. */
  int DEFAULT_BUFFER_BYTES = 1 << 20;

  /** Fills {@code destination} from {@code offset}, or throws {@link java.io.EOFException}. */
  void read(ByteBuffer destination, long offset) throws IOException;

  /** Writes all of {@code source} at {@code offset}. Any hole before it reads as zeros. */
  void write(ByteBuffer source, long offset) throws IOException;

  long getSize() throws IOException;

  void truncate(long size) throws IOException;

  /**
   * Makes the file's content and size durable. After an exception, reads can return bytes that no
   * later sync makes durable, in any process, unless they are written again.
   */
  void sync() throws IOException;

  /** Advises that the synced bytes before {@code endOffset} need not stay in the page cache. */
  void evictCache(long endOffset);

  /**
   * Advises that one thread will only append from now on, and that the bytes are not read soon.
   * Until {@link #sync}, the end of the process can then lose them, and until {@link #close} other
   * readers can find zeros after them.
   *
   * @param bufferBytes a power of two: the most that the device is given at once
   */
  default void bypassCache(int bufferBytes) {}

  /**
   * Advises that one thread reads this file, each byte once, and only bytes that were written
   * before this call.
   *
   * @param readAheadBytes what each read of the device takes beyond the requested bytes
   */
  default void bypassReadCache(int readAheadBytes) {}
}
