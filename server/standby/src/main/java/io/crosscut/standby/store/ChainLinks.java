package io.crosscut.standby.store;

import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.IntervalSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Compares each delta's hash chain with its neighbours', in whatever order they are completed. */
final class ChainLinks {
  /** The checkpointed state. */
  record SavedState(Map<Long, Long> unmatchedChains, IntervalSet brokenEpochs) {
    static final SavedState EMPTY = new SavedState(Map.of(), IntervalSet.EMPTY);
  }

  /** The chain after an epoch, while only that delta or only the next one is complete. */
  private final NavigableMap<Long, Long> unmatchedChains;

  private IntervalSet brokenEpochs;

  ChainLinks(SavedState state) {
    unmatchedChains = new TreeMap<>(state.unmatchedChains());
    brokenEpochs = state.brokenEpochs();
  }

  SavedState saveState() {
    return new SavedState(new TreeMap<>(unmatchedChains), brokenEpochs);
  }

  IntervalSet getBrokenEpochs() {
    return brokenEpochs;
  }

  void addDelta(DeltaManifest manifest, IntervalSet completeEpochs) {
    long epoch = manifest.getEpoch();
    matchChain(epoch - 1, manifest.previousChain(), completeEpochs.contains(epoch - 1));
    matchChain(epoch, manifest.getChain(), completeEpochs.contains(epoch + 1));
  }

  /**
   * Undoes {@link #addDelta} for the consecutive deltas {@code first} and {@code second}, whose
   * link is broken. A broken link to a neighbour stays broken.
   */
  void removeBrokenLink(DeltaManifest first, DeltaManifest second, IntervalSet completeEpochs) {
    long epoch = second.getEpoch();
    brokenEpochs = brokenEpochs.subtract(IntervalSet.ofRange(epoch, epoch));
    unmatchChain(epoch - 2, first.previousChain(), completeEpochs.contains(epoch - 2));
    unmatchChain(epoch, second.getChain(), completeEpochs.contains(epoch + 1));
  }

  private void unmatchChain(long epoch, long chain, boolean neighbourComplete) {
    if (neighbourComplete && !brokenEpochs.contains(epoch + 1)) {
      unmatchedChains.put(epoch, chain);
    } else {
      unmatchedChains.remove(epoch);
    }
  }

  void expireThrough(long epoch) {
    unmatchedChains.headMap(epoch).clear();
    brokenEpochs = brokenEpochs.subtract(IntervalSet.ofRange(1, epoch));
  }

  private void matchChain(long epoch, long chain, boolean neighbourComplete) {
    Long otherChain =
        neighbourComplete ? unmatchedChains.remove(epoch) : unmatchedChains.put(epoch, chain);
    if (otherChain != null && otherChain != chain) {
      brokenEpochs = brokenEpochs.add(epoch + 1);
    }
  }
}
