package io.crosscut.archive;

import io.crosscut.admin.TaskScope;
import io.crosscut.archive.key.ArchiveKey;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.pack.PackReader;
import io.crosscut.archive.store.ObjectStore;
import io.crosscut.platform.UsageException;
import io.crosscut.platform.codec.CorruptDataException;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads an archive's objects, and authenticates them. */
public final class ArchiveVerifier {
  /**
   * The outcome of reading all objects.
   *
   * @param cuts those that the index describes
   * @param damagedObjects the first objects that are absent or have wrong bytes
   * @param damagedCuts the cuts whose restore may need such an object
   */
  public record Result(
      boolean intact,
      long checkedBytes,
      List<IntervalSet.Range> cuts,
      List<String> damagedObjects,
      List<IntervalSet.Range> damagedCuts,
      List<LockedCuts> locked) {}

  /** One object of a pack. */
  record PackObject(Pack pack, long index) {
    /** Returns the objects of {@code packs} in lists of bounded size. */
    static Iterator<List<PackObject>> iterateBatches(Collection<Pack> packs) {
      return packs.stream()
          .flatMap(
              pack ->
                  LongStream.range(0, pack.countObjects())
                      .mapToObj(objectIndex -> new PackObject(pack, objectIndex)))
          .gather(Gatherers.windowFixed(OBJECTS_PER_BATCH))
          .iterator();
    }
  }

  /** Object Lock protects {@code cuts} until {@code until}. */
  public record LockedCuts(List<IntervalSet.Range> cuts, Instant until) {}

  private static final int THREAD_COUNT = 8;
  private static final int OBJECTS_PER_BATCH = 1024;
  private static final int MAX_REPORTED_OBJECT_COUNT = 100;

  private final ObjectStore store;
  private final Keyring keyring;
  private final PackReader packs;

  /** The first damaged object of each pack. */
  private final Map<Pack, PackObject> damagedObjects = new ConcurrentHashMap<>();

  /** An object of each pack that lacks its lock. */
  private final Map<Pack, PackObject> unlockedObjects = new ConcurrentHashMap<>();

  public ArchiveVerifier(ObjectStore store, ArchiveKey key) throws IOException {
    this.store = store;
    keyring = Keyring.readKeyring(store, key);
    packs = new PackReader(store, keyring);
  }

  /**
   * Reads all objects. {@code expectedCuts} count as damaged if they are retained and the index
   * lacks them.
   */
  public Result verifyObjects(IntervalSet expectedCuts) throws IOException {
    LongAdder checkedBytes = new LongAdder();
    damagedObjects.clear();
    for (Iterator<List<PackObject>> batches = PackObject.iterateBatches(readIndex().listPacks());
        batches.hasNext(); ) {
      var _ =
          TaskScope.mapInParallel(
              batches.next(),
              THREAD_COUNT,
              object -> {
                try {
                  checkedBytes.add(packs.verifyObject(object.pack(), object.index()));
                } catch (CorruptDataException _) {
                  damagedObjects.putIfAbsent(object.pack(), object);
                }
                return object;
              });
    }
    // A pack that has expired meanwhile is not damaged.
    ArchiveIndex index = readIndex();
    damagedObjects.keySet().retainAll(new HashSet<>(index.listPacks()));
    IntervalSet retainedEpochs = index.metadata().retention().listRetainedEpochs();
    IntervalSet cuts = index.listRestorableCuts().intersect(retainedEpochs);
    IntervalSet damagedCuts =
        index
            .listCutsThatUse(damagedObjects.keySet())
            .unite(expectedCuts.subtract(cuts))
            .intersect(retainedEpochs);
    List<String> names =
        Stream.of(
                keyring.listDamagedNames(),
                IndexStore.openObject(store).listDamagedNames(),
                damagedObjects.values().stream()
                    .map(object -> object.pack().formatObjectName(object.index()))
                    .toList())
            .flatMap(Collection::stream)
            .sorted()
            .limit(MAX_REPORTED_OBJECT_COUNT)
            .toList();
    return new Result(
        names.isEmpty() && damagedCuts.isEmpty(),
        checkedBytes.sum(),
        cuts.listRanges(),
        names,
        damagedCuts.listRanges(),
        verifyLocks(index));
  }

  /** Returns the locks of {@code index} without the cuts that need an object with a shorter one. */
  private List<LockedCuts> verifyLocks(ArchiveIndex index) throws IOException {
    unlockedObjects.clear();
    Map<Pack, Long> expectedEndsByPack = CutLocks.listPackEnds(index);
    Map<Pack, Long> shorterEndsByPack = new ConcurrentHashMap<>();
    for (Iterator<List<PackObject>> batches =
            PackObject.iterateBatches(expectedEndsByPack.keySet());
        batches.hasNext(); ) {
      var _ =
          TaskScope.mapInParallel(
              batches.next(),
              THREAD_COUNT,
              object -> {
                long endMs =
                    store
                        .readLockEnd(object.pack().formatObjectName(object.index()))
                        .toEpochMilli();
                if (endMs < expectedEndsByPack.getOrDefault(object.pack(), 0L)) {
                  shorterEndsByPack.merge(object.pack(), endMs, Math::min);
                  unlockedObjects.putIfAbsent(object.pack(), object);
                }
                return object;
              });
    }
    return Stream.ofNullable(index.locks())
        .flatMap(locks -> locks.locks().stream())
        .map(
            lock -> {
              Set<Pack> unlockedPacks = new HashSet<>(shorterEndsByPack.keySet());
              unlockedPacks.removeIf(
                  pack -> shorterEndsByPack.getOrDefault(pack, 0L) >= lock.endMs());
              return new LockedCuts(
                  lock.epochs().subtract(index.listCutsThatUse(unlockedPacks)).listRanges(),
                  Instant.ofEpochMilli(lock.endMs()));
            })
        .filter(locked -> !locked.cuts().isEmpty())
        .toList();
  }

  /** Returns whether Object Lock is configured, and {@link #verifyObjects} has missed a lock. */
  public boolean needsLocks() {
    return store.findLocker().isPresent() && !unlockedObjects.isEmpty();
  }

  /**
   * Asks the catalog's leader to rewrite what {@link #verifyObjects} has found damaged, and to lock
   * what it has found unlocked.
   */
  public void requestRepairs() throws IOException {
    for (PackObject object : damagedObjects.values()) {
      ArchiveScrubber.reportDamage(store, object);
    }
    if (needsLocks()) {
      for (PackObject object : unlockedObjects.values()) {
        ArchiveScrubber.reportDamage(store, object);
      }
    }
  }

  private ArchiveIndex readIndex() throws IOException {
    return new IndexStore(store, keyring)
        .readNewestIndex()
        .orElseThrow(() -> new UsageException("the archive " + store + " has no cut yet"));
  }
}
