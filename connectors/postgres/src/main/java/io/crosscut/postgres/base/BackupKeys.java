package io.crosscut.postgres.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * The keys of a source's stream, and of the files of a base backup. A directory's key is its path
 * and a zero byte. A file has one key for each chunk, which adds the chunk's offset.
 */
public final class BackupKeys {
  /** Its value names the base backup that has replaced the seeding's, and counts its parts. */
  static final String BASE = "\0base";

  /** Its value has the newest marker's unlogged sequences. It is absent until there is one. */
  public static final String SEQUENCES = "\0sequences";

  /** Its value is a {@link ServerDescription}. */
  static final String SERVER = "\0server";

  /** Its value is the history of the newest marker's timeline. */
  public static final String TIMELINES = "\0timelines";

  static final int CHUNK_BYTES = 128 << 10;

  private BackupKeys() {}

  /** Returns the path in the key of a directory or a chunk; empty if the key has none. */
  static String decodePath(ByteBuffer key) {
    String text = UTF_8.decode(key.duplicate()).toString();
    return text.substring(0, Math.max(0, text.indexOf('\0')));
  }

  /** Returns what follows the path: nothing for a directory, and the offset for a chunk. */
  static ByteBuffer sliceSuffix(ByteBuffer key) {
    int pathBytes = Math.min(key.remaining(), encodeDirectoryKey(decodePath(key)).remaining());
    return key.slice(key.position() + pathBytes, key.remaining() - pathBytes);
  }

  static String formatPartKey(UUID blobId) {
    return "\0part/%016x/%08x"
        .formatted(blobId.getMostSignificantBits(), blobId.getLeastSignificantBits());
  }

  static ByteBuffer encodeDirectoryKey(String path) {
    return UTF_8.encode(path + "\0");
  }

  static ByteBuffer encodeChunkKey(String path, long offset) {
    ByteBuffer prefix = encodeDirectoryKey(path);
    return ByteBuffer.allocate(prefix.remaining() + Long.BYTES).put(prefix).putLong(offset).flip();
  }
}
