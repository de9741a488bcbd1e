package io.crosscut.standby.recovery;

import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.DecisionProtocol.Promotion;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.standby.store.DurableState;
import java.util.HashMap;
import java.util.Map;

/**
 * Detects that a received watermark or retention would drop announced cuts of which this node may
 * have the last copy. {@link PeerAdmission} detects that when a connection opens.
 */
public final class DroppedCutGuard {
  /** The highest watermark of {@link #reportedTimeline} that each peer has sent to this process. */
  private final Map<String, Long> reportedEpochsByPeer = new HashMap<>();

  private int reportedTimeline;
  private IntervalSet droppedCuts = IntervalSet.EMPTY;

  /** Returns the detected cuts. Unless it is empty, the node must adopt no further state. */
  public IntervalSet getDroppedCuts() {
    return droppedCuts;
  }

  public void recordPeerWatermark(DurableState state, String peerName, Watermark watermark) {
    if (reportedTimeline != state.getWatermark().timeline()) {
      reportedTimeline = state.getWatermark().timeline();
      reportedEpochsByPeer.clear();
    }
    if (watermark.timeline() == reportedTimeline) {
      reportedEpochsByPeer.merge(peerName, watermark.epoch(), Math::max);
    }
  }

  /**
   * Detects the announced cuts that {@code received} drops, if both peers lack them. After a
   * recovery, which can lose announced cuts, a peer that has not reported counts as lacking them.
   */
  public void checkWatermark(DurableState state, Watermark received) {
    Watermark own = state.getWatermark();
    if (received.timeline() <= own.timeline() || reportedTimeline != own.timeline()) {
      return;
    }
    long finalEpoch = own.savedEpochs().intersect(received.savedEpochs()).getLast();
    boolean arePeersKnown =
        reportedEpochsByPeer.size() == ClusterConfig.GROUP_SIZE - 1
            || !state.getRetention().getPolicy().recoveryIds().isEmpty();
    if (arePeersKnown
        && reportedEpochsByPeer.values().stream().allMatch(epoch -> epoch <= finalEpoch)
        && state.getState().findAnnouncedEpoch() > finalEpoch) {
      droppedCuts = selectLaterCuts(own, finalEpoch);
    }
  }

  /**
   * Detects the cuts that the promotion of {@code received} drops, if the floor is one of them, or
   * if they counted as lost in this node's absence.
   */
  public void checkRetention(DurableState state, Retention received) {
    Promotion promotion = received.getPolicy().promotion();
    Watermark own = state.getWatermark();
    if (promotion == null || promotion.timeline() != own.timeline() + 1) {
      return;
    }
    IntervalSet laterCuts = selectLaterCuts(own, promotion.finalWatermark().epoch());
    if (state.getRetention().mayHaveDroppedFloor(received, /* isPromotionPending= */ false)) {
      droppedCuts = laterCuts;
    } else if (promotion.dropsLostCuts()
        && state.view().getGroup() != ClusterConfig.CATALOG_GROUP
        && state.getState().timeline() < promotion.timeline()) {
      // At most one node of a group misses the fence (rule 16), so the group keeps its quorum.
      droppedCuts = laterCuts.intersect(state.getStoredCuts());
    }
  }

  private static IntervalSet selectLaterCuts(Watermark watermark, long epoch) {
    return watermark.savedEpochs().subtract(IntervalSet.ofRange(0, epoch));
  }
}
