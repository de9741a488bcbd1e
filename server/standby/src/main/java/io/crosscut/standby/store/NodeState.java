package io.crosscut.standby.store;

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
 */
public record NodeState(
    int timeline, Watermark watermark, boolean needsBothPeers, Map<String, Long> peerWatermarks) {
  static final NodeState EMPTY_DISK = new NodeState(0, Watermark.NONE, true, Map.of());
}
