package io.crosscut.platform.storage;

import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.LogReader.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Examines the bytes of one segment that are not a valid entry.
 *
 * <p>After a power loss, the synced position need not cover the last synced entries, so their
 * content has to tell damage from a torn write. A torn write affects only the last batch, and
 * leaves each sector with its new or its previous bytes. An entry with a wrong length or trailer
 * field is corrected, which is right for either cause. See journal/log-damage.md.
 */
final class SegmentInspector {
  private static final int SECTOR_BYTES = 512;
  private static final int SEARCH_BUFFER_BYTES = 64 << 10;

  /** Covers a batch of 8 MiB, its last entry, and the first entry of the next batch. */
  private static final int MAX_TAIL_BYTES = 24 << 20;

  /** Lengths that must be plausible in sequence before a search verifies a candidate. */
  private static final int PLAUSIBLE_LENGTH_COUNT = 4;

  /** The unverified fields of an entry. */
  private record Candidate(byte[] body, int bodyChecksum, long fingerprint, int checksum) {
    boolean isValid(long position) {
      return checksum == LogFormat.computeEntryChecksum(position, bodyChecksum, fingerprint);
    }
  }

  private final DiskFile segment;
  private final long basePosition;
  private final long fileEndPosition;

  SegmentInspector(DiskFile segment, long basePosition) throws IOException {
    this.segment = segment;
    this.basePosition = basePosition;
    fileEndPosition = segment.getSize() - LogFormat.getFileOffset(basePosition, 0);
  }

  /** Returns the entry at {@code position} if only its length or one trailer field is wrong. */
  Optional<Entry> correctEntry(long position, long previousFingerprint) throws IOException {
    ByteBuffer tail = readTail(position);
    CRC32C bodyCrc = new CRC32C();
    for (int length = 1; LogFormat.getEntryBytes(length) <= tail.limit(); length++) {
      int trailerIndex = LogFormat.ENTRY_HEADER_BYTES + length;
      bodyCrc.update(tail.get(trailerIndex - 1));
      int bodyChecksum = (int) bodyCrc.getValue();
      long untagged = LogFormat.computeFingerprint(previousFingerprint, length, bodyChecksum);
      long stored = tail.getLong(trailerIndex);
      boolean isStoredLength = length == tail.getInt(0);
      if (!isStoredLength && !LogFormat.areEqualExceptTag(stored, untagged)) {
        continue;
      }
      long[] fingerprints = {
        untagged,
        LogFormat.addTag(untagged, position, true),
        LogFormat.addTag(untagged, position, false)
      };
      for (long fingerprint : fingerprints) {
        if (tail.getInt(trailerIndex + Long.BYTES)
            == LogFormat.computeEntryChecksum(position, bodyChecksum, fingerprint)) {
          return Optional.of(createEntry(position, tail, length, fingerprint));
        }
      }
      if (Arrays.stream(fingerprints).anyMatch(fingerprint -> fingerprint == stored)) {
        return Optional.of(createEntry(position, tail, length, stored));
      }
    }
    return Optional.empty();
  }

  private static Entry createEntry(long position, ByteBuffer tail, int length, long fingerprint) {
    byte[] body = new byte[length];
    tail.get(LogFormat.ENTRY_HEADER_BYTES, body);
    return new Entry(position, position + LogFormat.getEntryBytes(length), body, fingerprint);
  }

  /** Returns whether a valid entry after {@code position} starts a batch. */
  boolean hasLaterBatch(long position) throws IOException {
    ByteBuffer tail = readTail(position);
    for (int index = 1; index + Integer.BYTES <= tail.limit(); index++) {
      int length = tail.getInt(index);
      if (length > 0
          && index + LogFormat.getEntryBytes(length) <= tail.limit()
          && LogFormat.hasTag(
              tail.getLong(index + LogFormat.ENTRY_HEADER_BYTES + length), position + index, true)
          && isValidEntry(position + index, length)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a torn write over zeros, or at the end of the file, can leave the invalid entry
   * at {@code position}: it lacks its end, or all of its bytes in some sector.
   */
  boolean mayBeTornOverZeros(long position) throws IOException {
    int length = readLength(position);
    if (!fitsInFile(position, length)) {
      return length >= 0 && length <= RecordLog.MAX_ENTRY_BYTES;
    }
    ByteBuffer entry = readBytes(position, (int) LogFormat.getEntryBytes(length));
    long fingerprint = entry.getLong(LogFormat.ENTRY_HEADER_BYTES + length);
    // The zeros at the start of a length are no tear if the length leads to the entry's own tag.
    boolean isLengthIntact =
        LogFormat.hasTag(fingerprint, position, true)
            || LogFormat.hasTag(fingerprint, position, false);
    long offset = LogFormat.getFileOffset(basePosition, position);
    for (int start = 0; start < entry.limit(); ) {
      int end =
          Math.min(
              entry.limit(), start + SECTOR_BYTES - Math.floorMod(offset + start, SECTOR_BYTES));
      // correctEntry has handled a tear of the checksum alone.
      if (isZero(entry.slice(start, end - start))
          && (end - start > Integer.BYTES || (start == 0 && !isLengthIntact))) {
        return true;
      }
      start = end;
    }
    return entry.getInt(entry.limit() - Integer.BYTES) == 0;
  }

  boolean isValidEntry(long position) throws IOException {
    return isValidEntry(position, readLength(position));
  }

  /**
   * Returns whether flipping one bit of the body gives the entry at {@code position} its stored
   * fingerprint. The body is not corrected, because its CRC has only 32 bits: of the bodies of 128
   * KiB that have wider errors, one in 4,000 matches too.
   */
  boolean hasFlippedBodyBit(long position, long previousFingerprint) throws IOException {
    int length = readLength(position);
    if (!fitsInFile(position, length)) {
      return false;
    }
    Candidate stored = readCandidate(position, length);
    int syndrome = CrcSyndromes.INITIAL_SYNDROME;
    for (long bit = 0; bit < (long) length * Byte.SIZE; bit++) {
      syndrome = CrcSyndromes.computeNextSyndrome(syndrome);
      if (LogFormat.areEqualExceptTag(
          stored.fingerprint(),
          LogFormat.computeFingerprint(
              previousFingerprint, length, stored.bodyChecksum() ^ syndrome))) {
        return !isInZeroSector(position, stored.body(), length - 1 - (int) (bit / Byte.SIZE));
      }
    }
    return false;
  }

  /** Returns the position of the first valid entry after {@code damagedPosition}. */
  Optional<Long> findEntryAfter(long damagedPosition) throws IOException {
    int storedLength = readLength(damagedPosition);
    if (fitsInFile(damagedPosition, storedLength)) {
      long position = damagedPosition + LogFormat.getEntryBytes(storedLength);
      if (isValidEntry(position)) {
        return Optional.of(position);
      }
    }
    for (long start = damagedPosition + 1;
        start + Integer.BYTES <= fileEndPosition;
        start += SEARCH_BUFFER_BYTES) {
      ByteBuffer buffer =
          readBytes(
              start,
              (int) Math.min(SEARCH_BUFFER_BYTES + Integer.BYTES - 1, fileEndPosition - start));
      for (int index = 0; index + Integer.BYTES <= buffer.limit(); index++) {
        int length = buffer.getInt(index);
        if (hasPlausibleSuccessors(start + index, length) && isValidEntry(start + index, length)) {
          return Optional.of(start + index);
        }
      }
    }
    return Optional.empty();
  }

  /** Rejects most offsets without computing the checksum of a body of random length. */
  private boolean hasPlausibleSuccessors(long firstPosition, int firstLength) throws IOException {
    long position = firstPosition;
    int length = firstLength;
    for (int count = 0; count < PLAUSIBLE_LENGTH_COUNT; count++) {
      if (!fitsInFile(position, length)) {
        return count > 0 && length == 0;
      }
      position += LogFormat.getEntryBytes(length);
      length = readLength(position);
    }
    return true;
  }

  private boolean isValidEntry(long position, int length) throws IOException {
    return fitsInFile(position, length) && readCandidate(position, length).isValid(position);
  }

  /** Such a sector may never have been written, although it differs by only one bit. */
  private boolean isInZeroSector(long position, byte[] body, int index) {
    long offset =
        LogFormat.getFileOffset(basePosition, position) + LogFormat.ENTRY_HEADER_BYTES + index;
    int start = index - Math.floorMod(offset, SECTOR_BYTES);
    return start >= 0
        && start + SECTOR_BYTES <= body.length
        && isZero(ByteBuffer.wrap(body, start, SECTOR_BYTES));
  }

  private static boolean isZero(ByteBuffer bytes) {
    return bytes.mismatch(ByteBuffer.allocate(bytes.remaining())) < 0;
  }

  /** Returns the bytes from {@code position} on; none if they are padding or follow an end mark. */
  private ByteBuffer readTail(long position) throws IOException {
    if (position + LogFormat.END_MARK_BYTES > fileEndPosition
        || readBytes(position, LogFormat.END_MARK_BYTES)
            .equals(LogFormat.encodeEndMark(position))) {
      return ByteBuffer.allocate(0);
    }
    ByteBuffer tail =
        readBytes(position, (int) Math.min(MAX_TAIL_BYTES, fileEndPosition - position));
    return isZero(tail) ? tail.limit(0) : tail;
  }

  private boolean fitsInFile(long position, int length) {
    return length > 0
        && length <= RecordLog.MAX_ENTRY_BYTES
        && position + LogFormat.getEntryBytes(length) <= fileEndPosition;
  }

  /** Returns 0 at the end of the file. */
  private int readLength(long position) throws IOException {
    return position + Integer.BYTES > fileEndPosition
        ? 0
        : readBytes(position, Integer.BYTES).getInt();
  }

  private Candidate readCandidate(long position, int length) throws IOException {
    long bodyPosition = position + LogFormat.ENTRY_HEADER_BYTES;
    byte[] body = readBytes(bodyPosition, length).array();
    ByteBuffer trailer = readBytes(bodyPosition + length, LogFormat.ENTRY_TRAILER_BYTES);
    return new Candidate(
        body, Hashes.computeCrc32c(body, 0, length), trailer.getLong(), trailer.getInt());
  }

  private ByteBuffer readBytes(long position, int byteCount) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    segment.read(bytes, LogFormat.getFileOffset(basePosition, position));
    return bytes.flip();
  }
}
