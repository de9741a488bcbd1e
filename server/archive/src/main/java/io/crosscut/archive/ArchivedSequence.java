package io.crosscut.archive;

import io.crosscut.archive.pack.Pack;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the archive has of one generation of a source.
 *
 * @param starts by increasing epoch
 * @param stubEpochs increasing; the starts that stay while the generation has a retained cut,
 *     because every stub on the standbys stands for the first layers of one of them
 */
record ArchivedSequence(
    SequenceId id, IntervalSet deltaEpochs, List<ArchivedStart> starts, List<Long> stubEpochs) {
  ArchivedSequence(SequenceId id, IntervalSet deltaEpochs, List<ArchivedStart> starts) {
    this(id, deltaEpochs, starts, List.of());
  }

  /**
   * The state at {@code epoch}.
   *
   * @param layers oldest first; none if the generation starts empty
   * @param manifestPack has the manifest of delta {@code epoch}; null before the first delta
   * @param sharedLayerCount 0, except in the stored form of {@link StartCodec}
   */
  record ArchivedStart(
      long epoch, List<SequenceId> layers, @Nullable Pack manifestPack, int sharedLayerCount) {
    ArchivedStart(long epoch, List<SequenceId> layers, @Nullable Pack manifestPack) {
      this(epoch, layers, manifestPack, 0);
    }

    /** Returns the layers of the state at {@code lastEpoch}; none unless a layer ends there. */
    List<SequenceId> listLayersThrough(long lastEpoch) {
      List<SequenceId> prefix =
          layers.stream().takeWhile(layer -> layer.baseEpoch() <= lastEpoch).toList();
      return !prefix.isEmpty() && prefix.getLast().baseEpoch() == lastEpoch ? prefix : List.of();
    }
  }

  /** Returns the epochs whose state a start and the following deltas yield. */
  IntervalSet listReproducibleEpochs() {
    return starts.stream()
        .map(
            start ->
                IntervalSet.ofRange(
                    start.epoch(), deltaEpochs.findFirstAbsent(start.epoch() + 1) - 1))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  /** Returns the newest start up to {@code epoch}. */
  Optional<ArchivedStart> findStart(long epoch) {
    return starts.reversed().stream().filter(start -> start.epoch() <= epoch).findFirst();
  }

  boolean hasStartAt(long epoch) {
    return starts.stream().anyMatch(start -> start.epoch() == epoch);
  }

  /** Replaces any start at the same epoch. */
  ArchivedSequence putStart(ArchivedStart start) {
    return new ArchivedSequence(
        id,
        deltaEpochs,
        Stream.concat(
                starts.stream().filter(other -> other.epoch() != start.epoch()), Stream.of(start))
            .sorted(Comparator.comparingLong(ArchivedStart::epoch))
            .toList(),
        stubEpochs);
  }

  ArchivedSequence withStarts(List<ArchivedStart> newStarts) {
    return new ArchivedSequence(id, deltaEpochs, newStarts, stubEpochs);
  }

  /** Returns 0 if the standbys have all their layers. */
  long getStubEpoch() {
    return stubEpochs.isEmpty() ? 0 : stubEpochs.getLast();
  }

  /** Lets the standbys replace their layers up to the start at {@code epoch} by a stub. */
  ArchivedSequence addStub(long epoch) {
    ArchivedStart start = findStart(epoch).orElseThrow();
    return new ArchivedSequence(
        id,
        deltaEpochs,
        starts,
        Stream.concat(
                stubEpochs.stream().filter(older -> start.listLayersThrough(older).isEmpty()),
                Stream.of(epoch))
            .toList());
  }

  /** Returns the layers for which a stub at {@code epoch} stands, if any start has them. */
  Optional<List<SequenceId>> findLayersThrough(long epoch) {
    return starts.reversed().stream()
        .map(start -> start.listLayersThrough(epoch))
        .filter(layers -> !layers.isEmpty())
        .findFirst();
  }

  ArchivedSequence addDeltas(long firstEpoch, long lastEpoch) {
    return new ArchivedSequence(
        id, deltaEpochs.unite(IntervalSet.ofRange(firstEpoch, lastEpoch)), starts, stubEpochs);
  }

  /**
   * Returns only the starts and deltas that the cuts {@code epochs} need.
   *
   * @param referenceLayers those whose records are in the segments
   */
  ArchivedSequence retainCuts(IntervalSet epochs, Set<SequenceId> referenceLayers) {
    IntervalSet startEpochs = epochs;
    IntervalSet neededDeltas = IntervalSet.EMPTY;
    for (IntervalSet.Range range : epochs.listRanges()) {
      long startEpoch = findStart(range.first()).map(ArchivedStart::epoch).orElse(range.first());
      startEpochs = startEpochs.add(startEpoch);
      neededDeltas = neededDeltas.unite(IntervalSet.ofRange(startEpoch + 1, range.last()));
    }
    IntervalSet neededStarts = startEpochs;
    List<Long> keptStubEpochs = epochs.isEmpty() ? List.of() : stubEpochs;
    List<ArchivedStart> keptStarts =
        starts.stream()
            .filter(
                start ->
                    neededStarts.contains(start.epoch()) || keptStubEpochs.contains(start.epoch()))
            .toList();
    IntervalSet referencedDeltas =
        StartCodec.streamLayers(keptStarts)
            .filter(referenceLayers::contains)
            .map(layer -> IntervalSet.ofRange(layer.firstEpoch(), layer.baseEpoch()))
            .reduce(IntervalSet.EMPTY, IntervalSet::unite);
    return new ArchivedSequence(
        id,
        deltaEpochs.intersect(neededDeltas.unite(referencedDeltas)),
        keptStarts,
        keptStubEpochs);
  }
}
