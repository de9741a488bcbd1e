package io.crosscut.admin;

import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.frame.SourceProgress;

/**
 * Consecutive deltas, or parts of a base. It is empty if {@code last < first}.
 *
 * @param initialChains the streams' hash chains before {@code first}; absent elements are 0
 */
public record DeltaRange(SequenceId sequence, long first, long last, long[] initialChains) {
  /** Returns whether applying the rest of this range from {@code progress} leads to its end. */
  public boolean containsProgress(SourceProgress progress) {
    return sequence.equals(progress.sequence())
        && progress.nextNumber() >= first
        && progress.nextNumber() <= (progress.recordCount() == 0 ? last + 1 : last);
  }
}
