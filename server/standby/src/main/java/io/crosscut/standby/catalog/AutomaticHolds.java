package io.crosscut.standby.catalog;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.CutFlags.Flag;
import io.crosscut.protocol.message.DecisionProtocol.PlaceHold;
import io.crosscut.protocol.message.HoldTerms;
import io.crosscut.protocol.message.Retention;
import io.crosscut.standby.catalog.CatalogCommand.Execute;
import io.crosscut.standby.catalog.CatalogCommand.HoldClosedCut;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Chooses the holds that keep a closed cut restorable, before and after the report of a break. */
final class AutomaticHolds {
  private AutomaticHolds() {}

  /** Returns the next command for the oldest break that {@code state} has not handled. */
  static Optional<CatalogCommand> findBreakHold(CatalogState state, CatalogHost host, long timeMs) {
    CutFlags breaks =
        CutFlags.create(host.getTopology(), state.retention())
            .removeDroppedBreaks(host.getTopology(), host.getWatermark());
    List<Flag> flags =
        breaks
            .addAlerts(
                host.getTopology(),
                state.retention(),
                host.getWatermark(),
                host.getTopology().listAlerts())
            .flags();
    // The breaks among the decisions repeat the flags of alerts.
    List<Flag> contentFlags =
        breaks.flags().stream()
            .filter(flag -> !host.getTopology().decisions().breaks().contains(flag.historyBreak()))
            .toList();
    // The floor cannot pass a cut that is not announced, so its hold can wait.
    return flags.stream()
        .filter(flag -> getLastClosedEpoch(flag) <= host.getAnnouncedEpoch())
        .filter(flag -> !state.listHandledBreakEpochs().contains(getLastClosedEpoch(flag)))
        .min(Comparator.comparingLong(AutomaticHolds::getLastClosedEpoch))
        .map(
            flag ->
                new HoldClosedCut(
                    timeMs,
                    getLastClosedEpoch(flag),
                    // An alert can flag every restorable cut, so it never replaces the hold of a
                    // break.
                    sharesIncident(flag, contentFlags.contains(flag) ? contentFlags : flags)
                        ? 0
                        : selectCut(flag, state.retention(), host)))
        .map(command -> preserveTerms(command, state.retention()));
  }

  /**
   * {@code command} would erase the label and the end of an existing hold. Such a hold is placed
   * again for the break instead, and the following command only marks the break as handled.
   */
  private static CatalogCommand preserveTerms(HoldClosedCut command, Retention retention) {
    HoldTerms terms = retention.getPolicy().findHoldTerms(command.heldEpoch()).orElse(null);
    if (terms == null) {
      return command;
    }
    return terms.isHeldForBreak()
        ? new HoldClosedCut(command.timeMs(), command.lastClosedEpoch(), 0)
        : new Execute(
            command.timeMs(),
            new PlaceHold(
                terms.epoch(), terms.label(), terms.endsAtMs(), HoldTerms.UNLIMITED_DURATION_MS));
  }

  /** Returns the provisional hold that must accompany {@code floorEpoch}, or 0. */
  static long findProvisionalEpoch(Retention retention, long floorEpoch, CatalogHost host) {
    long closedEpoch = host.findClosedEpoch();
    long provisionalEpoch = retention.getPolicy().provisionalEpoch();
    if (closedEpoch >= floorEpoch) {
      return 0;
    }
    if (floorEpoch == retention.floorEpoch()
        || (provisionalEpoch > 0 && closedEpoch < retention.floorEpoch())) {
      return provisionalEpoch;
    }
    IntervalSet savedEpochs = host.getWatermark().savedEpochs();
    long newestEpoch = findNewestThrough(savedEpochs, closedEpoch);
    // A new leader may know no closedEpoch yet. The previous floor needed no hold, so the cut at
    // that floor is closed.
    long epoch = Math.max(newestEpoch, savedEpochs.findFirstPresent(retention.floorEpoch()));
    return epoch >= floorEpoch
            || retention.heldEpochs().contains(newestEpoch)
            || retention.heldEpochs().contains(epoch)
        ? 0
        : epoch;
  }

  /**
   * Returns the last closed cut of {@code flag} or, if that has expired, a substitute from before
   * the reseed, or 0.
   */
  private static long selectCut(Flag flag, Retention retention, CatalogHost host) {
    IntervalSet savedEpochs = host.getWatermark().savedEpochs();
    long epoch = findNewestThrough(savedEpochs, getLastClosedEpoch(flag));
    if (retention
        .selectRestorable(savedEpochs)
        .unite(retention.listArchivedCuts())
        .contains(epoch)) {
      return epoch;
    }
    long provisionalEpoch = retention.getPolicy().provisionalEpoch();
    if (epoch > 0 && provisionalEpoch == 0 && !flag.historyBreak().isFromCopy()) {
      // The floor is flagged too, and only this cut has every confirmed write that the reseed
      // drops.
      long newestEpoch =
          findNewestThrough(
              retention.selectRestorable(savedEpochs),
              Math.min(flag.lastBrokenEpoch(), host.getAnnouncedEpoch()));
      if (newestEpoch >= retention.floorEpoch()) {
        return newestEpoch;
      }
    }
    long substituteEpoch = provisionalEpoch > 0 ? provisionalEpoch : retention.floorEpoch();
    return substituteEpoch <= flag.lastBrokenEpoch() ? substituteEpoch : 0;
  }

  /**
   * Returns whether the last closed cut of {@code flag} is itself flagged, and needs no hold. Each
   * hold costs a copy of all data, and many hosts can be rolled back together. The cut before a
   * later divergence is still held, because it has confirmed writes that the reseed drops.
   */
  private static boolean sharesIncident(Flag flag, List<Flag> flags) {
    long epoch = getLastClosedEpoch(flag);
    return flags.stream()
        .filter(other -> other.coversCut(epoch))
        .anyMatch(
            other ->
                flag.historyBreak().isFromCopy()
                    || (!other.historyBreak().isFromCopy() && epoch <= other.lastBrokenEpoch()));
  }

  private static long getLastClosedEpoch(Flag flag) {
    return flag.historyBreak().lastClosedEpoch();
  }

  private static long findNewestThrough(IntervalSet epochs, long lastEpoch) {
    return epochs.intersect(IntervalSet.ofRange(1, lastEpoch)).getLast();
  }
}
