package io.crosscut.bench.workload.check;

import io.crosscut.bench.workload.history.Payloads;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What the check of a restored cut needs of one row, object or message.
 *
 * @param write the id in the payload's header; -1 if it has no valid one
 * @param keyHash the low bits of {@link Payloads#hashKey}
 * @param offset that of a message, otherwise -1
 */
record RestoredRecord(int write, int keyHash, int checksum, long offset) {
  static final int ENCODED_BYTES = 3 * Integer.BYTES + Long.BYTES;

  static RestoredRecord create(
      Payloads.@Nullable Identity identity, String key, int checksum, long offset) {
    boolean isValid =
        identity != null && identity.writeId() >= 0 && identity.writeId() <= Integer.MAX_VALUE;
    return new RestoredRecord(
        identity != null && isValid ? (int) identity.writeId() : -1,
        (int) Payloads.hashKey(key),
        checksum,
        offset);
  }

  static RestoredRecord readFrom(ByteBuffer buffer) {
    return new RestoredRecord(buffer.getInt(), buffer.getInt(), buffer.getInt(), buffer.getLong());
  }

  void writeTo(ByteBuffer buffer) {
    buffer.putInt(write).putInt(keyHash).putInt(checksum).putLong(offset);
  }
}
