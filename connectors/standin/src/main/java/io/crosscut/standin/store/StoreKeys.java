package io.crosscut.standin.store;

import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The keys of the state store: a 2-byte stream index, a kind, and a suffix. */
final class StoreKeys {
  static final int PREFIX_BYTES = 3;

  /** The suffix is the key of a put. */
  static final byte MAP_ENTRY = 0;

  /** No suffix. The value is the offset of the last trim. */
  static final byte START_OFFSET = 1;

  /** The suffix is the offset of an append. */
  static final byte SEQUENCE_ENTRY = 2;

  /** The stream index of the following kinds, which are the server's own and are not backed up. */
  static final int SERVER_INDEX = 0xFFFF;

  static final byte CHECKPOINT = 0;
  static final byte SESSION = 1;
  static final byte COMMITTED_BLOB = 2;
  static final byte APPLIED_POSITION = 3;
  static final byte OBSOLETE_BLOB = 4;
  static final byte OBSOLETE_BYTES = 5;
  static final byte SESSION_GENERATION = 6;
  static final byte EPOCH_KEY = 7;

  /** The progress of the restore that writes this store. */
  static final byte RESTORE_PROGRESS = 100;

  /** See {@link CompletionMarker}. */
  static final byte RESTORE_COMPLETION = 101;

  private StoreKeys() {}

  static byte[] createKey(int streamIndex, int kind, byte... suffix) {
    byte[] key = new byte[PREFIX_BYTES + suffix.length];
    ByteBuffer.wrap(key).putShort((short) streamIndex).put((byte) kind).put(suffix);
    return key;
  }

  static byte[] encodeLongs(long... values) {
    byte[] bytes = new byte[values.length * Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().put(values);
    return bytes;
  }

  /** Returns the first 8 bytes of {@code value}; 0 if it is absent or empty. */
  static long decodeLong(byte @Nullable [] value) {
    return value == null || value.length == 0 ? 0 : ByteBuffer.wrap(value).getLong();
  }

  static byte[] createSequenceKey(int streamIndex, long offset) {
    return createKey(streamIndex, SEQUENCE_ENTRY, encodeLongs(offset));
  }

  static byte[] createSessionKey(long generation, long sessionId) {
    return createKey(SERVER_INDEX, SESSION, encodeLongs(generation, sessionId));
  }

  static byte[] createBlobKey(UUID blobId) {
    return createKey(
        SERVER_INDEX,
        COMMITTED_BLOB,
        encodeLongs(blobId.getMostSignificantBits(), blobId.getLeastSignificantBits()));
  }
}
