package io.crosscut.standin.log;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.platform.Disk;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.platform.storage.FileFormat;
import io.crosscut.platform.storage.MirroredFile;
import io.crosscut.standin.log.ControlBlock.Field;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What is known of a log without reading it. Each start of the service is a run with a new id, so a
 * disk that was rolled back and written again has another run at the same position, which is
 * detectable even after that position was trimmed.
 *
 * @param runs in the order of their start positions
 * @param trimPosition a block boundary; records and obsolete blobs before it may be deleted
 */
public record LogHistory(List<Run> runs, long trimPosition) {
  /**
   * Wrote the blocks that end after {@code startPosition}, up to the next run's start.
   *
   * @param countsUntrackedWrites false for a service of a release up to 2.0.0. An agent of such a
   *     release refuses a history in which it is true, before it can misread a block's count
   */
  public record Run(long startPosition, long id, boolean countsUntrackedWrites) {
    Run(long startPosition, long id) {
      this(startPosition, id, /* countsUntrackedWrites= */ false);
    }
  }

  static final LogHistory EMPTY = new LogHistory(List.of(), 0);

  /** The history of a restored directory, where position 0 does not mean an empty state. */
  static final LogHistory RESTORED = new LogHistory(List.of(new Run(-1, -1)), 0);

  private static final FileFormat FORMAT = new FileFormat("XHIS", 2, 1);
  private static final String FILE_NAME = "history";
  static final long RUN_ID_MASK = -1L << Integer.SIZE;

  public static Optional<LogHistory> read(Disk disk, Path dataDirectory) throws IOException {
    return getFile(disk, dataDirectory).readValue();
  }

  /** Acts like {@link #read}, but is also empty if the file is damaged. */
  static Optional<LogHistory> readIfIntact(Disk disk, Path dataDirectory) throws IOException {
    try {
      return read(disk, dataDirectory);
    } catch (CorruptDataException _) {
      return Optional.empty();
    }
  }

  /** The copy has every run, but only the trim position of the last start. */
  static MirroredFile<LogHistory> getFile(Disk disk, Path dataDirectory) {
    return new MirroredFile<>(disk, dataDirectory.resolve(FILE_NAME), FORMAT, LogHistory.class);
  }

  /**
   * Durably raises the trim position to the state's last flush without needing free space. Recovery
   * assumes that position when only the copy is left.
   */
  public static void trimToLastFlush(Disk disk, Path dataDirectory) throws IOException {
    getFile(disk, dataDirectory).deleteOriginal();
  }

  /** Returns this history with {@code run} in place of the runs that have left no block. */
  LogHistory addRun(Run run) {
    return new LogHistory(
        Stream.concat(
                runs.stream().filter(earlier -> earlier.startPosition() < run.startPosition()),
                Stream.of(run))
            .toList(),
        trimPosition);
  }

  /** Returns 0 if there is no run. */
  long getLastRunId() {
    return runs.isEmpty() ? 0 : runs.getLast().id();
  }

  /** Returns whether the last run in {@code dataDirectory} uses {@code control} (rule 17). */
  static boolean isLastRunOf(Disk disk, Path dataDirectory, ControlBlock control)
      throws IOException {
    while (true) {
      long runId = control.load(Field.RUN_ID);
      long startingRunId = control.load(Field.STARTING_RUN_ID);
      long lastRunId = readIfIntact(disk, dataDirectory).orElse(EMPTY).getLastRunId();
      if (lastRunId != 0 && (lastRunId == runId || lastRunId == startingRunId)) {
        return true;
      }
      // Repeats if the service has restarted with the same block during the read.
      if (runId == control.load(Field.RUN_ID)
          && startingRunId == control.load(Field.STARTING_RUN_ID)) {
        return false;
      }
    }
  }

  boolean startsWithEmptyState() {
    return findRunId(0) == 0;
  }

  /** Returns a marker's fingerprint: 32 bits of the run's id, then 32 of the log's fingerprint. */
  public long computeMarkerFingerprint(long position, long logFingerprint) {
    return (findRunId(position) & RUN_ID_MASK) | (logFingerprint & ~RUN_ID_MASK);
  }

  /** Returns whether the run in {@code markerFingerprint} wrote the log at {@code position}. */
  public boolean matchesRun(long position, long markerFingerprint) {
    return computeMarkerFingerprint(position, markerFingerprint) == markerFingerprint;
  }

  /**
   * Returns the start of the run that follows the one in {@code markerFingerprint}, if both are
   * known.
   */
  public OptionalLong findNextRunStart(long markerFingerprint) {
    return runs.stream()
        .skip(1)
        .mapToLong(Run::startPosition)
        .filter(position -> matchesRun(position, markerFingerprint))
        .findFirst();
  }

  /** Returns the position after the log whose runs were lost with an earlier file, or else 0. */
  long getFirstVerifiablePosition() {
    return runs.size() > 1
            && runs.getFirst().startPosition() < 0
            && !runs.getFirst().equals(RESTORED.runs().getFirst())
        ? runs.get(1).startPosition() + 1
        : 0;
  }

  /** See {@link io.crosscut.connector.source.SourceCursor#listRunEnds}. */
  List<LogPosition> listRunEnds(long endPosition) {
    return LongStream.concat(
            runs.stream().mapToLong(Run::startPosition), LongStream.of(endPosition))
        .filter(position -> position >= 0 && position <= endPosition)
        .distinct()
        .mapToObj(position -> new LogPosition(position, computeMarkerFingerprint(position, 0)))
        .toList();
  }

  /** Returns whether the block that ends at {@code position} counts its untracked records. */
  boolean countsUntrackedWrites(long position) {
    return findRun(position).countsUntrackedWrites();
  }

  private long findRunId(long position) {
    return findRun(position).id();
  }

  private Run findRun(long position) {
    for (Run run : runs.reversed()) {
      if (run.startPosition() < position) {
        return run;
      }
    }
    return new Run(0, 0);
  }
}
