package io.crosscut.kafka.cut;

import io.crosscut.connector.source.BlobReference;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HexFormat;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The starts of compacted partitions, as they were read after production's cleaner. Such a copy
 * replaces the stream's entries below its end, so that expiry frees the overwritten records.
 *
 * @param next the copy whose parts are being added; at most one with each marker
 */
public record CompactedPrefixes(SortedMap<Integer, Prefix> prefixesByStream, @Nullable Next next) {
  public static final CompactedPrefixes NONE =
      new CompactedPrefixes(Collections.emptySortedMap(), null);

  /**
   * The batches below {@code endOffset}. Each part is a blob of batches with their lengths in 4
   * bytes, and then zeros.
   *
   * @param partCount 0 if a seeding has stored the batches as entries
   */
  public record Prefix(long id, int partCount, long endOffset) {
    public UUID getBlobId(int partIndex) {
      return new UUID(id, partIndex);
    }

    /** The keys of one prefix sort by {@code partIndex}. */
    public ByteBuffer encodeKey(int partIndex) {
      return ByteBuffer.allocate(Long.BYTES + Integer.BYTES).putLong(id).putInt(partIndex).flip();
    }
  }

  /** An incomplete copy, with the size and the hexadecimal SHA-256 of its last part so far. */
  public record Next(int streamIndex, Prefix prefix, long partBytes, String partSha256) {
    public BlobReference getLastPart() {
      return new BlobReference(
          prefix.getBlobId(prefix.partCount - 1), partBytes, HexFormat.of().parseHex(partSha256));
    }
  }

  public Prefix getPrefix(int streamIndex) {
    return prefixesByStream.getOrDefault(streamIndex, new Prefix(0, 0, 0));
  }

  /** Returns the offset below which the stream has parts instead of entries. */
  public long getReplacedOffset(int streamIndex) {
    Prefix prefix = getPrefix(streamIndex);
    return prefix.partCount == 0 ? 0 : prefix.endOffset;
  }

  /** Returns how many parts of the copy {@code id} the stream has. */
  public int countParts(int streamIndex, long id) {
    Prefix prefix = next != null && next.prefix.id == id ? next.prefix : getPrefix(streamIndex);
    return prefix.id == id ? prefix.partCount : 0;
  }

  boolean hasParts() {
    return next != null || prefixesByStream.values().stream().anyMatch(each -> each.partCount > 0);
  }
}
