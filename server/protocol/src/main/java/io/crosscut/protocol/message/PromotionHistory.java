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
 * @param recoveryCount see {@link Retention.Policy}. It is the only evidence of a recovery from
 *     before {@code recoveryIds} were stored
 * @param recoveryIds a random id for each time that a node of this history has recovered without a
 *     peer. They pass only between nodes with the same fence and promotion
 * @param isDiskCurrent whether the node has recovered since its start. A node on timeline 1 without
 *     {@code recoveryIds} may leave it false, which saves it a repeated {@code Hello}
 */
public record PromotionHistory(
    int timeline,
    List<PromotionId> promotions,
    int recoveryCount,
    List<Long> recoveryIds,
    boolean isDiskCurrent) {
  /** Identifies a {@link Promotion}. */
  public record PromotionId(int timeline, UUID ownerId, long finalEpoch) {}

  /** Creates the history of a node whose catalog log has {@code loggedPromotions}. */
  public static PromotionHistory create(
      int timeline,
      Retention retention,
      List<Promotion> loggedPromotions,
      List<Long> recoveryIds,
      boolean isDiskCurrent) {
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
        recoveryIds,
        isDiskCurrent);
  }

  /**
   * Returns whether node {@code nodeName} has missed a recovery of node {@code otherName}, and has
   * a fence or promotion that the latter lacks and the third node does not confirm.
   */
  public static boolean isDroppedBy(
      String nodeName, String otherName, Map<String, PromotionHistory> historiesByNode) {
    PromotionHistory history = requireNonNull(historiesByNode.get(nodeName));
    PromotionHistory other = requireNonNull(historiesByNode.get(otherName));
    return (history.recoveryCount < other.recoveryCount || !history.hasRecoveriesOf(other))
        && historiesByNode.entrySet().stream()
            .noneMatch(
                node ->
                    !node.getKey().equals(nodeName) && node.getValue().confirms(history, other));
  }

  /**
   * Returns whether this node shows that {@code disputed} has outlived the recoveries of {@code
   * other}. A copy that an empty or old disk has taken from that node shows nothing. Recoveries
   * that have omitted each other's nodes are not ordered, so the one that two nodes have counts.
   */
  private boolean confirms(PromotionHistory disputed, PromotionHistory other) {
    return includes(disputed)
        && (hasRecoveriesOf(other)
            || (isDiskCurrent && disputed.isDiskCurrent)
            || recoveryIds.stream()
                .anyMatch(
                    id -> disputed.recoveryIds.contains(id) && !other.recoveryIds.contains(id)));
  }

  /** Returns whether this node has every id in the {@code recoveryIds} of {@code other}. */
  public boolean hasRecoveriesOf(PromotionHistory other) {
    return recoveryIds.containsAll(other.recoveryIds);
  }

  /** Returns whether this node has the fence and the newest promotion of {@code other}. */
  public boolean includes(PromotionHistory other) {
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
