package io.crosscut.agent.divergence;

import io.crosscut.connector.source.LostWrites;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.KnownLosses;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Reports the writes that clients have proven and the writer's log lacks. They may be a clone's, so
 * the report only flags cuts. It depends on nothing but the topology and the source's stored
 * evidence, so a restart repeats none. See journal/client-evidence.md.
 */
public final class LostWritesReports {
  private LostWritesReports() {}

  /**
   * Returns the report with the oldest last closed cut among those that are still needed.
   *
   * @param earlierLosses those that a later break does not explain; see {@link EarlierLossDetector}
   * @param acknowledgedEpoch the newest cut that an operator has acknowledged, or 0
   */
  public static Optional<ReportCopy> findReport(
      List<LostWrites> losses,
      Set<LostWrites> earlierLosses,
      SourceHistory history,
      long acknowledgedEpoch) {
    return losses.stream()
        // An earlier proof precedes the source's first cut on this timeline.
        .filter(loss -> loss.proofEpoch() >= history.getFirstEpoch())
        .filter(
            loss ->
                earlierLosses.contains(loss)
                    || (!loss.isUnconfirmed()
                        && !isPartOfLaterBreak(loss, history, acknowledgedEpoch)))
        .map(
            loss ->
                earlierLosses.contains(loss)
                    ? loss
                    : loss.withLastClosedEpoch(
                        KnownLosses.findLastClosedEpoch(history, loss.toProof())))
        .filter(loss -> findCopyBreak(loss, loss.detectionEpoch(), history).isEmpty())
        .min(Comparator.comparingLong(LostWrites::lastClosedEpoch))
        .map(loss -> createReport(loss, history));
  }

  /** Renews a break that spans the writes, because each new break places a hold. */
  private static ReportCopy createReport(LostWrites loss, SourceHistory history) {
    long lastClosedEpoch = getLastClosedEpoch(loss, history);
    String detail =
        findCopyBreak(loss, loss.proofEpoch(), history)
            .map(HistoryBreak::detail)
            .orElse(HistoryBreak.describeSeenWrites(lastClosedEpoch));
    return new ReportCopy(
        history.getName(),
        history.getCurrentSequence().generation(),
        lastClosedEpoch,
        detail,
        history.findCopyBreak(detail).map(HistoryBreak::getReportEpoch).orElse(0L));
  }

  /**
   * Returns a break that starts early enough for {@code loss}, and was reported in {@code
   * minReportEpoch} or later.
   */
  private static Optional<HistoryBreak> findCopyBreak(
      LostWrites loss, long minReportEpoch, SourceHistory history) {
    return history.breaks().stream()
        .filter(HistoryBreak::isFromCopy)
        .filter(known -> known.lastClosedEpoch() <= getLastClosedEpoch(loss, history))
        .filter(known -> known.getReportEpoch() >= minReportEpoch)
        .max(Comparator.comparingLong(HistoryBreak::lastClosedEpoch));
  }

  /** Gives each of {@code losses} its first detection, which an old or empty disk has lost. */
  public static List<LostWrites> restoreDetectionEpochs(
      List<LostWrites> losses, SourceHistory history) {
    return losses.stream()
        .map(
            loss ->
                loss.withDetectionEpoch(
                    Math.min(
                        loss.detectionEpoch(),
                        KnownLosses.findDetectionEpoch(history, loss.toProof())
                            .orElse(Long.MAX_VALUE))))
        .toList();
  }

  /**
   * A loss that is first detected after the acknowledgement can be a later write to an image, which
   * keeps its old epoch.
   */
  private static boolean isPartOfLaterBreak(
      LostWrites loss, SourceHistory history, long acknowledgedEpoch) {
    boolean isNewEvidence =
        loss.detectionEpoch() > acknowledgedEpoch
            && KnownLosses.isWithinBreak(history, loss.toProof());
    return history
        .findLaterBreak(loss.proofEpoch())
        .filter(later -> !isNewEvidence || !history.isAcknowledged(later, acknowledgedEpoch))
        .isPresent();
  }

  private static long getLastClosedEpoch(LostWrites loss, SourceHistory history) {
    return Math.max(loss.lastClosedEpoch(), history.getFirstEpoch() - 1);
  }
}
