package io.crosscut.bench.workload.check;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.bench.workload.check.Observations.AgeSample;
import io.crosscut.bench.workload.check.Observations.Announcement;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.bench.workload.history.History;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Checks every announced cut from its marker positions, and derives the loss window. */
final class AnnouncedCutsCheck {
  /** Covers the time from the opening of an epoch to the first acknowledgement that shows it. */
  private static final long EXPIRY_MARGIN_NANOS = SECONDS.toNanos(1);

  private final History history;
  private final HistoryIndex index;
  private final Observations observations;
  private final Violations violations = new Violations();
  private final List<CutMarkers> cuts;

  AnnouncedCutsCheck(
      HistoryIndex index, Observations observations, UnaryOperator<CutMarkers> markerAdapter) {
    history = index.getHistory();
    this.index = index;
    this.observations = observations;
    NavigableMap<Long, CutMarkers> cutsByEpoch = new TreeMap<>();
    for (CutMarkers cut : observations.cuts()) {
      if (cutsByEpoch.putIfAbsent(cut.epoch(), markerAdapter.apply(cut)) != null) {
        violations.addViolation(
            ViolationType.EPOCH_DUPLICATED,
            () -> "epoch " + cut.epoch() + " is listed more than once");
      }
    }
    cuts = List.copyOf(cutsByEpoch.values());
  }

  Checker.AnnouncedCutsResult checkCuts(long oneWayDelayNanos) {
    List<Announcement> announcements = checkAnnouncementOrder();
    checkCutOrder(announcements);
    index.getStreams().parallelStream().forEach(stream -> checkPositionOrder(stream.byPosition()));
    int[] firstCuts = findFirstCuts();
    long[] epochs = cuts.stream().mapToLong(CutMarkers::epoch).toArray();
    CheckedCounts checked =
        new ClosureCheck(history, index, epochs, write -> firstCuts[write], _ -> true, violations)
            .checkSteps();

    // Element i is the oldest acknowledgement that the first i cuts lack.
    long[] oldestMissingNanos = new long[cuts.size() + 1];
    Arrays.fill(oldestMissingNanos, History.NEVER);
    for (int write = 0; write < firstCuts.length; write++) {
      if (firstCuts[write] != ClosureCheck.UNKNOWN) {
        oldestMissingNanos[firstCuts[write]] =
            Math.min(oldestMissingNanos[firstCuts[write]], history.getAcknowledgedNanos(write));
      }
    }
    for (int cut = cuts.size() - 1; cut >= 0; cut--) {
      oldestMissingNanos[cut] = Math.min(oldestMissingNanos[cut], oldestMissingNanos[cut + 1]);
    }
    checkAges(oldestMissingNanos);
    observations
        .quorumOutages()
        .forEach(outage -> checkQuorumOutage(outage, announcements, firstCuts));
    NavigableMap<Long, Long> endNanosByEpoch =
        estimateEpochEnds(announcements, oldestMissingNanos, oneWayDelayNanos);
    checkExpiries(endNanosByEpoch);
    return new Checker.AnnouncedCutsResult(
        violations,
        checked,
        buildLossWindow(announcements, oldestMissingNanos, oneWayDelayNanos),
        endNanosByEpoch);
  }

  /**
   * An epoch ended before a write that its cut lacks was acknowledged, and before it was shipped.
   */
  private NavigableMap<Long, Long> estimateEpochEnds(
      List<Announcement> announcements, long[] oldestMissingNanos, long oneWayDelayNanos) {
    NavigableMap<Long, Long> endNanosByEpoch = new TreeMap<>();
    int cut = 0;
    for (Announcement announcement : announcements) {
      for (; cut < cuts.size() && cuts.get(cut).epoch() <= announcement.epoch(); cut++) {
        endNanosByEpoch.put(
            cuts.get(cut).epoch(),
            Math.min(oldestMissingNanos[cut + 1], announcement.observedNanos() - oneWayDelayNanos));
      }
    }
    return endNanosByEpoch;
  }

  private void checkExpiries(NavigableMap<Long, Long> endNanosByEpoch) {
    for (Observations.Expiry expiry : observations.expiries()) {
      Map.Entry<Long, Long> previousEnd = endNanosByEpoch.lowerEntry(expiry.epoch());
      long remainingNanos =
          previousEnd == null ? 0 : previousEnd.getValue() - expiry.retainedFromNanos();
      if (remainingNanos > EXPIRY_MARGIN_NANOS) {
        violations.addViolation(
            ViolationType.CUT_VANISHED,
            () ->
                "cut "
                    + expiry.epoch()
                    + " vanished "
                    + remainingNanos / 1_000_000
                    + " ms before the end of its retention");
      }
    }
  }

  private void checkQuorumOutage(
      Interval outage, List<Announcement> announcements, int[] firstCuts) {
    long savedEpoch =
        announcements.stream()
            .filter(announcement -> announcement.observedNanos() < outage.toNanos())
            .mapToLong(Announcement::epoch)
            .max()
            .orElse(0);
    int cutCount = countCutsUpTo(savedEpoch);
    IntStream.range(0, firstCuts.length)
        .filter(
            write ->
                firstCuts[write] != ClosureCheck.UNKNOWN
                    && firstCuts[write] < cutCount
                    && outage.contains(history.getIssuedNanos(write)))
        .findFirst()
        .ifPresent(
            write ->
                violations.addViolation(
                    ViolationType.SAVED_WITHOUT_QUORUM,
                    () ->
                        "cut "
                            + savedEpoch
                            + " was announced with "
                            + history.formatWrite(write)
                            + " while two standbys were down"));
  }

  /** Returns the announcements that raised the saved epoch. */
  private List<Announcement> checkAnnouncementOrder() {
    List<Announcement> advances = new ArrayList<>();
    long previousEpoch = 0;
    for (Announcement announcement : observations.announcements()) {
      if (announcement.epoch() < previousEpoch) {
        long fromEpoch = previousEpoch;
        violations.addViolation(
            ViolationType.EPOCH_WENT_BACK,
            () -> "the saved epoch went from " + fromEpoch + " to " + announcement.epoch());
      }
      previousEpoch = announcement.epoch();
      if (previousEpoch > (advances.isEmpty() ? 0 : advances.getLast().epoch())) {
        advances.add(announcement);
      }
    }
    return advances;
  }

  private void checkCutOrder(List<Announcement> announcements) {
    for (int cut = 1; cut < cuts.size(); cut++) {
      CutMarkers earlier = cuts.get(cut - 1);
      CutMarkers later = cuts.get(cut);
      checkEpochsAreInGaps(earlier.epoch() + 1, later.epoch() - 1);
      earlier.positions().entrySet().stream()
          .filter(
              marker ->
                  later.positions().getOrDefault(marker.getKey(), Long.MIN_VALUE)
                      < marker.getValue())
          .findFirst()
          .ifPresent(
              marker ->
                  violations.addViolation(
                      ViolationType.CUT_SHRANK,
                      () ->
                          "cut "
                              + later.epoch()
                              + " does not reach position "
                              + marker.getValue()
                              + " of "
                              + marker.getKey()
                              + " in cut "
                              + earlier.epoch()));
    }
    if (!announcements.isEmpty()) {
      long firstEpoch = announcements.getFirst().epoch();
      long lastEpoch = announcements.getLast().epoch();
      checkEpochsAreInGaps(firstEpoch, cuts.isEmpty() ? lastEpoch : cuts.getFirst().epoch() - 1);
      if (!cuts.isEmpty()) {
        checkEpochsAreInGaps(cuts.getLast().epoch() + 1, lastEpoch);
      }
    }
  }

  private void checkEpochsAreInGaps(long firstEpoch, long lastEpoch) {
    long epoch = firstEpoch;
    while (epoch <= lastEpoch) {
      long unlistedEpoch = epoch;
      Optional<Observations.Gap> gap =
          observations.gaps().stream()
              .filter(
                  candidate ->
                      candidate.firstEpoch() <= unlistedEpoch
                          && unlistedEpoch <= candidate.lastEpoch())
              .findFirst();
      if (gap.isEmpty()) {
        violations.addViolation(
            ViolationType.EPOCH_SKIPPED,
            () -> "epoch " + unlistedEpoch + " is neither a listed cut nor in a reported gap");
        return;
      }
      epoch = gap.get().lastEpoch() + 1;
    }
  }

  /**
   * Compares the service's positions, which define the order within a stream, with the clients'
   * clock.
   */
  private void checkPositionOrder(int[] byPosition) {
    long earliestLaterNanos = History.NEVER;
    for (int rank = byPosition.length - 1; rank >= 0; rank--) {
      int write = byPosition[rank];
      boolean isTied =
          rank + 1 < byPosition.length
              && history.getPosition(byPosition[rank + 1]) == history.getPosition(write);
      if (!isTied && earliestLaterNanos < history.getIssuedNanos(write)) {
        violations.addViolation(
            ViolationType.POSITION_OUT_OF_ORDER,
            () ->
                history.formatWrite(write)
                    + " was issued after the acknowledgement of a higher position");
      }
      earliestLaterNanos = Math.min(earliestLaterNanos, history.getAcknowledgedNanos(write));
    }
  }

  private int[] findFirstCuts() {
    List<long[]> markersByStream =
        history.getStreamNames().stream()
            .map(
                stream -> {
                  long[] positions =
                      cuts.stream()
                          .mapToLong(cut -> cut.positions().getOrDefault(stream, Long.MIN_VALUE))
                          .toArray();
                  // A marker that moved back is already counted; bisection needs an ascending
                  // sequence.
                  for (int cut = 1; cut < positions.length; cut++) {
                    positions[cut] = Math.max(positions[cut], positions[cut - 1]);
                  }
                  return positions;
                })
            .toList();
    int[] firstCuts = new int[history.getWriteCount()];
    Arrays.parallelSetAll(
        firstCuts,
        write -> {
          if (!history.isAcknowledged(write)) {
            return ClosureCheck.UNKNOWN;
          }
          long[] markers = markersByStream.get(history.getPositionStream(write));
          long position = history.getPosition(write);
          return HistoryIndex.findFirstIndex(0, markers.length, cut -> markers[cut] >= position);
        });
    return firstCuts;
  }

  private void checkAges(long[] oldestMissingNanos) {
    for (AgeSample sample : observations.ages()) {
      int cutCount = countCutsUpTo(sample.epoch());
      // The content of an epoch that was not listed is unknown.
      if (cutCount > 0
          && cuts.get(cutCount - 1).epoch() == sample.epoch()
          && oldestMissingNanos[cutCount] < sample.requestedNanos()) {
        double windowMs = (sample.requestedNanos() - oldestMissingNanos[cutCount]) / 1e6;
        if (sample.ageMs() < windowMs) {
          violations.addViolation(
              ViolationType.AGE_UNDERSTATED,
              () ->
                  "cut "
                      + sample.epoch()
                      + " was reported as "
                      + sample.ageMs()
                      + " ms old at a loss window of "
                      + windowMs
                      + " ms");
        }
      }
    }
  }

  private LossWindow buildLossWindow(
      List<Announcement> announcements, long[] oldestMissingNanos, long oneWayDelayNanos) {
    List<LossWindow.Period> periods = new ArrayList<>();
    periods.add(new LossWindow.Period(Long.MIN_VALUE, oldestMissingNanos[0], History.NEVER));
    for (Announcement announcement : announcements) {
      int cutCount = countCutsUpTo(announcement.epoch());
      Long endedNanos = cutCount == 0 ? null : cuts.get(cutCount - 1).endedNanos();
      periods.add(
          new LossWindow.Period(
              announcement.observedNanos(),
              oldestMissingNanos[cutCount],
              Math.min(
                  requireNonNullElse(endedNanos, History.NEVER),
                  announcement.observedNanos() - oneWayDelayNanos)));
    }
    return new LossWindow(periods);
  }

  private int countCutsUpTo(long epoch) {
    return HistoryIndex.findFirstIndex(0, cuts.size(), cut -> cuts.get(cut).epoch() > epoch);
  }
}
