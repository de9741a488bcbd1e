package io.crosscut.standby.compaction;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.GroupProtocol.ExpiryVote;
import io.crosscut.standby.ingest.StoreWriter;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreSnapshot;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The bytes that a new floor would free on one node, and those of the bases that it would rewrite.
 */
public record ExpiryEstimate(long expiredBytes, long rewrittenBytes) {
  /** Returns the node's vote on moving the floor to {@code floorEpoch}. */
  public static ExpiryVote createVote(StoreWriter writer, Compactor compactor, long floorEpoch) {
    boolean requested = compactor.isCompactionCostEffective(floorEpoch);
    return new ExpiryVote(
        requested,
        requested && compactor.isShortOfSpace(),
        estimateFloor(writer, floorEpoch).getGainBytes(),
        requested && compactor.isFull());
  }

  static ExpiryEstimate estimateFloor(StoreWriter writer, long floorEpoch) {
    DurableState durableState = writer.getDurableState();
    long expiredBytes = writer.getDeltaBytesThrough(floorEpoch);
    Set<SequenceId> retainedGenerations = new HashSet<>();
    for (Map.Entry<SequenceId, StoreSnapshot> base : durableState.bases().entrySet()) {
      SequenceId generation = base.getKey().getDeltas();

      if (durableState.view().getShare(generation).lastStoredEpoch() < floorEpoch) {
        expiredBytes +=
            durableState
                    .layers()
                    .getChains(generation)
                    .listLayers(durableState.getRetention().heldEpochs())
                    .contains(base.getKey())
                ? 0
                : base.getValue().byteCount();
      } else {
        retainedGenerations.add(generation);
      }
    }
    long rewrittenBytes =
        retainedGenerations.stream()
            .mapToLong(
                generation ->
                    durableState
                        .findStartEpoch(generation, floorEpoch)
                        .map(start -> durableState.getChainBytes(generation, start))
                        .orElse(0L))
            .sum();
    return new ExpiryEstimate(expiredBytes, rewrittenBytes);
  }

  long getGainBytes() {
    return expiredBytes - rewrittenBytes;
  }
}
