package io.crosscut.standby;

import io.crosscut.core.protocol.GroupProtocol.GroupProgress;
import io.crosscut.core.topology.HistoryBreak;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.Topology;
import io.crosscut.standby.store.Holdings;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * On a catalog node, finds a lower bound on {@link HistoryBreak#lastClosedEpoch} of every break
 * that the node's topology lacks. A source can stay down for longer than the retention before its
 * agent reports a break.
 */
final class ClosedCutTracker {
  private long closedEpoch;

  /** Returns the bound for the sources that the group of {@code holdings} saves. */
  static long findClosedEpoch(Holdings holdings) {
    return holdings.view().listAssignedSources().stream()
        .mapToLong(source -> findClosedEpoch(holdings, source))
        .reduce(Topology.MAX_EPOCH, Math::min);
  }

  /**
   * Returns the bound for all sources. It advances only while every group reports by the topology
   * of {@code holdings}.
   */
  long updateClosedEpoch(Holdings holdings, Collection<GroupProgress> reports) {
    Topology topology = holdings.getTopology();
    if (topology.sources().isEmpty()
        || holdings.getWatermark().topologyVersion().isNewerThan(topology.getVersion())) {
      return closedEpoch;
    }
    Map<Integer, Long> epochsByGroup = new HashMap<>();
    epochsByGroup.put(holdings.view().getGroup(), findClosedEpoch(holdings));
    for (GroupProgress report : reports) {
      if (report.timeline() == topology.timeline() && report.topologyEpoch() == topology.epoch()) {
        epochsByGroup.merge(report.group(), report.closedEpoch(), Math::max);
      }
    }
    long leastEpoch =
        topology.sources().stream()
            .filter(source -> source.timeline() == topology.timeline())
            .mapToLong(source -> epochsByGroup.getOrDefault(source.placement().getGroup(), 0L))
            .min()
            .orElse(0);
    closedEpoch = Math.max(closedEpoch, leastEpoch);
    return closedEpoch;
  }

  /** Ignores a generation that the topology lacks, because a break may precede it. */
  private static long findClosedEpoch(Holdings holdings, SourceHistory source) {
    return source.generations().stream()
        .mapToLong(
            generation ->
                holdings.getSequence(source.getSequence(generation)).newestMarker().savedEpoch())
        .reduce(source.getFirstEpoch() - 1, Math::max);
  }
}
