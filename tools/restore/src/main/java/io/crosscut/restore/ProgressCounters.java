package io.crosscut.restore;

import io.crosscut.admin.DeltaRange;
import io.crosscut.admin.RestorePlan;
import io.crosscut.admin.RestorePlan.SourcePlan;
import io.crosscut.protocol.frame.SourceProgress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a restore, for display. Deltas and parts of bases count alike, and so does the
 * work of an interrupted earlier run. Thread-safe.
 */
public final class ProgressCounters {
  /** The counters of one source, or their sum. */
  public record Counts(long appliedDeltaCount, long totalDeltaCount, long byteCount) {
    private Counts addCounts(Counts other) {
      return new Counts(
          appliedDeltaCount + other.appliedDeltaCount,
          totalDeltaCount + other.totalDeltaCount,
          byteCount + other.byteCount);
    }
  }

  private final Map<String, Counts> countsBySource = new ConcurrentHashMap<>();

  public Counts sumCounts() {
    return countsBySource.values().stream().reduce(new Counts(0, 0, 0), Counts::addCounts);
  }

  void resetCounts(RestorePlan plan) {
    countsBySource.clear();
    plan.sources().forEach(source -> updateSource(source, null));
  }

  void updateSource(SourcePlan plan, @Nullable SourceProgress progress) {
    long appliedCount = 0;
    long totalCount = 0;
    for (DeltaRange range : plan.ranges()) {
      if (progress != null && range.containsProgress(progress)) {
        appliedCount = totalCount + progress.nextNumber() - range.first();
      }
      totalCount += range.last() - range.first() + 1;
    }
    countsBySource.put(
        plan.source().name(),
        new Counts(appliedCount, totalCount, progress == null ? 0 : progress.byteCount()));
  }
}
