package io.crosscut.restore.directory;

import io.crosscut.admin.RestorePlan;
import io.crosscut.connector.source.SourceTopology;
import io.crosscut.protocol.topology.HistoryBreak;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cut that a directory contains, and the identity that its services get.
 *
 * @param digest null for a promotion, which does not read the data
 */
public record AppliedCut(
    long epoch,
    List<SourceTopology> sources,
    List<HistoryBreak> breaks,
    @Nullable String digest,
    long byteCount,
    UUID clusterId,
    int timeline) {
  static AppliedCut fromPlan(
      RestorePlan plan, @Nullable String digest, long byteCount, UUID clusterId, int timeline) {
    List<SourceTopology> sources =
        plan.sources().stream().map(RestorePlan.SourcePlan::source).toList();
    return new AppliedCut(
        plan.epoch(), sources, plan.breaks(), digest, byteCount, clusterId, timeline);
  }

  AppliedCut withBreaks(List<HistoryBreak> newBreaks) {
    return new AppliedCut(epoch, sources, newBreaks, digest, byteCount, clusterId, timeline);
  }
}
