package io.crosscut.bench.workload.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import java.util.List;
import org.junit.jupiter.api.Test;

class BreaksTest {
  private final ScriptedRun run = new ScriptedRun();
  private final int lostReceipt = run.putObject("lost");
  private final int oldRow =
      run.putRow("old", run.afterStep(lostReceipt), run.referTo(lostReceipt));
  private final CutMarkers firstCut = run.placeMarkers(1);

  @Test
  void cutAfterBreakMayLackOnlyTheLostWrites() {
    run.wipeObjects(1L, firstCut);
    int receipt = run.putObject("receipt");
    int row = run.putRow("new", run.afterStep(receipt), run.referTo(receipt));
    Checker checker = run.createChecker();

    assertThat(
            checker
                .checkRestoredCut(run.restoreWrites(1, lostReceipt, oldRow), firstCut, run.nowNanos)
                .violations()
                .getExamples())
        .isEmpty();
    assertThat(
            checker
                .checkRestoredCut(
                    run.restoreWrites(5, oldRow, receipt, row), run.placeMarkers(5), run.nowNanos)
                .violations()
                .getExamples())
        .isEmpty();
    assertThat(run.checkCut(run.restoreWrites(1, oldRow)))
        .containsOnly(entry(ViolationType.DANGLING_REFERENCE, 1L));
    assertThat(run.checkCut(run.restoreWrites(5, oldRow, row)))
        .containsOnly(entry(ViolationType.DANGLING_REFERENCE, 1L));
  }

  @Test
  void cutAfterBreakMayLackUnacknowledgedWriteOfEarlierCut() {
    int unacknowledged =
        run.issueWrite(Operation.OBJECT_PUT, ScriptedRun.OBJECTS, "unacknowledged");
    run.wipeObjects(1L, firstCut);
    Checker checker = run.createChecker();

    for (RestoredCut cut :
        List.of(
            run.restoreWrites(1, lostReceipt, unacknowledged, oldRow),
            run.restoreWrites(5, oldRow))) {
      assertThat(checker.checkRestoredCut(cut, null, run.nowNanos).violations().getExamples())
          .isEmpty();
    }
  }

  @Test
  void lossOfSavedWritesWithoutReportedBreakIsNotExcused() {
    run.wipeObjects(null, firstCut);

    assertThat(run.checkCut(run.restoreWrites(5, oldRow)))
        .containsOnly(entry(ViolationType.DANGLING_REFERENCE, 1L));
  }
}
