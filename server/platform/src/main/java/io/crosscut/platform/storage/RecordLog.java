package io.crosscut.platform.storage;

import static java.util.Objects.requireNonNull;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.codec.ByteWriter;
import io.crosscut.platform.codec.Hashes;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of checksummed entries in segment files, with one writing thread. Service
 * logs, marker journals, Raft logs and standby stores all use it. {@link LogReader} reads it.
 */
public final class RecordLog implements Closeable {
  /** Receives entries in log order. */
  @FunctionalInterface
  public interface EntryVisitor {
    void visitEntry(LogReader.Entry entry) throws IOException;
  }

  public static final int MAX_ENTRY_BYTES = 64 << 20;

  private static final int WRITE_BUFFER_BYTES = 1 << 20;

  /**
   * The synced tail that stays in the page cache for readers. Evicting the rest lets the kernel
   * reuse pages, which is several times faster than touching fresh memory in a virtual machine.
   */
  private static final long CACHED_TAIL_BYTES = 32 << 20;

  /**
   * A log that reuses its segments reuses their pages too, and evicts nothing up to this size. A
   * reader that a slow disk has delayed then adds no reads to that disk; see journal/slow-disk.md.
   */
  private static final long MAX_CACHED_REUSED_BYTES = 768 << 20;

  private static final long EVICTION_STEP_BYTES = 4 << 20;

  /** A larger batch is synced in parts, so that the page cache does not grow with it. */
  private static final long MAX_UNSYNCED_BYTES = 8 << 20;

  private static final int PREALLOCATION_BYTES = 32 << 10;

  private final Disk disk;
  private final Path directory;
  private volatile long segmentBytes;
  private final NavigableSet<Long> basePositions;
  private final ByteWriter unwritten = new ByteWriter();
  private final SyncedPositionFile syncedPositionFile;
  private DiskFile segment;
  private long endPosition;
  private long syncedPosition;
  private long evictedPosition;
  private long fingerprint;
  private int directBufferBytes;
  private boolean preallocates;
  private boolean defersSegmentStarts;
  private long zeroedPosition;
  private @Nullable SpareSegments spares;

  /** The end of the earlier content of a reused segment. */
  private long reusedEndPosition;

  /**
   * Opens or creates the log, passes the entries from {@code replayPosition} to {@code visitor},
   * removes a torn tail, and makes what remains durable.
   *
   * @param segmentBytes the size after which a new segment file starts
   * @param replayPosition a position that was synced earlier, or 0 for the oldest retained entry
   * @throws DamagedLogException if entries that must have been durable are damaged or absent; see
   *     {@link LogRecovery}. The log is then unchanged
   */
  public RecordLog(
      Disk disk, Path directory, long segmentBytes, long replayPosition, EntryVisitor visitor)
      throws IOException {
    this(disk, directory, segmentBytes, replayPosition, visitor, /* mayReuseSegments= */ true);
  }

  private RecordLog(
      Disk disk,
      Path directory,
      long segmentBytes,
      long replayPosition,
      EntryVisitor visitor,
      boolean mayReuseSegments)
      throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    disk.createDirectories(directory);
    LogFormat.deleteUnfinishedSegments(disk, directory);
    basePositions = new ConcurrentSkipListSet<>(LogFormat.listBasePositions(disk, directory));
    if (basePositions.isEmpty()) {
      LogFormat.createSegment(disk, directory, 0, 0);
      basePositions.add(0L);
    }
    segment = disk.openForWriting(LogFormat.getSegmentPath(directory, basePositions.last()));
    try {
      // A killed process leaves unsynced entries, which the visitor must not see before they are
      // durable.
      rewriteUnsyncedEntries();
      segment.sync();
      disk.syncDirectory(directory);
      LogRecovery.End end =
          LogRecovery.findEnd(disk, directory, replayPosition, visitor, mayReuseSegments);
      endPosition = end.position();
      fingerprint = end.fingerprint();
      for (LogReader.Entry entry : end.correctedEntries()) {
        segment.write(LogFormat.encodeEntry(entry), getFileOffset(entry.position()));
      }
      segment.truncate(getFileOffset(endPosition));
      segment.sync();
      syncedPositionFile = new SyncedPositionFile(disk, directory, endPosition);
    } catch (IOException e) {
      segment.close();
      throw e;
    }
    syncedPosition = endPosition;
  }

  /**
   * Acts like the constructor, but reports each damaged range to {@code damageListener} and
   * continues at the next valid entry. The range is reported at every opening until the caller
   * replays from a later position or trims it, so a crash does not hide the loss. The log must
   * never {@link #reuseSegments}, which lets recovery recognize more damage.
   */
  public static RecordLog openSkippingDamage(
      Disk disk,
      Path directory,
      long segmentBytes,
      long replayPosition,
      EntryVisitor visitor,
      Consumer<DamagedLogException> damageListener)
      throws IOException {
    for (long position = replayPosition; ; ) {
      try {
        return new RecordLog(
            disk, directory, segmentBytes, position, visitor, /* mayReuseSegments= */ false);
      } catch (DamagedLogException damage) {
        damageListener.accept(damage);
        position = LogRecovery.skipDamage(disk, directory, damage.getPosition());
      }
    }
  }

  /**
   * Passes to {@code visitor} every retained entry that recovery would keep, and changes nothing.
   *
   * @throws DamagedLogException as the constructor does
   */
  public static void scanEntries(Disk disk, Path directory, EntryVisitor visitor)
      throws IOException {
    LogRecovery.findEnd(disk, directory, 0, visitor, /* mayReuseSegments= */ true);
  }

  /** Returns the position of the oldest retained entry of the log in {@code directory}. */
  public static long findStartPosition(Disk disk, Path directory) throws IOException {
    NavigableSet<Long> basePositions = LogFormat.listBasePositions(disk, directory);
    return basePositions.isEmpty() ? 0 : basePositions.first();
  }

  /**
   * Makes appends bypass the page cache, for a log whose new entries are rarely read. Call it
   * before the first.
   */
  public void bypassCache() {
    bypassCache(DiskFile.DEFAULT_BUFFER_BYTES);
  }

  /** Acts like {@link #bypassCache()}. See {@link DiskFile#bypassCache} for {@code bufferBytes}. */
  public void bypassCache(int bufferBytes) {
    directBufferBytes = bufferBytes;
    segment.bypassCache(directBufferBytes);
  }

  /**
   * Keeps zeros after the last entry, for a log of small entries. A sync then seldom changes the
   * size of the file, and so need not wait for the file system's journal.
   */
  public void preallocate() {
    preallocates = true;
  }

  /**
   * Lets a segment grow to twice its size before one starts within a batch, which costs that batch
   * another sync.
   */
  public void deferSegmentStarts() {
    defersSegmentStarts = true;
  }

  /**
   * Omits the second fsync of {@link #sync}, so that after a power loss some damage to the last
   * entries equals a torn tail. It is for an owner that assumes after every reboot that the log may
   * be old.
   */
  public void disablePositionSync() throws IOException {
    syncedPositionFile.disableSync(syncedPosition);
  }

  /**
   * Overwrites trimmed segments instead of deleting them, for a log that is trimmed as fast as it
   * grows. It cannot be combined with {@link #bypassCache()} or {@link #preallocate}.
   */
  public void reuseSegments() throws IOException {
    spares = new SpareSegments(disk, directory, segmentBytes);
  }

  /**
   * Starts a due segment and preallocates space for the next appends. Call it after a sync, when
   * nothing waits for the log.
   */
  public void prepareAppends() throws IOException {
    startSegmentIfFull();
    if (zeroedPosition - endPosition < PREALLOCATION_BYTES / 8) {
      writeZeros();
      segment.sync();
    }
  }

  /** Appends one entry and returns its position. It is readable and durable after {@link #sync}. */
  public long append(byte[] body, int offset, int length) throws IOException {
    if (length <= 0 || length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "entry length " + length + " is outside the range 1 to " + MAX_ENTRY_BYTES);
    }
    startSegmentIfFull();
    long position = endPosition;
    int bodyChecksum = Hashes.computeCrc32c(body, offset, length);
    fingerprint =
        LogFormat.addTag(
            LogFormat.computeFingerprint(fingerprint, length, bodyChecksum),
            position,
            /* startsBatch= */ position == syncedPosition);
    unwritten.writeInt(length);
    if (directBufferBytes > 0) {
      // The file has a buffer of its own.
      segment.write(unwritten.asByteBuffer(), getFileOffset(position));
      segment.write(
          ByteBuffer.wrap(body, offset, length),
          getFileOffset(position) + LogFormat.ENTRY_HEADER_BYTES);
      unwritten.clear();
    } else {
      unwritten.writeBytes(body, offset, length);
    }
    unwritten
        .writeLong(fingerprint)
        .writeInt(LogFormat.computeEntryChecksum(position, bodyChecksum, fingerprint));
    endPosition += LogFormat.getEntryBytes(length);
    if (endPosition - syncedPosition >= MAX_UNSYNCED_BYTES) {
      sync();
    } else if (unwritten.getSize() >= WRITE_BUFFER_BYTES || directBufferBytes > 0) {
      writeBufferedEntries();
    }
    return position;
  }

  public long append(byte[] body) throws IOException {
    return append(body, 0, body.length);
  }

  /** Makes all appended entries readable. A power loss can discard them until {@link #sync}. */
  public void flush() throws IOException {
    writeBufferedEntries();
  }

  /** Makes all appended entries durable. */
  public void sync() throws IOException {
    if (syncedPosition == endPosition) {
      return;
    }
    writeBufferedEntries();
    segment.sync();
    syncedPositionFile.writePosition(endPosition);
    syncedPosition = endPosition;
    long evictablePosition = endPosition - CACHED_TAIL_BYTES;
    if (evictablePosition
        >= Math.max(evictedPosition, basePositions.last()) + EVICTION_STEP_BYTES) {
      evictCacheBefore(evictablePosition);
      evictedPosition = evictablePosition;
    }
  }

  /**
   * After {@link #disablePositionSync}, makes the {@link SyncedPositionFile} durable, so that
   * damage to the entries synced so far is reported after a power loss. It may run on a second
   * thread.
   */
  public void syncPositionFile() throws IOException {
    syncedPositionFile.sync();
  }

  /** Returns the position that the next entry will have. */
  public long getEndPosition() {
    return endPosition;
  }

  public long getStartPosition() {
    return basePositions.first();
  }

  /** Returns a hash of all entries up to {@link #getEndPosition}. */
  public long getFingerprint() {
    return fingerprint;
  }

  /**
   * Deletes the segments that contain only entries before {@code position}. It may run on a second
   * thread, concurrently with the writing thread.
   */
  public void trimBefore(long position) throws IOException {
    while (basePositions.size() > 1
        && requireNonNull(basePositions.higher(basePositions.first())) <= position) {
      Path path = LogFormat.getSegmentPath(directory, basePositions.removeFirst());
      // One at a time: a crash must not leave an older segment without its successor.
      if (spares == null || !spares.tryAddSegment(path)) {
        disk.delete(path);
        disk.syncDirectory(directory);
      }
    }
  }

  /** Frees the segments that wait for reuse. Call it on the thread of {@link #trimBefore}. */
  public void deleteSpareSegments() throws IOException {
    if (spares != null) {
      spares.deleteFiles();
    }
  }

  /** Syncs the log, and appends to a new file from now on. */
  public void startSegment() throws IOException {
    sync();
    if (Math.max(zeroedPosition, reusedEndPosition) > endPosition) {
      // A reader notices a new segment when it finds the end of this one.
      segment.truncate(getFileOffset(endPosition));
      segment.sync();
      zeroedPosition = 0;
    }
    if (getFileOffset(endPosition) >= EVICTION_STEP_BYTES) {
      evictCacheBefore(endPosition);
    }
    segment.close();
    if (spares == null) {
      LogFormat.createSegment(disk, directory, endPosition, fingerprint);
    } else {
      spares.createSegment(endPosition, fingerprint);
    }
    segment = disk.openForWriting(LogFormat.getSegmentPath(directory, endPosition));
    basePositions.add(endPosition);
    reusedEndPosition = endPosition + segment.getSize() - getFileOffset(endPosition);
    if (directBufferBytes > 0) {
      segment.bypassCache(directBufferBytes);
    }
  }

  /**
   * After a failed fsync Linux marks the pages clean, so they can be read but no later fsync writes
   * them. Writing the entries after the last successful sync again makes their pages dirty.
   */
  private void rewriteUnsyncedEntries() throws IOException {
    try (LogReader reader = new LogReader(disk, directory)) {
      reader.scanEntries(
          Math.max(basePositions.last(), SyncedPositionFile.readPosition(disk, directory)),
          entry -> segment.write(LogFormat.encodeEntry(entry), getFileOffset(entry.position())));
    }
  }

  private void writeBufferedEntries() throws IOException {
    long offset = getFileOffset(endPosition - unwritten.getSize());
    if (endPosition < reusedEndPosition) {
      unwritten.writeBytes(
          LogFormat.encodePaddedEndMark(
              endPosition, getFileOffset(endPosition), getFileOffset(reusedEndPosition)));
    }
    segment.write(unwritten.asByteBuffer(), offset);
    unwritten.clear();
    if (preallocates && endPosition > zeroedPosition) {
      writeZeros();
    }
  }

  private void evictCacheBefore(long position) {
    if (spares == null || endPosition - getStartPosition() > MAX_CACHED_REUSED_BYTES) {
      segment.evictCache(getFileOffset(position));
    }
  }

  private void writeZeros() throws IOException {
    segment.write(ByteBuffer.allocate(PREALLOCATION_BYTES), getFileOffset(endPosition));
    zeroedPosition = endPosition + PREALLOCATION_BYTES;
  }

  /** Changes the size after which a new segment starts. Any thread may call it. */
  public void setSegmentBytes(long byteCount) {
    segmentBytes = byteCount;
  }

  private void startSegmentIfFull() throws IOException {
    int sizeFactor = defersSegmentStarts && syncedPosition < endPosition ? 2 : 1;
    // A reused file is filled, because truncating it would free blocks.
    if ((endPosition - basePositions.last()) / sizeFactor >= segmentBytes
        && endPosition >= reusedEndPosition) {
      startSegment();
    }
  }

  private long getFileOffset(long position) {
    return LogFormat.getFileOffset(basePositions.last(), position);
  }

  /** Closes the log without syncing it. */
  @Override
  public void close() throws IOException {
    try (syncedPositionFile) {
      segment.close();
    }
  }
}
