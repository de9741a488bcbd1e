package io.crosscut.archive;

import io.crosscut.admin.DeltaReader;
import io.crosscut.archive.ArchiveIndex.ArchivedLayer;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.archive.pack.PackWriter;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.StoredLayer;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the standbys' bases to an index during one round. Each method returns the changed index,
 * which the caller commits. See journal/layer-eviction.md.
 */
final class StartCopier {
  private static final Logger LOGGER = LoggerFactory.getLogger(StartCopier.class);

  private final Archiver.Context context;
  private final PackReader packs;
  private final Function<DeltaReader, PackWriter> writerFactory;
  private final Set<Pack> verifiedPacks = new HashSet<>();

  /** {@code writerFactory} returns the writer of a new pack that copies from its argument. */
  StartCopier(
      Archiver.Context context, PackReader packs, Function<DeltaReader, PackWriter> writerFactory) {
    this.context = context;
    this.packs = packs;
    this.writerFactory = writerFactory;
  }

  /** Adds the standbys' {@code start}, unless {@code index} has one at its epoch. */
  ArchiveIndex copyStart(ArchiveIndex index, SequenceId sequence, StoredStart start)
      throws IOException {
    if (index.getSequence(sequence).hasStartAt(start.epoch())) {
      return index;
    }
    ArchiveIndex changed = index;
    List<SequenceId> layerIds = new ArrayList<>();
    for (StoredLayer layer : start.layers()) {
      SequenceId id = layer.sequence();
      if (id.isStub()) {
        layerIds.addAll(resolveStub(index, id));
      } else {
        layerIds.add(id);
        if (index.findLayer(id).isEmpty()) {
          changed =
              changed.putLayer(
                  hasDeltasOf(index, id) ? referToIntactDeltas(index, layer) : copyParts(layer));
        }
      }
    }
    Pack manifestPack = null;
    if (start.epoch() >= sequence.generation()) {
      try (PackWriter writer = writerFactory.apply(context.standbys())) {
        writer.copyManifest(sequence, start.epoch());
        manifestPack = writer.finishPack();
      }
    }
    return changed.putSequence(
        index
            .getSequence(sequence)
            .putStart(new ArchivedStart(start.epoch(), layerIds, manifestPack)));
  }

  /**
   * Returns {@code start} with a reference to the deltas from there to {@code floorEpoch}, if
   * {@code index} has them. A standby then needs no space for the layers that it has not built yet.
   */
  static StoredStart extendToFloor(
      ArchiveIndex index, SequenceId sequence, StoredStart start, long floorEpoch) {
    if (start.epoch() >= floorEpoch) {
      return start;
    }
    SequenceId layer = sequence.getLayer(start.epoch() + 1, floorEpoch, false);
    return hasDeltasOf(index, layer)
        ? new StoredStart(
            true,
            floorEpoch,
            Stream.concat(start.layers().stream(), Stream.of(new StoredLayer(layer, 0))).toList())
        : start;
  }

  /**
   * Lets the standbys delete the layers of {@code start}, which {@code index} has (rule 33). Each
   * is read first, because it can have been damaged since its upload, and is then copied again.
   */
  ArchiveIndex addStub(ArchiveIndex index, SequenceId sequence, StoredStart start)
      throws IOException {
    ArchivedSequence archived = index.getSequence(sequence);
    ArchiveIndex changed = index;
    for (SequenceId id : archived.findStart(start.epoch()).orElseThrow().layers()) {
      try {
        if (id.baseEpoch() > archived.getStubEpoch()) {
          verifyPacks(index.listPacksOf(index.findLayer(id).orElseThrow()));
        }
      } catch (CorruptDataException damage) {
        LOGGER.warn("copying layer {} to the archive again: {}", id, damage.getMessage());
        changed =
            changed.putLayer(
                copyRecords(
                    start.layers().stream()
                        .filter(layer -> layer.sequence().equals(id))
                        .findFirst()
                        .orElseThrow(() -> damage)));
      }
    }
    return changed.putSequence(archived.addStub(start.epoch()));
  }

  /**
   * Reads the packs of the archived start at {@code epoch}, and returns whether they are intact. It
   * omits the layers that the standbys have already evicted.
   */
  boolean isStartIntact(ArchiveIndex index, SequenceId sequence, long epoch) throws IOException {
    long evictedEpoch =
        context.standbys().readStart(sequence, epoch).layers().stream()
            .map(StoredLayer::sequence)
            .filter(SequenceId::isStub)
            .mapToLong(SequenceId::baseEpoch)
            .max()
            .orElse(0);
    ArchivedStart start = index.getSequence(sequence).findStart(epoch).orElseThrow();
    try {
      verifyPacks(Stream.ofNullable(start.manifestPack()).toList());
      for (SequenceId id : start.layers()) {
        if (id.baseEpoch() > evictedEpoch) {
          verifyPacks(index.listPacksOf(index.findLayer(id).orElseThrow()));
        }
      }
      return true;
    } catch (CorruptDataException damage) {
      LOGGER.warn("the standbys keep the base of cut {}: {}", epoch, damage.getMessage());
      return false;
    }
  }

  /**
   * Returns the references whose deltas no cut from {@code floorEpoch} on replays. They alone keep
   * their segments, which also have the expired deltas of all other sources.
   */
  static List<ArchivedLayer> listExpiredReferences(ArchiveIndex index, long floorEpoch) {
    return index.layers().stream()
        .filter(layer -> layer.pack() == null)
        .filter(
            layer ->
                index
                    .getSequence(layer.id().getDeltas())
                    .findStart(floorEpoch)
                    .filter(start -> layer.id().baseEpoch() <= start.epoch())
                    .isPresent())
        .toList();
  }

  /** Copies the deltas of {@code reference} from the segments into a pack of their own. */
  ArchiveIndex moveDeltas(ArchiveIndex index, ArchivedLayer reference) throws IOException {
    return index.putLayer(
        copyDeltas(new ArchiveSnapshot(index, packs), reference.id(), reference.initialChains()));
  }

  private static List<SequenceId> resolveStub(ArchiveIndex index, SequenceId stub)
      throws IOException {
    return index
        .getSequence(stub.getDeltas())
        .findLayersThrough(stub.baseEpoch())
        .orElseThrow(
            () ->
                new IOException(
                    ("only a detached archive has source %s up to epoch %d; detach this one until"
                            + " the cuts from before the source's reseed have expired")
                        .formatted(stub.source(), stub.baseEpoch())));
  }

  /** Returns whether the segments have the records of {@code layer}, and the chains before them. */
  private static boolean hasDeltasOf(ArchiveIndex index, SequenceId layer) {
    ArchivedSequence archived = index.getSequence(layer.getDeltas());
    long previousEpoch = layer.firstEpoch() - 1;
    return !layer.isSorted()
        && archived.deltaEpochs().findFirstAbsent(layer.firstEpoch()) > layer.baseEpoch()
        && (archived.deltaEpochs().contains(previousEpoch) || archived.hasStartAt(previousEpoch));
  }

  /** Returns a reference to the segments, or a copy if this round has found one of them damaged. */
  private ArchivedLayer referToIntactDeltas(ArchiveIndex index, StoredLayer layer)
      throws IOException {
    SequenceId id = layer.sequence();
    try {
      ArchivedLayer reference =
          new ArchivedLayer(id, 0, null, readInitialChains(new ArchiveSnapshot(index, packs), id));
      if (index.listPacksOf(reference).stream()
          .noneMatch(packs.listDamagedObjects()::containsKey)) {
        return reference;
      }
    } catch (CorruptDataException damage) {
      LOGGER.warn("copying layer {} from the standbys: {}", id, damage.getMessage());
    }
    return copyRecords(layer);
  }

  private static long[] readInitialChains(DeltaReader source, SequenceId layer) throws IOException {
    long previousEpoch = layer.firstEpoch() - 1;
    return previousEpoch < layer.generation()
        ? new long[0]
        : source
            .readDeltas(layer.getDeltas(), previousEpoch, previousEpoch)
            .getFirst()
            .manifest()
            .chains();
  }

  /**
   * Copies {@code layer} from the standbys, which have that of {@link #extendToFloor} as deltas.
   */
  private ArchivedLayer copyRecords(StoredLayer layer) throws IOException {
    SequenceId id = layer.sequence();
    return layer.partCount() > 0 || id.isSorted()
        ? copyParts(layer)
        : copyDeltas(context.standbys(), id, readInitialChains(context.standbys(), id));
  }

  private ArchivedLayer copyDeltas(DeltaReader source, SequenceId layer, long[] initialChains)
      throws IOException {
    try (PackWriter writer = writerFactory.apply(source)) {
      writer.copyDeltas(
          layer.getDeltas(), layer.firstEpoch(), layer.baseEpoch(), OptionalLong.empty());
      return new ArchivedLayer(layer, 0, writer.finishPack(), initialChains);
    }
  }

  ArchivedLayer copyParts(StoredLayer layer) throws IOException {
    try (PackWriter writer = writerFactory.apply(context.standbys())) {
      writer.copyDeltas(layer.sequence(), 1, layer.partCount(), OptionalLong.empty());
      return new ArchivedLayer(
          layer.sequence(), layer.partCount(), writer.finishPack(), new long[0]);
    }
  }

  private void verifyPacks(List<Pack> layerPacks) throws IOException {
    for (Pack pack : layerPacks) {
      if (!verifiedPacks.contains(pack)) {
        packs.verifyPack(pack, context.executor());
        verifiedPacks.add(pack);
      }
    }
  }
}
