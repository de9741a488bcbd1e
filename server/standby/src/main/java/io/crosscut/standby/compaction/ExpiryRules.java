package io.crosscut.standby.compaction;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Topology;
import io.crosscut.standby.store.DurableState;
import io.crosscut.standby.store.GroupView;
import io.crosscut.standby.store.SequenceSnapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.stream.Stream;

/** Derives from the committed floor which data a standby must build, fetch or delete (rule 14). */
public final class ExpiryRules {
  private static final long MAX_UNUSED_LOG_BYTES = 256 << 10;

  private final DurableState durableState;
  private final long floorEpoch;
  private final NavigableSet<Long> baseEpochs;
  private final PeerView peers;
  private final Map<SequenceId, NeededLayers> neededLayers = new HashMap<>();
  private final Set<SequenceId> lostBases;

  public ExpiryRules(DurableState durableState) {
    this(durableState, PeerView.NONE, Set.of());
  }

  /** No data is retained for {@code lostBases}, which no node can build. */
  public ExpiryRules(DurableState durableState, PeerView peers, Set<SequenceId> lostBases) {
    this.lostBases = lostBases;
    this.peers = peers;
    this.durableState = durableState;
    floorEpoch = durableState.getRetention().floorEpoch();
    baseEpochs = durableState.getRetention().listBaseEpochs();
  }

  /** Returns the last delta or part of {@code sequence} that is worth fetching from a peer. */
  public long findLastNeededEpoch(SequenceId sequence) {
    SequenceId generation = sequence.getDeltas();
    if (sequence.isBase()) {
      return isObsolete(sequence) || isBuiltLocally(sequence) ? 0 : Long.MAX_VALUE;
    }
    if (findExpiredEpoch(generation) == Long.MAX_VALUE) {
      return 0;
    }
    return Math.min(
        getShare(generation).lastStoredEpoch(),
        hasEnded(generation) ? getSavedEpochs(generation).getLast() : Long.MAX_VALUE);
  }

  /**
   * Returns the missing bases that local data can produce, those with the oldest input first. Among
   * equals the largest comes first, so that the longest job does not start last.
   */
  List<SequenceId> listBuildableBases() {
    return durableState.listGenerations().stream()
        .flatMap(
            generation ->
                listMissingBaseEpochs(generation).stream()
                    .filter(epoch -> durableState.findStartEpoch(generation, epoch).isPresent())
                    .limit(1)
                    .map(generation::getBaseAt))
        .sorted(
            Comparator.comparing(
                this::findInputBase,
                Comparator.comparingLong(SequenceId::baseEpoch)
                    .thenComparingLong(
                        input ->
                            -durableState.getChainBytes(input.getDeltas(), input.baseEpoch()))))
        .toList();
  }

  /** Returns the incomplete bases whose input is still stored. */
  List<SequenceId> listUnfinishedBases() {
    return durableState.bases().keySet().stream()
        .filter(base -> !durableState.getSequence(base).isCompleteBase())
        .filter(this::isBuiltLocally)
        .toList();
  }

  private boolean isBuiltLocally(SequenceId layer) {
    return durableState.findStartEpoch(layer.getDeltas(), layer.baseEpoch()).isPresent()
        && !getNeededLayers(layer.getDeltas()).isRequested(layer);
  }

  /**
   * Returns the epoch of the next layer on the way to the buildable {@code base}. A node that has
   * missed a floor thus builds the layer that its peers have built for it.
   */
  long findNextBoundary(SequenceId base) {
    return getNeededLayers(base.getDeltas())
        .findNextBoundary(findInputBase(base).baseEpoch(), base.baseEpoch());
  }

  /** Returns the base, possibly the empty state, from which the buildable {@code base} starts. */
  SequenceId findInputBase(SequenceId base) {
    return base.getBaseAt(
        durableState.findStartEpoch(base.getDeltas(), base.baseEpoch()).orElseThrow());
  }

  /** Returns the size of the base from which the buildable {@code base} starts. */
  long getInputBytes(SequenceId base) {
    return durableState.getChainBytes(base.getDeltas(), findInputBase(base).baseEpoch());
  }

  /** Returns the bases that compaction is building or has replaced. */
  List<SequenceId> listTransientBases() {
    return Stream.concat(listUnfinishedBases().stream(), listObsoleteBases().stream())
        .distinct()
        .toList();
  }

  List<SequenceId> listObsoleteBases() {
    return durableState.bases().keySet().stream().filter(this::isObsolete).toList();
  }

  /** Returns the argument for {@link FrameStore#expireDeltas}; empty if there is nothing to do. */
  Map<SequenceId, Long> listExpiredDeltas() {
    Map<SequenceId, Long> lastEpochs = new LinkedHashMap<>();
    for (SequenceId generation : durableState.listGenerations()) {
      long epoch = findExpiredEpoch(generation);
      if (epoch == Long.MAX_VALUE
          ? durableState.deltas().sequences().containsKey(generation)
          : epoch > durableState.getSequence(generation).expiredThrough()) {
        lastEpochs.put(generation, epoch);
      }
    }
    return lastEpochs;
  }

  /**
   * Returns whether the log is large although it has no unexpired frame, so that no expiry will
   * trim it. It then contains watermarks, or a segment that an earlier expiry did not delete.
   */
  boolean hasUnusedLog() {
    return durableState.deltas().byteCount() > MAX_UNUSED_LOG_BYTES
        && durableState.deltas().sequences().values().stream()
            .allMatch(
                content ->
                    content.getStoredEpochs().isEmpty()
                        && content.inventory().partialSets().isEmpty());
  }

  private boolean isObsolete(SequenceId layer) {
    SequenceId generation = layer.getDeltas();
    NeededLayers needed = getNeededLayers(generation);
    if (isSupersededUnsaved(generation) && !durableState.getSequence(layer).isCompleteBase()) {
      return true;
    }
    if (needed.isUsed(layer) || needed.isRequested(layer) || needed.mayBeMissed(layer)) {
      return false;
    }
    return needed.hasBaseAt(layer.baseEpoch())
        || isSupersededFetch(layer)
        || !isRetained(generation, layer.baseEpoch(), findExpiredEpoch(generation));
  }

  private boolean isRetained(SequenceId generation, long epoch, long expiredEpoch) {
    return needsBase(generation, epoch) || epoch >= expiredEpoch;
  }

  private NeededLayers getNeededLayers(SequenceId generation) {
    return neededLayers.computeIfAbsent(generation, this::selectLayers);
  }

  private NeededLayers selectLayers(SequenceId generation) {
    long expiredEpoch = findExpiredEpoch(generation);
    return new NeededLayers(
        durableState,
        generation,
        peers,
        durableState.listBaseEpochs(generation).stream()
            .filter(epoch -> isRetained(generation, epoch, expiredEpoch))
            .toList(),
        listMissingBaseEpochs(generation).stream()
            .filter(epoch -> durableState.findStartEpoch(generation, epoch).isEmpty())
            .toList());
  }

  /**
   * Returns whether {@code base} is incomplete and leads to no restorable cut that a later base
   * would not: the deltas after it have expired, or a peer has a base between it and the next.
   */
  private boolean isSupersededFetch(SequenceId base) {
    SequenceId generation = base.getDeltas();
    long epoch = base.baseEpoch();
    long peerBaseEpoch = peers.getBaseEpoch(generation);
    return epoch < floorEpoch
        && !needsBase(generation, epoch)
        && !durableState.getSequence(base).isCompleteBase()
        && (epoch < durableState.getSequence(generation).expiredThrough()
            || (epoch < peerBaseEpoch
                && listMissingBaseEpochs(generation).stream()
                    .noneMatch(missing -> epoch < missing && missing < peerBaseEpoch)));
  }

  /**
   * Returns the epoch up to which bases have replaced the history of {@code generation}, or {@code
   * Long.MAX_VALUE} if the group's share of it ends below the floor and its held cuts have their
   * bases.
   */
  private long findExpiredEpoch(SequenceId generation) {
    IntervalSet epochs = getShare(generation).epochs();
    List<Long> missing = listMissingBaseEpochs(generation);
    if (epochs.isEmpty()) {
      // A promotion drops the generations that only an unfenced node knew.
      return generation.timeline() < durableState.getTopology().timeline() ? Long.MAX_VALUE : 0;
    }
    if (getShare(generation).lastStoredEpoch() < Math.max(1, floorEpoch) && missing.isEmpty()) {
      return Long.MAX_VALUE;
    }
    if (isFinal(generation)
        && getSavedEpochs(generation).getLast() <= floorEpoch
        && missing.isEmpty()) {
      // Expire the unsaved deltas of this generation now. The floor passes them only after a later
      // cut is saved, and they may occupy the space that this cut needs.
      SequenceSnapshot content = durableState.getSequence(generation);
      return content.inventory().partialSets().stream()
          .mapToLong(partial -> partial.set().getEpoch())
          .reduce(
              Math.max(
                  Math.max(generation.generation(), floorEpoch), content.newestMarker().epoch()),
              Math::max);
    }
    // If the deltas before a held cut have expired here, its base must be fetched from a peer.
    long expiredThrough = durableState.getSequence(generation).expiredThrough();
    long limit =
        missing.stream().filter(epoch -> epoch > expiredThrough).findFirst().orElse(floorEpoch);
    if (limit == floorEpoch && isLost(generation, floorEpoch)) {
      return floorEpoch;
    }
    long peerBaseEpoch = peers.getBaseEpoch(generation);
    return Math.max(
        requireNonNullElse(durableState.listBaseEpochs(generation).floor(limit), 0L),
        peerBaseEpoch <= limit && durableState.findStartEpoch(generation, peerBaseEpoch).isEmpty()
            ? peerBaseEpoch
            : 0);
  }

  private List<Long> listMissingBaseEpochs(SequenceId generation) {
    Set<Long> present = durableState.listBaseEpochs(generation);
    return baseEpochs.stream()
        .filter(epoch -> needsBase(generation, epoch) && !present.contains(epoch))
        .filter(epoch -> !isLost(generation, epoch))
        .toList();
  }

  /** A repair can have finished since {@code lostBases} was computed. */
  private boolean isLost(SequenceId generation, long epoch) {
    return lostBases.contains(generation.getBaseAt(epoch))
        && durableState.findStartEpoch(generation, epoch).isEmpty();
  }

  /** Returns whether no further cut of {@code generation} is expected to be saved. */
  private boolean hasEnded(SequenceId generation) {
    return isFinal(generation) || endsBefore(generation, durableState.getWatermark().epoch());
  }

  /** Returns whether no node can save a cut of {@code generation} that the watermark lacks. */
  private boolean isFinal(SequenceId generation) {
    Watermark watermark = durableState.getWatermark();
    return generation.timeline() < watermark.timeline()
        || endsBefore(generation, watermark.finalBelowEpoch());
  }

  private boolean endsBefore(SequenceId generation, long epoch) {
    IntervalSet epochs = getShare(generation).epochs();
    return !epochs.isEmpty() && epochs.getLast() < epoch;
  }

  /**
   * Returns whether a later generation has replaced {@code generation} before any of its cuts was
   * saved.
   */
  boolean isSupersededUnsaved(SequenceId generation) {
    return endsBefore(generation, Topology.MAX_EPOCH) && getSavedEpochs(generation).isEmpty();
  }

  private IntervalSet getSavedEpochs(SequenceId generation) {
    return getShare(generation).epochs().intersect(durableState.getWatermark().savedEpochs());
  }

  /**
   * The base at the floor also starts the share of a group that a move has made responsible later.
   */
  private boolean needsBase(SequenceId generation, long epoch) {
    GroupView.Share share = getShare(generation);
    return epoch == floorEpoch
        ? share.epochs().contains(epoch) && epoch <= share.lastStoredEpoch()
        : baseEpochs.contains(epoch) && share.assignedEpochs().contains(epoch);
  }

  private GroupView.Share getShare(SequenceId generation) {
    return durableState.view().getShare(generation);
  }
}
