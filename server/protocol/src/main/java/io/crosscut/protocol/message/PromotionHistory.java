package io.crosscut.protocol.message;

import static java.util.Objects.requireNonNull;

import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The fence and the promotions of one catalog node. Two nodes that recover without the third can
 * forget these and then reuse the timeline's number, so that number does not identify a history.
 *
 * @param timeline from which the node accepts data; 0 for an empty disk
 * @param promotions by increasing timeline; can lack any but the newest
 * @param recoveryCount see {@link Retention.Policy}
 * @param omittedPeers those without which the node has recovered, and that it has not admitted
 *     since. They cover the time until the catalog has committed the next {@code recoveryCount}
 */
public record PromotionHistory(
    int timeline, List<PromotionId> promotions, int recoveryCount, List<String> omittedPeers) {
  /** Identifies a {@link Promotion}. */
  public record PromotionId(int timeline, UUID ownerId, long finalEpoch) {}

  /** Creates the history of a node whose catalog log has {@code loggedPromotions}. */
  public static PromotionHistory create(
      int timeline,
      Retention retention,
      List<Promotion> loggedPromotions,
      List<String> omittedPeers) {
    return new PromotionHistory(
        timeline,
        Stream.concat(
                loggedPromotions.stream(), Stream.ofNullable(retention.getPolicy().promotion()))
            .map(
                promotion ->
                    new PromotionId(
                        promotion.timeline(),
                        promotion.ownerId(),
                        promotion.finalWatermark().epoch()))
            .distinct()
            .sorted(Comparator.comparingInt(PromotionId::timeline))
            .toList(),
        retention.getPolicy().recoveryCount(),
        omittedPeers);
  }

  /**
   * Returns whether node {@code otherName} has recovered without node {@code nodeName}, and lacks a
   * fence or promotion that only the latter is known to have. The recovery counts of nodes that
   * have omitted each other are not ordered, so they never outweigh two nodes that agree.
   */
  public static boolean isDroppedBy(
      String nodeName, String otherName, Map<String, PromotionHistory> historiesByNode) {
    PromotionHistory history = requireNonNull(historiesByNode.get(nodeName));
    PromotionHistory other = requireNonNull(historiesByNode.get(otherName));
    return (history.recoveryCount < other.recoveryCount || other.omittedPeers.contains(nodeName))
        && historiesByNode.entrySet().stream()
            .noneMatch(
                node -> !node.getKey().equals(nodeName) && node.getValue().includes(history));
  }

  private boolean includes(PromotionHistory other) {
    return timeline >= other.timeline
        && (other.promotions.isEmpty() || promotions.contains(other.promotions.getLast()));
  }

  /** Returns whether the two nodes have different promotions of one timeline. */
  public boolean contradicts(PromotionHistory other) {
    return promotions.stream()
        .anyMatch(
            own ->
                other.promotions.stream()
                    .anyMatch(
                        promotion ->
                            promotion.timeline() == own.timeline() && !promotion.equals(own)));
  }
}
