package io.crosscut.platform.storage;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.codec.Hashes;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.TreeSet;

/**
 * Reads a {@link RecordLog} by position, from any thread or process. The caller must know that the
 * entries it asks for are completely written.
 */
public final class LogReader implements Closeable {
  /**
   * One verified entry.
   *
   * @param endPosition the position of the next entry
   * @param fingerprint a hash of this and all earlier entries
   */
  public record Entry(long position, long endPosition, byte[] body, long fingerprint) {}

  private static final int MAX_OPEN_SEGMENTS = 8;
  private static final int MAX_UNCHECKED_ALLOCATION_BYTES = 1 << 20;

  /** An entry up to this size takes one system call instead of three. */
  private static final int SMALL_ENTRY_BYTES = 2 << 10;

  private record Segment(DiskFile file, long sizeAtOpening) {}

  private final Disk disk;
  private final Path directory;
  private final SequencedMap<Long, Segment> openSegments = new LinkedHashMap<>(16, 0.75f, true);
  private NavigableSet<Long> basePositions = new TreeSet<>();
  private ByteBuffer entryBuffer = ByteBuffer.allocate(0);
  private OptionalInt directReadAheadBytes = OptionalInt.empty();

  public LogReader(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /**
   * Applies {@link DiskFile#bypassReadCache} to the segments that are opened from now on. Later
   * entries are certain to be readable only after {@link #close}.
   */
  public synchronized void bypassCache(int readAheadBytes) {
    directReadAheadBytes = OptionalInt.of(readAheadBytes);
  }

  /** Returns whether {@code file} is named like a segment of a log. */
  public static boolean isSegment(Path file) {
    return LogFormat.isSegment(file);
  }

  /** Reads the entry at {@code position}, or throws {@link CorruptDataException}. */
  public synchronized Entry readEntry(long position) throws IOException {
    // A direct reader keeps only what follows the last read, which must therefore not pass the
    // entry.
    return readEntry(
        position,
        directReadAheadBytes.isPresent() ? LogFormat.ENTRY_HEADER_BYTES : SMALL_ENTRY_BYTES);
  }

  /**
   * Acts like {@link #readEntry(long)}, with one read if the entry has at most {@code
   * expectedBytes}.
   */
  public synchronized Entry readEntry(long position, int expectedBytes) throws IOException {
    boolean buffered = tryFillBuffer(position, expectedBytes);
    int length = buffered ? checkLength(position, entryBuffer.getInt()) : readBodyLength(position);
    if (buffered && LogFormat.getEntryBytes(length) <= expectedBytes) {
      byte[] body = new byte[length];
      entryBuffer.get(body);
      return verifyEntry(position, body, entryBuffer);
    }
    ByteBuffer trailer = ByteBuffer.allocate(LogFormat.ENTRY_TRAILER_BYTES);
    long bodyPosition = position + LogFormat.ENTRY_HEADER_BYTES;
    if (length > MAX_UNCHECKED_ALLOCATION_BYTES) {
      // Proves that the file contains a body of this length.
      readBytes(bodyPosition + length, trailer);
    }
    byte[] body = new byte[length];
    readBytes(bodyPosition, ByteBuffer.wrap(body));
    readBytes(bodyPosition + length, trailer.clear());
    return verifyEntry(position, body, trailer.flip());
  }

  /** Returns false near the end of a segment, where a read would cost an exception. */
  private boolean tryFillBuffer(long position, int byteCount) throws IOException {
    Long basePosition = basePositions.floor(position);
    Segment segment = basePosition == null ? null : openSegments.get(basePosition);
    if (basePosition == null
        || segment == null
        || LogFormat.getFileOffset(basePosition, position + byteCount) > segment.sizeAtOpening()) {
      return false;
    }
    if (entryBuffer.capacity() < byteCount) {
      entryBuffer = ByteBuffer.allocate(byteCount);
    }
    return tryReadBytes(position, entryBuffer.clear().slice(0, byteCount));
  }

  private Entry verifyEntry(long position, byte[] body, ByteBuffer trailer)
      throws CorruptDataException {
    long fingerprint = trailer.getLong();
    int bodyChecksum = Hashes.computeCrc32c(body, 0, body.length);
    if (trailer.getInt() != LogFormat.computeEntryChecksum(position, bodyChecksum, fingerprint)) {
      throw createCorruptionError(position, "the entry fails its checksum");
    }
    return new Entry(position, position + LogFormat.getEntryBytes(body.length), body, fingerprint);
  }

  /**
   * Fills {@code prefix} with the first bytes of the entry at {@code position}, without verifying
   * its checksum, and returns the position of the next entry.
   */
  public synchronized long readEntryPrefix(long position, ByteBuffer prefix) throws IOException {
    int length = readBodyLength(position);
    readUnverifiedBytes(position + LogFormat.ENTRY_HEADER_BYTES, prefix);
    return position + LogFormat.getEntryBytes(length);
  }

  /** Returns the fingerprint of the entry that ends at {@code endPosition}; 0 for position 0. */
  public synchronized long readFingerprint(long endPosition) throws IOException {
    if (endPosition == 0) {
      return 0;
    }
    ByteBuffer fingerprint = ByteBuffer.allocate(Long.BYTES);
    readUnverifiedBytes(endPosition - LogFormat.ENTRY_TRAILER_BYTES, fingerprint);
    return fingerprint.getLong(0);
  }

  /**
   * Acts like {@link #readFingerprint}, but verifies the entry's checksum, for which it reads the
   * headers of the segment's earlier entries. Returns empty if no entry ends at {@code
   * endPosition}.
   */
  public synchronized OptionalLong readVerifiedFingerprint(long endPosition) throws IOException {
    if (endPosition == 0) {
      return OptionalLong.of(0);
    }
    Long basePosition = LogFormat.listBasePositions(disk, directory).lower(endPosition);
    if (basePosition == null) {
      throw createCorruptionError(endPosition, "its segment was trimmed");
    }
    long position = basePosition;
    for (long next = position;
        next < endPosition;
        next += LogFormat.getEntryBytes(readBodyLength(next))) {
      position = next;
    }
    Entry entry = readEntry(position);
    return entry.endPosition() == endPosition
        ? OptionalLong.of(entry.fingerprint())
        : OptionalLong.empty();
  }

  /**
   * Returns whether {@link #readVerifiedFingerprint} fails, so that a mismatch of {@link
   * #readFingerprint} proves no other history.
   */
  public boolean isFingerprintDamaged(long endPosition) throws IOException {
    try {
      var _ = readVerifiedFingerprint(endPosition);
      return false;
    } catch (CorruptDataException _) {
      return true;
    }
  }

  /**
   * Passes each entry from {@code position} to {@code visitor}, up to the first that is absent or
   * invalid, and returns that entry's position.
   */
  public long scanEntries(long position, RecordLog.EntryVisitor visitor) throws IOException {
    long next = position;
    while (true) {
      Entry entry;
      try {
        entry = readEntry(next);
      } catch (CorruptDataException endOfValidEntries) {
        return next;
      }
      visitor.visitEntry(entry);
      next = entry.endPosition();
    }
  }

  /** Returns the position after the last stored byte, which need not belong to a valid entry. */
  public synchronized long findStoredEndPosition() throws IOException {
    basePositions = LogFormat.listBasePositions(disk, directory);
    if (basePositions.isEmpty()) {
      return 0;
    }
    long basePosition = basePositions.last();
    long fileEndPosition =
        getSegment(basePosition).file().getSize() - LogFormat.getFileOffset(basePosition, 0);
    // The mark is tested before the entry, because a running writer replaces the one with the
    // other.
    long position = basePosition;
    while (position < fileEndPosition && !hasEndMark(position, fileEndPosition)) {
      long nextPosition = scanEntries(position, _ -> {});
      if (nextPosition == position) {
        return fileEndPosition;
      }
      position = nextPosition;
    }
    return position;
  }

  /** Returns a position up to which the log was synced, and so must be readable. */
  public long readSyncedPosition() throws IOException {
    return SyncedPositionFile.readPosition(disk, directory);
  }

  private boolean hasEndMark(long position, long fileEndPosition) throws IOException {
    int byteCount = (int) Math.min(LogFormat.END_MARK_BYTES, fileEndPosition - position);
    ByteBuffer stored = ByteBuffer.allocate(byteCount);
    readBytes(position, stored);
    return stored.flip().equals(LogFormat.encodeEndMark(position).limit(byteCount));
  }

  /** Returns the position of the first segment that starts after {@code position}. */
  public Optional<Long> findNextSegment(long position) throws IOException {
    return Optional.ofNullable(LogFormat.listBasePositions(disk, directory).higher(position));
  }

  private int readBodyLength(long position) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(LogFormat.ENTRY_HEADER_BYTES);
    readBytes(position, header);
    return checkLength(position, header.getInt(0));
  }

  private int checkLength(long position, int length) throws CorruptDataException {
    if (length <= 0 || length > RecordLog.MAX_ENTRY_BYTES) {
      throw createCorruptionError(position, "entry length " + length + " is out of range");
    }
    return length;
  }

  /** An open segment can have become a later one, but only after it has lost its name. */
  private void readUnverifiedBytes(long position, ByteBuffer destination) throws IOException {
    readBytes(position, destination);
    if (!disk.exists(
        LogFormat.getSegmentPath(directory, requireNonNull(basePositions.floor(position))))) {
      throw createCorruptionError(position, "its segment was trimmed");
    }
  }

  private void readBytes(long position, ByteBuffer destination) throws IOException {
    int start = destination.position();
    if (!tryReadBytes(position, destination)) {
      // The writer may have started a segment since the last listing.
      basePositions = LogFormat.listBasePositions(disk, directory);
      if (!tryReadBytes(position, destination.position(start))) {
        throw createCorruptionError(position, "no segment contains the position");
      }
    }
  }

  private boolean tryReadBytes(long position, ByteBuffer destination) throws IOException {
    Long basePosition = basePositions.floor(position);
    if (basePosition == null) {
      return false;
    }
    try {
      getSegment(basePosition)
          .file()
          .read(destination, LogFormat.getFileOffset(basePosition, position));
      return true;
    } catch (EOFException | NoSuchFileException absent) {
      return false;
    }
  }

  private Segment getSegment(long basePosition) throws IOException {
    Segment segment = openSegments.get(basePosition);
    if (segment == null) {
      if (openSegments.keySet().stream().allMatch(open -> open < basePosition)) {
        // Whoever closes a deleted file last frees its blocks, which would stall a reader that
        // follows the log.
        close();
      } else if (openSegments.size() == MAX_OPEN_SEGMENTS) {
        openSegments.pollFirstEntry().getValue().file().close();
      }
      DiskFile file = LogFormat.openSegment(disk, directory, basePosition);
      segment = new Segment(file, file.getSize());
      openSegments.put(basePosition, segment);
      directReadAheadBytes.ifPresent(file::bypassReadCache);
    }
    return segment;
  }

  private CorruptDataException createCorruptionError(long position, String cause) {
    return new CorruptDataException("log " + directory + ", position " + position + ": " + cause);
  }

  @Override
  public synchronized void close() throws IOException {
    while (!openSegments.isEmpty()) {
      openSegments.pollFirstEntry().getValue().file().close();
    }
  }
}
