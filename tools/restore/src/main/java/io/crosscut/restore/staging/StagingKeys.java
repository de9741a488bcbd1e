package io.crosscut.restore.staging;

import io.crosscut.connector.restore.SourceWriter;
import java.nio.ByteBuffer;

/**
 * The keys of a {@link StagingStore}: a stream index, a kind, and a key or an offset. Their byte
 * order is that of {@link SourceWriter#scanStream}.
 */
final class StagingKeys {
  /** The value is a {@code put} or {@code putBlob} mutation. */
  static final byte MAP_KIND = 0;

  /** The value is a {@code trim} mutation. */
  static final byte TRIM_KIND = 1;

  /** The value is an {@code append} mutation. */
  static final byte SEQUENCE_KIND = 2;

  private static final int PREFIX_BYTES = Integer.BYTES + 1;

  private StagingKeys() {}

  static byte[] createProgressKey() {
    return createPrefix(-1, MAP_KIND);
  }

  static byte[] createPrefix(int streamIndex, byte kind) {
    return allocateKey(streamIndex, kind, 0).array();
  }

  static byte[] createMapKey(int streamIndex, ByteBuffer key) {
    return allocateKey(streamIndex, MAP_KIND, key.remaining()).put(key.duplicate()).array();
  }

  static byte[] createSequenceKey(int streamIndex, long offset) {
    return allocateKey(streamIndex, SEQUENCE_KIND, Long.BYTES).putLong(offset).array();
  }

  static int getStreamIndex(byte[] key) {
    return ByteBuffer.wrap(key).getInt();
  }

  private static ByteBuffer allocateKey(int streamIndex, byte kind, int suffixBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + suffixBytes).putInt(streamIndex).put(kind);
  }
}
