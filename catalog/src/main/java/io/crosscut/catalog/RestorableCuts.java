package io.crosscut.catalog;

import io.crosscut.core.UsageException;
import io.crosscut.core.frame.IntervalSet;
import io.crosscut.core.protocol.CutFlags;
import io.crosscut.core.protocol.Retention;
import io.crosscut.core.topology.HistoryBreak;
import java.util.List;

/**
 * Which cuts can be restored, and why others cannot.
 *
 * @param savedEpochs every cut that was ever saved, expired or not
 * @param confirmed whether two nodes answered; otherwise newer cuts may exist
 */
public record RestorableCuts(
    IntervalSet savedEpochs, Retention retention, CutFlags flags, boolean confirmed) {

  /** Returns every break, acknowledged or not. */
  public List<HistoryBreak> breaks() {
    return flags.flags().stream().map(CutFlags.Flag::historyBreak).toList();
  }

  public CutCaveats getCaveats(long epoch) {
    return CutCaveats.create(flags.listBreaks(epoch), !confirmed);
  }

  /** Returns the saved cuts from the floor on, and the held and leased ones. */
  public IntervalSet getRestorableEpochs() {
    return retention.selectRestorable(savedEpochs);
  }

  /** Returns the ranges of epochs from the floor on that lie between saved cuts. */
  public List<IntervalSet.Range> listGaps() {
    return IntervalSet.ofRange(
            savedEpochs.findFirstPresent(retention.floorEpoch()), savedEpochs.getLast())
        .subtract(savedEpochs)
        .listRanges();
  }

  /** Throws a {@link UsageException} that names the cause unless {@code epoch} is restorable. */
  public void requireRestorable(long epoch) {
    IntervalSet epochs = getRestorableEpochs();
    if (epochs.isEmpty()) {
      throw new UsageException(
          "no cut is saved yet; run 'crosscut status' to see what the first one waits for");
    }
    if (!epochs.contains(epoch)) {
      String cause =
          savedEpochs.contains(epoch)
              ? " has expired"
              : epoch > savedEpochs.findFirstPresent(0) && epoch < savedEpochs.getLast()
                  ? " is in a gap and was never saved"
                  : " is not saved"
                      + (confirmed ? "" : " as far as the only answering standby knows");
      throw new UsageException("cut " + epoch + cause + "; choose a cut from " + epochs);
    }
  }
}
