package io.crosscut.archive;

import io.crosscut.archive.ArchiveIndex.Segment;
import io.crosscut.archive.ArchivedSequence.ArchivedStart;
import io.crosscut.archive.pack.Pack.TimeRange;
import io.crosscut.protocol.frame.IntervalSet;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Narrows the search for a time by the packs' {@link TimeRange}s, without reading a pack. */
final class CutTimeIndex {
  private final IntervalSet restorableCuts;

  /** Every pack with a manifest of a cut, by increasing first epoch. */
  private final List<Segment> segments;

  CutTimeIndex(ArchiveIndex index) {
    restorableCuts = index.listRestorableCuts();
    segments = new ArrayList<>(index.segments());
    for (ArchivedSequence sequence : index.sequences()) {
      for (ArchivedStart start : sequence.starts()) {
        if (start.manifestPack() != null) {
          segments.add(new Segment(start.epoch(), start.epoch(), start.manifestPack()));
        }
      }
    }
    segments.sort(Comparator.comparingLong(Segment::firstEpoch));
  }

  /** See {@link io.crosscut.admin.CutCatalog#selectCutsToScan}. */
  IntervalSet selectCutsToScan(IntervalSet epochs, Instant limit) {
    IntervalSet earlyCuts = listCuts(times -> !toInstant(times.latestMicros()).isAfter(limit));
    IntervalSet lateCuts = listCuts(times -> toInstant(times.earliestMicros()).isAfter(limit));
    return epochs
        .subtract(listRunInteriors(epochs, earlyCuts))
        .subtract(listRunInteriors(epochs, lateCuts));
  }

  /** Returns the cuts all of whose packs satisfy {@code condition}. */
  private IntervalSet listCuts(Predicate<TimeRange> condition) {
    IntervalSet cuts = restorableCuts;
    // Adjacent segments are subtracted together, because each subtraction copies the set.
    long firstEpoch = 0;
    long lastEpoch = -1;
    for (Segment segment : segments) {
      TimeRange times = segment.pack().markerTimes();
      if (times == null || !condition.test(times)) {
        if (segment.firstEpoch() > lastEpoch + 1) {
          cuts = cuts.subtract(IntervalSet.ofRange(firstEpoch, lastEpoch));
          firstEpoch = segment.firstEpoch();
        }
        lastEpoch = Math.max(lastEpoch, segment.lastEpoch());
      }
    }
    return cuts.subtract(IntervalSet.ofRange(firstEpoch, lastEpoch));
  }

  /** Returns those of {@code epochs} that are in {@code members}, as both their neighbors are. */
  private static IntervalSet listRunInteriors(IntervalSet epochs, IntervalSet members) {
    IntervalSet others = epochs.subtract(members);
    IntervalSet interiors = IntervalSet.EMPTY;
    for (IntervalSet.Range range :
        IntervalSet.ofRange(0, epochs.getLast()).subtract(others).listRanges()) {
      IntervalSet run = epochs.intersect(IntervalSet.ofRange(range.first(), range.last()));
      if (!run.isEmpty()) {
        interiors =
            interiors.unite(IntervalSet.ofRange(run.findFirstPresent(0) + 1, run.getLast() - 1));
      }
    }
    return interiors;
  }

  private static Instant toInstant(long wallMicros) {
    return Instant.EPOCH.plus(wallMicros, ChronoUnit.MICROS);
  }
}
