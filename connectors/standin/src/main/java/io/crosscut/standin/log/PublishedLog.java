package io.crosscut.standin.log;

import io.crosscut.connector.source.EpochKey;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.MarkerProgressStore.MarkerProgress;
import io.crosscut.connector.source.RecordSink;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceReplacedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.standin.StandinConfig;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The agent's side of rules 5 and 6: the published part of a {@link CommitLog}. */
public final class PublishedLog implements Closeable {
  private final String name;
  private final Disk disk;
  private final Path dataDirectory;
  private final ControlBlock control;
  private final Seal seal;
  private final PlacedEpochFile placedEpoch;
  private final LogReader reader;
  private LogHistory history = LogHistory.EMPTY;
  private List<LostWrites> lostWrites = List.of();

  private long observedLostWritesHash;
  private long observedRunId;

  /** A marker's position, whose block is damaged. Later markers at it keep this fingerprint. */
  private @Nullable LogPosition damagedPosition;

  private long observedTrimPosition;

  /** Reads the log of {@code standin}, whose service has set {@code READY} in {@code control}. */
  public PublishedLog(StandinConfig standin, Disk disk, ControlBlock control) {
    name = standin.name();
    this.disk = disk;
    dataDirectory = standin.dataDirectory();
    this.control = control;
    seal = new Seal(disk, dataDirectory, control);
    placedEpoch = new PlacedEpochFile(disk, dataDirectory);
    reader = new LogReader(disk, CommitLog.getLogDirectory(dataDirectory));
  }

  /** See {@link io.crosscut.connector.source.EpochStamping#installEpochKey}. */
  public boolean installEpochKey(EpochKey key) throws IOException {
    boolean isInUse = EpochKeyStore.installKey(control, key);
    if (!isInUse) {
      // An agent that places no markers has no other occasion to notice a replaced block.
      checkCurrent();
    }
    return isInUse;
  }

  public Optional<EpochKey> findEpochKey() {
    return Optional.ofNullable(EpochKeyStore.findKey(control));
  }

  /** See {@link io.crosscut.connector.source.Admission#admitStreams}. */
  public void admitStreams(int streamCount, long firstEpoch) {
    control.raise(Field.OPEN_EPOCH, firstEpoch);
    control.raise(Field.ADMITTED_STREAM_COUNT, streamCount);
  }

  /** See {@link Source#placeMarkers}. */
  public List<Marker> placeMarkers(long firstEpoch, long lastEpoch, @Nullable Marker previous)
      throws IOException {
    List<Marker> markers = new ArrayList<>();
    for (long epoch = firstEpoch; epoch <= lastEpoch; epoch++) {
      markers.add(placeMarker(epoch, markers.isEmpty() ? previous : markers.getLast()));
    }
    // A file in a wiped directory would prevent the service from claiming that directory.
    checkCurrent();
    placedEpoch.raiseProgress(
        new MarkerProgress(previous == null ? 0 : previous.epoch(), lastEpoch),
        control.load(Field.SAVED_EPOCH));
    // A service that starts with another block after this check reads the epoch above.
    checkCurrent();
    return markers;
  }

  private Marker placeMarker(long epoch, @Nullable Marker previous) throws IOException {
    // Rule 5: a record that is published after the load is acknowledged with the new epoch.
    control.raise(Field.OPEN_EPOCH, epoch + 1);
    long position = control.load(Field.COMMITTED_POSITION);
    boolean mayContainLaterEpoch = control.load(Field.COMMITTED_EPOCH) > epoch;
    long previousPosition = getPosition(previous);
    if (previous != null) {
      verifyPosition(previous, position);
    }
    if (mayContainLaterEpoch) {
      position = findMarkerPosition(epoch, previousPosition, position);
    }
    return createMarker(epoch, position);
  }

  /** Returns the marker of {@code epoch} at a published block boundary. */
  public Marker createMarker(long epoch, long position) throws IOException {
    if (position > getCommittedPosition()) {
      throw createMismatchError("its log ends before position " + position);
    }
    refreshView();
    long fingerprint;
    try {
      fingerprint = readMarkerFingerprint(position);
    } catch (CorruptDataException e) {
      throw classifyReadError(position, e);
    }
    checkNotDiverged();
    return createMarker(epoch, position, fingerprint);
  }

  /** Returns a marker with one entry for each stream that can have records. */
  public Marker createMarker(long epoch, long position, long fingerprint) {
    long streamCount =
        Math.max(
            control.load(Field.ADMITTED_STREAM_COUNT), control.load(Field.SERVED_STREAM_COUNT));
    return new LogPosition(position, fingerprint).toMarker(epoch, Math.max(1, (int) streamCount));
  }

  public long getHighestEpoch() {
    return Math.max(control.load(Field.OPEN_EPOCH), control.load(Field.COMMITTED_EPOCH));
  }

  public long getCommittedPosition() {
    return control.load(Field.COMMITTED_POSITION);
  }

  public void verifyMarker(Marker marker) throws IOException {
    verifyPosition(marker, getCommittedPosition());
  }

  /** Returns whether applying all retained records to an empty state gives the service's state. */
  public boolean reproducesState() throws IOException {
    refreshView();
    return history.startsWithEmptyState() && observedTrimPosition == 0;
  }

  public long getRetainPosition() {
    return control.load(Field.RETAIN_FROM);
  }

  public void setRetainPosition(long position) {
    control.store(Field.RETAIN_FROM, position);
  }

  public void setSavedPosition(long position) {
    control.store(Field.SAVED_POSITION, position + 1);
  }

  public void setSavedEpoch(long epoch) {
    raiseSavedEpoch(epoch);
    control.store(Field.SHIPPED_SAVED_EPOCH, epoch);
  }

  public void raiseSavedEpoch(long epoch) {
    control.raise(Field.SAVED_EPOCH, epoch);
  }

  /** See {@link io.crosscut.connector.source.LossEvidence#listLostWrites}. */
  public List<LostWrites> listLostWrites() throws IOException {
    long hash = control.load(Field.LOST_WRITES_HASH);
    if (hash != observedLostWritesHash) {
      lostWrites =
          LostWritesFile.read(disk, dataDirectory).branches().stream()
              .map(LostWritesFile.Branch::writes)
              .toList();
      observedLostWritesHash = hash;
    }
    return lostWrites;
  }

  /** See {@link io.crosscut.connector.source.MarkerProgressStore#readMarkerProgress}. */
  public MarkerProgress readMarkerProgress() throws IOException {
    checkNotDiverged();
    return placedEpoch.readProgress();
  }

  /** Returns a value that changes whenever the service comes back with another history. */
  public long getHistoryVersion() {
    return control.load(Field.HISTORY_VERSION);
  }

  /** Clears a recorded divergence, unless the service has yet to publish its present history. */
  public void acceptHistory() throws IOException {
    long version = getHistoryVersion();
    if (version % 2 != 0 || LogHistory.read(disk, dataDirectory).isEmpty()) {
      throw createDivergedError("it has not recovered its present data_directory; start it");
    }
    control.store(Field.ACCEPTED_HISTORY_VERSION, version);
  }

  public void setSealed(boolean sealed) throws IOException {
    seal.setSealed(sealed);
  }

  /** See {@link io.crosscut.connector.source.Sealing#isSealedAt}. */
  public boolean isSealedAt(Marker marker) throws IOException {
    boolean isFinal = seal.hasStoppedWrites() && getCommittedPosition() == getPosition(marker);
    verifyMarker(marker);
    return isFinal && isCurrent();
  }

  /** Returns whether the service's last run, which may have ended, uses this block (rule 17). */
  public boolean isCurrent() throws IOException {
    return control.isCurrent() && LogHistory.isLastRunOf(disk, dataDirectory, control);
  }

  /** Throws unless {@link #isCurrent}. A loss that the block records takes precedence. */
  public void checkCurrent() throws IOException {
    if (!isCurrent()) {
      checkNotDiverged();
      throw new SourceReplacedException(
          "the control block of stand-in '"
              + name
              + "' was deleted or replaced, or does not belong to its last run in "
              + dataDirectory
              + "; start the stand-in and its agent with the same control_directory and"
              + " data_directory");
    }
  }

  /**
   * Passes whole blocks from {@code position} to {@code sink}, while they are published, start
   * before {@code endPosition} and have at most {@code maxEpoch}, until {@code maxBytes} are read.
   *
   * @return the position of the first block that was not read
   */
  public long readBlocks(
      long position, long endPosition, long maxEpoch, int maxBytes, RecordSink sink)
      throws IOException {
    long limit =
        Math.min(
            Math.min(endPosition, position + Math.max(1, maxBytes)),
            control.load(Field.COMMITTED_POSITION));
    // This also loads the runs of the blocks before the limit.
    checkRetained(position);
    boolean mayContainLaterEpoch = control.load(Field.COMMITTED_EPOCH) > maxEpoch;
    long next = position;
    while (next < limit) {
      LogReader.Entry entry;
      try {
        if (mayContainLaterEpoch && findLaterEpoch(maxEpoch, next, next + 1) == next) {
          break;
        }
        entry = reader.readEntry(next);
      } catch (CorruptDataException e) {
        throw classifyReadError(next, e);
      }
      // The version changes before the service appends, so no byte of another history gets past.
      checkNotDiverged();
      boolean hasCount = history.countsUntrackedWrites(entry.endPosition());
      LogBlock.visitContent(
          next,
          entry.body(),
          record -> {
            sink.acceptRecord(
                record.streamIndex(), record.bytes(), record.offset(), record.length());
            if (!hasCount) {
              sink.acceptUntrackedWrite();
            }
          },
          sink::acceptDependency,
          sink::acceptUntrackedWrite);
      next = entry.endPosition();
      sink.acceptCommit(next, history.computeMarkerFingerprint(next, entry.fingerprint()));
    }
    return next;
  }

  /** See {@link io.crosscut.connector.source.SourceCursor#listRunEnds}. */
  public List<LogPosition> listRunEnds(Marker marker) throws IOException {
    refreshView();
    return history.listRunEnds(getPosition(marker));
  }

  /** Opens the history up to {@code marker}, which must be verified. */
  public EarlierHistoryReader openEarlierHistory(Marker marker) throws IOException {
    refreshView();
    return new EarlierHistoryReader(
        disk, dataDirectory, history, () -> control.load(Field.TRIM_POSITION), marker);
  }

  /** Returns the log position of {@code marker}, which is the same for all streams; 0 for null. */
  public static long getPosition(@Nullable Marker marker) {
    return LogPosition.fromMarker(marker).offset();
  }

  /** Acts like {@link #findLaterEpoch}, also if a part of the range was trimmed. */
  private long findMarkerPosition(long epoch, long previousPosition, long endPosition)
      throws IOException {
    refreshView();
    long startPosition = Math.max(previousPosition, observedTrimPosition);
    try {
      long position = findLaterEpoch(epoch, startPosition, endPosition);
      if (position == startPosition && startPosition > previousPosition) {
        // The first block of a later epoch may be among the trimmed ones.
        checkRetained(previousPosition);
      }
      if (position < endPosition) {
        // The search has read this block's epoch without its checksum.
        var _ = reader.readEntry(position);
      }
      return position;
    } catch (CorruptDataException e) {
      throw classifyReadError(startPosition, e);
    }
  }

  /**
   * Returns the position of the first block above {@code epoch} that starts in the given range, or
   * the end of the range's last block.
   */
  private long findLaterEpoch(long epoch, long startPosition, long endPosition) throws IOException {
    ByteBuffer prefix = ByteBuffer.allocate(LogBlock.EPOCH_BYTES);
    long position = startPosition;
    while (position < endPosition) {
      long nextPosition = reader.readEntryPrefix(position, prefix.clear());
      if (prefix.getLong(0) > epoch) {
        break;
      }
      position = nextPosition;
    }
    return position;
  }

  /** Verifies a trimmed or damaged position by its run alone. */
  private void verifyPosition(Marker marker, long committedPosition) throws IOException {
    refreshView();
    long position = getPosition(marker);
    long fingerprint = LogPosition.fromMarker(marker).fingerprint();
    try {
      if (position > committedPosition
          || !history.matchesRun(position, fingerprint)
          || (!isTrimmed(position) && !matchesFingerprint(position, fingerprint))) {
        throw createMismatchError(
            "its log differs at marker " + marker.epoch() + ", position " + position);
      }
    } catch (CorruptDataException e) {
      if (!isTrimmed(position)) {
        throw createMismatchError(String.valueOf(e.getMessage()));
      }
    }
  }

  private boolean matchesFingerprint(long position, long fingerprint) throws IOException {
    if (readMarkerFingerprint(position) == fingerprint) {
      return true;
    }
    // A rewrite of the block may have ended an earlier damage.
    damagedPosition =
        damagedPosition != null && damagedPosition.offset() == position ? null : damagedPosition;
    if (reader.isFingerprintDamaged(position)) {
      damagedPosition = new LogPosition(position, fingerprint);
    }
    return readMarkerFingerprint(position) == fingerprint;
  }

  private long readMarkerFingerprint(long position) throws IOException {
    if (damagedPosition != null && damagedPosition.offset() == position) {
      return damagedPosition.fingerprint();
    }
    return history.computeMarkerFingerprint(position, reader.readFingerprint(position));
  }

  /**
   * Closes segments that may have been deleted or replaced, and loads the runs that cover each
   * committed position loaded before this call.
   */
  private void refreshView() throws IOException {
    long runId = control.load(Field.RUN_ID);
    long trimPosition = control.load(Field.TRIM_POSITION);
    if (runId != observedRunId || trimPosition != observedTrimPosition) {
      reader.close();
      history = LogHistory.read(disk, dataDirectory).orElse(LogHistory.EMPTY);
      damagedPosition = runId == observedRunId ? damagedPosition : null;
      observedRunId = runId;
      observedTrimPosition = trimPosition;
    }
    checkNotDiverged();
  }

  /** Throws unless the accepted history's records and blobs after {@code position} are retained. */
  public void checkRetained(long position) throws IOException {
    boolean isTrimmed = isTrimmed(position);
    refreshView();
    if (isTrimmed) {
      throw new SourceTrimmedException(
          "stand-in '"
              + name
              + "' has discarded its backlog before position "
              + observedTrimPosition
              + ", but the backup needs it from position "
              + position);
    }
  }

  public boolean isTrimmed(long position) {
    return position < control.load(Field.TRIM_POSITION);
  }

  /** Throws if trimming explains a failed read at {@code position}; else returns a divergence. */
  private SourceDivergedException classifyReadError(long position, CorruptDataException cause)
      throws IOException {
    checkRetained(position);
    return createMismatchError(String.valueOf(cause.getMessage()));
  }

  public void checkNotDiverged() throws SourceDivergedException {
    checkHistoryVersion(control.load(Field.ACCEPTED_HISTORY_VERSION));
  }

  public void checkHistoryVersion(long expectedVersion) throws SourceDivergedException {
    if (getHistoryVersion() != expectedVersion) {
      throw createDivergedError(
          "it restarted with a log that is shorter than or different from the one it had"
              + " published");
    }
  }

  /** Throws if the block is outdated, because its mismatch with the log then proves no loss. */
  private SourceDivergedException createMismatchError(String cause) throws IOException {
    checkCurrent();
    return createDivergedError(cause);
  }

  private SourceDivergedException createDivergedError(String cause) {
    return new SourceDivergedException(
        "stand-in '" + name + "' has lost committed records: " + cause);
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
