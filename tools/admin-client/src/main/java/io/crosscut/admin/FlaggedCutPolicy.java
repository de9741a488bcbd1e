package io.crosscut.admin;

import static java.util.stream.Collectors.joining;

import io.crosscut.protocol.topology.HistoryBreak;
import java.io.IOException;
import java.util.List;

/** Whether a command may return a cut that may not be causally closed. */
public enum FlaggedCutPolicy {
  REFUSE,
  ACCEPT;

  /**
   * Throws unless cut {@code epoch} has no {@code breaks}, or flagged cuts are accepted.
   *
   * @param progress a sentence that says what the command has done so far
   */
  public void requireAcceptedCut(
      CutCatalog catalog, long epoch, List<HistoryBreak> breaks, String progress)
      throws IOException {
    if (this == REFUSE && !breaks.isEmpty()) {
      throw new IOException(
          ("cut %d is flagged and may not be causally closed: %s. %s. To use this cut, repeat the"
                  + " command with --accept-flagged. %s")
              .formatted(
                  epoch,
                  breaks.stream().map(CutCaveats::describeBreak).collect(joining("; ")),
                  progress,
                  describeLastClosedCut(catalog, epoch)));
    }
  }

  private static String describeLastClosedCut(CutCatalog catalog, long flaggedEpoch) {
    long epoch;
    try {
      epoch = catalog.readRestorableCuts().findLastClosedEpoch(flaggedEpoch);
    } catch (IOException _) {
      return "'crosscut cuts list' shows the last closed cut once a standby answers";
    }
    return epoch == 0
        ? "No earlier closed cut is restorable"
        : "The last closed cut is %d: 'crosscut restore --cut %d' restores it"
            .formatted(epoch, epoch);
  }
}
