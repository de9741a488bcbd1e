package io.crosscut.protocol.topology;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;

/**
 * Cut {@code cutEpoch} has a write that depends on the writes of {@code proof}, and lacks those.
 */
public record MissingDependency(long cutEpoch, Proof proof) {
  /**
   * Returns whether a break of {@code source}, which has issued the proof, precedes the cut and
   * includes the proof's epoch. Clients keep a lost proof, so an acknowledged break counts too,
   * unless the proof is new evidence.
   *
   * @param acknowledgedEpoch the newest cut that an operator has acknowledged, or 0
   */
  public boolean isRecordedIn(SourceHistory source, long acknowledgedEpoch) {
    boolean needsOpenBreak =
        cutEpoch > acknowledgedEpoch && isNewEvidence(source, acknowledgedEpoch);
    long generation =
        source.getGenerationAt(Math.max(proof.epoch(), source.getFirstEpoch())).firstEpoch();
    return source.breaks().stream()
        .filter(known -> known.lastClosedEpoch() < cutEpoch)
        .filter(known -> !needsOpenBreak || !source.isAcknowledged(known, acknowledgedEpoch))
        .anyMatch(
            known ->
                known.isFromCopy()
                    ? known.getReportEpoch() >= proof.epoch()
                    : known.generation() >= generation);
  }

  /**
   * A proof up to a later break's last closed cut normally names a write that this cut has. The
   * source's agent checks that, and no cut waits for it.
   */
  private boolean isNewEvidence(SourceHistory source, long acknowledgedEpoch) {
    return (source.findLaterBreak(proof.epoch()).isEmpty()
            || KnownLosses.isWithinBreak(source, proof))
        && KnownLosses.findDetectionEpoch(source, proof).orElse(cutEpoch) > acknowledgedEpoch;
  }

  /** Returns the change after whose commit {@link #isRecordedIn} is true. */
  public ReportCopy createReport(SourceHistory source) {
    long lastClosedEpoch =
        Math.max(
            Math.min(KnownLosses.findLastClosedEpoch(source, proof), cutEpoch - 1),
            source.getFirstEpoch() - 1);
    String detail = HistoryBreak.describeSeenWrites(lastClosedEpoch);
    return new ReportCopy(
        source.getName(),
        source.getCurrentSequence().generation(),
        lastClosedEpoch,
        detail,
        source.findCopyBreak(detail).map(HistoryBreak::getReportEpoch).orElse(0L));
  }
}
