package io.crosscut.standin.backlog;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.platform.Disk;
import io.crosscut.standin.log.CommitLog;
import io.crosscut.standin.store.BlobFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rule 13: deletes the log segments and obsolete blobs that neither a restart nor the backup needs.
 * One thread uses it, concurrently with the commit thread.
 */
public final class Trimmer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Trimmer.class);

  /** Bounds the age of a snapshot, and how long the state delays the deletion of a blob. */
  private static final long FLUSH_INTERVAL_NANOS = SECONDS.toNanos(10);

  private static final int MAX_UNFLUSHED_SEGMENTS = 2;
  private static final int MAX_DELETIONS_PER_SYNC = 1024;

  /**
   * How long one deleted blob may exceed the limit, but not the free space: a current backup needs
   * it no longer.
   */
  private static final long LARGE_BLOB_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** The result of {@link #releaseShippedBlobs} at two positions. */
  private static final class Release {
    final long trimPosition;
    final long durablePosition;
    long releasedBytes;
    long maxNeededBlobBytes;

    /** The part of {@link #releasedBytes} that snapshots keep. */
    long pinnedBytes;

    Release(long trimPosition, long durablePosition) {
      this.trimPosition = trimPosition;
      this.durablePosition = durablePosition;
    }
  }

  private final Clock clock;
  private final Disk disk;
  private final Path dataDirectory;
  private final CommitLog log;
  private final TrimmableState state;
  private final BlobFiles blobs;
  private long durablePosition;
  private long lastFlushNanos;
  private volatile long backlogBytes;
  private Release release = new Release(-1, -1);
  private @Nullable Long overLimitSinceNanos;

  /** Obsolete blobs before this are deleted, except those live at {@link #pinnedPositions}. */
  private long scannedPosition;

  private Set<Long> pinnedPositions = Set.of();

  /** The space of the blobs before {@link #scannedPosition} that only snapshots keep. */
  private long pinnedBytes;

  public Trimmer(Clock clock, Disk disk, Path dataDirectory, CommitLog log, TrimmableState state) {
    this.clock = clock;
    this.disk = disk;
    this.dataDirectory = dataDirectory;
    this.log = log;
    this.state = state;
    blobs = new BlobFiles(disk, dataDirectory);
    lastFlushNanos = clock.getMonotonicNanos();
  }

  /**
   * Trims once. It may be called again after an exception.
   *
   * @param hasAgent if false, nothing is retained for backup
   * @param backlogLimitBytes the backlog is dropped when it exceeds this or the free disk space
   */
  public void trimBacklog(boolean hasAgent, long backlogLimitBytes) throws IOException {
    // The durable position is read before retain_from and the pins. A snapshot that this call does
    // not see is therefore at or after that position.
    try {
      updateDurablePosition();
    } finally {
      // A flush fails on a full disk, which only the trim can end.
      trimToRetainedPosition(hasAgent, backlogLimitBytes);
    }
  }

  private void trimToRetainedPosition(boolean hasAgent, long backlogLimitBytes) throws IOException {
    long position = hasAgent ? findRetainedPosition(backlogLimitBytes) : durablePosition;
    backlogBytes = hasAgent ? countBacklogBytes() : 0;
    long trimPosition = log.getTrimPosition();
    // Raising the trim position costs two syncs, so it waits until it can free something.
    if (position - trimPosition >= log.getSegmentBytes() / 2
        || state.readObsoleteBytes(trimPosition) > state.readObsoleteBytes(position)) {
      log.raiseTrimPosition(position);
    }
    log.deleteTrimmedSegments();
    if (!hasAgent) {
      SnapshotPin.deleteUnlockedPins(disk, dataDirectory);
    }
    deleteObsoleteBlobs();
  }

  /** Returns what the last trim kept for the backup. Any thread may call it. */
  public long getBacklogBytes() {
    return backlogBytes;
  }

  private void updateDurablePosition() throws IOException {
    long nowNanos = clock.getMonotonicNanos();
    long position = state.readDurablePosition();
    if (position != durablePosition || position == log.getCheckpoint().position()) {
      lastFlushNanos = nowNanos;
    }
    durablePosition = position;
    if (nowNanos - lastFlushNanos >= FLUSH_INTERVAL_NANOS
        || countBytesAfter(position) >= MAX_UNFLUSHED_SEGMENTS * log.getSegmentBytes()
        || exceedsFreeSpace(state.readObsoleteBytes(position))) {
      state.flushState();
      durablePosition = state.readDurablePosition();
      lastFlushNanos = nowNanos;
    }
  }

  private boolean exceedsFreeSpace(long byteCount) throws IOException {
    return byteCount > 0 && byteCount > disk.getFreeBytes(dataDirectory);
  }

  /** Returns the position of the saved cut, or else of the backlog, if the limit allows either. */
  private long findRetainedPosition(long limitBytes) throws IOException {
    long trimPosition = log.getTrimPosition();
    long retainPosition =
        Math.max(Math.min(log.getRetainPosition(), durablePosition), trimPosition);
    long savedPosition =
        Math.clamp(log.findSavedPosition().orElse(retainPosition), trimPosition, retainPosition);
    long position = durablePosition;
    if (savedPosition < retainPosition
        && tryRetainFrom(
            savedPosition, limitBytes, "'crosscut stranded' cannot list these writes")) {
      position = savedPosition;
    } else if (retainPosition < durablePosition
        && tryRetainFrom(retainPosition, limitBytes, "the agent will reseed this source")) {
      position = retainPosition;
    } else {
      overLimitSinceNanos = null;
    }
    return position;
  }

  private long countBacklogBytes() throws IOException {
    long position = Math.max(log.getRetainPosition(), log.getTrimPosition());
    return position < durablePosition
        ? Math.max(0, countBytesAfter(position) - getReleasedBytes())
        : 0;
  }

  /** Returns whether what the backup needs after {@code position} is within the limit. */
  private boolean tryRetainFrom(long position, long backlogLimitBytes, String consequence)
      throws IOException {
    long listedBytes = countBytesAfter(position);
    // Dropping less than a segment would cost a reseeding and free only the blobs.
    long limitBytes =
        exceedsFreeSpace(state.readObsoleteBytes(position) - getReleasedBytes())
            ? 0
            : log.getSegmentBytes();
    if (listedBytes > limitBytes) {
      limitBytes =
          Math.max(limitBytes, Math.min(backlogLimitBytes, disk.getFreeBytes(dataDirectory)));
    }
    if (listedBytes > limitBytes
        && (release.trimPosition != position
            || release.durablePosition != durablePosition
            || listedBytes - release.releasedBytes > limitBytes)) {
      log.raiseTrimPosition(position);
      release = releaseShippedBlobs();
    }
    long neededBytes = listedBytes - getReleasedBytes();
    if (release.trimPosition == position
        && release.pinnedBytes > 0
        && exceedsFreeSpace(release.pinnedBytes + pinnedBytes)) {
      // Only blobs before the trim position are taken from a snapshot.
      neededBytes += release.pinnedBytes;
    }
    if (neededBytes <= limitBytes) {
      overLimitSinceNanos = null;
      return true;
    }
    long nowNanos = clock.getMonotonicNanos();
    overLimitSinceNanos = requireNonNullElse(overLimitSinceNanos, nowNanos);
    if (release.maxNeededBlobBytes > log.getSegmentBytes()
        && !exceedsFreeSpace(neededBytes)
        && neededBytes - release.maxNeededBlobBytes <= limitBytes
        && nowNanos - overLimitSinceNanos < LARGE_BLOB_TIMEOUT_NANOS) {
      return true;
    }
    LOGGER.warn(
        "dropping the backup's backlog of {} bytes (backlog_limit_bytes is {}, and {} bytes are"
            + " free in {}); {}",
        neededBytes,
        backlogLimitBytes,
        disk.getFreeBytes(dataDirectory),
        dataDirectory,
        consequence);
    return false;
  }

  /**
   * Deletes the files of the obsolete blobs whose own record is trimmed, because shipping a
   * deletion needs no blob. They stay listed until the trim position passes their removal.
   */
  private Release releaseShippedBlobs() throws IOException {
    Release result = new Release(log.getTrimPosition(), durablePosition);
    Set<Long> positions = SnapshotPin.collectPositions(disk, dataDirectory).orElse(null);
    List<UUID> batch = new ArrayList<>();
    state.scanObsoleteBlobs(
        result.trimPosition,
        Long.MAX_VALUE,
        blob -> {
          if (blob.commitPosition() > result.trimPosition) {
            result.maxNeededBlobBytes = Math.max(result.maxNeededBlobBytes, blob.diskBytes());
            return;
          }
          result.releasedBytes += blob.diskBytes();
          if (blob.removalPosition() < durablePosition && positions != null) {
            if (positions.stream().noneMatch(blob::isLiveAt)) {
              batch.add(blob.id());
            } else {
              result.pinnedBytes += blob.diskBytes();
            }
          }
          if (batch.size() == MAX_DELETIONS_PER_SYNC) {
            blobs.deleteBlobs(batch);
            batch.clear();
          }
        });
    if (!batch.isEmpty()) {
      blobs.deleteBlobs(batch);
    }
    return result;
  }

  private long getReleasedBytes() {
    return release.trimPosition == log.getTrimPosition() ? release.releasedBytes : 0;
  }

  private long countBytesAfter(long position) throws IOException {
    return log.getCheckpoint().position() - position + state.readObsoleteBytes(position);
  }

  private void deleteObsoleteBlobs() throws IOException {
    Set<Long> positions = SnapshotPin.collectPositions(disk, dataDirectory).orElse(null);
    if (positions == null) {
      return;
    }
    pinnedBytes =
        positions.containsAll(pinnedPositions)
            ? pinnedBytes + deleteUnpinnedBlobs(scannedPosition, positions)
            : deleteUnpinnedBlobs(0, positions);
    scannedPosition = log.getTrimPosition();
    pinnedPositions = positions;
    if (exceedsFreeSpace(pinnedBytes)) {
      LOGGER.warn(
          "deleting {} bytes of obsolete objects that an unfinished seeding keeps, because {} bytes"
              + " are free in {}; the agent will seed again if it needs them",
          pinnedBytes,
          disk.getFreeBytes(dataDirectory),
          dataDirectory);
      pinnedBytes = deleteUnpinnedBlobs(0, Set.of());
    }
  }

  /**
   * Deletes the trimmed blobs from {@code startPosition} on, and returns the space of those that
   * are live at one of {@code positions}.
   */
  private long deleteUnpinnedBlobs(long startPosition, Set<Long> positions) throws IOException {
    AtomicLong keptBytes = new AtomicLong();
    List<ObsoleteBlob> batch = new ArrayList<>();
    state.scanObsoleteBlobs(
        startPosition,
        log.getTrimPosition(),
        blob -> {
          if (positions.stream().noneMatch(blob::isLiveAt)) {
            batch.add(blob);
          } else {
            keptBytes.addAndGet(blob.diskBytes());
          }
          if (batch.size() == MAX_DELETIONS_PER_SYNC) {
            deleteBatch(batch);
          }
        });
    deleteBatch(batch);
    return keptBytes.get();
  }

  private void deleteBatch(List<ObsoleteBlob> batch) throws IOException {
    if (!batch.isEmpty()) {
      blobs.deleteBlobs(batch.stream().map(ObsoleteBlob::id).toList());
      for (ObsoleteBlob blob : batch) {
        state.removeObsoleteBlob(blob);
      }
      batch.clear();
    }
  }
}
