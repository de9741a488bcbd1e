package io.crosscut.platform.storage;

import io.crosscut.platform.Disk;
import io.crosscut.platform.DiskFile;
import io.crosscut.platform.storage.LogReader.Entry;
import io.crosscut.platform.storage.SyncedPositionFile.SyncedPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * Finds the end of a {@link RecordLog} without changing it. The first invalid entry is a torn tail,
 * unless one of these shows that it was completely written (rule 19):
 *
 * <ul>
 *   <li>a later segment exists;
 *   <li>it is before the {@link SyncedPositionFile synced position} or the replay position;
 *   <li>a later entry starts a batch, and so was written after a sync;
 *   <li>the synced position is not exact, and a torn write cannot leave its content; see {@link
 *       SegmentInspector}.
 * </ul>
 */
final class LogRecovery {
  /**
   * The end of a log that has no damage.
   *
   * @param correctedEntries were passed to the visitor, but their length or trailer is stored
   *     wrongly
   */
  record End(long position, long fingerprint, List<Entry> correctedEntries) {}

  private final RecordLog.EntryVisitor visitor;
  private final SyncedPosition synced;
  private long fingerprint;

  private LogRecovery(RecordLog.EntryVisitor visitor, SyncedPosition synced) {
    this.synced = synced;
    this.visitor = visitor;
  }

  /** See the constructor of {@link RecordLog} for the parameters. A writer may be running. */
  static End findEnd(
      Disk disk,
      Path directory,
      long replayPosition,
      RecordLog.EntryVisitor visitor,
      boolean mayReuseSegments)
      throws IOException {
    // Read first: a running writer raises it only after the entries exist.
    SyncedPosition synced = SyncedPositionFile.readValue(disk, directory);
    long syncedPosition = synced.position();
    NavigableSet<Long> basePositions = LogFormat.listBasePositions(disk, directory);
    if (basePositions.isEmpty()) {
      if (Math.max(syncedPosition, replayPosition) > 0) {
        throw new DamagedLogException(directory, replayPosition);
      }
      return new End(0, 0, List.of());
    }
    long basePosition = basePositions.last();
    long startPosition = replayPosition == 0 ? basePositions.first() : replayPosition;
    LogRecovery recovery = new LogRecovery(visitor, synced);
    try (LogReader reader = new LogReader(disk, directory);
        DiskFile segment = LogFormat.openSegment(disk, directory, basePosition)) {
      long position = reader.scanEntries(startPosition, recovery::visitEntry);
      long offset = LogFormat.getFileOffset(basePosition, position);
      if (position < Math.max(basePosition, syncedPosition) || offset > segment.getSize()) {
        throw new DamagedLogException(directory, position);
      }
      if (position == startPosition) {
        // The size of a reused file does not show whether the log reaches replayPosition.
        if (position > syncedPosition
            && offset < segment.getSize()
            && position > reader.findStoredEndPosition()) {
          throw new DamagedLogException(directory, position);
        }
        recovery.fingerprint =
            position == basePosition
                ? LogFormat.readBaseFingerprint(segment)
                : reader.readFingerprint(position);
      }
      return recovery.inspectTail(
          reader,
          new SegmentInspector(segment, basePosition),
          directory,
          position,
          mayReuseSegments);
    }
  }

  /** Returns the first position after damage at which entries can be read or appended. */
  static long skipDamage(Disk disk, Path directory, long damagedPosition) throws IOException {
    NavigableSet<Long> basePositions = LogFormat.listBasePositions(disk, directory);
    Long basePosition = basePositions.floor(damagedPosition);
    long unusedPosition =
        Math.max(damagedPosition + 1, SyncedPositionFile.readPosition(disk, directory));
    if (basePosition != null) {
      try (DiskFile segment = LogFormat.openSegment(disk, directory, basePosition)) {
        unusedPosition =
            Math.max(unusedPosition, segment.getSize() - LogFormat.getFileOffset(basePosition, 0));
        Optional<Long> position =
            new SegmentInspector(segment, basePosition).findEntryAfter(damagedPosition);
        Long nextBasePosition = basePositions.higher(basePosition);
        if (position.isPresent()
            && (nextBasePosition == null || position.get() < nextBasePosition)) {
          return position.get();
        }
      }
    }
    Long position = basePositions.higher(damagedPosition);
    if (position == null) {
      position = unusedPosition;
      LogFormat.createSegment(disk, directory, position, 0);
    }
    return position;
  }

  private End inspectTail(
      LogReader reader,
      SegmentInspector inspector,
      Path directory,
      long invalidPosition,
      boolean mayReuseSegments)
      throws IOException {
    List<Entry> correctedEntries = new ArrayList<>();
    long position = invalidPosition;
    for (Optional<Entry> corrected = inspector.correctEntry(position, fingerprint);
        corrected.isPresent();
        corrected = inspector.correctEntry(position, fingerprint)) {
      correctedEntries.add(corrected.get());
      visitEntry(corrected.get());
      position = reader.scanEntries(corrected.get().endPosition(), this::visitEntry);
    }
    if (synced.exact()) {
      return new End(position, fingerprint, correctedEntries);
    }
    // The entry is tested last, because a running writer may have completed it meanwhile.
    if ((inspector.hasFlippedBodyBit(position, fingerprint)
            || inspector.hasLaterBatch(position)
            || (!mayReuseSegments && !inspector.mayBeTornOverZeros(position)))
        && !inspector.isValidEntry(position)) {
      throw new DamagedLogException(directory, position);
    }
    return new End(position, fingerprint, correctedEntries);
  }

  private void visitEntry(Entry entry) throws IOException {
    fingerprint = entry.fingerprint();
    visitor.visitEntry(entry);
  }
}
