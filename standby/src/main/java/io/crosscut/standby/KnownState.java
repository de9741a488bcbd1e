package io.crosscut.standby;

import io.crosscut.core.protocol.ReplicationProtocol.HeldRange;
import io.crosscut.core.protocol.ReplicationProtocol.PeerState;
import io.crosscut.core.protocol.Retention;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.topology.Topology;
import io.crosscut.standby.store.NodeState;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a standby has learned from other nodes, and persists with its next batch.
 *
 * @param peers the latest state of each connected peer
 */
record KnownState(
    int timeline,
    Watermark watermark,
    boolean needsBothPeers,
    Topology topology,
    Retention retention,
    Map<String, PeerState> peers) {
  /** Returns the cuts that peers on this node's timeline hold, oldest first. */
  List<HeldRange> listPeerClaims() {
    return peers.values().stream()
        .filter(peer -> peer.timeline() == timeline)
        .flatMap(peer -> peer.claims().stream())
        .sorted(Comparator.comparingLong(HeldRange::first))
        .toList();
  }

  /** Returns the state that follows {@code previous} with the watermark {@code saved}. */
  NodeState createNodeState(NodeState previous, Watermark saved) {
    // A promotion can lower a peer's watermark, which must not look like an old disk.
    Map<String, Long> peerWatermarks =
        new TreeMap<>(
            saved.timeline() == previous.watermark().timeline()
                ? previous.peerWatermarks()
                : Map.of());
    peers.forEach(
        (name, peer) -> {
          if (peer.watermark().timeline() == saved.timeline()) {
            peerWatermarks.merge(name, peer.watermark().epoch(), Math::max);
          }
        });
    return new NodeState(timeline, saved, needsBothPeers, peerWatermarks);
  }
}
