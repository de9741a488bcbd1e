package io.crosscut.standby.divergence;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.store.DurableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * On a catalog node, finds a lower bound on {@link HistoryBreak#lastClosedEpoch} of every break
 * that the node's topology lacks. A source can stay down for longer than the retention before its
 * agent reports a break.
 */
public final class ClosedCutTracker {
  private long closedEpoch;

  /** Returns the bound for the sources that the group of {@code durableState} saves. */
  public static long findClosedEpoch(DurableState durableState) {
    return durableState.view().listAssignedSources().stream()
        .mapToLong(source -> findClosedEpoch(durableState, source))
        .reduce(Topology.MAX_EPOCH, Math::min);
  }

  /**
   * Returns the bound for all sources. It advances only while every group reports by the topology
   * of {@code durableState}.
   */
  public long updateClosedEpoch(
      DurableState durableState, Collection<PeerState> peers, Collection<GroupProgress> reports) {
    Topology topology = durableState.getTopology();
    if (topology.sources().isEmpty()
        || durableState.getWatermark().topologyVersion().isNewerThan(topology.getVersion())) {
      return closedEpoch;
    }
    int ownGroup = durableState.view().getGroup();
    Map<Integer, List<Long>> epochsByGroup = new HashMap<>();
    IntFunction<List<Long>> getEpochs =
        group -> epochsByGroup.computeIfAbsent(group, _ -> new ArrayList<>());
    getEpochs.apply(ownGroup).add(findClosedEpoch(durableState));
    peers.stream()
        .filter(peer -> hasVersion(topology, peer.timeline(), peer.topologyEpoch()))
        .forEach(peer -> getEpochs.apply(ownGroup).add(peer.closedEpoch()));
    reports.stream()
        .filter(report -> hasVersion(topology, report.timeline(), report.topologyEpoch()))
        .forEach(report -> getEpochs.apply(report.group()).add(report.closedEpoch()));
    long leastEpoch =
        topology.sources().stream()
            .filter(source -> source.timeline() == topology.timeline())
            .mapToLong(source -> findQuorumEpoch(getEpochs.apply(source.placement().getGroup())))
            .min()
            .orElse(0);
    closedEpoch = Math.max(closedEpoch, leastEpoch);
    return closedEpoch;
  }

  private static boolean hasVersion(Topology topology, int timeline, long topologyEpoch) {
    return timeline == topology.timeline() && topologyEpoch == topology.epoch();
  }

  /**
   * Returns the epoch that two nodes have reached, because an agent derives a break's {@code
   * lastClosedEpoch} from any two nodes of its group.
   */
  private static long findQuorumEpoch(List<Long> epochs) {
    return epochs.stream()
        .sorted(Comparator.reverseOrder())
        .skip(ClusterConfig.QUORUM - 1)
        .findFirst()
        .orElse(0L);
  }

  /** Ignores a generation that the topology lacks, because a break may precede it. */
  private static long findClosedEpoch(DurableState durableState, SourceHistory source) {
    return source.generations().stream()
        .mapToLong(
            generation ->
                durableState
                    .getSequence(source.getSequence(generation))
                    .newestMarker()
                    .savedEpoch())
        .reduce(source.getFirstEpoch() - 1, Math::max);
  }
}
