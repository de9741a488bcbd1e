package io.crosscut.standby.store;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.ReplicationProtocol.SequenceEnd;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.Watermark;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Everything that a standby has durably at one instant, and the cuts that it stores (rule 9).
 *
 * @param bases the store of each layer, complete or not
 */
public record DurableState(
    StoreSnapshot deltas, Map<SequenceId, StoreSnapshot> bases, GroupView view, LayerIndex layers) {
  public DurableState(StoreSnapshot deltas, Map<SequenceId, StoreSnapshot> bases, int group) {
    this(deltas, bases, new GroupView(deltas.topology(), group));
  }

  public DurableState(StoreSnapshot deltas, Map<SequenceId, StoreSnapshot> bases, GroupView view) {
    this(deltas, bases, view, new LayerIndex(bases, view));
  }

  public DurableState updateDeltas(StoreSnapshot newDeltas) {
    GroupView newView = view.updateTopology(newDeltas.topology());
    return newView.equals(view)
        ? new DurableState(newDeltas, bases, view, layers)
        : new DurableState(newDeltas, bases, newView);
  }

  @SuppressWarnings("ReferenceEquality") // The map is replaced whenever it changes.
  public DurableState updateBases(Map<SequenceId, StoreSnapshot> newBases) {
    return newBases == bases ? this : new DurableState(deltas, newBases, view);
  }

  public NodeState getState() {
    return deltas.state();
  }

  public Watermark getWatermark() {
    return deltas.state().watermark();
  }

  public Topology getTopology() {
    return deltas.topology();
  }

  public Retention getRetention() {
    return deltas.retention();
  }

  public SequenceSnapshot getSequence(SequenceId sequence) {
    return bases.getOrDefault(sequence, deltas).getSequence(sequence);
  }

  /** Returns the epoch up to which every delta of {@code sequence} is stored or has expired. */
  public long getCompleteThrough(SequenceId sequence) {
    return getSequence(sequence).inventory().getCompleteThrough();
  }

  /** Returns every sequence of which anything is stored. */
  public List<SequenceId> listSequences() {
    return Stream.concat(bases.keySet().stream(), deltas.sequences().keySet().stream()).toList();
  }

  /** Returns the delta sequence of every generation of which anything is stored. */
  public List<SequenceId> listGenerations() {
    return Stream.concat(layers.listGenerations().stream(), deltas.sequences().keySet().stream())
        .distinct()
        .toList();
  }

  /** Returns the epochs of the complete bases of {@code generation}. */
  public NavigableSet<Long> listBaseEpochs(SequenceId generation) {
    return layers.getChains(generation).listEpochs();
  }

  /** Returns the layers of the base at {@code epoch}, oldest first; none if there is no base. */
  public List<SequenceId> listChain(SequenceId generation, long epoch) {
    return layers.getChains(generation).listChain(epoch);
  }

  /** Returns the last of {@link #listChain}, or else the name of a full layer at {@code epoch}. */
  public SequenceId findLastLayer(SequenceId generation, long epoch) {
    return requireNonNullElse(
        layers.getChains(generation).findLastLayer(epoch), generation.getBaseAt(epoch));
  }

  /** Returns the size of {@link #listChain}. */
  public long getChainBytes(SequenceId generation, long epoch) {
    return listChain(generation, epoch).stream().mapToLong(this::getBaseBytes).sum();
  }

  /** Returns the layers of the held and leased cuts below the floor. */
  public Set<SequenceId> listProtectedLayers(SequenceId generation) {
    return layers
        .getChains(generation)
        .listLayers(getRetention().listBaseEpochs().headSet(getRetention().floorEpoch()));
  }

  /** Returns whether {@code layer} is in the base at the floor, or of a restorable cut below it. */
  public boolean isInRestorableBase(SequenceId layer) {
    return layers
        .getChains(layer.getDeltas())
        .listLayers(getRetention().listBaseEpochs())
        .contains(layer);
  }

  /** Returns the epochs from whose state deltas can be applied, the empty state included. */
  public NavigableSet<Long> listStartEpochs(SequenceId generation) {
    NavigableSet<Long> epochs = new TreeSet<>(listBaseEpochs(generation));
    if (view.getShare(generation).startsEmpty()) {
      epochs.add(generation.generation() - 1);
    }
    return epochs;
  }

  /** Returns the newest start from which the stored deltas lead to {@code epoch}. */
  public Optional<Long> findStartEpoch(SequenceId generation, long epoch) {
    return Optional.ofNullable(listStartEpochs(generation).floor(epoch))
        .filter(start -> getSequence(generation).findChainEnd(start) >= epoch);
  }

  /** Returns the epochs at which this node can reproduce {@code source}. */
  public IntervalSet getReproducibleEpochs(SourceHistory source) {
    IntervalSet reproducible = IntervalSet.EMPTY;
    for (Generation generation : source.generations()) {
      reproducible = reproducible.unite(getReproducibleEpochs(source.getSequence(generation)));
    }
    return reproducible;
  }

  private IntervalSet getReproducibleEpochs(SequenceId generation) {
    IntervalSet reproducible = IntervalSet.EMPTY;
    long expiredThrough = getSequence(generation).expiredThrough();
    Set<Long> protectedEpochs = getRetention().listBaseEpochs();
    for (long start : listStartEpochs(generation)) {
      if (start < expiredThrough && !protectedEpochs.contains(start)) {
        // The end of an inner layer is an expired cut.
        continue;
      }
      reproducible =
          reproducible.unite(
              IntervalSet.ofRange(start, getSequence(generation).findChainEnd(start)));
    }
    return reproducible.intersect(view.getShare(generation).epochs());
  }

  /** Returns the cuts for which this node stores the whole share of its group. */
  public IntervalSet getStoredCuts() {
    return getAssignedCuts().subtract(getIncompleteOrUnknownCuts());
  }

  /**
   * Returns the cuts, including future ones, for which this node lacks part of the share that the
   * durable topology assigns to its group.
   */
  public IntervalSet getIncompleteCuts() {
    IntervalSet incomplete = IntervalSet.EMPTY;
    for (SourceHistory source : view.listSources()) {
      incomplete = incomplete.unite(getIncompleteCuts(source));
    }
    return incomplete;
  }

  private IntervalSet getIncompleteCuts(SourceHistory source) {
    IntervalSet incomplete = IntervalSet.EMPTY;
    for (Generation generation : source.generations()) {
      SequenceId sequence = source.getSequence(generation);
      incomplete =
          incomplete.unite(
              view.getShare(sequence).assignedEpochs().subtract(getReproducibleEpochs(sequence)));
    }
    return incomplete;
  }

  /** Returns the incomplete cuts, and those whose topology this node may lack. */
  public IntervalSet getIncompleteOrUnknownCuts() {
    Topology topology = getTopology();
    IntervalSet unknownOrIncomplete = getIncompleteCuts();
    for (SourceHistory source : view.listSources()) {
      if (source.timeline() == topology.timeline()
          && getNewestMarker(source).topologyEpoch() > topology.epoch()) {
        // A change that this node has not received may add a source to the later cuts. It may never
        // arrive, and cannot concern saved cuts, whose topology precedes their watermark.
        long lastKnownEpoch =
            getState().peerWatermarks().values().stream()
                .reduce(Math.max(topology.epoch(), getWatermark().epoch()), Math::max);
        unknownOrIncomplete =
            unknownOrIncomplete.unite(IntervalSet.ofRange(lastKnownEpoch + 1, Topology.MAX_EPOCH));
      }
    }
    return unknownOrIncomplete;
  }

  /** Returns the newest marker of any generation of {@code source}. */
  public NewestMarker getNewestMarker(SourceHistory source) {
    NewestMarker newest = NewestMarker.NONE;
    for (Map.Entry<SequenceId, SequenceSnapshot> entry : deltas.sequences().entrySet()) {
      if (source.hasIdentity(entry.getKey().timeline(), entry.getKey().source())) {
        newest = newest.getMaximum(entry.getValue().newestMarker());
      }
    }
    // A node that was rebuilt after the last delta had expired has only a base.
    for (Map.Entry<SequenceId, NewestMarker> entry : layers.getFoldedMarkers().entrySet()) {
      if (source.hasIdentity(entry.getKey().timeline(), entry.getKey().source())) {
        newest = newest.getMaximum(entry.getValue());
      }
    }
    return newest;
  }

  /** Returns the greatest epoch that the stored data shows to have been opened. */
  public long findHighestEpoch() {
    long markerEpoch =
        deltas.sequences().values().stream()
            .mapToLong(sequence -> sequence.newestMarker().epoch())
            .reduce(Math.max(getWatermark().epoch(), getRetention().floorEpoch()), Math::max);
    return Math.max(markerEpoch == 0 ? 0 : markerEpoch + 1, getTopology().epoch());
  }

  /** Returns the restorable cuts that this node should store but lacks. */
  public IntervalSet getMissingCuts() {
    return getRetention()
        .selectRestorable(getWatermark().savedEpochs())
        .intersect(getIncompleteOrUnknownCuts());
  }

  /** Returns the restorable cuts that this node should store but lacks, of each source. */
  public LostCuts getMissingCutsBySource() {
    Map<String, IntervalSet> incomplete = new HashMap<>();
    view.listSources()
        .forEach(
            source ->
                incomplete.merge(source.getName(), getIncompleteCuts(source), IntervalSet::unite));
    return new LostCuts(incomplete)
        .retainEpochs(getRetention().selectRestorable(getWatermark().savedEpochs()));
  }

  /**
   * Returns, of each source, the cuts of other groups that this node can reproduce until the floor
   * passes them: those from the floor to the group's last assigned cut of the generation. A copy of
   * a later cut, which an unfinished or aborted move has stored, is deleted before that cut
   * expires.
   */
  public Map<String, IntervalSet> getForeignCopiesBySource() {
    Map<String, IntervalSet> copies = new TreeMap<>();
    for (SourceHistory source : view.listSources()) {
      for (Generation generation : source.generations()) {
        SequenceId sequence = source.getSequence(generation);
        IntervalSet assigned = view.getShare(sequence).assignedEpochs();
        IntervalSet epochs =
            IntervalSet.ofRange(getRetention().floorEpoch(), assigned.getLast())
                .subtract(assigned)
                .intersect(getWatermark().savedEpochs())
                .intersect(getReproducibleEpochs(sequence));
        if (!epochs.isEmpty()) {
          copies.merge(source.getName(), epochs, IntervalSet::unite);
        }
      }
    }
    return copies;
  }

  public List<SequenceEnd> listSequenceEnds() {
    return listSequences().stream().map(this::createSequenceEnd).toList();
  }

  /** Acts like {@link #listSequenceEnds} without the layers. */
  public List<SequenceEnd> listDeltaEnds() {
    return deltas.sequences().keySet().stream().map(this::createSequenceEnd).toList();
  }

  private SequenceEnd createSequenceEnd(SequenceId sequence) {
    SequenceSnapshot content = getSequence(sequence);
    return new SequenceEnd(
        sequence,
        content.newestMarker().epoch(),
        content.isCompleteBase() ? getBaseBytes(sequence) : 0);
  }

  /** Returns 0 if {@code base} is not stored. */
  public long getBaseBytes(SequenceId base) {
    StoreSnapshot store = bases.get(base);
    return store == null ? 0 : store.byteCount();
  }

  public long getBaseBytes() {
    return layers.getByteCount();
  }

  private IntervalSet getAssignedCuts() {
    return view.getEpochsByGroup().getOrDefault(view.getGroup(), IntervalSet.EMPTY);
  }
}
