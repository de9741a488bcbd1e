package io.crosscut.platform.storage;

import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.Hashes;
import io.crosscut.platform.storage.LogReader.Entry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * Examines the bytes of one segment that are not a valid entry.
 *
 * <p>After a power loss, nothing on the disk need say whether the last entries were synced. Their
 * content does: a torn write lacks whole sectors, while an entry with a flipped bit is one bit from
 * matching its fingerprint and checksum. The two can coincide in the length and the trailer, where
 * the missing sector can hold a single byte of the entry. Such an entry is corrected, which is
 * right in both cases. See journal/log-damage.md.
 */
final class SegmentInspector {
  private static final int SECTOR_BYTES = 512;
  private static final int SEARCH_BUFFER_BYTES = 64 << 10;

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

  /** Returns the entry at {@code position} if only one bit of its length or trailer is wrong. */
  Optional<Entry> correctEntry(long position, long previousFingerprint) throws IOException {
    if (position + LogFormat.END_MARK_BYTES > fileEndPosition
        || readBytes(position, LogFormat.END_MARK_BYTES)
            .equals(LogFormat.encodeEndMark(position))) {
      return Optional.empty();
    }
    int storedLength = readLength(position);
    for (int bit = -1; bit < Integer.SIZE; bit++) {
      int length = bit < 0 ? storedLength : storedLength ^ (1 << bit);
      if (fitsInFile(position, length)) {
        Candidate stored = readCandidate(position, length);
        long fingerprint =
            LogFormat.computeFingerprint(previousFingerprint, length, stored.bodyChecksum());
        int checksum = LogFormat.computeEntryChecksum(position, stored.bodyChecksum(), fingerprint);
        int wrongBitCount =
            Long.bitCount(fingerprint ^ stored.fingerprint())
                + Integer.bitCount(checksum ^ stored.checksum());
        if (wrongBitCount <= 1) {
          return Optional.of(
              new Entry(
                  position,
                  position + LogFormat.getEntryBytes(length),
                  stored.body(),
                  fingerprint));
        }
      }
    }
    return Optional.empty();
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
      if (stored.fingerprint()
          == LogFormat.computeFingerprint(
              previousFingerprint, length, stored.bodyChecksum() ^ syndrome)) {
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
      if (isValidEntry(position, readLength(position))) {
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
        && Arrays.equals(
            body, start, start + SECTOR_BYTES, new byte[SECTOR_BYTES], 0, SECTOR_BYTES);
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
