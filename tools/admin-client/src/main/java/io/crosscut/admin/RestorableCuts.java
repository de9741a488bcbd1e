package io.crosscut.admin;

import static java.util.Objects.requireNonNullElse;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ArchiveState;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.LostCuts;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.Topology;
import java.util.List;

/**
 * Which cuts can be restored, and why others cannot.
 *
 * @param savedEpochs every cut that was ever saved, expired or not
 * @param lost the unexpired cuts of which no reachable standby has an intact copy
 * @param confirmed whether two nodes answered; otherwise newer cuts may exist
 * @param archivedEpochs the restorable cuts that the reader takes from the archive
 * @param untrackedCuts each saved cut that adds an untracked write
 */
public record RestorableCuts(
    IntervalSet savedEpochs,
    Retention retention,
    CutFlags flags,
    LostCuts lost,
    boolean confirmed,
    IntervalSet archivedEpochs,
    IntervalSet untrackedCuts) {
  /** Describes the standbys alone, and counts every cut as untracked. */
  public RestorableCuts(
      IntervalSet savedEpochs,
      Retention retention,
      CutFlags flags,
      LostCuts lost,
      boolean confirmed) {
    this(savedEpochs, retention, flags, lost, confirmed, IntervalSet.EMPTY, savedEpochs);
  }

  /** Adds the cuts that the catalog knows to be archived. A lost cut among them is restorable. */
  RestorableCuts addArchivedCuts() {
    IntervalSet archived =
        retention.listArchivedCuts().intersect(savedEpochs).subtract(getRestorableEpochs());
    return new RestorableCuts(
        savedEpochs,
        retention,
        flags,
        lost.retainEpochs(savedEpochs.subtract(archived)),
        confirmed,
        archived,
        untrackedCuts);
  }

  /** Returns the epoch from which the saved cuts are restorable without a hold or a lease. */
  public long findFloorEpoch() {
    ArchiveState archive = retention.getPolicy().archive();
    return archive == null
        ? retention.floorEpoch()
        : Math.min(retention.floorEpoch(), archivedEpochs.findFirstPresent(archive.floorEpoch()));
  }

  public static RestorableCuts create(Reading reading, Topology topology) {
    Retention retention = reading.getRetention();
    return new RestorableCuts(
        reading.watermark().savedEpochs(),
        retention,
        reading.createFlags(topology).selectSavedClosedCuts(reading.watermark().savedEpochs()),
        reading.getLostCuts(),
        reading.confirmed(),
        IntervalSet.EMPTY,
        reading.watermark().untrackedCuts());
  }

  /** Returns every break, acknowledged or not. */
  public List<HistoryBreak> breaks() {
    return flags.flags().stream().map(CutFlags.Flag::historyBreak).toList();
  }

  public CutCaveats getCaveats(long epoch) {
    return CutCaveats.create(flags.listBreaks(epoch), flags.listAlerts(epoch), !confirmed)
        .withLastUntrackedEpoch(untrackedCuts.intersect(IntervalSet.ofRange(1, epoch)).getLast());
  }

  /**
   * Returns the saved cuts from the floor on, and the held and leased ones, unless they are lost.
   */
  public IntervalSet getRestorableEpochs() {
    return retention.selectRestorable(savedEpochs).subtract(lost.getEpochs()).unite(archivedEpochs);
  }

  /** Returns the newest restorable, unflagged cut up to {@code maxEpoch}, or 0 without one. */
  long findLastClosedEpoch(long maxEpoch) {
    IntervalSet epochs = getRestorableEpochs().intersect(IntervalSet.ofRange(1, maxEpoch));
    for (CutFlags.Flag flag : flags.flags()) {
      epochs =
          epochs.subtract(
              IntervalSet.ofRange(
                  flag.historyBreak().lastClosedEpoch() + 1,
                  requireNonNullElse(flag.lastFlaggedEpoch(), maxEpoch)));
    }
    return epochs.getLast();
  }

  /** Returns the ranges of epochs from the floor on that lie between saved cuts. */
  public List<IntervalSet.Range> listGaps() {
    return IntervalSet.ofRange(
            savedEpochs.findFirstPresent(findFloorEpoch()), savedEpochs.getLast())
        .subtract(savedEpochs)
        .listRanges();
  }

  /**
   * Throws an exception that names the cause unless {@code epoch} is restorable: a {@link
   * UsageException}, unless the cut is lost and a returning standby could still supply it.
   */
  public void requireRestorable(long epoch) throws DataUnavailableException {
    IntervalSet epochs = getRestorableEpochs();
    if (lost.getEpochs().contains(epoch) || (epochs.isEmpty() && !savedEpochs.isEmpty())) {
      long lostEpoch = lost.getEpochs().contains(epoch) ? epoch : savedEpochs.getLast();
      throw new DataUnavailableException(
          "cut "
              + lostEpoch
              + " is lost, because the reachable standbys have no intact copy of its source "
              + lost.formatSourcesAt(lostEpoch)
              + "; start any stopped standby"
              + (epochs.isEmpty()
                  ? ""
                  : ", or take the newest intact cut with 'crosscut restore --cut "
                      + epochs.getLast()
                      + "'"),
          null);
    }
    if (epochs.isEmpty()) {
      throw new UsageException(
          "no cut is saved yet; run 'crosscut status' to see what the first one waits for");
    }
    if (!epochs.contains(epoch)) {
      String cause =
          savedEpochs.contains(epoch)
              ? (retention.listArchivedCuts().contains(epoch)
                  ? " is only in the archive, which restore, drill and cuts read if the"
                      + " configuration has its [archive] table"
                  : " has expired")
              : epoch > savedEpochs.findFirstPresent(0) && epoch < savedEpochs.getLast()
                  ? " is in a gap: it was never saved, or a promotion has dropped it"
                  : " is not saved"
                      + (confirmed ? "" : " as far as the only answering standby knows");
      throw new UsageException("cut " + epoch + cause + "; choose a cut from " + epochs);
    }
  }
}
