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

/**
 * Checks the order, the reported ages and the expiry of the announced cuts, and derives the loss
 * window from what a {@link CutContentCheck} of each history has found.
 */
public final class AnnouncedCutsCheck {
  /** Covers the time from the opening of an epoch to the first acknowledgement that shows it. */
  private static final long EXPIRY_MARGIN_NANOS = SECONDS.toNanos(1);

  /**
   * The result for all announced cuts.
   *
   * @param endNanosByEpoch the latest time at which each cut's epoch can have ended
   */
  public record Result(
      Violations violations,
      CheckedCounts checked,
      LossWindow lossWindow,
      NavigableMap<Long, Long> endNanosByEpoch) {}

  private final Observations observations;
  private final Violations violations = new Violations();
  private final List<CutMarkers> cuts;

  public AnnouncedCutsCheck(Observations observations) {
    this.observations = observations;
    NavigableMap<Long, CutMarkers> cutsByEpoch = new TreeMap<>();
    for (CutMarkers cut : observations.cuts()) {
      if (cutsByEpoch.putIfAbsent(cut.epoch(), cut) != null) {
        violations.addViolation(
            ViolationType.EPOCH_DUPLICATED,
            () -> "epoch " + cut.epoch() + " is listed more than once");
      }
    }
    cuts = List.copyOf(cutsByEpoch.values());
  }

  /** Returns the input of each history's {@link CutContentCheck}. */
  public CutContentCheck.Cuts getCuts() {
    return new CutContentCheck.Cuts(
        cuts,
        observations.quorumOutages().stream()
            .map(
                outage ->
                    new CutContentCheck.QuorumOutage(
                        outage,
                        observations.announcements().stream()
                            .filter(announcement -> announcement.observedNanos() < outage.toNanos())
                            .mapToLong(Announcement::epoch)
                            .max()
                            .orElse(0)))
            .toList());
  }

  /**
   * Checks the cuts, given the {@code contents} of all histories.
   *
   * @param clockErrorNanos the bound on the error of their acknowledgement times
   */
  public Result checkCuts(
      List<CutContentCheck.Result> contents, long oneWayDelayNanos, long clockErrorNanos) {
    List<Announcement> announcements = checkAnnouncementOrder();
    checkCutOrder(announcements);
    CheckedCounts checked = new CheckedCounts(cuts.size(), 0, 0);
    long[] oldestMissingNanos = new long[cuts.size() + 1];
    Arrays.fill(oldestMissingNanos, History.NEVER);
    long[] oldestCoveredNanos = oldestMissingNanos.clone();
    for (CutContentCheck.Result content : contents) {
      violations.addAll(content.violations());
      checked =
          checked.add(
              new CheckedCounts(0, content.checked().writes(), content.checked().dependencies()));
      Arrays.setAll(
          oldestMissingNanos,
          cut -> Math.min(oldestMissingNanos[cut], content.oldestMissingNanos().get(cut)));
      Arrays.setAll(
          oldestCoveredNanos,
          cut -> Math.min(oldestCoveredNanos[cut], content.oldestCoveredNanos().get(cut)));
    }
    checkAges(oldestCoveredNanos, clockErrorNanos);
    NavigableMap<Long, Long> endNanosByEpoch =
        estimateEpochEnds(announcements, oldestCoveredNanos, oneWayDelayNanos);
    checkExpiries(endNanosByEpoch);
    return new Result(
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

  /** An age is understated only if it is below the window by more than {@code clockErrorNanos}. */
  private void checkAges(long[] oldestMissingNanos, long clockErrorNanos) {
    for (AgeSample sample : observations.ages()) {
      int cutCount = countCutsUpTo(sample.epoch());
      // The content of an epoch that was not listed is unknown.
      if (cutCount > 0
          && cuts.get(cutCount - 1).epoch() == sample.epoch()
          && oldestMissingNanos[cutCount] < sample.requestedNanos()) {
        double windowMs = (sample.requestedNanos() - oldestMissingNanos[cutCount]) / 1e6;
        if (sample.ageMs() < windowMs - clockErrorNanos / 1e6) {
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
