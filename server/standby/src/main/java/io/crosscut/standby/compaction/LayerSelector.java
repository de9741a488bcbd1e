package io.crosscut.standby.compaction;

import io.crosscut.protocol.frame.LayerSample;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.StoreReader;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads the deltas that a new layer replaces, and decides how many of the last layers it also
 * replaces. Nodes with the same layers and enough space decide alike (rule 32). One thread uses it.
 * See journal/layers.md.
 */
final class LayerSelector {
  /** The layer to build, and the samples of those below it. */
  record Selection(SequenceId layer, List<LayerSample> lowerSamples) {}

  /**
   * The node's disk space.
   *
   * @param availableBytes what a merge may use for its sorted runs and its result
   */
  record Space(boolean isShort, long availableBytes) {}

  private static final long STEP_BYTES = 4 << 20;

  /** The metadata of a layer, which a merge frees like garbage. */
  private static final long MIN_OVERHEAD_BYTES = 1 << 10;

  /** Bounds the number of layers: small ones are merged, and 160 of a gigabyte are not. */
  private static final double LAYERS_PER_DOUBLED_OVERHEAD = 8;

  /** Held cuts can prevent every other merge. */
  private static final int MAX_CHAIN_LENGTH = 1024;

  /** A node that is short of space merges to free this share of what it writes. */
  private static final double MIN_GAIN_WHEN_SHORT_OF_SPACE = 1.0 / 16;

  /** A chain that is this many times its live data gets a full layer, even if holds retain it. */
  private static final double MAX_CHAIN_RATIO = 2;

  /** With more garbage, the merge after a hold's release might not fit. */
  private static final double MAX_CHAIN_RATIO_WHEN_SHORT_OF_SPACE = 1.5;

  /** A merge that the error of the samples could rule out is tried. */
  private static final double MIN_ESTIMATE_RATIO = 0.75;

  private final SequenceId base;
  private final DurableState durableState;
  private final Space space;
  private final long startEpoch;
  private final List<SequenceId> chain;

  /** The end of the chain's stub, or -1. No layer up to it can be merged. */
  private final long stubEpoch;

  private final CompactionInput input;
  private @Nullable GarbageSampler sampler;
  private long inputIndex;

  /** {@code durableState} must be able to reproduce the epoch of {@code base}. */
  LayerSelector(SequenceId base, DurableState durableState, Space space, StoreReader reader) {
    this.base = base;
    this.durableState = durableState;
    this.space = space;
    startEpoch = durableState.findStartEpoch(base.getDeltas(), base.baseEpoch()).orElseThrow();
    chain = durableState.listChain(base.getDeltas(), startEpoch);
    stubEpoch = !chain.isEmpty() && chain.getFirst().isStub() ? chain.getFirst().baseEpoch() : -1;
    // A full layer has no sample, so that its bytes depend on the state alone.
    boolean hasSamples = !chain.isEmpty() && chain.getLast().isIncremental();
    input = new CompactionInput(base, hasSamples ? startEpoch : -1, durableState, reader);
  }

  /** Returns the compressed bytes that were read so far. */
  long getReadBytes() {
    return input.getReadBytes();
  }

  /** Does a bounded part of the work. Returns null unless that was the last. */
  @Nullable Selection runStep() throws IOException {
    if (sampler == null) {
      sampler = new GarbageSampler(input.readSamples());
    }
    long endBytes = input.getReadBytes() + STEP_BYTES;
    while (inputIndex < input.getInputCount()) {
      if (input.getReadBytes() >= endBytes) {
        return null;
      }
      if (!input.readNextFrame(inputIndex, sampler) && ++inputIndex == input.getPartCount()) {
        sampler.finishLayer(startEpoch);
      }
    }
    sampler.finishLayer(base.baseEpoch());
    List<LayerSample> samples =
        sampler.listSamples().stream().filter(sample -> sample.lastEpoch() > stubEpoch).toList();
    SequenceId layer = selectLayer(samples);
    return new Selection(
        layer, samples.stream().filter(sample -> sample.lastEpoch() < layer.firstEpoch()).toList());
  }

  /** The last of {@code samples} is that of the deltas. */
  private SequenceId selectLayer(List<LayerSample> samples) {
    SequenceId best = base.getLayer(startEpoch + 1, base.baseEpoch(), false);
    double bestProfit = 0;
    long bestChainBytes = sumBytes(samples);
    long protectedEpoch = findProtectedEpoch();
    double minGain = space.isShort() ? MIN_GAIN_WHEN_SHORT_OF_SPACE : 1;
    for (int index = samples.size() - 1; index >= 0; index--) {
      long parentEpoch = index == 0 ? stubEpoch : samples.get(index - 1).lastEpoch();
      long liveBytes = sumLiveBytes(samples.subList(index, samples.size()), parentEpoch >= 0);
      // The layers of a held cut stay, so merging them frees nothing.
      double freedBytes =
          estimateBytesAfter(samples, Math.max(parentEpoch, protectedEpoch))
              + computeOverheadBytes(Math.max(parentEpoch, protectedEpoch));
      double profit = freedBytes - (1 + minGain) * liveBytes;
      if (profit >= bestProfit && canMerge(samples, parentEpoch, liveBytes)) {
        best = getMergedLayer(parentEpoch);
        bestProfit = profit;
        bestChainBytes = sumBytes(samples.subList(0, index)) + liveBytes;
      }
    }
    // Otherwise, a series of holds would retain the garbage before them for ever.
    long stateBytes = sumLiveBytes(samples, stubEpoch >= 0);
    boolean needsFullLayer =
        bestChainBytes
                >= (space.isShort() ? MAX_CHAIN_RATIO_WHEN_SHORT_OF_SPACE : MAX_CHAIN_RATIO)
                    * stateBytes
            || chain.size() >= MAX_CHAIN_LENGTH;
    return needsFullLayer && canMerge(samples, stubEpoch, stateBytes)
        ? getMergedLayer(stubEpoch)
        : best;
  }

  private SequenceId getMergedLayer(long parentEpoch) {
    return parentEpoch < 0 ? base : base.getLayer(parentEpoch + 1, base.baseEpoch(), true);
  }

  /** Returns the end of the last layer of {@code chain} that a held or leased cut has, or -1. */
  private long findProtectedEpoch() {
    Set<SequenceId> protectedLayers = durableState.listProtectedLayers(base.getDeltas());
    return chain.stream()
        .filter(protectedLayers::contains)
        .mapToLong(SequenceId::baseEpoch)
        .reduce(-1, Math::max);
  }

  /** Returns the overhead of the layers after {@code epoch}, and of one for the deltas. */
  private double computeOverheadBytes(long epoch) {
    long layerCount = chain.stream().filter(layer -> layer.baseEpoch() > epoch).count() + 1;
    return layerCount
        * MIN_OVERHEAD_BYTES
        * StrictMath.pow(2, countFreeableLayers() / LAYERS_PER_DOUBLED_OVERHEAD);
  }

  private long countFreeableLayers() {
    long protectedEpoch = findProtectedEpoch();
    return chain.stream().filter(layer -> layer.baseEpoch() > protectedEpoch).count();
  }

  /**
   * Returns whether a layer ends at {@code parentEpoch}, and the merge above it is likely to fit.
   */
  private boolean canMerge(List<LayerSample> samples, long parentEpoch, long liveBytes) {
    if (parentEpoch >= 0 && chain.stream().noneMatch(layer -> layer.baseEpoch() == parentEpoch)) {
      return false;
    }
    long chainBytes = sumBytes(samples.subList(0, samples.size() - 1));
    double storedBytesPerByte =
        (double) durableState.getChainBytes(base.getDeltas(), startEpoch) / Math.max(1, chainBytes);
    // A merge of the deltas alone needs no more space than their copy.
    return parentEpoch >= startEpoch
        || chain.isEmpty()
        || MIN_ESTIMATE_RATIO * Math.min(1, storedBytesPerByte) * liveBytes
            < space.availableBytes();
  }

  /** Returns the uncompressed size of the layers and deltas after {@code epoch}. */
  private double estimateBytesAfter(List<LayerSample> samples, long epoch) {
    double byteCount = 0;
    long previousEpoch = stubEpoch;
    for (LayerSample sample : samples) {
      if (previousEpoch >= epoch) {
        byteCount += sample.byteCount();
      } else if (sample.lastEpoch() > epoch) {
        byteCount +=
            (double) sample.byteCount()
                * sumStoredBytes(epoch, sample.lastEpoch())
                / Math.max(1, sumStoredBytes(previousEpoch, sample.lastEpoch()));
      }
      previousEpoch = sample.lastEpoch();
    }
    return byteCount;
  }

  private long sumStoredBytes(long parentEpoch, long lastEpoch) {
    return chain.stream()
        .filter(layer -> parentEpoch < layer.baseEpoch() && layer.baseEpoch() <= lastEpoch)
        .mapToLong(durableState::getBaseBytes)
        .sum();
  }

  private static long sumBytes(List<LayerSample> samples) {
    return samples.stream().mapToLong(LayerSample::byteCount).sum();
  }

  private static long sumLiveBytes(List<LayerSample> samples, boolean keepsDeletes) {
    return samples.stream()
        .mapToLong(sample -> GarbageSampler.estimateLiveBytes(sample, keepsDeletes))
        .sum();
  }
}
