package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.Watermark;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks that each watermark counts every cut with an untracked write, and no cut whose
 * dependencies the standbys were able to check (rule 22).
 */
final class UntrackedCutChecker {
  /** The cuts that add an untracked write to the cut of the preceding epoch. */
  private IntervalSet requiredEpochs = IntervalSet.EMPTY;

  /** Each gap, with the next saved cut, that adds an untracked write. One epoch must count. */
  private final List<IntervalSet> requiredGaps = new ArrayList<>();

  /** The saved cuts for which no cause is known. */
  private IntervalSet trackedEpochs = IntervalSet.EMPTY;

  private long previousEpoch;

  void addCut(CutClosure cut) {
    if (cut.hasUntrackedWrite && cut.epoch == previousEpoch + 1) {
      requiredEpochs = requiredEpochs.add(cut.epoch);
    } else if (cut.hasUntrackedWrite) {
      requiredGaps.add(IntervalSet.ofRange(previousEpoch + 1, cut.epoch));
    } else if (!cut.mayHaveUncheckedProof) {
      trackedEpochs = trackedEpochs.add(cut.epoch);
    }
    previousEpoch = cut.epoch;
  }

  /** Every cut of {@code watermark} must have been added. */
  void checkWatermark(Watermark watermark) {
    IntervalSet counted = watermark.untrackedCuts();
    IntervalSet uncounted = requiredEpochs.intersect(watermark.savedEpochs()).subtract(counted);
    for (IntervalSet gap : requiredGaps) {
      if (watermark.savedEpochs().contains(gap.getLast()) && gap.intersect(counted).isEmpty()) {
        uncounted = uncounted.add(gap.getLast());
      }
    }
    requireTrue(
        uncounted.isEmpty(),
        "rule 22: cuts %s have untracked writes, but the watermark counts only %s",
        uncounted,
        counted);
    if (counted.listRanges().size() == Watermark.MAX_UNTRACKED_RANGE_COUNT) {
      // From now on, a merge of two ranges can count any cut between them.
      trackedEpochs = trackedEpochs.subtract(IntervalSet.ofRange(1, counted.getLast()));
    }
    requireTrue(
        counted.intersect(trackedEpochs).isEmpty(),
        "rule 22: cuts %s count as untracked, but the standbys can check all of their writes",
        counted.intersect(trackedEpochs));
  }
}
