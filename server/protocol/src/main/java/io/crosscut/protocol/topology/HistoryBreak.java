package io.crosscut.protocol.topology;

/**
 * A source's loss of acknowledged writes. Later cuts can contain writes that depend on lost ones.
 *
 * @param generation the first epoch of the generation that the loss ended; if {@link #isFromCopy},
 *     the negated {@link #getReportEpoch}
 * @param lastClosedEpoch the newest cut whose markers were all certainly placed before the loss
 */
public record HistoryBreak(String source, long generation, long lastClosedEpoch, String detail) {
  /**
   * Returns whether a refused copy of the source has accepted the writes. That ends no generation.
   */
  public boolean isFromCopy() {
    return generation < 0;
  }

  /** Returns the epoch in which a copy's writes were last reported. */
  public long getReportEpoch() {
    return -generation;
  }
}
