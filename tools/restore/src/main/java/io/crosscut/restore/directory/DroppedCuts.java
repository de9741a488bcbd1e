package io.crosscut.restore.directory;

import io.crosscut.admin.RestorableCuts;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import java.util.List;

/** Selects the lost cuts that {@code promote --accept-loss-after} removes from the backup. */
public final class DroppedCuts {
  private DroppedCuts() {}

  /**
   * Returns the saved cuts after {@code intactEpoch}. Throws a {@link UsageException} unless that
   * is the newest intact cut, and none of them is held.
   */
  static IntervalSet selectCuts(RestorableCuts cuts, long intactEpoch) {
    long newestIntactEpoch = cuts.getRestorableEpochs().getLast();
    if (newestIntactEpoch == 0) {
      throw createRefusal(intactEpoch, "no cut is intact; start any stopped standby");
    }
    if (newestIntactEpoch == cuts.savedEpochs().getLast()) {
      throw createRefusal(
          intactEpoch,
          "the newest saved cut, " + newestIntactEpoch + ", is not lost; omit the option");
    }
    if (newestIntactEpoch != intactEpoch) {
      throw createRefusal(
          intactEpoch, "the newest intact cut is " + newestIntactEpoch + "; name that cut");
    }
    IntervalSet droppedCuts = cuts.savedEpochs().subtract(IntervalSet.ofRange(0, intactEpoch));
    List<Long> heldEpochs =
        cuts.retention().heldEpochs().stream().filter(droppedCuts::contains).toList();
    if (!heldEpochs.isEmpty()) {
      throw createRefusal(
          intactEpoch,
          "the lost cuts " + heldEpochs + " are held; run 'crosscut cuts release --now' for each");
    }
    return droppedCuts;
  }

  /** If so, a warm copy can return to an earlier cut without deleting the last copy of a write. */
  public static boolean isNewestCutIntact(RestorableCuts cuts) {
    return cuts.getRestorableEpochs().contains(cuts.savedEpochs().getLast());
  }

  /** Returns the sentence that names the option, or "" if it cannot be used. */
  static String describeOption(RestorableCuts cuts) {
    long epoch = cuts.getRestorableEpochs().getLast();
    return epoch == 0 || epoch == cuts.savedEpochs().getLast()
        ? ""
        : ". To fail over without the confirmed writes after cut "
            + epoch
            + ", add --accept-loss-after "
            + epoch
            + " and choose a new --output";
  }

  private static UsageException createRefusal(long intactEpoch, String problem) {
    return new UsageException(
        "--accept-loss-after is "
            + intactEpoch
            + ", but "
            + problem
            + ". This command has fenced nothing");
  }
}
