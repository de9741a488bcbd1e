package io.crosscut.core.storage;

import io.crosscut.core.codec.CorruptDataException;
import io.crosscut.core.codec.Hashes;
import io.crosscut.core.platform.Disk;
import io.crosscut.core.platform.DiskFile;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.NavigableSet;
import java.util.Optional;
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

  private final Disk disk;
  private final Path directory;
  private final SequencedMap<Long, DiskFile> openSegments = new LinkedHashMap<>(16, 0.75f, true);
  private NavigableSet<Long> basePositions = new TreeSet<>();
  private boolean bypassesCache;

  public LogReader(Disk disk, Path directory) {
    this.disk = disk;
    this.directory = directory;
  }

  /**
   * Applies {@link DiskFile#bypassReadCache} to the segments that are opened from now on. Later
   * entries are certain to be readable only after {@link #close}.
   */
  public synchronized void bypassCache() {
    bypassesCache = true;
  }

  /** Reads the entry at {@code position}, or throws {@link CorruptDataException}. */
  public synchronized Entry readEntry(long position) throws IOException {
    int length = readBodyLength(position);
    ByteBuffer trailer = ByteBuffer.allocate(LogFormat.ENTRY_TRAILER_BYTES);
    long bodyPosition = position + LogFormat.ENTRY_HEADER_BYTES;
    if (length > MAX_UNCHECKED_ALLOCATION_BYTES) {
      // Proves that the file holds a body of this length.
      readBytes(bodyPosition + length, trailer);
    }
    byte[] body = new byte[length];
    readBytes(bodyPosition, ByteBuffer.wrap(body));
    readBytes(bodyPosition + length, trailer.clear());
    long fingerprint = trailer.getLong(0);
    int bodyChecksum = Hashes.computeCrc32c(body, 0, length);
    if (trailer.getInt(Long.BYTES)
        != LogFormat.computeEntryChecksum(position, bodyChecksum, fingerprint)) {
      throw createCorruptionError(position, "the entry fails its checksum");
    }
    return new Entry(position, position + LogFormat.getEntryBytes(length), body, fingerprint);
  }

  /**
   * Fills {@code prefix} with the first bytes of the entry at {@code position}, without verifying
   * its checksum, and returns the position of the next entry.
   */
  public synchronized long readEntryPrefix(long position, ByteBuffer prefix) throws IOException {
    int length = readBodyLength(position);
    readBytes(position + LogFormat.ENTRY_HEADER_BYTES, prefix);
    return position + LogFormat.getEntryBytes(length);
  }

  /** Returns the fingerprint of the entry that ends at {@code endPosition}; 0 for position 0. */
  public synchronized long readFingerprint(long endPosition) throws IOException {
    if (endPosition == 0) {
      return 0;
    }
    ByteBuffer fingerprint = ByteBuffer.allocate(Long.BYTES);
    readBytes(endPosition - LogFormat.ENTRY_TRAILER_BYTES, fingerprint);
    return fingerprint.getLong(0);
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
    return getSegment(basePosition).getSize() - LogFormat.getFileOffset(basePosition, 0);
  }

  /** Returns the position of the first segment that starts after {@code position}. */
  public Optional<Long> findNextSegment(long position) throws IOException {
    return Optional.ofNullable(LogFormat.listBasePositions(disk, directory).higher(position));
  }

  private int readBodyLength(long position) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(LogFormat.ENTRY_HEADER_BYTES);
    readBytes(position, header);
    int length = header.getInt(0);
    if (length <= 0 || length > RecordLog.MAX_ENTRY_BYTES) {
      throw createCorruptionError(position, "entry length " + length + " is out of range");
    }
    return length;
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
      getSegment(basePosition).read(destination, LogFormat.getFileOffset(basePosition, position));
      return true;
    } catch (EOFException | NoSuchFileException absent) {
      return false;
    }
  }

  private DiskFile getSegment(long basePosition) throws IOException {
    DiskFile segment = openSegments.get(basePosition);
    if (segment == null) {
      if (openSegments.keySet().stream().allMatch(open -> open < basePosition)) {
        // Whoever closes a deleted file last frees its blocks, which would stall a reader that
        // follows the log.
        close();
      } else if (openSegments.size() == MAX_OPEN_SEGMENTS) {
        openSegments.pollFirstEntry().getValue().close();
      }
      segment = LogFormat.openSegment(disk, directory, basePosition);
      openSegments.put(basePosition, segment);
      if (bypassesCache) {
        segment.bypassReadCache();
      }
    }
    return segment;
  }

  private CorruptDataException createCorruptionError(long position, String cause) {
    return new CorruptDataException("log " + directory + ", position " + position + ": " + cause);
  }

  @Override
  public synchronized void close() throws IOException {
    while (!openSegments.isEmpty()) {
      openSegments.pollFirstEntry().getValue().close();
    }
  }
}
