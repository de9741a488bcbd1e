package io.crosscut.bench.workload.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header that maps a payload back to its write: run id (4 bytes), write id (8), a hash of both
 * (4), a reference count (1), and for each reference a key length (2), a key and a checksum (4).
 * {@link JsonHeader} has the same content as text.
 */
public final class Payloads {
  /** A prefix of this length contains the header of any payload. */
  public static final int MAX_HEADER_BYTES = 16 << 10;

  private static final int FIXED_HEADER_BYTES = 17;
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  /** The key and the checksum of another write. */
  public record Reference(byte[] key, int checksum) {}

  /** The write that produced a payload. */
  public record Identity(int runId, long writeId) {}

  private Payloads() {}

  public static int getHeaderBytes(List<Reference> references) {
    int byteCount = FIXED_HEADER_BYTES;
    for (Reference reference : references) {
      byteCount += Short.BYTES + reference.key().length + Integer.BYTES;
    }
    return byteCount;
  }

  /** Writes a header at the position of {@code payload}. */
  public static void writeHeader(
      ByteBuffer payload, int runId, long writeId, List<Reference> references) {
    payload
        .putInt(runId)
        .putLong(writeId)
        .putInt(hashIdentity(runId, writeId))
        .put((byte) references.size());
    for (Reference reference : references) {
      payload
          .putShort((short) reference.key().length)
          .put(reference.key())
          .putInt(reference.checksum());
    }
  }

  /** Returns the identity in {@code payload}, or null if it has no valid header. */
  public static @Nullable Identity readIdentity(byte[] payload) {
    if (payload.length < FIXED_HEADER_BYTES) {
      return null;
    }
    ByteBuffer header =
        ByteBuffer.wrap(JsonHeader.isJson(payload) ? JsonHeader.readId(payload) : payload);
    Identity identity = new Identity(header.getInt(), header.getLong());
    return header.getInt() == hashIdentity(identity.runId(), identity.writeId()) ? identity : null;
  }

  /** Returns the key of the first reference in {@code payload}, or null if there is none. */
  public static @Nullable String readReferencedKey(byte[] payload) {
    if (JsonHeader.isJson(payload)) {
      return JsonHeader.readReferencedKey(payload);
    }
    int keyStart = FIXED_HEADER_BYTES + Short.BYTES;
    if (readIdentity(payload) == null
        || payload.length < keyStart
        || payload[FIXED_HEADER_BYTES - 1] == 0) {
      return null;
    }
    int keyEnd =
        keyStart + Short.toUnsignedInt(ByteBuffer.wrap(payload).getShort(FIXED_HEADER_BYTES));
    return keyEnd <= payload.length
        ? new String(payload, keyStart, keyEnd - keyStart, UTF_8)
        : null;
  }

  public static int computeChecksum(byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload, 0, payload.length);
    return finishChecksum(crc, payload.length);
  }

  /** Returns the checksum of a payload of {@code byteCount} bytes that {@code crc} has consumed. */
  public static int finishChecksum(CRC32C crc, long byteCount) {
    return (int) crc.getValue() ^ Long.hashCode(byteCount * 0x9E3779B97F4A7C15L);
  }

  public static long hashKey(String key) {
    return HASHER.hashCharsToLong(key);
  }

  static int hashIdentity(int runId, long writeId) {
    return (int) HASHER.hashLongLongToLong(runId, writeId);
  }
}
