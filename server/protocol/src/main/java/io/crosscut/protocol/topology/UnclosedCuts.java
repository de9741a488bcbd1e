package io.crosscut.protocol.topology;

import io.crosscut.connector.source.Proof;
import java.util.List;

/**
 * Cuts that have writes which depend on {@code missingProofs} of one source, and lack those.
 *
 * @param firstEpoch the first such cut
 * @param lastEpoch the last one that is known
 */
public record UnclosedCuts(long firstEpoch, long lastEpoch, List<Proof> missingProofs) {
  public UnclosedCuts unite(UnclosedCuts other) {
    return new UnclosedCuts(
        Math.min(firstEpoch, other.firstEpoch),
        Math.max(lastEpoch, other.lastEpoch),
        LostProofs.mergeProofs(missingProofs, other.missingProofs));
  }
}
