package io.crosscut.postgres.base;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A directory or a chunk in the {@code file-index} of a {@link BackupDirectory}.
 *
 * @param offset that of the stream's entry, or {@link #NO_OFFSET} for a key
 * @param checksum covers the other fields and the chunk
 */
record FileEntry(long offset, ByteBuffer key, int contentBytes, int checksum) {
  static final long NO_OFFSET = -1;

  /** The key's length, {@code offset}, {@code contentBytes} and {@code checksum}. */
  static final int HEADER_BYTES = 3 * Integer.BYTES + Long.BYTES;

  static FileEntry createEntry(long offset, ByteBuffer key, ByteBuffer content) {
    return new FileEntry(offset, key, content.remaining(), computeChecksum(offset, key, content));
  }

  /** Also used for the entries of the WAL, whose key is empty. */
  static int computeChecksum(long offset, ByteBuffer key, ByteBuffer content) {
    CRC32C crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, offset));
    crc.update(key.duplicate());
    crc.update(content.duplicate());
    return (int) crc.getValue();
  }

  /** Takes the result of {@link #encodeEntry}. */
  static FileEntry decodeEntry(ByteBuffer bytes) {
    ByteBuffer key = ByteBuffer.allocate(bytes.getInt());
    long offset = bytes.getLong();
    int contentBytes = bytes.getInt();
    int checksum = bytes.getInt();
    return new FileEntry(offset, key.put(bytes).flip(), contentBytes, checksum);
  }

  ByteBuffer encodeEntry() {
    return ByteBuffer.allocate(HEADER_BYTES + key.remaining())
        .putInt(key.remaining())
        .putLong(offset)
        .putInt(contentBytes)
        .putInt(checksum)
        .put(key.duplicate())
        .flip();
  }
}
