package io.crosscut.standby.store;

import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.frame.SequenceId;
import io.crosscut.core.protocol.ReplicationProtocol.SequenceEnd;
import io.crosscut.core.protocol.Retention;
import io.crosscut.core.protocol.ShippingProtocol.NewestMarker;
import io.crosscut.core.protocol.Watermark;
import io.crosscut.core.topology.Generation;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.Topology;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Everything that a standby has durably at one instant, and the cuts that it holds (rule 9). */
public record Holdings(StoreSnapshot deltas, Map<SequenceId, StoreSnapshot> bases) {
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

  /** Returns every sequence of which anything is stored. */
  public List<SequenceId> listSequences() {
    return Stream.concat(bases.keySet().stream(), deltas.sequences().keySet().stream()).toList();
  }

  /** Returns the delta sequence of every generation of which anything is stored. */
  public List<SequenceId> listGenerations() {
    return listSequences().stream().map(SequenceId::getDeltas).distinct().toList();
  }

  /** Returns the epochs of the complete bases of {@code generation}. */
  public NavigableSet<Long> listBaseEpochs(SequenceId generation) {
    return bases.keySet().stream()
        .filter(base -> base.getDeltas().equals(generation) && getSequence(base).isCompleteBase())
        .map(SequenceId::baseEpoch)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the epochs from whose state deltas can be applied, the empty state included. */
  public NavigableSet<Long> listStartEpochs(SequenceId generation) {
    NavigableSet<Long> epochs = listBaseEpochs(generation);
    if (getTopology().findGeneration(generation).filter(Generation::startsEmpty).isPresent()) {
      epochs.add(generation.generation() - 1);
    }
    return epochs;
  }

  /** Returns the newest start from which the stored deltas lead to {@code epoch}. */
  public Optional<Long> findStartEpoch(SequenceId generation, long epoch) {
    return Optional.ofNullable(listStartEpochs(generation).floor(epoch))
        .filter(start -> getSequence(generation).findUnbrokenEnd(start) >= epoch);
  }

  /** Returns the epochs at which this node can reproduce {@code source}. */
  public IntervalSet getHeldEpochs(SourceHistory source) {
    IntervalSet held = IntervalSet.EMPTY;
    for (SequenceId generation : listGenerationsOf(source)) {
      IntervalSet epochs = getTopology().getEpochsOf(generation);
      for (long start : listStartEpochs(generation)) {
        held =
            held.unite(
                IntervalSet.ofRange(start, getSequence(generation).findUnbrokenEnd(start))
                    .intersect(epochs));
      }
    }
    return held;
  }

  /** Returns the cuts that this node holds. */
  public IntervalSet getHeldCuts() {
    Topology topology = getTopology();
    IntervalSet anyHeld = IntervalSet.EMPTY;
    IntervalSet lacking = IntervalSet.EMPTY;
    for (SourceHistory source : topology.sources()) {
      IntervalSet held = getHeldEpochs(source);
      anyHeld = anyHeld.unite(held);
      lacking = lacking.unite(topology.getEpochsOf(source).subtract(held));
      if (source.timeline() == topology.timeline()
          && getNewestMarker(source).topologyEpoch() > topology.epoch()) {
        // A change that this node has not received may add a source to the later cuts. It may never
        // arrive, and cannot concern saved cuts, whose topology precedes their watermark.
        long lastKnownEpoch =
            getState().peerWatermarks().values().stream()
                .reduce(Math.max(topology.epoch(), getWatermark().epoch()), Math::max);
        lacking = lacking.unite(IntervalSet.ofRange(lastKnownEpoch + 1, Topology.MAX_EPOCH));
      }
    }
    return anyHeld.subtract(lacking);
  }

  /** Returns the newest marker of any generation of {@code source}. */
  public NewestMarker getNewestMarker(SourceHistory source) {
    return listGenerationsOf(source).stream()
        .map(generation -> getSequence(generation).newestMarker())
        .reduce(NewestMarker.NONE, NewestMarker::getMaximum);
  }

  /** Returns the restorable cuts that this node does not hold. */
  public IntervalSet getMissingCuts() {
    return getRetention().selectRestorable(getWatermark().savedEpochs()).subtract(getHeldCuts());
  }

  public List<SequenceEnd> listSequenceEnds() {
    return listSequences().stream()
        .map(sequence -> new SequenceEnd(sequence, getSequence(sequence).newestMarker().epoch()))
        .toList();
  }

  public long getBaseBytes() {
    return bases.values().stream().mapToLong(StoreSnapshot::byteCount).sum();
  }

  private Set<SequenceId> listGenerationsOf(SourceHistory source) {
    Set<SequenceId> generations = new LinkedHashSet<>();
    for (Set<SequenceId> sequences : List.of(deltas.sequences().keySet(), bases.keySet())) {
      for (SequenceId sequence : sequences) {
        if (source.hasIdentity(sequence.timeline(), sequence.source())) {
          generations.add(sequence.getDeltas());
        }
      }
    }
    return generations;
  }
}
