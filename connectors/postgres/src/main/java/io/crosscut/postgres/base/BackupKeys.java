package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * The keys of a source's stream. A directory's key is its path and a zero byte. A file has one key
 * for each chunk, which adds the chunk's offset. So keys sort by path, and then by offset.
 */
public final class BackupKeys {
  /** Its value is a {@link ServerDescription}. It sorts first, since no path is empty. */
  static final String SERVER = "\0server";

  /** Its value is the history of the newest marker's timeline. */
  public static final String TIMELINES = "\0timelines";

  static final int CHUNK_BYTES = 128 << 10;

  private BackupKeys() {}

  static ByteBuffer encodeDirectoryKey(String path) {
    return UTF_8.encode(path + "\0");
  }

  static ByteBuffer encodeChunkKey(String path, long offset) {
    ByteBuffer prefix = encodeDirectoryKey(path);
    return ByteBuffer.allocate(prefix.remaining() + Long.BYTES).put(prefix).putLong(offset).flip();
  }
}
