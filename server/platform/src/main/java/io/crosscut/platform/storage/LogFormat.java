package io.crosscut.platform.storage;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The layout of a {@link RecordLog}. A segment file is named after the position of its first entry,
 * and contains a header (magic, version, fingerprint of the preceding entry) and whole entries. An
 * entry is: body length, body, fingerprint, checksum. Positions count entry bytes only.
 *
 * <p>The top 16 bits of a fingerprint are a tag: a hash of the entry's position, and whether the
 * entry starts a batch, which means that all earlier entries were synced before it was written.
 * Version 1.0.0 wrote no tags, and reads tagged entries like any others.
 *
 * <p>If the last segment is a reused file, an end mark and stale bytes follow its entries.
 */
final class LogFormat {
  static final int ENTRY_HEADER_BYTES = Integer.BYTES;
  static final int ENTRY_TRAILER_BYTES = Long.BYTES + Integer.BYTES;

  static final int END_MARK_BYTES = ENTRY_HEADER_BYTES + Long.BYTES;

  private static final long TAG_MASK = -1L << 48;
  private static final long BATCH_START_BIT = 1L << 48;
  private static final int PAGE_BYTES = 4096;
  private static final FileFormat FORMAT = new FileFormat("XLOG", 1);
  private static final int SEGMENT_HEADER_BYTES = FileFormat.HEADER_BYTES + Long.BYTES;
  private static final Pattern SEGMENT_NAME = Pattern.compile("(\\d{19})\\.log");

  private LogFormat() {}

  static long getEntryBytes(int bodyLength) {
    return (long) ENTRY_HEADER_BYTES + bodyLength + ENTRY_TRAILER_BYTES;
  }

  /** Returns a fingerprint without a tag. */
  static long computeFingerprint(long previousFingerprint, int bodyLength, int bodyChecksum) {
    return Hashes.extendChain(
        previousFingerprint, ((long) bodyLength << Integer.SIZE) ^ bodyChecksum);
  }

  static long addTag(long fingerprint, long position, boolean startsBatch) {
    return (fingerprint & ~TAG_MASK)
        | (Hashes.extendChain(position, 1) & TAG_MASK & ~BATCH_START_BIT)
        | (startsBatch ? BATCH_START_BIT : 0);
  }

  static boolean hasTag(long fingerprint, long position, boolean startsBatch) {
    return fingerprint == addTag(fingerprint, position, startsBatch);
  }

  static boolean areEqualExceptTag(long fingerprint, long otherFingerprint) {
    return ((fingerprint ^ otherFingerprint) & ~TAG_MASK) == 0;
  }

  static ByteBuffer encodeEntry(LogReader.Entry entry) {
    byte[] body = entry.body();
    int bodyChecksum = Hashes.computeCrc32c(body, 0, body.length);
    return new ByteWriter()
        .writeInt(body.length)
        .writeBytes(body, 0, body.length)
        .writeLong(entry.fingerprint())
        .writeInt(computeEntryChecksum(entry.position(), bodyChecksum, entry.fingerprint()))
        .asByteBuffer();
  }

  /** Covers the position, so that a valid entry at a wrong offset is rejected. */
  static int computeEntryChecksum(long position, int bodyChecksum, long fingerprint) {
    return (int) Hashes.extendChain(Hashes.extendChain(position, bodyChecksum), fingerprint);
  }

  static long getFileOffset(long basePosition, long position) {
    return SEGMENT_HEADER_BYTES + position - basePosition;
  }

  static Path getSegmentPath(Path directory, long basePosition) {
    // Each read of a fingerprint calls this, and String.format would take longer than that read.
    String digits = Long.toString(basePosition);
    return directory.resolve("0".repeat(19 - digits.length()) + digits + ".log");
  }

  static boolean isSegment(Path file) {
    return SEGMENT_NAME.matcher(String.valueOf(file.getFileName())).matches();
  }

  static NavigableSet<Long> listBasePositions(Disk disk, Path directory) throws IOException {
    TreeSet<Long> basePositions = new TreeSet<>();
    for (String name : disk.listNames(directory)) {
      Matcher matcher = SEGMENT_NAME.matcher(name);
      if (matcher.matches()) {
        basePositions.add(Long.parseLong(matcher.group(1)));
      }
    }
    return basePositions;
  }

  /** Deletes what a {@link #createSegment} that failed or was killed has left. */
  static void deleteUnfinishedSegments(Disk disk, Path directory) throws IOException {
    for (String name : disk.listNames(directory)) {
      if (name.endsWith(".log" + AtomicFiles.TEMPORARY_SUFFIX)) {
        disk.delete(directory.resolve(name));
      }
    }
  }

  /** Creates a segment atomically, so that a segment with an incomplete header never exists. */
  static void createSegment(Disk disk, Path directory, long basePosition, long fingerprint)
      throws IOException {
    AtomicFiles.replace(
        disk, getSegmentPath(directory, basePosition), encodeHeader(fingerprint).asByteBuffer());
  }

  /**
   * Acts like {@link #createSegment} by renaming {@code file}, which keeps its size and directory.
   */
  static void reuseAsSegment(Disk disk, Path file, long basePosition, long fingerprint)
      throws IOException {
    try (DiskFile segment = disk.openForWriting(file)) {
      ByteWriter content = encodeHeader(fingerprint);
      content.writeBytes(
          encodePaddedEndMark(basePosition, SEGMENT_HEADER_BYTES, segment.getSize()));
      segment.write(content.asByteBuffer(), 0);
      segment.sync();
    }
    Path directory = requireNonNull(file.getParent());
    disk.rename(file, getSegmentPath(directory, basePosition));
    disk.syncDirectory(directory);
  }

  /** Returns a body length of 0 and a hash of {@code position}, which damage does not produce. */
  static ByteBuffer encodeEndMark(long position) {
    return ByteBuffer.allocate(END_MARK_BYTES)
        .putLong(ENTRY_HEADER_BYTES, Hashes.extendChain(position, -1) | 1);
  }

  /**
   * Returns the end mark for {@code fileOffset} with zeros up to the end of a page, which the
   * kernel then need not read first. The result does not extend a file of {@code fileBytes}.
   */
  static ByteBuffer encodePaddedEndMark(long position, long fileOffset, long fileBytes) {
    int paddedBytes = END_MARK_BYTES + Math.floorMod(-fileOffset - END_MARK_BYTES, PAGE_BYTES);
    return ByteBuffer.allocate(paddedBytes)
        .put(encodeEndMark(position))
        .slice(0, (int) Math.min(paddedBytes, fileBytes - fileOffset));
  }

  private static ByteWriter encodeHeader(long fingerprint) {
    return new ByteWriter().writeBytes(FORMAT.encodeHeader()).writeLong(fingerprint);
  }

  /** Accepts a damaged header, because every entry has a checksum of its own. */
  static DiskFile openSegment(Disk disk, Path directory, long basePosition) throws IOException {
    Path path = getSegmentPath(directory, basePosition);
    try {
      return FORMAT.openForReading(disk, path);
    } catch (CorruptDataException _) {
      return disk.openForReading(path);
    }
  }

  /** Returns the fingerprint of the entry that precedes a segment's first entry. */
  static long readBaseFingerprint(DiskFile segment) throws IOException {
    ByteBuffer fingerprint = ByteBuffer.allocate(Long.BYTES);
    segment.read(fingerprint, FileFormat.HEADER_BYTES);
    return fingerprint.getLong(0);
  }
}
