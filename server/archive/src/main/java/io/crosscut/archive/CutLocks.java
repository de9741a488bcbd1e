package io.crosscut.archive;

import io.crosscut.archive.pack.Pack;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cuts of one index that Object Lock protects. Every pack that the index needs for such a cut
 * was locked until the cut's date before the index was written.
 *
 * @param indexEndMs the date of this index's own lock: the latest of the locks that it adds. So
 *     each cut is in an index that is locked as long as the cut
 */
record CutLocks(List<CutLock> locks, long indexEndMs) {
  /** The cuts {@code epochs} are locked until {@code endMs}, by the store's clock. */
  record CutLock(IntervalSet epochs, long endMs) {
    private boolean addsCutTo(Map<Long, IntervalSet> cutsByEnd) {
      return !epochs.subtract(cutsByEnd.getOrDefault(endMs, IntervalSet.EMPTY)).isEmpty();
    }
  }

  /**
   * New cuts share a date for this fraction of the retention. The bases and layers that they need
   * are locked again once for each date, with one request for each object.
   */
  private static final int DATES_PER_RETENTION = 4;

  /** Returns the locks of {@code offered}, the successor of {@code stored}. */
  static CutLocks planLocks(
      ArchiveIndex stored, ArchiveIndex offered, long periodMs, long storeTimeMs) {
    long stepMs = Math.ceilDiv(periodMs, DATES_PER_RETENTION * 1000L) * 1000;
    long regularEndMs = Math.ceilDiv(storeTimeMs + periodMs, stepMs) * stepMs;
    Retention retention = offered.metadata().retention();
    IntervalSet cuts = offered.listRestorableCuts().intersect(retention.listRetainedEpochs());
    NavigableMap<Long, IntervalSet> storedCutsByEnd = new TreeMap<>();
    IntervalSet earlierCuts = IntervalSet.EMPTY;
    if (stored.locks() != null) {
      // After a promotion, the next timeline can reuse the epochs of dropped cuts.
      earlierCuts = stored.updateMetadata(offered.metadata()).listRestorableCuts();
      stored.locks().locks().forEach(lock -> storedCutsByEnd.put(lock.endMs(), lock.epochs()));
    }
    NavigableMap<Long, IntervalSet> cutsByEnd = new TreeMap<>(storedCutsByEnd);
    cutsByEnd.merge(regularEndMs, cuts.subtract(earlierCuts), IntervalSet::unite);
    for (long epoch : retention.listHolds()) {
      long endMs =
          retention
              .getPolicy()
              .findHoldTerms(epoch)
              .filter(terms -> !terms.isHeldForBreak() || terms.endsAtMs() > regularEndMs)
              .flatMap(HoldTerms::findEndTime)
              .map(Instant::toEpochMilli)
              .orElse(regularEndMs);
      cutsByEnd.merge(
          Math.ceilDiv(endMs, 1000) * 1000, IntervalSet.ofRange(epoch, epoch), IntervalSet::unite);
    }
    List<CutLock> locks =
        cutsByEnd.tailMap(storeTimeMs, false).entrySet().stream()
            .map(entry -> new CutLock(entry.getValue().intersect(cuts), entry.getKey()))
            .filter(lock -> !lock.epochs().isEmpty())
            .toList();
    return new CutLocks(
        locks,
        locks.stream()
            .filter(lock -> lock.addsCutTo(storedCutsByEnd))
            .mapToLong(CutLock::endMs)
            .reduce(regularEndMs, Math::max));
  }

  /** Returns the date until which each pack of {@code index} must be locked, if it must. */
  static Map<Pack, Long> listPackEnds(ArchiveIndex index) {
    Map<Pack, Long> endsByPack = new HashMap<>();
    if (index.locks() != null) {
      // A stub keeps the newest layers for the standbys, which an earlier cut does not need.
      ArchiveIndex withoutStubs =
          index.replaceContent(
              index.segments(),
              index.sequences().stream()
                  .map(
                      sequence ->
                          new ArchivedSequence(
                              sequence.id(), sequence.deltaEpochs(), sequence.starts()))
                  .toList(),
              index.layers());
      for (CutLock lock : index.locks().locks()) {
        for (Pack pack : withoutStubs.retainCuts(lock.epochs()).listPacks()) {
          endsByPack.merge(pack, lock.endMs(), Math::max);
        }
      }
    }
    return endsByPack;
  }

  /** Returns whether these locks have a date for a cut that {@code earlier} lacks. */
  boolean extendsLocks(@Nullable CutLocks earlier) {
    Map<Long, IntervalSet> earlierCutsByEnd = new HashMap<>();
    if (earlier != null) {
      earlier.locks.forEach(lock -> earlierCutsByEnd.put(lock.endMs(), lock.epochs()));
    }
    return locks.stream().anyMatch(lock -> lock.addsCutTo(earlierCutsByEnd));
  }

  long findLatestEndMs() {
    return locks.stream().mapToLong(CutLock::endMs).reduce(indexEndMs, Math::max);
  }
}
