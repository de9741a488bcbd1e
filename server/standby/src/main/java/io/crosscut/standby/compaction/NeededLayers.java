package io.crosscut.standby.compaction;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.LayerChains;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The layers of one generation that a node keeps, and those that it fetches. Every node prefers the
 * same chain among the layers of all nodes, so they end up with the same ones (rule 32).
 */
final class NeededLayers {
  private final LayerChains ownChains;
  private final LayerChains groupChains;
  private final Set<SequenceId> usedLayers;
  private final Set<SequenceId> preferredLayers = new HashSet<>();

  /** Any layer up to this epoch may be in the chain of a base that the node lacks. */
  private long lastUncertainEpoch;

  /**
   * Selects the layers for the bases at {@code storedEpochs}, which the node has, and at {@code
   * missingEpochs}, which it cannot build.
   */
  NeededLayers(
      DurableState durableState,
      SequenceId generation,
      PeerView peers,
      Collection<Long> storedEpochs,
      Collection<Long> missingEpochs) {
    Map<SequenceId, Long> peerLayers = peers.getLayers(generation);
    ownChains = durableState.layers().getChains(generation);
    groupChains =
        new LayerChains(
            Stream.concat(
                    durableState.layers().listCompleteLayers(generation).stream(),
                    peerLayers.keySet().stream())
                .toList(),
            durableState.view().getShare(generation).startsEmpty());
    usedLayers = ownChains.listLayers(storedEpochs);

    Set<SequenceId> replacements = groupChains.listLayers(storedEpochs);
    long missingBytes =
        replacements.stream()
            .filter(layer -> !durableState.getSequence(layer).isCompleteBase())
            .mapToLong(
                layer -> peerLayers.getOrDefault(layer, 0L) - durableState.getBaseBytes(layer))
            .sum();
    if (missingBytes <= peers.spareBytes()) {
      preferredLayers.addAll(replacements);
    }

    long peerBaseEpoch = peers.getBaseEpoch(generation);
    for (long missingEpoch : missingEpochs) {
      long epoch = peerBaseEpoch > 0 ? Math.min(missingEpoch, peerBaseEpoch) : missingEpoch;
      List<SequenceId> chain = groupChains.listChain(epoch);
      preferredLayers.addAll(chain);
      // An incomplete chain can have the only intact copy of a layer.
      if (chain.isEmpty() || !peers.isShortOfSpace()) {
        lastUncertainEpoch = Math.max(lastUncertainEpoch, epoch);
      }
    }
  }

  /** Returns whether {@code layer} is in a stored base that must stay. */
  boolean isUsed(SequenceId layer) {
    return usedLayers.contains(layer);
  }

  /** Returns whether {@code layer} is worth fetching even if the node has its deltas. */
  boolean isRequested(SequenceId layer) {
    return preferredLayers.contains(layer)
        || (layer.baseEpoch() <= lastUncertainEpoch && !hasBaseAt(layer.baseEpoch()));
  }

  /** Returns whether {@code layer} may be in the chain of a base that the node lacks. */
  boolean mayBeMissed(SequenceId layer) {
    return layer.baseEpoch() <= lastUncertainEpoch
        && layer.equals(ownChains.findLastLayer(layer.baseEpoch()));
  }

  boolean hasBaseAt(long epoch) {
    return ownChains.listEpochs().contains(epoch);
  }

  /**
   * Returns where the first layer after {@code startEpoch} ends in the newest chain up to {@code
   * lastEpoch} that any node has, or else {@code lastEpoch}.
   */
  long findNextBoundary(long startEpoch, long lastEpoch) {
    Long newestEpoch = groupChains.listEpochs().floor(lastEpoch);
    return groupChains.listChain(newestEpoch == null ? 0 : newestEpoch).stream()
        .mapToLong(SequenceId::baseEpoch)
        .filter(epoch -> epoch > startEpoch)
        .findFirst()
        .orElse(lastEpoch);
  }
}
