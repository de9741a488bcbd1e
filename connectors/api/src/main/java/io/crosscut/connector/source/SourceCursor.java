package io.crosscut.connector.source;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed records, each stream's in order. Both methods continue from the same position.
 */
public interface SourceCursor {
  /**
   * Reads records that are certain to precede the marker of {@code epoch}, which has not been
   * placed yet. Stops when none is left or soon after {@code maxBytes}.
   */
  void readOpenEpoch(long epoch, int maxBytes, RecordSink sink) throws IOException;

  /**
   * Reads records up to {@code marker}, stopping early soon after {@code maxBytes}.
   *
   * @return whether the cursor has reached the marker
   */
  boolean readToMarker(Marker marker, int maxBytes, RecordSink sink) throws IOException;

  /** Returns whether this cursor could read further ahead after {@link #addLaterMarker}. */
  default boolean needsLaterMarker() {
    return false;
  }

  /**
   * Announces a marker of {@link #readToMarker}, so that a backlog of small deltas need not cost a
   * round trip for each. Markers are announced in order, each at most once. The first can be the
   * one that the cursor is reading towards.
   */
  default void addLaterMarker(Marker marker) throws IOException {}

  /** Optional. The agent calls it once before the first read, and closes the result. */
  default @Nullable BlobSpool openBlobSpool() {
    return null;
  }

  /**
   * Returns whether this cursor passes every dependency of every record to {@link
   * RecordSink#acceptDependency}, or else calls {@link RecordSink#acceptUntrackedWrite} for that
   * record. If not, the agent counts every record as untracked (rule 22).
   */
  default boolean reportsDependencies() {
    return false;
  }

  /**
   * Reads the history before the snapshot's marker at which this cursor was opened. The agent calls
   * it before any other method, until it has a result.
   *
   * @return empty if it has stopped early, soon after {@code maxBytes}
   */
  default Optional<EarlierHistory> readEarlierHistory(int maxBytes) throws IOException {
    return Optional.of(EarlierHistory.NONE);
  }

  /**
   * Returns ascending positions up to {@code marker}, which the cursor has reached. After each, and
   * up to the next, every commit's fingerprint has the upper 32 bits of that next one's. So the
   * standbys can refuse the proof of another run of the service without its fingerprint.
   */
  default List<LogPosition> listRunEnds(Marker marker) throws IOException {
    return List.of();
  }
}
