package io.crosscut.historycheck.verdict;

import static java.util.Objects.requireNonNull;

import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.CutListing;
import io.crosscut.historycheck.history.Event.EpochRange;
import io.crosscut.historycheck.history.Event.Retention;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.history.HistoryDirectory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Checks that announced cuts only advance, and remain listed until they may expire. */
final class AnnouncementCheck {
  private final List<StatusReading> readings;
  private final List<CutListing> listings;
  private final long retentionUs;

  private final NavigableSet<Long> announcedEpochs = new TreeSet<>();

  /** The highest announced epoch, by the time at which it rose. */
  private final NavigableMap<Long, Long> highestEpochs = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /** By epoch, a time before its end, which follows from the reported age. */
  private final NavigableMap<Long, Long> earliestEndTimesUs = new TreeMap<>();

  AnnouncementCheck(List<Event> events) {
    readings =
        HistoryDirectory.selectEvents(events, StatusReading.class).stream()
            .filter(StatusReading::confirmed)
            .toList();
    listings = HistoryDirectory.selectEvents(events, CutListing.class);
    retentionUs =
        HistoryDirectory.selectEvents(events, Retention.class).stream()
            .mapToLong(retention -> TimeUnit.SECONDS.toMicros(retention.seconds()))
            .findFirst()
            .orElse(Long.MAX_VALUE);
    Map<Long, Long> epochsByTime = new TreeMap<>();
    for (StatusReading reading : readings) {
      epochsByTime.merge(reading.receivedUs(), reading.savedEpoch(), Math::max);
      if (reading.ageUs() != null) {
        earliestEndTimesUs.merge(
            reading.savedEpoch(), reading.startedAfterUs() - reading.ageUs(), Math::max);
      }
    }
    listings.forEach(
        listing -> epochsByTime.merge(listing.receivedUs(), listing.range().last(), Math::max));
    epochsByTime.forEach(
        (timeUs, epoch) -> {
          if (epoch > getHighestEpoch(timeUs)) {
            highestEpochs.put(timeUs, epoch);
            announcedEpochs.add(epoch);
          }
        });
  }

  void checkAnnouncements(Findings findings) {
    Map<Integer, Long> epochsByWatcher = new HashMap<>();
    for (StatusReading reading : readings) {
      long earlierEpoch =
          Math.max(
              getHighestEpoch(reading.startedAfterUs()),
              epochsByWatcher.getOrDefault(reading.watcher(), 0L));
      checkOrder("status", reading.savedEpoch(), earlierEpoch, findings);
      epochsByWatcher.put(reading.watcher(), reading.savedEpoch());
    }
    for (CutListing listing : listings) {
      checkOrder(
          "cuts list", listing.range().last(), getHighestEpoch(listing.startedUs()), findings);
      checkSequence(listing, findings);
      // Of the epochs below the floor, the highest is the last that may expire.
      List<EpochRange> missingRanges = new ArrayList<>(listing.gaps());
      missingRanges.add(new EpochRange(1, listing.range().first() - 1));
      for (EpochRange range : missingRanges) {
        Long epoch =
            announcedEpochs.floor(Math.min(range.last(), getHighestEpoch(listing.startedUs())));
        findings.addCase(
            Check.CUT_VANISHED,
            epoch == null || epoch < range.first() || mayHaveExpired(epoch, listing.receivedUs()),
            () ->
                "announced cut %d is within retention, but 'cuts list' excludes %s"
                    .formatted(epoch, range));
      }
    }
  }

  /** Returns whether cut {@code epoch} can have left retention, which the newest cut never does. */
  boolean mayHaveExpired(long epoch, long timeUs) {
    Map.Entry<Long, Long> end = earliestEndTimesUs.floorEntry(epoch);
    return retentionUs != Long.MAX_VALUE
        && epoch < getHighestEpoch(timeUs)
        && (end == null || timeUs - end.getValue() >= retentionUs);
  }

  long getHighestEpoch(long timeUs) {
    return requireNonNull(highestEpochs.floorEntry(timeUs)).getValue();
  }

  private static void checkOrder(String command, long epoch, long earlierEpoch, Findings findings) {
    findings.addCase(
        Check.SAVED_EPOCH_DECREASED,
        epoch >= earlierEpoch,
        () ->
            "'%s' reported cut %d as the newest after cut %d was announced"
                .formatted(command, epoch, earlierEpoch));
  }

  /**
   * Held cuts precede the oldest cut. {@link Check#CUT_VANISHED} checks the epochs between them.
   */
  private static void checkSequence(CutListing listing, Findings findings) {
    for (int index = 1; index < listing.epochs().size(); index++) {
      long previous = listing.epochs().get(index - 1);
      long epoch = listing.epochs().get(index);
      findings.addCase(
          Check.EPOCH_SEQUENCE_BROKEN,
          epoch > previous
              && LongStream.range(Math.max(previous + 1, listing.range().first()), epoch)
                  .allMatch(listing::isInGap),
          () ->
              "'cuts list' has cut %d after cut %d, with gaps %s"
                  .formatted(epoch, previous, listing.gaps()));
    }
  }
}
