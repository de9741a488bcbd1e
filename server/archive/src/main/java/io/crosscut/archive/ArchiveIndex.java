package io.crosscut.archive;

import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.pack.Pack;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.topology.Topology;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole content of an archive. It refers only to packs of the preceding index and to packs with
 * its own {@code number}, so no later index needs a pack up to that number which it lacks.
 *
 * @param archiveId see {@link ArchiveState}
 * @param unsweptNumbers the {@link Pack#indexNumber}s that may have unused objects
 * @param locks null without Object Lock
 */
record ArchiveIndex(
    long archiveId,
    long number,
    BackupMetadata metadata,
    List<Segment> segments,
    List<ArchivedSequence> sequences,
    List<ArchivedLayer> layers,
    IntervalSet unsweptNumbers,
    @Nullable CutLocks locks) {
  /** Deltas of any sources, all between {@code firstEpoch} and {@code lastEpoch}. */
  record Segment(long firstEpoch, long lastEpoch, Pack pack) {}

  /**
   * A layer of the standbys, which all starts that include it share (rule 32). An unsorted one has
   * the records of its deltas, so it is stored as those deltas, and has no parts.
   *
   * @param pack has its parts or deltas; null for a reference to the deltas in the segments
   * @param initialChains see {@link StoredLayer}
   */
  record ArchivedLayer(SequenceId id, long partCount, @Nullable Pack pack, long[] initialChains) {
    StoredLayer toStoredLayer() {
      return new StoredLayer(id, partCount, initialChains);
    }
  }

  static ArchiveIndex createEmpty(long archiveId, BackupMetadata metadata) {
    return new ArchiveIndex(
        archiveId, 0, metadata, List.of(), List.of(), List.of(), IntervalSet.EMPTY, null);
  }

  ArchivedSequence getSequence(SequenceId id) {
    return sequences.stream()
        .filter(sequence -> sequence.id().equals(id))
        .findFirst()
        .orElseGet(() -> new ArchivedSequence(id, IntervalSet.EMPTY, List.of()));
  }

  Optional<ArchivedLayer> findLayer(SequenceId id) {
    return layers.stream().filter(layer -> layer.id().equals(id)).findFirst();
  }

  /** Returns the saved cuts that the archive alone restores. */
  IntervalSet listRestorableCuts() {
    Topology topology = metadata.topology();
    IntervalSet cuts = metadata.watermark().savedEpochs();
    for (SequenceId id : topology.listSequencesThrough(cuts.getLast())) {
      cuts =
          cuts.subtract(
              topology.getEpochsOf(id).subtract(getSequence(id).listReproducibleEpochs()));
    }
    return cuts;
  }

  /** Returns whether cut {@code epoch} needs no delta. */
  boolean hasStartsAt(long epoch) {
    return metadata.topology().listSourcesAt(epoch).stream()
        .allMatch(source -> getSequence(source.getSequenceAt(epoch)).hasStartAt(epoch));
  }

  List<Pack> listPacks() {
    return Stream.of(
            segments.stream().map(Segment::pack),
            layers.stream().flatMap(layer -> Stream.ofNullable(layer.pack())),
            sequences.stream()
                .flatMap(sequence -> sequence.starts().stream())
                .flatMap(start -> Stream.ofNullable(start.manifestPack())))
        .flatMap(packs -> packs)
        .toList();
  }

  /**
   * Returns the next index, with the content of {@code changed}. {@code sweptNumbers} have no
   * unused object.
   */
  ArchiveIndex createSuccessor(ArchiveIndex changed, IntervalSet sweptNumbers) {
    Set<Pack> keptPacks = new HashSet<>(changed.listPacks());
    IntervalSet numbers = unsweptNumbers.subtract(sweptNumbers).add(number + 1);
    for (Pack pack : listPacks()) {
      numbers = keptPacks.contains(pack) ? numbers : numbers.add(pack.indexNumber());
    }
    return new ArchiveIndex(
        archiveId,
        number + 1,
        changed.metadata,
        changed.segments,
        changed.sequences,
        changed.layers,
        numbers,
        null);
  }

  ArchiveIndex updateMetadata(BackupMetadata current) {
    return new ArchiveIndex(
        archiveId,
        number,
        current.mergeWith(metadata),
        segments,
        sequences,
        layers,
        unsweptNumbers,
        locks);
  }

  ArchiveIndex withLocks(@Nullable CutLocks newLocks) {
    return new ArchiveIndex(
        archiveId, number, metadata, segments, sequences, layers, unsweptNumbers, newLocks);
  }

  ArchiveIndex addSegment(Segment segment) {
    return replaceContent(
        Stream.concat(segments.stream(), Stream.of(segment)).toList(), sequences, layers);
  }

  ArchiveIndex putLayer(ArchivedLayer layer) {
    return replaceContent(
        segments,
        sequences,
        Stream.concat(
                layers.stream().filter(other -> !other.id().equals(layer.id())), Stream.of(layer))
            .toList());
  }

  ArchiveIndex putSequence(ArchivedSequence sequence) {
    return replaceContent(
        segments,
        Stream.concat(
                sequences.stream().filter(other -> !other.id().equals(sequence.id())),
                Stream.of(sequence))
            .toList(),
        layers);
  }

  /** Returns only what the saved cuts among {@code retainedEpochs} need. */
  ArchiveIndex retainCuts(IntervalSet retainedEpochs) {
    IntervalSet cuts = metadata.watermark().savedEpochs().intersect(retainedEpochs);
    Set<SequenceId> referenceLayers =
        layers.stream()
            .filter(layer -> layer.pack() == null)
            .map(ArchivedLayer::id)
            .collect(Collectors.toSet());
    List<ArchivedSequence> keptSequences =
        sequences.stream()
            .map(
                sequence ->
                    sequence.retainCuts(
                        cuts.intersect(metadata.topology().getEpochsOf(sequence.id())),
                        referenceLayers))
            .filter(sequence -> !sequence.starts().isEmpty())
            .toList();
    IntervalSet deltaEpochs =
        keptSequences.stream()
            .map(ArchivedSequence::deltaEpochs)
            .reduce(IntervalSet.EMPTY, IntervalSet::unite);
    Set<SequenceId> layerIds =
        keptSequences.stream()
            .flatMap(sequence -> StartCodec.streamLayers(sequence.starts()))
            .collect(Collectors.toSet());
    return replaceContent(
        segments.stream()
            .filter(
                segment ->
                    deltaEpochs.findFirstPresent(segment.firstEpoch()) <= segment.lastEpoch())
            .toList(),
        keptSequences,
        layers.stream().filter(layer -> layerIds.contains(layer.id())).toList());
  }

  /** Returns the packs that may have records of {@code layer}. */
  List<Pack> listPacksOf(ArchivedLayer layer) {
    return layer.pack() != null
        ? List.of(layer.pack())
        : segments.stream()
            .filter(
                segment ->
                    segment.firstEpoch() <= layer.id().baseEpoch()
                        && segment.lastEpoch() >= layer.id().firstEpoch())
            .map(Segment::pack)
            .toList();
  }

  /** See {@link io.crosscut.protocol.message.ArchiveContent#stubs}. */
  List<SequenceId> listStubs() {
    return sequences.stream()
        .filter(sequence -> sequence.getStubEpoch() > 0)
        .map(sequence -> sequence.id().getStubAt(sequence.getStubEpoch()))
        .sorted(Comparator.comparing(SequenceId::toString))
        .toList();
  }

  /** Returns the epochs of the segments among {@code packs}. */
  private IntervalSet listSegmentEpochs(Set<Pack> packs) {
    return segments.stream()
        .filter(segment -> packs.contains(segment.pack()))
        .map(segment -> IntervalSet.ofRange(segment.firstEpoch(), segment.lastEpoch()))
        .reduce(IntervalSet.EMPTY, IntervalSet::unite);
  }

  /** Returns a new set of the layers that may have records in one of {@code packs}. */
  Set<SequenceId> listLayersThatUse(Set<Pack> packs) {
    IntervalSet deltaEpochs = listSegmentEpochs(packs);
    return layers.stream()
        .filter(
            layer ->
                layer.pack() == null
                    ? deltaEpochs.findFirstPresent(layer.id().firstEpoch())
                        <= layer.id().baseEpoch()
                    : packs.contains(layer.pack()))
        .map(ArchivedLayer::id)
        .collect(Collectors.toCollection(HashSet::new));
  }

  /** Returns the cuts whose restore may read one of {@code packs}. */
  IntervalSet listCutsThatUse(Set<Pack> packs) {
    IntervalSet deltaEpochs = listSegmentEpochs(packs);
    Set<SequenceId> layerIds = listLayersThatUse(packs);
    IntervalSet cuts = IntervalSet.EMPTY;
    for (ArchivedSequence sequence : sequences) {
      long lastEpoch = Topology.MAX_EPOCH;
      for (ArchivedStart start : sequence.starts().reversed()) {
        boolean usesPack =
            (start.manifestPack() != null && packs.contains(start.manifestPack()))
                || (!layerIds.isEmpty() && start.layers().stream().anyMatch(layerIds::contains));
        long firstEpoch =
            usesPack ? start.epoch() : deltaEpochs.findFirstPresent(start.epoch() + 1);
        cuts =
            cuts.unite(
                IntervalSet.ofRange(firstEpoch, lastEpoch)
                    .intersect(metadata.topology().getEpochsOf(sequence.id())));
        lastEpoch = start.epoch() - 1;
      }
    }
    return cuts.intersect(listRestorableCuts());
  }

  ArchiveIndex replaceContent(
      List<Segment> newSegments,
      List<ArchivedSequence> newSequences,
      List<ArchivedLayer> newLayers) {
    return new ArchiveIndex(
        archiveId, number, metadata, newSegments, newSequences, newLayers, unsweptNumbers, locks);
  }
}
