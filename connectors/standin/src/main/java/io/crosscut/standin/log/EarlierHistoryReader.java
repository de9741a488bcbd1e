package io.crosscut.standin.log;

import io.crosscut.connector.source.EarlierHistory;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.platform.Disk;
import io.crosscut.platform.storage.LogReader;
import io.crosscut.protocol.frame.CommitIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the history before a snapshot from the {@link FingerprintArchive}, and from the log that
 * the archive has not reached. A seeding is the remedy for a damaged log, so damage only shortens
 * the result.
 */
public final class EarlierHistoryReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlierHistoryReader.class);

  private final Disk disk;
  private final Path logDirectory;
  private final LogHistory history;
  private final LongSupplier trimPosition;
  private final FingerprintArchive archive;
  private final RunDependencies dependencies;
  private final long endEpoch;
  private final long endPosition;

  /** The commits up to {@link #position}, without a gap. */
  private final Deque<LogPosition> commits = new ArrayDeque<>();

  private long position;

  EarlierHistoryReader(
      Disk disk, Path dataDirectory, LogHistory history, LongSupplier trimPosition, Marker end)
      throws IOException {
    this.disk = disk;
    this.history = history;
    this.trimPosition = trimPosition;
    logDirectory = CommitLog.getLogDirectory(dataDirectory);
    archive = new FingerprintArchive(disk, dataDirectory, 0);
    dependencies = new RunDependencies(disk, dataDirectory);
    endEpoch = end.epoch();
    endPosition = PublishedLog.getPosition(end);
    startScan(0);
  }

  /** See {@link io.crosscut.connector.source.SourceCursor#readEarlierHistory}. */
  public Optional<EarlierHistory> readHistory(int maxBytes) throws IOException {
    try (LogReader reader = new LogReader(disk, logDirectory)) {
      for (long limit = Math.min(endPosition, position + maxBytes); position < limit; ) {
        readBlock(reader);
      }
    }
    if (position < endPosition) {
      return Optional.empty();
    }
    // Last, because the service stores a block's dependencies before it archives or trims it.
    dependencies.readFile(endEpoch);
    return Optional.of(
        new EarlierHistory(
            commits.stream()
                .filter(commit -> commit.offset() >= history.getFirstVerifiablePosition())
                .toList(),
            dependencies.listDependencies(),
            // RunDependencies merges the proofs of different connections, and has no count.
            /* hasUntrackedWrites= */ endPosition > 0));
  }

  private void readBlock(LogReader reader) throws IOException {
    try {
      LogReader.Entry block = reader.readEntry(position);
      dependencies.addBlock(block, endEpoch);
      position = block.endPosition();
      commits.addLast(
          new LogPosition(
              position, history.computeMarkerFingerprint(position, block.fingerprint())));
      if (commits.size() > CommitIndex.MAX_COMMIT_COUNT) {
        commits.removeFirst();
      }
    } catch (IOException e) {
      if (position < trimPosition.getAsLong()) {
        startScan(position);
      } else {
        LOGGER.warn("the backup cannot check the proofs of this log segment: {}", e.getMessage());
        startScan(reader.findNextSegment(position).orElse(endPosition));
      }
    }
  }

  /**
   * Skips to the last archived commit, and at least to {@code minPosition} and the retained log.
   */
  private void startScan(long minPosition) throws IOException {
    position = Math.min(endPosition, Math.max(minPosition, trimPosition.getAsLong()));
    CommitIndex newest = archive.readIndexBefore(endPosition).orElse(CommitIndex.NONE);
    for (int index = 0; index < newest.positions().length; index++) {
      if (newest.positions()[index] <= endPosition && isOfThisLog(newest, index)) {
        position = Math.max(position, newest.positions()[index]);
      }
    }
    commits.clear();
    long firstPosition = position;
    while (commits.size() < CommitIndex.MAX_COMMIT_COUNT && tryPrependCommits(firstPosition)) {
      firstPosition = commits.getFirst().offset();
    }
    if (firstPosition == 0 && commits.isEmpty()) {
      commits.add(new LogPosition(0, history.computeMarkerFingerprint(0, 0)));
    }
  }

  /** Adds the archived commits up to {@code lastPosition}. Returns whether there are any. */
  private boolean tryPrependCommits(long lastPosition) throws IOException {
    CommitIndex file = archive.readIndexBefore(lastPosition).orElse(CommitIndex.NONE);
    int lastIndex = Arrays.binarySearch(file.positions(), lastPosition);
    if (lastIndex <= 0 || !isOfThisLog(file, lastIndex)) {
      return false;
    }
    for (int index = commits.isEmpty() ? lastIndex : lastIndex - 1; index >= 0; index--) {
      commits.addFirst(new LogPosition(file.positions()[index], file.fingerprints()[index]));
    }
    return true;
  }

  /** The archive can have commits that {@code --discard-log-from} has removed. */
  private boolean isOfThisLog(CommitIndex file, int index) {
    return history.matchesRun(file.positions()[index], file.fingerprints()[index]);
  }
}
