package io.crosscut.standby.store;

import io.crosscut.connector.source.Marker;
import io.crosscut.protocol.frame.CommitIndex;
import io.crosscut.protocol.frame.SequenceId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The markers and commit indexes of the deltas that a reader has used last. Every standby of the
 * cluster checks its dependencies against the same few deltas.
 */
final class DeltaSummaries {
  record Summary(Marker marker, CommitIndex index) {}

  /** A delta that a repair replaces gets another {@code logPosition}. */
  private record Key(SequenceId sequence, long logPosition) {}

  /** Two seconds of 50 sources. */
  private static final int MAX_SUMMARY_COUNT = 1024;

  private static final long MAX_COMMIT_COUNT = 16L * CommitIndex.MAX_COMMIT_COUNT;

  private final SequencedMap<Key, Summary> summaries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private long commitCount;

  @Nullable Summary findSummary(SequenceId sequence, long logPosition) {
    return summaries.get(new Key(sequence, logPosition));
  }

  /** Call it only after {@link #findSummary} has returned null. */
  void addSummary(SequenceId sequence, long logPosition, Summary summary) {
    summaries.put(new Key(sequence, logPosition), summary);
    commitCount += summary.index().positions().length;
    while (summaries.size() > MAX_SUMMARY_COUNT || commitCount > MAX_COMMIT_COUNT) {
      commitCount -= summaries.pollFirstEntry().getValue().index().positions().length;
    }
  }

  void clear() {
    summaries.clear();
    commitCount = 0;
  }
}
