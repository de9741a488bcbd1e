package io.crosscut.standby.compaction;

import io.crosscut.protocol.frame.SequenceId;
import java.util.Map;

/**
 * What a node can fetch from other nodes, and the space that it has for it.
 *
 * @param baseEpochs see {@link PeerBases}
 * @param layers see {@link PeerLayers#listLayers}
 * @param spareBytes what the node may use to replace its layers by those of its peers
 */
public record PeerView(
    Map<SequenceId, Long> baseEpochs,
    Map<SequenceId, Map<SequenceId, Long>> layers,
    long spareBytes,
    boolean isShortOfSpace) {
  public static final PeerView NONE = new PeerView(Map.of(), Map.of(), 0, false);

  long getBaseEpoch(SequenceId generation) {
    return baseEpochs.getOrDefault(generation, 0L);
  }

  Map<SequenceId, Long> getLayers(SequenceId generation) {
    return layers.getOrDefault(generation, Map.of());
  }
}
