package io.crosscut.archive;

import io.crosscut.admin.TaskScope;
import io.crosscut.archive.ArchiveVerifier.PackObject;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.store.ObjectLocker;
import io.crosscut.archive.store.ObjectStore;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Applies the {@link CutLocks} of an index to the store, if the configuration asks for them. */
record ArchiveLocker(ObjectStore store, long periodMs) {
  private static final int THREAD_COUNT = 32;

  /** The store refuses a date that has passed when the request arrives. */
  private static final long MIN_DURATION_MS = 60_000;

  /** Locks the packs that {@code offered} needs, and returns it with its locks. */
  ArchiveIndex lockPacks(ArchiveIndex stored, ArchiveIndex offered) throws IOException {
    Optional<ObjectLocker> locker = store.findLocker();
    if (locker.isEmpty()) {
      return offered.withLocks(null);
    }
    long timeMs = locker.get().readStoreTime().toEpochMilli();
    ArchiveIndex locked = offered.withLocks(CutLocks.planLocks(stored, offered, periodMs, timeMs));
    Map<Pack, Long> endsByPack = CutLocks.listPackEnds(locked);
    CutLocks.listPackEnds(stored)
        .forEach(
            (pack, storedEndMs) ->
                endsByPack.computeIfPresent(
                    pack, (_, endMs) -> endMs > storedEndMs ? endMs : null));
    lockObjects(locker.get(), endsByPack, timeMs);
    return locked;
  }

  /** Returns whether a commit of {@code changed} would add a lock to those of {@code stored}. */
  boolean hasPendingLocks(ArchiveIndex stored, ArchiveIndex changed) throws IOException {
    Optional<ObjectLocker> locker = store.findLocker();
    return locker.isPresent()
        && CutLocks.planLocks(
                stored, changed, periodMs, locker.get().readStoreTime().toEpochMilli())
            .extendsLocks(stored.locks());
  }

  /**
   * Locks all packs of {@code stored} if it or the keys lack their lock, as in a copy of an
   * archive. Those two are locked last, so an interrupted call is repeated.
   */
  void lockCopiedArchive(ArchiveIndex stored) throws IOException {
    CutLocks locks = stored.locks();
    if (store.findLocker().isPresent()
        && locks != null
        && (Keyring.readLockEnd(store).toEpochMilli() < locks.findLatestEndMs()
            || IndexStore.openObject(store).readLockEnd(stored.number()).toEpochMilli()
                < locks.indexEndMs())) {
      relockPacks(stored, _ -> true);
    }
  }

  /**
   * Repeats the locks of the packs of {@code stored} that match {@code filter}. That index is
   * locked as long as they are, because a copy lacks the earlier indexes that added their dates.
   */
  void relockPacks(ArchiveIndex stored, Predicate<Pack> filter) throws IOException {
    Optional<ObjectLocker> locker = store.findLocker();
    if (locker.isEmpty()) {
      return;
    }
    long timeMs = locker.get().readStoreTime().toEpochMilli();
    Map<Pack, Long> endsByPack = CutLocks.listPackEnds(stored);
    endsByPack.entrySet().removeIf(end -> end.getValue() <= timeMs || !filter.test(end.getKey()));
    if (!endsByPack.isEmpty()) {
      lockObjects(locker.get(), endsByPack, timeMs);
      IndexStore.openObject(store)
          .lockVersion(
              locker.get(),
              stored.number(),
              selectEndTime(Collections.max(endsByPack.values()), timeMs));
    }
  }

  /** Reports an absent object as damaged, so that it is rewritten, or locked once it is back. */
  private void lockObjects(ObjectLocker locker, Map<Pack, Long> endsByPack, long timeMs)
      throws IOException {
    Set<Pack> reportedPacks = ConcurrentHashMap.newKeySet();
    for (Iterator<List<PackObject>> batches = PackObject.iterateBatches(endsByPack.keySet());
        batches.hasNext(); ) {
      var _ =
          TaskScope.mapInParallel(
              batches.next(),
              THREAD_COUNT,
              object -> {
                try {
                  locker.lockObject(
                      object.pack().formatObjectName(object.index()),
                      selectEndTime(endsByPack.getOrDefault(object.pack(), 0L), timeMs));
                } catch (NoSuchFileException _) {
                  if (reportedPacks.add(object.pack())) {
                    ArchiveScrubber.reportDamage(store, object);
                  }
                }
                return object;
              });
    }
  }

  /** Locks {@code stored} and the keys. Every round repeats it, in case its writer was killed. */
  void lockIndex(ArchiveIndex stored) throws IOException {
    Optional<ObjectLocker> locker = store.findLocker();
    if (locker.isEmpty()) {
      return;
    }
    // Also checks the bucket, before a first round uploads anything.
    long timeMs = locker.get().readStoreTime().toEpochMilli();
    CutLocks locks = stored.locks();
    if (locks != null) {
      Keyring.lockKeys(store, locker.get(), selectEndTime(locks.findLatestEndMs(), timeMs));
      IndexStore.openObject(store)
          .lockVersion(locker.get(), stored.number(), selectEndTime(locks.indexEndMs(), timeMs));
    }
  }

  private static Instant selectEndTime(long endMs, long storeTimeMs) {
    return Instant.ofEpochMilli(Math.max(endMs, storeTimeMs + MIN_DURATION_MS));
  }
}
