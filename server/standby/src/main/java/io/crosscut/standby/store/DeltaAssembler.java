package io.crosscut.standby.store;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.crosscut.protocol.frame.DeltaManifest;
import io.crosscut.protocol.frame.FrameSetId;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.PartialSetList;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.CatalogProtocol.Delta;
import io.crosscut.protocol.message.ReplicationProtocol.RepairRequest;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.protocol.message.ShippingProtocol.Inventory;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.standby.store.StoreEntry.DeltaEntry;
import io.crosscut.standby.store.StoreEntry.SetPositions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the frames of one sequence, which arrive in any order and possibly twice, until they
 * form complete deltas. It does no I/O, and its memory follows the incomplete deltas only.
 */
final class DeltaAssembler {
  /** A checkpointed set. */
  record SavedSet(FrameSetId id, List<FrameLocation> frames, long touchedAtEpoch) {}

  /** The checkpointed state of an assembler. */
  record SavedState(
      SequenceId sequence,
      IntervalSet completeEpochs,
      long expiredThrough,
      List<SavedSet> sets,
      List<DeltaManifest> manifests,
      NewestMarker newestMarker,
      ChainLinks.SavedState links,
      long partCount,
      @Nullable IntervalSet corruptEpochs,
      @Nullable NewestMarker foldedMarker) {}

  /** Chunks that no delta has claimed after this many further deltas are an abandoned upload. */
  private static final long BLOB_EXPIRY_EPOCHS = 6000;

  private static final class OpenSet {
    final TreeMap<Integer, FrameLocation> frames = new TreeMap<>();
    IntervalSet indexes = IntervalSet.EMPTY;
    long touchedAtEpoch;

    void addFrame(FrameLocation frame, long epoch) {
      frames.put(frame.index(), frame);
      indexes = indexes.add(frame.index());
      touchedAtEpoch = epoch;
    }
  }

  private final SequenceId sequence;
  private final Map<FrameSetId, OpenSet> openSets = new LinkedHashMap<>();

  /** Has the indexes of each of {@link #openSets}. */
  private final PartialSetList.Builder partialSets = new PartialSetList.Builder();

  private final Map<FrameSetId, DeltaManifest> manifests = new LinkedHashMap<>();
  private final ChainLinks links;
  private IntervalSet completeEpochs;
  private IntervalSet corruptEpochs;
  private long expiredThrough;
  private NewestMarker newestMarker;
  private @Nullable NewestMarker foldedMarker;
  private long partCount;

  DeltaAssembler(SequenceId sequence) {
    this(
        new SavedState(
            sequence,
            IntervalSet.EMPTY,
            0,
            List.of(),
            List.of(),
            NewestMarker.NONE,
            ChainLinks.SavedState.EMPTY,
            0,
            null,
            null));
    expireThrough(sequence.getFirstNumber() - 1);
  }

  DeltaAssembler(SavedState state) {
    sequence = state.sequence();
    completeEpochs = state.completeEpochs();
    expiredThrough = state.expiredThrough();
    newestMarker = state.newestMarker();
    foldedMarker = state.foldedMarker();
    links = new ChainLinks(state.links());
    partCount = state.partCount();
    corruptEpochs = requireNonNullElse(state.corruptEpochs(), IntervalSet.EMPTY);
    state.manifests().forEach(manifest -> manifests.put(manifest.getManifestSet(), manifest));
    addSets(state.sets(), _ -> true);
  }

  SavedState saveState() {
    return new SavedState(
        sequence,
        completeEpochs,
        expiredThrough,
        saveSets(),
        List.copyOf(manifests.values()),
        newestMarker,
        links.saveState(),
        partCount,
        corruptEpochs.isEmpty() ? null : corruptEpochs,
        foldedMarker);
  }

  SequenceSnapshot createSnapshot() {
    return new SequenceSnapshot(
        new Inventory(completeEpochs, partialSets.createSnapshot()),
        newestMarker,
        requireNonNullElse(foldedMarker, NewestMarker.NONE),
        expiredThrough,
        links.getBrokenEpochs(),
        corruptEpochs,
        partCount);
  }

  boolean needsFrame(Frame frame) {
    OpenSet set = openSets.get(frame.set());
    return !completeEpochs.contains(frame.set().getEpoch())
        && (set == null || !set.indexes.contains(frame.index()));
  }

  /** Notes that {@code frame} is in the log at {@code position}. */
  void addFrame(Frame frame, long position) throws IOException {
    if (frame.set().kind() == FrameSetId.Kind.MANIFEST) {
      DeltaManifest manifest = DeltaManifest.decode(frame);
      manifests.put(frame.set(), manifest);
      if (manifest.getEpoch() > newestMarker.epoch()) {
        newestMarker = newestMarker.getMaximum(NewestMarker.fromManifest(manifest));
      }
      if (manifest.baseEnd() != null && manifest.baseEnd().delta() != null) {
        foldedMarker = NewestMarker.fromManifest(manifest.baseEnd().delta().manifest());
      }
    }
    addLocation(
        frame.set(),
        new FrameLocation(frame.index(), position, frame.payload().length),
        newestMarker.epoch());
  }

  /** Returns an entry for each epoch whose frames are now all present. */
  Collection<DeltaEntry> findCompleteDeltas() {
    Map<Long, DeltaEntry> entries = new TreeMap<>();
    for (DeltaManifest manifest : manifests.values()) {
      // The blobs are sent in order, so the last ones end most checks at once.
      if (manifest.blobs().reversed().stream()
              .allMatch(
                  blob ->
                      blob.getChunkCount() == 0
                          || hasFrames(blob.getFrameSet(), blob.getChunkCount()))
          && manifest.listFrameCounts().entrySet().stream()
              .allMatch(set -> hasFrames(set.getKey(), set.getValue()))) {
        entries.putIfAbsent(manifest.getEpoch(), createEntry(manifest));
      }
    }
    return entries.values();
  }

  /** Returns whether every frame that {@code entry} locates has been added. */
  boolean hasFramesOf(DeltaEntry entry) {
    return entry.sets().stream().allMatch(set -> hasFrames(set.set(), set.positions().length));
  }

  /** Removes the frames that {@code entry} now locates, and other sessions' frames of its epoch. */
  void markComplete(DeltaEntry entry) {
    DeltaManifest manifest = entry.delta().manifest();
    long epoch = manifest.getEpoch();
    links.addDelta(manifest, completeEpochs);
    completeEpochs = completeEpochs.add(epoch);
    partCount = manifest.baseEnd() == null ? partCount : epoch;
    entry.sets().forEach(set -> removeSet(set.set()));
    manifests.keySet().removeIf(set -> set.getEpoch() == epoch);
    long expiryEpoch = completeEpochs.findFirstAbsent(1) - BLOB_EXPIRY_EPOCHS;
    removeSets(
        (id, set) ->
            id.getEpoch() == epoch
                || (id.kind() == FrameSetId.Kind.BLOB
                    && Math.max(set.touchedAtEpoch, sequence.getFirstNumber()) < expiryEpoch));
  }

  /**
   * Makes a damaged delta incomplete, so that repair fetches the frames that are not intact. A
   * corrupt one stays complete, because repair would fetch the same content.
   */
  void reopenDelta(DeltaCheck check) {
    if (check.corruptObject() != null) {
      corruptEpochs = corruptEpochs.add(check.epoch());
    } else if (check.epoch() > expiredThrough) {
      completeEpochs = completeEpochs.subtract(IntervalSet.ofRange(check.epoch(), check.epoch()));
      check
          .intactFrames()
          .forEach(
              (set, frames) ->
                  addSets(List.of(new SavedSet(set, frames, newestMarker.epoch())), _ -> true));
      if (check.manifest() != null) {
        manifests.put(check.manifest().getManifestSet(), check.manifest());
      }
    }
  }

  /** Removes two consecutive complete deltas that belong to different histories. */
  void discardBrokenLink(DeltaManifest first, DeltaManifest second) {
    IntervalSet epochs = IntervalSet.ofRange(first.getEpoch(), second.getEpoch());
    links.removeBrokenLink(first, second, completeEpochs);
    completeEpochs = completeEpochs.subtract(epochs);
    corruptEpochs = corruptEpochs.subtract(epochs);
  }

  /** Removes the deltas up to {@code epoch}, complete or not. */
  void expireThrough(long epoch) {
    expiredThrough = Math.max(expiredThrough, epoch);
    completeEpochs = completeEpochs.unite(IntervalSet.ofRange(1, epoch));
    corruptEpochs = corruptEpochs.subtract(IntervalSet.ofRange(1, epoch));
    links.expireThrough(epoch);
    removeSets((id, _) -> completeEpochs.contains(id.getEpoch()));
    manifests.keySet().retainAll(openSets.keySet());
  }

  /** Returns the position of the oldest frame that is known to belong to an incomplete delta. */
  long findOldestNeededPosition() {
    return mapSetsToEpochs().entrySet().stream()
        .filter(set -> set.getValue() > 0)
        .flatMap(set -> requireNonNull(openSets.get(set.getKey())).frames.values().stream())
        .mapToLong(FrameLocation::position)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Removes the chunks of uploads before {@code position}. The agent resends them if a record
   * commits the upload.
   */
  void discardFramesBefore(long position) {
    retainFrames(framePosition -> framePosition >= position);
  }

  /** Returns the positions of the frames that belong to no complete delta, in increasing order. */
  List<Long> listFramePositions() {
    return openSets.values().stream()
        .flatMap(set -> set.frames.values().stream())
        .map(FrameLocation::position)
        .sorted()
        .toList();
  }

  /** Removes those of {@link #listFramePositions} that fail {@code positionFilter}. */
  void retainFrames(LongPredicate positionFilter) {
    List<SavedSet> sets = saveSets();
    removeSets((_, _) -> true);
    addSets(sets, positionFilter);
    manifests.keySet().retainAll(openSets.keySet());
  }

  /** Locates the frames that {@code request} asks for. */
  RepairPlan planRepair(RepairRequest request) {
    Map<FrameSetId, IntervalSet> present = request.inventory().indexPartialSets();
    NavigableMap<Long, List<Long>> positionsByEpoch = new TreeMap<>();
    mapSetsToEpochs()
        .forEach(
            (set, epoch) -> {
              if (epoch > 0
                  && epoch <= request.throughEpoch()
                  && !request.inventory().completeEpochs().contains(epoch)) {
                IntervalSet indexes = present.getOrDefault(set, IntervalSet.EMPTY);
                requireNonNull(openSets.get(set)).frames.values().stream()
                    .filter(frame -> !indexes.contains(frame.index()))
                    .forEach(
                        frame ->
                            positionsByEpoch
                                .computeIfAbsent(epoch, _ -> new ArrayList<>())
                                .add(frame.position()));
              }
            });
    return new RepairPlan(
        request, createSnapshot().getStoredEpochs().subtract(corruptEpochs), positionsByEpoch);
  }

  /** Returns the epoch of each open set; 0 for a blob that no manifest names. */
  private Map<FrameSetId, Long> mapSetsToEpochs() {
    Map<FrameSetId, Long> epochsBySet = new LinkedHashMap<>();
    openSets.keySet().forEach(set -> epochsBySet.put(set, set.getEpoch()));
    for (DeltaManifest manifest : manifests.values()) {
      manifest
          .blobs()
          .forEach(blob -> epochsBySet.replace(blob.getFrameSet(), manifest.getEpoch()));
    }
    return epochsBySet;
  }

  private List<SavedSet> saveSets() {
    return openSets.entrySet().stream()
        .map(
            set ->
                new SavedSet(
                    set.getKey(),
                    List.copyOf(set.getValue().frames.values()),
                    set.getValue().touchedAtEpoch))
        .toList();
  }

  private void addSets(List<SavedSet> sets, LongPredicate positionFilter) {
    for (SavedSet set : sets) {
      set.frames().stream()
          .filter(frame -> positionFilter.test(frame.position()))
          .forEach(frame -> addLocation(set.id(), frame, set.touchedAtEpoch()));
    }
  }

  private boolean hasFrames(FrameSetId id, int count) {
    OpenSet set = openSets.get(id);
    return set != null && set.indexes.findFirstAbsent(0) >= count;
  }

  private DeltaEntry createEntry(DeltaManifest manifest) {
    List<SetPositions> sets = new ArrayList<>();
    long compressedBytes = 0;
    for (Map.Entry<FrameSetId, Integer> count : manifest.listFrameCounts().entrySet()) {
      Collection<FrameLocation> frames =
          requireNonNull(openSets.get(count.getKey())).frames.headMap(count.getValue()).values();
      sets.add(
          new SetPositions(
              count.getKey(),
              frames.stream().mapToLong(FrameLocation::position).toArray(),
              frames.stream().mapToLong(FrameLocation::payloadBytes).toArray()));
      if (count.getKey().kind() != FrameSetId.Kind.MANIFEST) {
        compressedBytes += frames.stream().mapToLong(FrameLocation::payloadBytes).sum();
      }
    }
    return new DeltaEntry(sequence, new Delta(manifest, compressedBytes), sets);
  }

  private void addLocation(FrameSetId id, FrameLocation frame, long epoch) {
    OpenSet set = openSets.computeIfAbsent(id, _ -> new OpenSet());
    set.addFrame(frame, epoch);
    partialSets.putSet(id, set.indexes);
  }

  private void removeSet(FrameSetId id) {
    openSets.remove(id);
    partialSets.removeSet(id);
  }

  private void removeSets(BiPredicate<FrameSetId, OpenSet> condition) {
    openSets.entrySet().stream()
        .filter(set -> condition.test(set.getKey(), set.getValue()))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::removeSet);
  }
}
