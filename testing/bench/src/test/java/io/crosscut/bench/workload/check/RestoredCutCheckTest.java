package io.crosscut.bench.workload.check;

import static io.crosscut.bench.workload.check.ScriptedRun.OBJECTS;
import static io.crosscut.bench.workload.check.ScriptedRun.PARTITION;
import static io.crosscut.bench.workload.check.ScriptedRun.RUN_ID;
import static io.crosscut.bench.workload.check.ScriptedRun.SHARD;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.history.Payloads;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RestoredCutCheckTest {
  private final ScriptedRun run = new ScriptedRun();

  @Test
  void acceptsEveryPrefixAndCountsWhatItLacks() {
    int receipt = run.putObject("receipt");
    int row = run.putRow("row", run.afterStep(receipt), run.referTo(receipt));
    int message = run.publishMessage(run.afterStep(row));
    assertThat(run.checkWrites()).isEmpty();
    assertThat(run.checkWrites(receipt, row, message)).isEmpty();

    Checker.RestoredCutResult result =
        run.createChecker()
            .checkRestoredCut(
                run.restoreWrites(1, receipt, row), null, run.nowNanos + 5 * ScriptedRun.MS);
    assertThat(result.violations().getCounts()).isEmpty();
    assertThat(result.lostWriteCount()).isEqualTo(1);
    assertThat(result.lossMs()).isEqualTo(5);
    assertThat(result.checked()).isEqualTo(new CheckedCounts(1, 2, 1));
  }

  @Test
  void detectsDanglingReferenceAndIndirectPredecessor() {
    int receipt = run.putObject("receipt");
    int row = run.putRow("row", run.afterStep(receipt), run.referTo(receipt));
    int message = run.publishMessage(run.afterStep(row), run.referTo(row));
    assertThat(run.checkWrites(row, message))
        .containsOnly(
            entry(ViolationType.DANGLING_REFERENCE, 1L),
            entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void detectsMissingWriteThatWasRead() {
    int row = run.putRow("row");
    int object = run.putObject("copy", run.readWrite(row));
    assertThat(run.checkWrites(object)).containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void acceptsLaterValueInsteadOfWriteThatWasRead() {
    int object = run.putObject("copy", run.readWrite(run.putRow("row")));
    assertThat(run.checkWrites(object, run.putRow("row"))).isEmpty();
  }

  @Test
  void detectsMissingPredecessorOfOverwrittenWrite() {
    run.putRow("row", run.afterStep(run.putObject("receipt")));
    assertThat(run.checkWrites(run.putRow("row")))
        .containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void detectsMissingDeleteThatWasRead() {
    int row = run.putRow("row");
    run.deleteRow("row");
    int object = run.putObject("report", run.readAbsence(SHARD, "row"));
    assertThat(run.checkWrites(object)).isEmpty();
    assertThat(run.checkWrites(row, object))
        .containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void ignoresDeleteAfterReadOfKeyThatDidNotExistYet() {
    int object = run.putObject("report", run.readAbsence(SHARD, "row"));
    int row = run.putRow("row");
    run.deleteRow("row");
    assertThat(run.checkWrites(row, object)).isEmpty();
  }

  @Test
  void infersThatDeleteIsPresentAndChecksItsPredecessor() {
    run.putRow("row");
    int laterRow = run.putRow("later");
    int archive = run.putObject("archive");
    run.deleteRow("row", run.afterStep(archive));
    assertThat(run.checkWrites(laterRow, archive)).isEmpty();
    assertThat(run.checkWrites(laterRow))
        .containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void detectsMissingPutWhoseDeleteIsBeyondTheCut() {
    run.putRow("row");
    int secondRow = run.putRow("second");
    run.putRow("third");
    run.deleteRow("row");
    assertThat(run.checkWrites(secondRow)).containsOnly(entry(ViolationType.HOLE, 1L));
  }

  @Test
  void detectsStaleValue() {
    int oldValue = run.putRow("row");
    run.putRow("row");
    assertThat(run.checkWrites(oldValue, run.putRow("other")))
        .containsOnly(entry(ViolationType.STALE_VALUE, 1L));
  }

  @Test
  void detectsHoleInPartition() {
    int first = run.publishMessage();
    run.publishMessage();
    int third = run.publishMessage();
    assertThat(run.checkWrites(first, third)).containsOnly(entry(ViolationType.HOLE, 1L));
    RestoredCut withoutTail = run.restoreWrites(1, first);
    withoutTail.getStream(PARTITION).endOffset = 2;
    assertThat(run.checkCut(withoutTail)).containsOnly(entry(ViolationType.HOLE, 1L));
  }

  @Test
  void acceptsTrimmedPartitionOnlyWithQueueRetention() {
    int row = run.putRow("effect", run.readWrite(run.publishMessage()));
    RestoredCut cut = run.restoreWrites(1, row, run.publishMessage());
    cut.getStream(PARTITION).startOffset = 1;
    assertThat(run.checkCut(cut))
        .containsOnlyKeys(ViolationType.HOLE, ViolationType.MISSING_PREDECESSOR);
    run.enableQueueRetention();
    assertThat(run.checkCut(cut)).isEmpty();
  }

  @Test
  void detectsDuplicatedAndShiftedMessages() {
    int message = run.publishMessage();
    RestoredCut duplicated = run.restoreWrites(1, message);
    ScriptedRun.addRecord(
        duplicated, PARTITION, "key", ScriptedRun.createPayload(RUN_ID, message), 1);
    assertThat(run.checkCut(duplicated)).containsOnly(entry(ViolationType.DUPLICATED_RECORD, 1L));
    RestoredCut shifted = run.restoreWrites(1);
    ScriptedRun.addRecord(shifted, PARTITION, "key", ScriptedRun.createPayload(RUN_ID, message), 1);
    assertThat(run.checkCut(shifted)).containsOnly(entry(ViolationType.WRONG_BYTES, 1L));
  }

  @Test
  void detectsWrongAndInventedBytes() {
    int row = run.putRow("row");
    int abandonedUpload = run.addStep(Operation.OBJECT_PUT, 1);
    byte[] damaged = ScriptedRun.createPayload(RUN_ID, row);
    damaged[30] ^= 1;
    RestoredCut cut = run.restoreWrites(1);
    ScriptedRun.addRecord(cut, SHARD, "row", damaged, -1);
    ScriptedRun.addRecord(cut, SHARD, "misplaced", ScriptedRun.createPayload(RUN_ID, row), -1);
    ScriptedRun.addRecord(cut, SHARD, "without header", new byte[40], -1);
    ScriptedRun.addRecord(cut, SHARD, "unknown id", ScriptedRun.createPayload(RUN_ID, 99), -1);
    ScriptedRun.addRecord(
        cut, OBJECTS, "abandoned", ScriptedRun.createPayload(RUN_ID, abandonedUpload), -1);
    ScriptedRun.addRecord(
        cut, SHARD, "earlier run", ScriptedRun.createPayload(RUN_ID + 1, row), -1);
    assertThat(run.checkCut(cut))
        .containsOnly(
            entry(ViolationType.WRONG_BYTES, 2L), entry(ViolationType.INVENTED_RECORD, 3L));
  }

  @Test
  void detectsOffsetBeyondEffects() {
    int message = run.publishMessage();
    int effect = run.putRow("effect", run.readWrite(message));
    int commit = run.commitOffset(1, run.afterStep(effect));
    assertThat(run.checkWrites(message, effect, commit)).isEmpty();
    assertThat(run.checkWrites(message, commit))
        .containsOnly(entry(ViolationType.OFFSET_BEYOND_EFFECTS, 1L));
    RestoredCut cut = run.restoreWrites(1, message, effect);
    cut.getStream(PARTITION).committedOffsetsByGroupHash.put(Payloads.hashKey("group"), 5);
    assertThat(run.checkCut(cut)).containsOnly(entry(ViolationType.INVENTED_RECORD, 1L));
  }

  @Test
  void detectsPartialTransfer() {
    int debit = run.transferRows();
    assertThat(run.checkWrites()).isEmpty();
    assertThat(run.checkWrites(debit, debit + 1)).isEmpty();
    assertThat(run.checkWrites(debit + 1)).containsOnly(entry(ViolationType.PARTIAL_TRANSFER, 1L));
  }

  @Test
  void acceptsUnacknowledgedWriteOnlyWithItsPredecessors() {
    int receipt = run.putObject("receipt");
    int oldValue = run.putRow("row");
    int unacknowledged = run.issueWrite(Operation.DB_PUT, SHARD, "row", run.afterStep(receipt));
    assertThat(run.checkWrites(receipt, oldValue)).isEmpty();
    assertThat(run.checkWrites(receipt, unacknowledged)).isEmpty();
    assertThat(run.checkWrites(unacknowledged))
        .containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
  }

  @Test
  void comparesContentWithMarkers() {
    int first = run.putRow("first");
    Observations.CutMarkers markers = run.placeMarkers(1);
    int second = run.putRow("second");
    Function<RestoredCut, Map<ViolationType, Long>> checkCut =
        cut ->
            run.createChecker()
                .checkRestoredCut(cut, markers, run.nowNanos)
                .violations()
                .getCounts();
    assertThat(checkCut.apply(run.restoreWrites(1, first))).isEmpty();
    assertThat(checkCut.apply(run.restoreWrites(1)))
        .containsOnly(entry(ViolationType.CONTENT_DIFFERS_FROM_MARKERS, 1L));
    assertThat(checkCut.apply(run.restoreWrites(1, first, second)))
        .containsOnly(entry(ViolationType.CONTENT_DIFFERS_FROM_MARKERS, 1L));
  }

  @Test
  void comparesRestoredCutsWithEachOther() {
    int row = run.putRow("row");
    int object = run.putObject("object");
    Checker checker = run.createChecker();
    Function<RestoredCut, Map<ViolationType, Long>> checkCut =
        cut -> checker.checkRestoredCut(cut, null, run.nowNanos).violations().getCounts();
    assertThat(checkCut.apply(run.restoreWrites(5, row))).isEmpty();
    assertThat(checkCut.apply(run.restoreWrites(5, row))).isEmpty();
    assertThat(checkCut.apply(run.restoreWrites(5, row, object)))
        .containsOnly(entry(ViolationType.RESTORES_DIFFER, 1L));
    assertThat(checkCut.apply(run.restoreWrites(6, object)))
        .containsOnly(entry(ViolationType.CUT_SHRANK, 1L));
    assertThat(checkCut.apply(run.restoreWrites(4, object)))
        .containsOnly(entry(ViolationType.CUT_SHRANK, 1L));
    assertThat(checkCut.apply(run.restoreWrites(7, row, object))).isEmpty();
  }
}
