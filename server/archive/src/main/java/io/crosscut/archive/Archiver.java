package io.crosscut.archive;

import static io.crosscut.platform.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.crosscut.admin.DeltaReader;
import io.crosscut.admin.HistoryReader;
import io.crosscut.archive.ArchiveIndex.ArchivedLayer;
import io.crosscut.archive.ArchiveIndex.Segment;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.archive.pack.PackWriter;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.message.ArchiveContent;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.CatalogProtocol.StoredStart;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.Topology;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One round of copying saved cuts into the archive, and of deleting what has expired there (rule
 * 33). It may be killed at any point, and may run concurrently with the round of another leader.
 */
public final class Archiver {
  /**
   * What the rounds of one process share.
   *
   * @param executor runs reads and uploads in parallel
   * @param reports receives the content of the archive whenever it has been read back
   */
  public record Context(
      ObjectStore store,
      ArchiveKey key,
      HistoryReader standbys,
      Executor executor,
      RandomGenerator random,
      Consumer<ArchiveContent> reports) {}

  private static final int MAX_CUTS_PER_SEGMENT = 4096;

  /** A restore replays about this fraction of the archive's retention at most. */
  private static final int STARTS_PER_RETENTION = 32;

  /** Keeps the deletion of much expired data from delaying new cuts. */
  private static final int MAX_SWEPT_NUMBERS_PER_ROUND = 8;

  private static final int MAX_MOVED_LAYERS_PER_ROUND = 16;

  private final Context context;
  private final BackupMetadata metadata;
  private final ArchiveState state;
  private final Keyring keyring;
  private final IndexStore indexes;
  private final PackReader packs;
  private final ArchiveLocker locker;
  private final StartCopier starts;

  /** The newest index that the store has returned. */
  private ArchiveIndex stored;

  /** That index with the changes that are not committed yet. */
  @SuppressWarnings("NullAway.Init") // The constructor calls acceptIndex.
  private ArchiveIndex index;

  private IntervalSet sweptNumbers = IntervalSet.EMPTY;

  /** The held cuts whose archived base this round or an earlier one has read and found intact. */
  private final Set<Long> verifiedBaseEpochs;

  /** Opens or creates the archive of the catalog whose committed state is in {@code metadata}. */
  public Archiver(Context context, BackupMetadata metadata) throws IOException {
    this.context = context;
    this.metadata = metadata;
    state = requireNonNull(metadata.retention().getPolicy().archive());
    verifiedBaseEpochs = new HashSet<>(state.content().baseEpochs());
    keyring = openKeyring();
    indexes = new IndexStore(context.store(), keyring);
    packs = new PackReader(context.store(), keyring);
    locker = new ArchiveLocker(context.store(), state.periodMs());
    starts = new StartCopier(context, packs, this::createPackWriter);
    stored =
        indexes
            .readNewestIndex()
            .orElseGet(() -> ArchiveIndex.createEmpty(state.archiveId(), metadata));
    if (stored.number() == 0) {
      keyring.requireConditionalWrites();
    }
    requireCurrentIndex(stored);
    locker.lockCopiedArchive(stored);
    acceptIndex(stored);
  }

  private Keyring openKeyring() throws IOException {
    Optional<Keyring> existing = Keyring.findKeyring(context.store(), context.key());
    if (existing.isEmpty()
        && (state.content().indexNumber() > 0
            || IndexStore.openObject(context.store()).findNewestNumber() > 0)) {
      throw new IOException(
          context.store()
              + " lacks the archive's keys; check the location, and that all standbys share it");
    }
    return existing.isPresent()
        ? existing.get()
        : Keyring.createKeyring(context.store(), context.key());
  }

  private void requireCurrentIndex(ArchiveIndex newest) throws IOException {
    if (newest.archiveId() != state.archiveId()) {
      throw new IOException(
          context.store()
              + " contains the archive of another backup, or a detached one; choose an empty"
              + " location");
    }
    if (newest.number() < state.content().indexNumber()) {
      throw new IOException(
          "the archive %s has index %s, but had index %s; restore its newer objects"
              .formatted(context.store(), newest.number(), state.content().indexNumber()));
    }
  }

  private void acceptIndex(ArchiveIndex newest) throws IOException {
    requireCurrentIndex(newest);
    locker.lockIndex(newest);
    stored = newest;
    index = newest.updateMetadata(metadata);
    if (newest.number() > 0) {
      reportContent();
    }
  }

  private void reportContent() {
    List<Long> baseEpochs =
        metadata.retention().listHolds().stream()
            .filter(epoch -> verifiedBaseEpochs.contains(epoch) && stored.hasStartsAt(epoch))
            .toList();
    context
        .reports()
        .accept(
            new ArchiveContent(
                stored.archiveId(),
                stored.metadata().watermark().timeline(),
                stored.number(),
                stored.listRestorableCuts(),
                baseEpochs,
                stored.listStubs()));
  }

  /**
   * Archives the cuts of the standbys except {@code lostEpochs}, deletes what has expired, and
   * repairs what is damaged. Throws if damage remains.
   */
  public void runRound(IntervalSet lostEpochs, Duration epochInterval) throws IOException {
    try {
      updateContent(lostEpochs, epochInterval);
    } catch (CorruptDataException e) {
      // New deltas continue the newest segment, so no round succeeds until that is repaired.
      acceptIndex(stored);
      scrubObjects();
      throw e;
    } catch (InterruptedIOException e) {
      throw e;
    } catch (IOException e) {
      try {
        releaseSpace();
      } catch (IOException secondFailure) {
        e.addSuppressed(secondFailure);
      }
      throw e;
    }
    scrubObjects();
  }

  /**
   * Deletes what has expired, and the uploads of a failed round, without copying a cut. The store
   * may be full, and an object may be deleted only after a commit.
   */
  private void releaseSpace() throws IOException {
    if (stored.number() == 0) {
      return;
    }
    // A failed commit can have taken effect.
    acceptIndex(indexes.readNewestIndex().orElse(stored));
    if (hasExpiredPacks()) {
      indexes.deletePredecessors(stored);
      commitIndex();
      sweepObjects();
    } else if (!context.store().listNames(Pack.formatDirectory(stored.number() + 1)).isEmpty()) {
      commitIndex();
    }
    moveExpiredReferences();
  }

  private boolean hasExpiredPacks() {
    return index.retainCuts(metadata.retention().listRetainedEpochs()).listPacks().size()
        < index.listPacks().size();
  }

  private void updateContent(IntervalSet lostEpochs, Duration epochInterval) throws IOException {
    Retention retention = metadata.retention();
    IntervalSet cuts =
        retention.selectRestorable(metadata.watermark().savedEpochs()).subtract(lostEpochs);
    sweepObjects();
    // An unreadable old hold must not stop the floor, so the later cuts come first.
    copyCuts(cuts.intersect(IntervalSet.ofRange(retention.floorEpoch(), Topology.MAX_EPOCH)));
    if (hasExpiredPacks()
        || index.metadata().differsFrom(stored.metadata())
        || locker.hasPendingLocks(stored, index)) {
      commitIndex();
    }
    for (long epoch : retention.listBaseEpochs()) {
      if (cuts.contains(epoch) && retention.heldEpochs().contains(epoch)) {
        copyStarts(epoch, 0);
        verifyHeldBase(epoch);
      }
    }
    copyCuts(cuts.intersect(retention.listRetainedEpochs()));
    if (cuts.getLast() >= retention.floorEpoch()) {
      // The floor can have moved during this round, but not beyond its last cut.
      copyStarts(
          cuts.getLast(),
          Math.max(1, state.periodMs() / STARTS_PER_RETENTION / epochInterval.toMillis()));
    }
    moveExpiredReferences();
  }

  private void scrubObjects() throws IOException {
    keyring.repairCopies(context.store(), context.key());
    new ArchiveScrubber(context.store(), packs, this, context.random()).scrubObjects();
  }

  ArchiveIndex getStoredIndex() {
    return stored;
  }

  void relockPack(Pack pack) throws IOException {
    locker.relockPacks(stored, pack::equals);
  }

  /** Copies the content of a damaged pack again, and returns whether no cut needs it any more. */
  boolean tryRepairPack(Pack pack) throws IOException {
    long floorEpoch = metadata.retention().floorEpoch();
    PackRepair repair = new PackRepair(pack, context.standbys(), starts, this::createPackWriter);
    ArchiveIndex repaired = repair.rewritePack(index);
    if (!repaired.equals(index)) {
      index = repaired;
      commitIndex();
    }
    if (repair.needsStartAt(index, floorEpoch)) {
      // The standbys' newest base can precede the floor.
      copyStarts(floorEpoch, 1);
    }
    return !stored.listPacks().contains(pack);
  }

  /** Commits what the archive lacks of {@code cuts}, oldest first, in segments. */
  private void copyCuts(IntervalSet cuts) throws IOException {
    for (long nextEpoch = 0; ; ) {
      IntervalSet pending =
          cuts.intersect(index.metadata().watermark().savedEpochs())
              .subtract(stored.listRestorableCuts());
      long firstEpoch = pending.findFirstPresent(nextEpoch);
      if (firstEpoch > pending.getLast()) {
        return;
      }
      nextEpoch = Math.min(pending.findFirstAbsent(firstEpoch), firstEpoch + MAX_CUTS_PER_SEGMENT);
      copySegment(IntervalSet.ofRange(firstEpoch, nextEpoch - 1));
    }
  }

  private void copySegment(IntervalSet cuts) throws IOException {
    Map<SequenceId, IntervalSet> missingDeltas = new LinkedHashMap<>();
    for (SequenceId sequence : metadata.topology().listSequencesThrough(cuts.getLast())) {
      IntervalSet epochs = cuts.intersect(metadata.topology().getEpochsOf(sequence));
      if (!epochs.isEmpty()) {
        missingDeltas.put(
            sequence,
            IntervalSet.ofRange(
                prepareSequence(sequence, epochs.findFirstPresent(0)) + 1, epochs.getLast()));
      }
    }
    missingDeltas.replaceAll(
        (sequence, epochs) -> epochs.subtract(index.getSequence(sequence).deltaEpochs()));
    IntervalSet allEpochs =
        missingDeltas.values().stream().reduce(IntervalSet.EMPTY, IntervalSet::unite);
    if (!allEpochs.isEmpty()) {
      HistoryReader archive = new ArchiveSnapshot(index, packs);
      try (PackWriter writer = createPackWriter(context.standbys())) {
        for (Map.Entry<SequenceId, IntervalSet> missing : missingDeltas.entrySet()) {
          SequenceId sequence = missing.getKey();
          for (IntervalSet.Range range : missing.getValue().listRanges()) {
            writer.copyDeltas(
                sequence,
                range.first(),
                range.last(),
                readChain(archive, sequence, range.first() - 1));
            index =
                index.putSequence(
                    index.getSequence(sequence).addDeltas(range.first(), range.last()));
          }
        }
        index =
            index.addSegment(
                new Segment(
                    allEpochs.findFirstPresent(0), allEpochs.getLast(), writer.finishPack()));
      }
    }
    commitIndex();
  }

  /** Returns the hash chain after delta {@code epoch}, if the generation has that delta. */
  private static OptionalLong readChain(HistoryReader archive, SequenceId sequence, long epoch)
      throws IOException {
    return epoch < sequence.generation()
        ? OptionalLong.empty()
        : OptionalLong.of(
            archive.readDeltas(sequence, epoch, epoch).getFirst().manifest().getChain());
  }

  /**
   * Returns an epoch up to {@code firstEpoch} that the archive reproduces, and after which the
   * standbys have all deltas. Copies their start if there is none.
   */
  private long prepareSequence(SequenceId sequence, long firstEpoch) throws IOException {
    IntervalSet reproducible =
        index
            .getSequence(sequence)
            .listReproducibleEpochs()
            .intersect(IntervalSet.ofRange(0, firstEpoch));
    StoredStart start = context.standbys().readStart(sequence, firstEpoch);
    if (!reproducible.isEmpty() && reproducible.getLast() >= start.epoch()) {
      return reproducible.getLast();
    }
    index = starts.copyStart(index, sequence, start);
    return start.epoch();
  }

  /**
   * Commits the standbys' starts for cut {@code epoch}, and a stub wherever they request one.
   *
   * @param minDistance the least number of epochs from the preceding archived start; with 0, only
   *     starts at {@code epoch} itself are copied
   */
  private void copyStarts(long epoch, long minDistance) throws IOException {
    for (SourceHistory source : metadata.topology().listSourcesAt(epoch)) {
      SequenceId sequence = source.getSequenceAt(epoch);
      long previousEpoch =
          index.getSequence(sequence).findStart(epoch).map(ArchivedStart::epoch).orElse(-1L);
      long minEpoch = minDistance == 0 ? epoch : previousEpoch + minDistance;
      StoredStart start = context.standbys().readStart(sequence, epoch);
      StoredStart evicted =
          StartCopier.extendToFloor(
              index, sequence, start, Math.min(epoch, metadata.retention().floorEpoch()));
      if (start.requestsEviction()
          && evicted.epoch() > index.getSequence(sequence).getStubEpoch()
          && !evicted.layers().isEmpty()) {
        index = starts.addStub(starts.copyStart(index, sequence, evicted), sequence, evicted);
        commitIndex();
      } else if (previousEpoch < epoch && start.epoch() >= minEpoch) {
        index = starts.copyStart(index, sequence, start);
        commitIndex();
      }
    }
  }

  /**
   * Lets the standbys delete the base of the held cut {@code epoch}, if its archived copy is intact
   * (rule 33). Otherwise they keep theirs, from which the scrubber repairs it.
   */
  private void verifyHeldBase(long epoch) throws IOException {
    if (verifiedBaseEpochs.contains(epoch) || !stored.hasStartsAt(epoch)) {
      return;
    }
    for (SourceHistory source : stored.metadata().topology().listSourcesAt(epoch)) {
      if (!starts.isStartIntact(stored, source.getSequenceAt(epoch), epoch)) {
        return;
      }
    }
    verifiedBaseEpochs.add(epoch);
    reportContent();
  }

  private void moveExpiredReferences() throws IOException {
    List<ArchivedLayer> references = StartCopier.listExpiredReferences(index, state.floorEpoch());
    for (ArchivedLayer reference : references.stream().limit(MAX_MOVED_LAYERS_PER_ROUND).toList()) {
      index = starts.moveDeltas(index, reference);
    }
    if (!references.isEmpty()) {
      commitIndex();
    }
  }

  private PackWriter createPackWriter(DeltaReader source) {
    return new PackWriter(
        source,
        context.store(),
        keyring,
        context.executor(),
        stored.number() + 1,
        context.random().nextLong());
  }

  /**
   * Offers the changes, without what the catalog has expired, and continues from the newest index.
   */
  private void commitIndex() throws IOException {
    ArchiveIndex offered =
        stored.createSuccessor(
            index.retainCuts(metadata.retention().listRetainedEpochs()), sweptNumbers);
    sweptNumbers = IntervalSet.EMPTY;
    acceptIndex(indexes.offerIndex(locker.lockPacks(stored, offered)));
    // If another writer was first, it may have swept this number before these packs were complete.
    sweepNumber(offered.number());
    indexes.deleteOldIndexes(stored);
  }

  private void sweepObjects() throws IOException {
    long number = 0;
    for (int count = 0; count < MAX_SWEPT_NUMBERS_PER_ROUND; count++) {
      number = stored.unsweptNumbers().findFirstPresent(number + 1);
      if (number > stored.number()) {
        return;
      }
      sweepNumber(number);
    }
    // Without new cuts, no other commit would record the progress.
    commitIndex();
  }

  /**
   * Deletes the unused objects with {@code number}, which must not exceed that of {@link #stored}.
   */
  private void sweepNumber(long number) throws IOException {
    checkInvariant(number <= stored.number(), "rule 33: index %s may still be written", number);
    List<String> usedPrefixes =
        stored.listPacks().stream()
            .filter(pack -> pack.indexNumber() == number)
            .map(Pack::formatPrefix)
            .toList();
    for (String name : context.store().listNames(Pack.formatDirectory(number))) {
      if (name.endsWith(".tmp") || usedPrefixes.stream().noneMatch(name::startsWith)) {
        context.store().deleteObject(name);
      }
    }
    sweptNumbers = sweptNumbers.add(number);
  }
}
