package io.crosscut.protocol.topology;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;

/**
 * Cut {@code cutEpoch} has a write that depends on the writes of {@code proof}, and lacks those.
 */
public record MissingDependency(long cutEpoch, Proof proof) {
  /**
   * Returns whether a break of {@code source}, which has issued the proof, precedes the cut and
   * includes the proof's epoch. Clients keep a lost proof, so an acknowledged break counts too.
   */
  public boolean isRecordedIn(SourceHistory source) {
    long generation =
        source.getGenerationAt(Math.max(proof.epoch(), source.getFirstEpoch())).firstEpoch();
    return source.breaks().stream()
        .filter(known -> known.lastClosedEpoch() < cutEpoch)
        .anyMatch(
            known ->
                known.isFromCopy()
                    ? known.getReportEpoch() >= proof.epoch()
                    : known.generation() >= generation);
  }

  /** Returns the change after whose commit {@link #isRecordedIn} is true. */
  public ReportCopy createReport(SourceHistory source) {
    long lastClosedEpoch =
        Math.max(Math.min(proof.savedEpoch(), cutEpoch - 1), source.getFirstEpoch() - 1);
    String detail = HistoryBreak.describeSeenWrites(lastClosedEpoch);
    return new ReportCopy(
        source.getName(),
        source.getCurrentSequence().generation(),
        lastClosedEpoch,
        detail,
        source.findCopyBreak(detail).map(HistoryBreak::getReportEpoch).orElse(0L));
  }
}
