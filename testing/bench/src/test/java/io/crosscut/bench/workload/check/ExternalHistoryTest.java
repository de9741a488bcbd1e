package io.crosscut.bench.workload.check;

import static io.crosscut.bench.workload.check.ScriptedRun.OBJECTS;
import static io.crosscut.bench.workload.check.ScriptedRun.PARTITION;
import static io.crosscut.bench.workload.check.ScriptedRun.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.workload.check.Observations.CutMarkers;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A row's commit is known only to lie between the positions 10 and 20. */
class ExternalHistoryTest {
  private final ScriptedRun run = new ScriptedRun(true);
  private final int receipt = run.putObject("receipt");
  private final int row = run.putRow("row", run.referTo(receipt));
  private final int message = run.publishMessage(run.referTo(row));

  @BeforeEach
  void setRowPositions() {
    run.history.setPositions(row, 10, 20);
  }

  @Test
  void cutLacksItsPredecessorOnlyBelowTheLowerBound() {
    assertThat(checkMarkers(1, 9, 1)).containsOnlyKeys(ViolationType.DANGLING_REFERENCE);
    assertThat(checkMarkers(1, 10, 1)).isEmpty();
  }

  @Test
  void cutHasItsDependentOnlyFromTheUpperBound() {
    assertThat(checkMarkers(0, 19, 0)).isEmpty();
    assertThat(checkMarkers(0, 20, 0)).containsOnlyKeys(ViolationType.DANGLING_REFERENCE);
  }

  @Test
  void restoreIsJudgedFromItsContentBetweenTheBounds() {
    assertThat(checkRestore(createMarkers(1, 15, 1), receipt, row, message)).isEmpty();
    assertThat(checkRestore(createMarkers(1, 15, 0), receipt)).isEmpty();
    assertThat(checkRestore(createMarkers(1, 15, 1), receipt, message))
        .containsOnlyKeys(ViolationType.DANGLING_REFERENCE);
    assertThat(checkRestore(createMarkers(0, 15, 0), row))
        .containsOnlyKeys(ViolationType.DANGLING_REFERENCE);
  }

  @Test
  void restoreMustMatchItsMarkersOutsideTheBounds() {
    assertThat(checkRestore(createMarkers(1, 20, 0), receipt))
        .containsOnlyKeys(ViolationType.CONTENT_DIFFERS_FROM_MARKERS);
    assertThat(checkRestore(createMarkers(1, 9, 0), receipt, row))
        .containsOnlyKeys(ViolationType.CONTENT_DIFFERS_FROM_MARKERS);
  }

  @Test
  void objectsAreOrderedOnlyWithinOneKey() {
    run.history.setPositions(run.putObject("other"), 0, 0);
    assertThat(checkMarkers(1, 20, 1)).isEmpty();

    run.history.setPositions(run.putObject("receipt"), 0, 0);
    assertThat(checkMarkers(1, 20, 1)).containsOnlyKeys(ViolationType.POSITION_OUT_OF_ORDER);
  }

  @Test
  void ageCoversAllButObjectsWhileTheLossWindowCountsEveryWrite() {
    int object = run.putObject("unjournaled");
    int offsetCommit = run.commitOffset(1);
    run.history.setPositions(run.putRow("late"), 30, 40);

    CutContentCheck.Result result =
        run.createChecker()
            .checkCutContents(
                new CutContentCheck.Cuts(List.of(createMarkers(1, 20, 1)), List.of()));

    assertThat(result.oldestMissingNanos().getLast())
        .isEqualTo(run.history.getAcknowledgedNanos(object));
    assertThat(result.oldestCoveredNanos().getLast())
        .isEqualTo(run.history.getAcknowledgedNanos(offsetCommit));
  }

  private Map<ViolationType, Long> checkMarkers(long objects, long shard, long partition) {
    return run.createChecker()
        .checkCutContents(
            new CutContentCheck.Cuts(List.of(createMarkers(objects, shard, partition)), List.of()))
        .violations()
        .getCounts();
  }

  private Map<ViolationType, Long> checkRestore(CutMarkers markers, int... writes) {
    return run.createChecker()
        .checkRestoredCut(run.restoreWrites(1, writes), markers, run.nowNanos)
        .violations()
        .getCounts();
  }

  private static CutMarkers createMarkers(long objects, long shard, long partition) {
    return new CutMarkers(1, Map.of(OBJECTS, objects, SHARD, shard, PARTITION, partition));
  }
}
