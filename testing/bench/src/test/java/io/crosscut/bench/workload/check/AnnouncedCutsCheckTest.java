package io.crosscut.bench.workload.check;

import static io.crosscut.bench.workload.check.ScriptedRun.MS;
import static io.crosscut.bench.workload.check.ScriptedRun.OBJECTS;
import static io.crosscut.bench.workload.check.ScriptedRun.SHARD;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.crosscut.bench.workload.check.Observations.AgeSample;
import io.crosscut.bench.workload.check.Observations.Announcement;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import io.crosscut.bench.workload.check.Observations.Gap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AnnouncedCutsCheckTest {
  private final ScriptedRun run = new ScriptedRun();
  private final List<Announcement> announcements = new ArrayList<>();
  private final List<CutMarkers> cuts = new ArrayList<>();
  private final List<AgeSample> ages = new ArrayList<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Observations.Expiry> expiries = new ArrayList<>();
  private final List<Interval> quorumOutages = new ArrayList<>();

  private AnnouncedCutsCheck.Result checkCuts() {
    AnnouncedCutsCheck check =
        new AnnouncedCutsCheck(
            new Observations(announcements, cuts, ages, gaps, expiries, quorumOutages));
    return check.checkCuts(
        List.of(run.createChecker().checkCutContents(check.getCuts())), 40 * MS, 0);
  }

  private Map<ViolationType, Long> countViolations() {
    return checkCuts().violations().getCounts();
  }

  /** Writes every 2 ms, ends an epoch every 100 ms, and announces each cut 40 ms later. */
  private void runEpochs(int epochCount, boolean isAnnounced) {
    for (int index = 0; index < epochCount; index++) {
      for (int write = 0; write < 50; write++) {
        run.putRow("row");
      }
      cuts.add(run.placeMarkers(cuts.size() + 1));
      if (isAnnounced) {
        announcements.add(new Announcement(cuts.size(), run.nowNanos + 40 * MS));
      }
    }
  }

  @Test
  void measuresSawtoothOfSteadyLoad() {
    runEpochs(30, true);
    AnnouncedCutsCheck.Result result = checkCuts();
    assertThat(result.violations().getCounts()).isEmpty();
    assertThat(result.checked()).isEqualTo(new CheckedCounts(30, 1500, 0));
    LossWindow.Summary summary =
        result
            .lossWindow()
            .measureLoss(
                announcements.get(2).observedNanos(), announcements.get(22).observedNanos());
    assertThat(summary)
        .isEqualTo(new LossWindow.Summary(new Percentiles(88, 137, 137.9, 138), 0, 0.1));
  }

  @Test
  void measuresOutageAndRecovery() {
    runEpochs(5, true);
    long faultNanos = run.nowNanos;
    runEpochs(14, false);
    runEpochs(10, true);
    LossWindow window = checkCuts().lossWindow();
    LossWindow.Summary summary = window.measureLoss(faultNanos, run.nowNanos);
    assertThat(summary.windowMs().max()).isEqualTo(1538);
    assertThat(summary.secondsAbove1s()).isEqualTo(0.538);
    assertThat(summary.maxGapBetweenCutsS()).isEqualTo(1.5);
    assertThat(window.findRecoveryS(faultNanos, run.nowNanos, 250)).isEqualTo(1.54);
    assertThat(window.findRecoveryS(faultNanos, run.nowNanos, 2000)).isZero();
    assertThat(window.findRecoveryS(faultNanos, faultNanos + 1000 * MS, 250)).isNull();
  }

  @Test
  void countsTimeSinceEpochEndOnlyForFreshnessWhileIdle() {
    runEpochs(1, true);
    long announcedNanos = announcements.getLast().observedNanos();
    LossWindow window = checkCuts().lossWindow();
    assertThat(window.measureLoss(announcedNanos, announcedNanos + 500 * MS).windowMs().max())
        .isZero();
    assertThat(window.measureFreshness(announcedNanos, announcedNanos + 500 * MS).windowMs().max())
        .isEqualTo(540);
    cuts.set(0, new CutMarkers(1, cuts.getFirst().positions(), announcedNanos - 70 * MS));
    assertThat(
            checkCuts()
                .lossWindow()
                .measureFreshness(announcedNanos, announcedNanos + 500 * MS)
                .windowMs()
                .p50())
        .isCloseTo(320, within(1e-6));
  }

  @Test
  void countsAllWritesAsMissingBeforeFirstCut() {
    run.putRow("row");
    assertThat(checkCuts().lossWindow().getWindowMs(run.nowNanos + 30 * MS)).isEqualTo(30);
  }

  @Test
  void detectsUnderstatedAge() {
    runEpochs(3, true);
    long announcedNanos = announcements.getFirst().observedNanos();
    ages.add(new AgeSample(announcedNanos, 1, 38));
    assertThat(countViolations()).isEmpty();
    ages.add(new AgeSample(announcedNanos, 1, 37.9));
    assertThat(countViolations()).containsOnly(entry(ViolationType.AGE_UNDERSTATED, 1L));
  }

  @Test
  void detectsClosureViolationInIntermediateCut() {
    int receipt = run.putObject("receipt");
    run.putRow("row", run.afterStep(receipt), run.referTo(receipt));
    cuts.add(new CutMarkers(1, Map.of(OBJECTS, 0L, SHARD, 0L)));
    cuts.add(new CutMarkers(2, Map.of(OBJECTS, 0L, SHARD, 1L)));
    cuts.add(new CutMarkers(3, Map.of(OBJECTS, 1L, SHARD, 1L)));
    assertThat(countViolations()).containsOnly(entry(ViolationType.DANGLING_REFERENCE, 1L));
    assertThat(checkCuts().violations().getExamples().getFirst())
        .contains("cut 2 has write 1", "without write 0");
  }

  @Test
  void decidesTransferByItsDecisionRecord() {
    run.putObject("report", run.afterStep(run.transferRows()));
    cuts.add(new CutMarkers(1, Map.of(OBJECTS, 1L, SHARD, 1L)));
    assertThat(countViolations()).isEmpty();
    cuts.set(0, new CutMarkers(1, Map.of(OBJECTS, 1L, SHARD, 0L)));
    assertThat(countViolations()).containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void detectsPositionsThatContradictTheClientsClock() {
    int first = run.putRow("first");
    run.putRow("second");
    run.history.acknowledgeWrite(first, 9, run.history.getAcknowledgedNanos(first));
    assertThat(countViolations()).containsOnly(entry(ViolationType.POSITION_OUT_OF_ORDER, 1L));
  }

  @Test
  void detectsEpochThatGoesBackOrRepeats() {
    runEpochs(3, true);
    announcements.add(new Announcement(3, run.nowNanos + 50 * MS));
    announcements.add(new Announcement(2, run.nowNanos + 60 * MS));
    cuts.add(cuts.getLast());
    assertThat(countViolations())
        .containsOnly(
            entry(ViolationType.EPOCH_WENT_BACK, 1L), entry(ViolationType.EPOCH_DUPLICATED, 1L));
  }

  @Test
  void detectsEpochSkippedOutsideGap() {
    runEpochs(5, true);
    cuts.removeIf(cut -> cut.epoch() % 2 == 1);
    assertThat(countViolations()).containsOnly(entry(ViolationType.EPOCH_SKIPPED, 3L));
    gaps.add(new Gap(3, 3));
    assertThat(countViolations()).containsOnly(entry(ViolationType.EPOCH_SKIPPED, 2L));
  }

  @Test
  void detectsMarkerThatMovesBackOrVanishes() {
    runEpochs(2, true);
    cuts.add(new CutMarkers(3, cuts.getFirst().positions()));
    cuts.add(new CutMarkers(4, Map.of()));
    assertThat(countViolations()).containsOnly(entry(ViolationType.CUT_SHRANK, 2L));
  }

  @Test
  void detectsExpiryWithinRetention() {
    runEpochs(20, true);
    long endNanos = run.nowNanos;
    runEpochs(20, true);
    expiries.add(new Observations.Expiry(20, endNanos));
    assertThat(countViolations()).isEmpty();

    expiries.add(new Observations.Expiry(35, endNanos));
    assertThat(countViolations()).containsOnly(entry(ViolationType.CUT_VANISHED, 1L));
  }

  @Test
  void detectsCutOfWritesIssuedWithoutQuorum() {
    runEpochs(3, true);
    long faultNanos = run.nowNanos;
    runEpochs(3, true);
    quorumOutages.add(new Interval(faultNanos, faultNanos + 100 * MS));
    assertThat(countViolations()).as("cut 3 was in flight").isEmpty();

    quorumOutages.add(new Interval(faultNanos, faultNanos + 200 * MS));
    assertThat(countViolations()).containsOnly(entry(ViolationType.SAVED_WITHOUT_QUORUM, 1L));
  }
}
