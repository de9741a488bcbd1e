package io.crosscut.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.crosscut.admin.Cut;
import io.crosscut.admin.CutCaveats;
import io.crosscut.admin.RestorableCuts;

/** A cut as {@code cuts show} reports it. */
record CutReport(@JsonUnwrapped Cut cut, boolean held, @JsonUnwrapped CutCaveats caveats) {
  static CutReport create(Cut cut, RestorableCuts restorable) {
    return new CutReport(
        cut,
        restorable.retention().heldEpochs().contains(cut.epoch()),
        restorable.getCaveats(cut.epoch()));
  }
}
