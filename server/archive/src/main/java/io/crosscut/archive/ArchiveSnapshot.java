package io.crosscut.archive;

import static java.util.Objects.requireNonNull;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.HistoryReader;
import io.crosscut.archive.ArchiveIndex.ArchivedLayer;
import io.crosscut.archive.ArchiveIndex.Segment;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.CatalogProtocol.ReadFrames;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the data that one index describes. Thread-safe. */
final class ArchiveSnapshot implements HistoryReader {
  /** Returns nothing if {@code pack} lacks the data. */
  @FunctionalInterface
  private interface PackRead<T> {
    List<T> readPack(Pack pack) throws IOException;
  }

  private final ArchiveIndex index;
  private final PackReader packs;
  private final NavigableMap<Long, List<Segment>> segmentsByLastEpoch = new TreeMap<>();
  private final Map<SequenceId, ArchivedLayer> layersById = new HashMap<>();
  private final Map<SequenceId, List<ArchivedLayer>> deltaLayersByGeneration;
  private final long maxSegmentLength;

  ArchiveSnapshot(ArchiveIndex index, PackReader packs) {
    this.index = index;
    this.packs = packs;
    index
        .segments()
        .forEach(
            segment ->
                segmentsByLastEpoch
                    .computeIfAbsent(segment.lastEpoch(), _ -> new ArrayList<>())
                    .add(segment));
    index.layers().forEach(layer -> layersById.put(layer.id(), layer));
    deltaLayersByGeneration =
        index.layers().stream()
            .filter(layer -> layer.partCount() == 0 && layer.pack() != null)
            .collect(Collectors.groupingBy(layer -> layer.id().getDeltas()));
    maxSegmentLength =
        index.segments().stream()
            .mapToLong(segment -> segment.lastEpoch() - segment.firstEpoch())
            .max()
            .orElse(0);
  }

  ArchiveIndex getIndex() {
    return index;
  }

  @Override
  public StoredStart readStart(SequenceId sequence, long epoch) throws IOException {
    ArchivedSequence archived = index.getSequence(sequence);
    ArchivedStart start =
        archived
            .findStart(epoch)
            .filter(newest -> archived.deltaEpochs().findFirstAbsent(newest.epoch() + 1) > epoch)
            .orElseThrow(() -> createUnavailableError(sequence, epoch));
    return new StoredStart(true, start.epoch(), describeLayers(start.layers()));
  }

  @Override
  public List<StoredLayer> resolveStub(SequenceId stub) throws IOException {
    return describeLayers(
        index
            .getSequence(stub.getDeltas())
            .findLayersThrough(stub.baseEpoch())
            .orElseThrow(
                () ->
                    new DataUnavailableException(
                        "the archive lacks the layers of source %s up to epoch %d"
                            .formatted(stub.source(), stub.baseEpoch()),
                        null)));
  }

  private List<StoredLayer> describeLayers(List<SequenceId> ids) {
    return ids.stream().map(id -> requireNonNull(layersById.get(id)).toStoredLayer()).toList();
  }

  @Override
  public List<Delta> readDeltas(SequenceId sequence, long first, long last) throws IOException {
    return readAnyPack(sequence, first, pack -> packs.readDeltas(pack, sequence, first, last));
  }

  @Override
  public List<Frame> readFrames(ReadFrames query) throws IOException {
    return readAnyPack(query.sequence(), query.epoch(), pack -> packs.readFrames(pack, query));
  }

  private <T> List<T> readAnyPack(SequenceId sequence, long number, PackRead<T> read)
      throws IOException {
    for (Pack pack : listCandidatePacks(sequence, number)) {
      List<T> items = read.readPack(pack);
      if (!items.isEmpty()) {
        return items;
      }
    }
    throw createUnavailableError(sequence, number);
  }

  private List<Pack> listCandidatePacks(SequenceId sequence, long number) {
    if (sequence.isBase()) {
      return Stream.ofNullable(layersById.get(sequence))
          .flatMap(layer -> Stream.ofNullable(layer.pack()))
          .toList();
    }
    // The cut at a start must not depend on a segment. Its manifest pack has no frames.
    Stream<Pack> manifestPacks =
        index
            .getSequence(sequence)
            .findStart(number)
            .filter(start -> start.epoch() == number)
            .map(ArchivedStart::manifestPack)
            .stream();
    Stream<Pack> layerPacks =
        deltaLayersByGeneration.getOrDefault(sequence, List.of()).stream()
            .filter(layer -> layer.id().firstEpoch() <= number && number <= layer.id().baseEpoch())
            .map(layer -> requireNonNull(layer.pack()));
    return Stream.concat(
            Stream.concat(manifestPacks, layerPacks),
            segmentsByLastEpoch
                .subMap(number, true, number + maxSegmentLength, true)
                .values()
                .stream()
                .flatMap(List::stream)
                .filter(segment -> segment.firstEpoch() <= number)
                .map(Segment::pack))
        .toList();
  }

  private static DataUnavailableException createUnavailableError(SequenceId sequence, long number) {
    return new DataUnavailableException(
        "the archive lacks " + sequence.describeDelta(number), null);
  }
}
