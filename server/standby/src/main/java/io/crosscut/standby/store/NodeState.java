package io.crosscut.standby.store;

import io.crosscut.protocol.message.EpochRecord;
import io.crosscut.protocol.message.Watermark;
import java.util.Map;

/**
 * What a standby persists with each change of its watermark.
 *
 * @param timeline the node refuses data and watermarks of earlier timelines
 * @param needsBothPeers the disk is empty or known to be old, and the node has not yet learned both
 *     peers' watermarks
 * @param peerWatermarks the highest watermark that each peer has reported, to detect a rollback of
 *     its disk
 * @param recoveredAfterFence {@code watermark} is of an ended timeline, and may exceed the one with
 *     which a lost disk of this node has answered the fence
 * @param peerExtraIntervalCounts the {@link EpochRecord#extraIntervalCount} at each of {@code
 *     peerWatermarks}; it omits a count of 0
 */
public record NodeState(
    int timeline,
    Watermark watermark,
    boolean needsBothPeers,
    Map<String, Long> peerWatermarks,
    boolean recoveredAfterFence,
    Map<String, Long> peerExtraIntervalCounts) {
  static final NodeState EMPTY_DISK = new NodeState(0, Watermark.NONE, true, Map.of());

  public NodeState(
      int timeline, Watermark watermark, boolean needsBothPeers, Map<String, Long> peerWatermarks) {
    this(timeline, watermark, needsBothPeers, peerWatermarks, false, Map.of());
  }

  /** Returns the newest saved cut that this node and a peer are known to have persisted. */
  public long findAnnouncedEpoch() {
    return Math.min(watermark.epoch(), peerWatermarks.values().stream().reduce(0L, Math::max));
  }
}
