package io.crosscut.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.Cut;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.RestorableCuts;
import io.crosscut.protocol.frame.IntervalSet;

/**
 * A cut as {@code cuts show} reports it.
 *
 * @param untracked the cut adds a write whose dependencies the backup could not check (rule 22)
 */
record CutReport(
    @JsonUnwrapped Cut cut, boolean held, boolean untracked, @JsonUnwrapped CutCaveats caveats) {
  static CutReport create(Cut cut, RestorableCuts restorable, IntervalSet untrackedCuts) {
    return new CutReport(
        cut,
        restorable.retention().listHolds().contains(cut.epoch()),
        untrackedCuts.contains(cut.epoch()),
        restorable.getCaveats(cut.epoch()));
  }
}
