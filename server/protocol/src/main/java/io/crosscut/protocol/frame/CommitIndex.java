package io.crosscut.protocol.frame;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.SourceCursor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * The states of a source that replies can have revealed during one delta. A wait compares the
 * proofs of a token with them.
 *
 * @param positions the previous marker, and then the end of each commit. A delta with more than
 *     {@link #MAX_COMMIT_COUNT} has several indexes, each of which starts where the last one ends
 * @param fingerprints for each of {@code positions}, the fingerprint that a marker there would have
 * @param runEndPositions the run table, from {@link SourceCursor#listRunEnds}; empty unless this is
 *     the delta of {@link DeltaManifest#findRunTableEpoch}
 */
public record CommitIndex(
    long[] positions, long[] fingerprints, long[] runEndPositions, long[] runEndFingerprints) {
  /** Bounds the index at about 1 MiB, which is over two minutes of group commits. */
  public static final int MAX_COMMIT_COUNT = 1 << 16;

  /**
   * Releases up to 2.0.0 listed the last 256 runs in each delta whose epoch is a multiple of this.
   */
  public static final int RUN_LIST_INTERVAL = 8;

  /** The index of a delta that release 1.0.0 stored, and of a part of a base. */
  public static final CommitIndex NONE = new CommitIndex(new long[0], new long[0]);

  public CommitIndex {
    requireEqualLength(positions, fingerprints);
    requireEqualLength(runEndPositions, runEndFingerprints);
  }

  public CommitIndex(long[] positions, long[] fingerprints) {
    this(positions, fingerprints, new long[0], new long[0]);
  }

  /**
   * Returns whether {@code position} was written by another run of the service than that of {@code
   * fingerprint}. A service starts a new run when it returns with an old disk.
   */
  public boolean hasOtherRunAt(long position, long fingerprint) {
    int found = Arrays.binarySearch(runEndPositions, position);
    int index = found < 0 ? -found - 1 : found;
    return index > 0
        && index < runEndPositions.length
        && !isSameRun(fingerprint, runEndFingerprints[index]);
  }

  /** Returns this index without its commits. */
  public CommitIndex selectRunTable() {
    return new CommitIndex(new long[0], new long[0], runEndPositions, runEndFingerprints);
  }

  /**
   * Returns the run table with its last run continued to {@code end}, if that run has written
   * {@code end}.
   */
  public CommitIndex extendLastRun(LogPosition end) {
    int lastIndex = runEndPositions.length - 1;
    if (lastIndex < 0 || !isSameRun(runEndFingerprints[lastIndex], end.fingerprint())) {
      return this;
    }
    long[] extendedPositions = runEndPositions.clone();
    extendedPositions[lastIndex] = Math.max(runEndPositions[lastIndex], end.offset());
    return new CommitIndex(positions, fingerprints, extendedPositions, runEndFingerprints);
  }

  static boolean isSameRun(long fingerprint, long otherFingerprint) {
    return fingerprint >>> Integer.SIZE == otherFingerprint >>> Integer.SIZE;
  }

  private static void requireEqualLength(long[] positions, long[] fingerprints) {
    if (positions.length != fingerprints.length) {
      throw new IllegalArgumentException(
          positions.length + " positions have " + fingerprints.length + " fingerprints");
    }
  }

  /** Returns whether {@code position} is within the listed commits. */
  public boolean covers(long position) {
    return positions.length > 0
        && positions[0] <= position
        && position <= positions[positions.length - 1];
  }

  public OptionalLong findFingerprint(long position) {
    int index = Arrays.binarySearch(positions, position);
    return index < 0 ? OptionalLong.empty() : OptionalLong.of(fingerprints[index]);
  }

  /** Collects the commits of consecutive deltas. */
  public static final class Builder {
    private final Deque<LogPosition> commits = new ArrayDeque<>();
    private List<LogPosition> runEnds = List.of();

    public void addCommit(long position, long fingerprint) {
      commits.addLast(new LogPosition(position, fingerprint));
    }

    boolean isFull() {
      return commits.size() >= MAX_COMMIT_COUNT;
    }

    /** Makes {@code ends} the run table of the current delta. */
    void setRunEnds(List<LogPosition> ends) {
      runEnds = ends;
    }

    /** Ends an index. Its last commit is the first of the next index. */
    public CommitIndex finishIndex() {
      CommitIndex index =
          new CommitIndex(
              commits.stream().mapToLong(LogPosition::offset).toArray(),
              commits.stream().mapToLong(LogPosition::fingerprint).toArray(),
              runEnds.stream().mapToLong(LogPosition::offset).toArray(),
              runEnds.stream().mapToLong(LogPosition::fingerprint).toArray());
      runEnds = List.of();
      while (commits.size() > 1) {
        commits.removeFirst();
      }
      return index;
    }
  }
}
