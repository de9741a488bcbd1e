package io.crosscut.standby.recovery;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.standby.cut.KnownMetadata;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Compares a catalog node's {@link PromotionHistory} with the latest one of each peer. */
final class PromotionComparison {
  private final String nodeName;
  private final KnownMetadata metadata;
  private final Map<String, PromotionHistory> historiesByNode = new HashMap<>();
  private final Set<String> omittedPeers = new TreeSet<>();
  private PromotionHistory history;

  PromotionComparison(String nodeName, KnownMetadata metadata) {
    this.nodeName = nodeName;
    this.metadata = metadata;
    history = createHistory(List.of());
    historiesByNode.put(nodeName, history);
  }

  PromotionHistory getHistory() {
    return history;
  }

  void updateHistory(List<Promotion> loggedPromotions) {
    history = createHistory(loggedPromotions);
    historiesByNode.put(nodeName, history);
  }

  void recordAbsence(String peerName, List<Promotion> loggedPromotions) {
    omittedPeers.add(peerName);
    updateHistory(loggedPromotions);
  }

  void recordPeerHistory(String peerName, PromotionHistory peerHistory) {
    historiesByNode.put(peerName, peerHistory);
    if (!conflictsWith(peerName)) {
      omittedPeers.remove(peerName);
    }
  }

  /** Returns whether this node and {@code peerName} must not adopt each other's state. */
  boolean conflictsWith(String peerName) {
    PromotionHistory peerHistory = historiesByNode.get(peerName);
    return peerHistory != null
        && (PromotionHistory.isDroppedBy(peerName, nodeName, historiesByNode)
            || PromotionHistory.isDroppedBy(nodeName, peerName, historiesByNode)
            || history.contradicts(peerHistory));
  }

  /** Returns whether the peers continue the backup without this node's fence or promotion. */
  boolean isOwnHistoryDropped() {
    return historiesByNode.keySet().stream()
            .anyMatch(name -> PromotionHistory.isDroppedBy(nodeName, name, historiesByNode))
        || historiesByNode.values().stream().filter(history::contradicts).count()
            == ClusterConfig.GROUP_SIZE - 1;
  }

  /** Returns whether both peers have shown a history. An empty disk has none. */
  boolean hasAllHistories() {
    return historiesByNode.values().stream().filter(known -> known.timeline() > 0).count()
        == ClusterConfig.GROUP_SIZE;
  }

  private PromotionHistory createHistory(List<Promotion> loggedPromotions) {
    return PromotionHistory.create(
        metadata.hasTimeline() ? metadata.getTimeline() : 0,
        metadata.getRetention(),
        loggedPromotions,
        List.copyOf(omittedPeers));
  }
}
