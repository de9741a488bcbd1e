package io.crosscut.archive;

import io.crosscut.admin.TaskScope;
import io.crosscut.archive.ArchiveVerifier.PackObject;
import io.crosscut.archive.key.Keyring;
import io.crosscut.archive.pack.Pack;
import io.crosscut.archive.store.ObjectLocker;
import io.crosscut.archive.store.ObjectStore;
import java.io.IOException;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    for (Iterator<List<PackObject>> batches = PackObject.iterateBatches(endsByPack.keySet());
        batches.hasNext(); ) {
      var _ =
          TaskScope.mapInParallel(
              batches.next(),
              THREAD_COUNT,
              object -> {
                locker
                    .get()
                    .lockObject(
                        object.pack().formatObjectName(object.index()),
                        selectEndTime(endsByPack.getOrDefault(object.pack(), 0L), timeMs));
                return object;
              });
    }
    return locked;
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
