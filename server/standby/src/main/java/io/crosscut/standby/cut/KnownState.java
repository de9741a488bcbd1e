package io.crosscut.standby.cut;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.GroupProtocol.Confirmation;
import io.crosscut.protocol.message.GroupProtocol.GroupProgress;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ReplicationProtocol.StoredCutRange;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.store.NodeState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a standby has learned from other nodes, and persists with its next batch.
 *
 * @param recoveredTimeline the timeline on which an empty or old disk has caught up, or 0
 * @param peers the latest state of each connected peer
 * @param otherGroups the latest progress of each connected node of another group
 */
record KnownState(
    int timeline,
    Watermark watermark,
    boolean needsBothPeers,
    int recoveredTimeline,
    Topology topology,
    Retention retention,
    Map<String, PeerState> peers,
    List<GroupProgress> otherGroups) {
  private static final int PEER_COUNT = ClusterConfig.GROUP_SIZE - 1;

  /**
   * Returns the other groups' confirmations whose topology this node, in {@code durable}, and a
   * peer have. Any two catalog nodes can therefore describe a saved cut, also if their group has no
   * share of it.
   */
  Map<Integer, Confirmation> collectConfirmations(Topology durable) {
    Map<Integer, Confirmation> confirmations = new TreeMap<>();
    if (!topology.equals(durable) && topology.findAbandonmentEpoch() > durable.epoch()) {
      // This node has an old disk: the topology that abandons these cuts is not durable here yet.
      return confirmations;
    }
    long topologyEpoch =
        Math.min(durable.epoch(), listPeerTopologyEpochs().stream().reduce(0L, Math::max));
    for (GroupProgress progress : otherGroups) {
      if (progress.timeline() == timeline && progress.topologyEpoch() <= topologyEpoch) {
        confirmations.merge(progress.group(), progress.confirmation(), Confirmation::unite);
      }
    }
    return confirmations;
  }

  /**
   * On a catalog node, sets {@link Watermark#finalBelowEpoch} once both peers have the topology
   * that abandons cuts. {@code saved} includes the watermarks that they had then.
   */
  Watermark finalizeAbandonedCuts(Watermark saved) {
    long abandonmentEpoch = topology.findAbandonmentEpoch();
    boolean isFinal =
        abandonmentEpoch > saved.finalBelowEpoch()
            && topology.timeline() == timeline
            && (saved.timeline() == timeline || saved.epoch() == 0)
            && listPeerTopologyEpochs().stream().filter(epoch -> epoch >= abandonmentEpoch).count()
                == PEER_COUNT;
    return isFinal
        ? new Watermark(
            timeline,
            saved.savedEpochs(),
            saved.ageEvidence(),
            topology.getVersion(),
            abandonmentEpoch,
            saved.untrackedCuts())
        : saved;
  }

  private List<Long> listPeerTopologyEpochs() {
    return peers.values().stream()
        .filter(peer -> peer.timeline() == timeline)
        .map(PeerState::topologyEpoch)
        .toList();
  }

  /**
   * Returns the cuts that peers on this node's timeline have checked, oldest first. A peer's check
   * can rely on a break, so it counts only if the peer has the topology {@code durable}, or this
   * node has checked those cuts too.
   */
  List<StoredCutRange> listPeerClaims(Topology durable, IntervalSet uncheckedCuts) {
    return peers.values().stream()
        .filter(peer -> peer.timeline() == timeline)
        .flatMap(
            peer ->
                peer.claims().stream()
                    .filter(
                        claim ->
                            peer.topologyEpoch() == durable.epoch()
                                || uncheckedCuts.findFirstPresent(claim.first()) > claim.last()))
        .sorted(Comparator.comparingLong(StoredCutRange::first))
        .toList();
  }

  /** Returns the state that follows {@code previous} with the watermark {@code saved}. */
  NodeState createNodeState(NodeState previous, Watermark saved) {
    Map<String, Long> peerWatermarks = new TreeMap<>(previous.peerWatermarks());
    Map<String, Long> extraIntervalCounts = new TreeMap<>(previous.peerExtraIntervalCounts());
    if (saved.timeline() != previous.watermark().timeline()) {
      // A promotion can lower a peer's watermark to finalEpoch, so only a watermark below
      // finalEpoch indicates an old disk.
      long finalEpoch = previous.watermark().savedEpochs().intersect(saved.savedEpochs()).getLast();
      peerWatermarks.replaceAll((_, epoch) -> Math.min(epoch, finalEpoch));
    }
    peers.forEach(
        (name, peer) -> {
          if (peer.watermark().timeline() == saved.timeline()) {
            long epoch = peerWatermarks.merge(name, peer.watermark().epoch(), Math::max);
            EpochRecord evidence = peer.watermark().ageEvidence();
            if (evidence != null && epoch == peer.watermark().epoch()) {
              extraIntervalCounts.put(name, evidence.extraIntervalCount());
            }
          }
        });
    extraIntervalCounts.values().removeIf(count -> count == 0);
    boolean recoveredAfterFence = recoveredTimeline > saved.timeline() && saved.epoch() > 0;
    return new NodeState(
        timeline, saved, needsBothPeers, peerWatermarks, recoveredAfterFence, extraIntervalCounts);
  }
}
