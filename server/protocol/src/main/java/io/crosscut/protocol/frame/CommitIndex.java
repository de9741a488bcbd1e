package io.crosscut.protocol.frame;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.OptionalLong;

/**
 * The states of a source that replies can have revealed during one delta. A wait compares the
 * proofs of a token with them.
 *
 * @param positions the previous marker, and then the end of each commit; of a delta with more than
 *     {@link #MAX_COMMIT_COUNT}, only the last ones
 * @param fingerprints for each of {@code positions}, the fingerprint that a marker there would have
 */
public record CommitIndex(long[] positions, long[] fingerprints) {
  /** Bounds the index at about 1 MiB, which is over two minutes of group commits. */
  static final int MAX_COMMIT_COUNT = 1 << 16;

  /** The index of a delta that release 1.0.0 stored, and of a part of a base. */
  public static final CommitIndex NONE = new CommitIndex(new long[0], new long[0]);

  public CommitIndex {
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
    private record Commit(long position, long fingerprint) {}

    private final Deque<Commit> commits = new ArrayDeque<>();

    public void addCommit(long position, long fingerprint) {
      if (commits.size() == MAX_COMMIT_COUNT) {
        commits.removeFirst();
      }
      commits.addLast(new Commit(position, fingerprint));
    }

    /** Ends a delta. Its last commit is the first of the next index. */
    public CommitIndex finishIndex() {
      CommitIndex index =
          new CommitIndex(
              commits.stream().mapToLong(Commit::position).toArray(),
              commits.stream().mapToLong(Commit::fingerprint).toArray());
      while (commits.size() > 1) {
        commits.removeFirst();
      }
      return index;
    }
  }
}
