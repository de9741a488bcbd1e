package io.crosscut.postgres.base;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Turns the files of a seeding's base backup into the entries of a {@link BackupDirectory}. */
public final class FileChunker implements BaseFiles {
  private final BackupDirectory directory;
  private final ByteBuffer chunk = ByteBuffer.allocate(BackupKeys.CHUNK_BYTES);
  private @Nullable ByteBuffer chunkKey;
  private long entryCount;

  public FileChunker(BackupDirectory directory) {
    this.directory = directory;
  }

  @Override
  public void requireFreeBytes(long requiredBytes) throws IOException {
    directory.requireFreeBytes(requiredBytes);
  }

  @Override
  public void createDirectory(String path) throws IOException {
    flushChunk();
    directory.append(entryCount++, BackupKeys.encodeDirectoryKey(path), ByteBuffer.allocate(0));
  }

  @Override
  public void writeFile(String path, long offset, ByteBuffer content) throws IOException {
    if (offset == 0 && !content.hasRemaining()) {
      flushChunk();
      chunkKey = BackupKeys.encodeChunkKey(path, 0);
    }
    for (int index = 0; index < content.remaining(); ) {
      if (!chunk.hasRemaining()) {
        flushChunk();
        chunkKey = BackupKeys.encodeChunkKey(path, offset + index);
      }
      int length = Math.min(chunk.remaining(), content.remaining() - index);
      chunk.put(content.slice(content.position() + index, length));
      index += length;
    }
  }

  /**
   * Writes the last chunk. The entries must be below the WAL's, so that the trim for the next base
   * backup removes them.
   */
  public void finishFiles(long walStartLsn) throws IOException {
    flushChunk();
    if (entryCount > walStartLsn) {
      throw new IOException("the base backup has more chunks than its first LSN, " + walStartLsn);
    }
  }

  private void flushChunk() throws IOException {
    if (chunkKey != null) {
      directory.append(entryCount++, chunkKey, chunk.flip());
      chunkKey = null;
      chunk.clear();
    }
  }
}
