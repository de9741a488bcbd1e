package io.crosscut.standby.recovery;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.PromotionHistory;
import io.crosscut.standby.cut.KnownMetadata;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares a catalog node's {@link PromotionHistory} with the latest one of each peer. */
final class PromotionComparison {
  private final String nodeName;
  private final StoreWriter writer;
  private final RecoveryIdFile recoveries;
  private final Map<String, PromotionHistory> historiesByNode = new HashMap<>();
  private List<Promotion> loggedPromotions = List.of();
  private PromotionHistory history;

  PromotionComparison(String nodeName, StoreWriter writer, RecoveryIdFile recoveries) {
    this.nodeName = nodeName;
    this.writer = writer;
    this.recoveries = recoveries;
    history = createHistory();
    historiesByNode.put(nodeName, history);
  }

  PromotionHistory getHistory() {
    return history;
  }

  void updateHistory(List<Promotion> newLoggedPromotions) {
    loggedPromotions = newLoggedPromotions;
    updateHistory();
  }

  private void updateHistory() {
    history = createHistory();
    for (PromotionHistory peerHistory : historiesByNode.values()) {
      if (!history.hasRecoveriesOf(peerHistory) && continuesHistory(peerHistory)) {
        recoveries.addIds(peerHistory.recoveryIds());
        history = createHistory();
      }
    }
    historiesByNode.put(nodeName, history);
  }

  /**
   * Returns whether this node has recovered, and durably has exactly the fence and promotion of
   * {@code peerHistory}. No recovery of that peer has then dropped anything that this node has.
   */
  private boolean continuesHistory(PromotionHistory peerHistory) {
    DurableState durable = writer.getDurableState();
    return writer.getMetadata().isDiskCurrent()
        && peerHistory.includes(history)
        && PromotionHistory.create(
                durable.getState().timeline(), durable.getRetention(), List.of(), List.of(), true)
            .includes(peerHistory);
  }

  void recordRecovery() {
    recoveries.addNewId();
    updateHistory();
  }

  void recordPeerHistory(String peerName, PromotionHistory peerHistory) {
    historiesByNode.put(peerName, peerHistory);
    updateHistory();
  }

  /**
   * Returns whether this node and {@code peerName} must not adopt each other's state. An empty disk
   * that adopted what the third node has dropped would recover with it, and then confirm it.
   */
  boolean conflictsWith(String peerName) {
    PromotionHistory peerHistory = historiesByNode.get(peerName);
    return peerHistory != null
        && (isDropped(peerName)
            || PromotionHistory.isDroppedBy(nodeName, peerName, historiesByNode)
            || history.contradicts(peerHistory));
  }

  /** Returns whether the peers continue the backup without this node's fence or promotion. */
  boolean isOwnHistoryDropped() {
    return isDropped(nodeName)
        || historiesByNode.values().stream().filter(history::contradicts).count()
            == ClusterConfig.GROUP_SIZE - 1;
  }

  private boolean isDropped(String name) {
    return historiesByNode.keySet().stream()
        .anyMatch(other -> PromotionHistory.isDroppedBy(name, other, historiesByNode));
  }

  /** Returns whether both peers have shown a history. An empty disk has none. */
  boolean hasAllHistories() {
    return historiesByNode.values().stream().filter(known -> known.timeline() > 0).count()
        == ClusterConfig.GROUP_SIZE;
  }

  private PromotionHistory createHistory() {
    KnownMetadata metadata = writer.getMetadata();
    int timeline = metadata.hasTimeline() ? metadata.getTimeline() : 0;
    return PromotionHistory.create(
        timeline,
        metadata.getRetention(),
        loggedPromotions,
        recoveries.getIds(),
        metadata.isDiskCurrent() && (timeline > 1 || !recoveries.getIds().isEmpty()));
  }
}
