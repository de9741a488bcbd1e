package io.crosscut.archive;

import io.crosscut.admin.DataUnavailableException;
import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.HistoryReader;
import io.crosscut.archive.ArchiveIndex.Segment;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackWriter;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/** Copies what the standbys still have of the pack {@code damaged} into new packs. */
record PackRepair(
    Pack damaged,
    HistoryReader standbys,
    StartCopier starts,
    Function<DeltaReader, PackWriter> writerFactory) {
  /** Returns {@code index} with the new packs, which the caller commits. */
  ArchiveIndex rewritePack(ArchiveIndex index) throws IOException {
    ArchiveIndex repaired = index;
    try {
      repaired = rewriteSegment(repaired);
      repaired = rewriteManifest(repaired);
      repaired = rewriteLayers(repaired);
    } catch (DataUnavailableException _) {
      // The standbys have just compacted or lost the data. The next round tries again.
    }
    return repaired;
  }

  /** Returns whether a start at {@code epoch} would make the later cuts intact. */
  boolean needsStartAt(ArchiveIndex index, long epoch) {
    return index.listCutsThatUse(Set.of(damaged)).contains(epoch)
        && index.listLayersThatUse(Set.of(damaged)).stream()
            .filter(id -> index.metadata().topology().getEpochsOf(id.getDeltas()).contains(epoch))
            .allMatch(id -> id.baseEpoch() > index.getSequence(id.getDeltas()).getStubEpoch());
  }

  /** The damaged pack remains for the deltas up to the floor, which the standbys no longer have. */
  private ArchiveIndex rewriteSegment(ArchiveIndex index) throws IOException {
    long floorEpoch = index.metadata().retention().floorEpoch();
    Segment segment =
        index.segments().stream()
            .filter(other -> other.pack().equals(damaged) && other.lastEpoch() > floorEpoch)
            .findFirst()
            .orElse(null);
    if (segment == null) {
      return index;
    }
    long firstEpoch = Math.max(segment.firstEpoch(), floorEpoch + 1);
    IntervalSet epochs = IntervalSet.ofRange(firstEpoch, segment.lastEpoch());
    List<Segment> segments = new ArrayList<>(index.segments());
    segments.remove(segment);
    if (segment.firstEpoch() < firstEpoch) {
      segments.add(new Segment(segment.firstEpoch(), floorEpoch, damaged));
    }
    try (PackWriter writer = writerFactory.apply(standbys)) {
      for (ArchivedSequence sequence : index.sequences()) {
        for (IntervalSet.Range range : sequence.deltaEpochs().intersect(epochs).listRanges()) {
          writer.copyDeltas(sequence.id(), range.first(), range.last(), OptionalLong.empty());
        }
      }
      segments.add(new Segment(firstEpoch, segment.lastEpoch(), writer.finishPack()));
    }
    return index.replaceContent(segments, index.sequences(), index.layers());
  }

  private ArchiveIndex rewriteManifest(ArchiveIndex index) throws IOException {
    for (ArchivedSequence sequence : index.sequences()) {
      for (ArchivedStart start : sequence.starts()) {
        if (damaged.equals(start.manifestPack())) {
          try (PackWriter writer = writerFactory.apply(standbys)) {
            writer.copyManifest(sequence.id(), start.epoch());
            return index.putSequence(
                sequence.putStart(
                    new ArchivedStart(start.epoch(), start.layers(), writer.finishPack())));
          }
        }
      }
    }
    return index;
  }

  /** Also replaces the references to a damaged segment by copies. */
  private ArchiveIndex rewriteLayers(ArchiveIndex index) throws IOException {
    Set<SequenceId> layerIds = index.listLayersThatUse(Set.of(damaged));
    Retention retention = index.metadata().retention();
    List<Long> epochs = new ArrayList<>(retention.listBaseEpochs());
    // Before the first expiry, only a seeded base is a layer.
    epochs.add(index.metadata().watermark().epoch());
    ArchiveIndex repaired = index;
    for (long epoch : epochs.reversed()) {
      for (SourceHistory source : index.metadata().topology().listSourcesAt(epoch)) {
        SequenceId sequence = source.getSequenceAt(epoch);
        if (layerIds.stream().anyMatch(id -> id.getDeltas().equals(sequence))) {
          for (StoredLayer layer : standbys.readStart(sequence, epoch).layers()) {
            if (layerIds.remove(layer.sequence())) {
              repaired = repaired.putLayer(starts.copyParts(layer));
            }
          }
        }
      }
    }
    return repaired;
  }
}
