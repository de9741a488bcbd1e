package io.crosscut.bench.workload.check;

import static io.crosscut.bench.workload.check.ScriptedRun.MS;
import static io.crosscut.bench.workload.check.ScriptedRun.OBJECTS;
import static io.crosscut.bench.workload.check.ScriptedRun.RUN_ID;
import static io.crosscut.bench.workload.check.ScriptedRun.SHARD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.crosscut.bench.Cbor;
import io.crosscut.bench.workload.check.Observations.AgeSample;
import io.crosscut.bench.workload.check.Observations.Announcement;
import io.crosscut.bench.workload.check.Observations.CutMarkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The checks of a run whose writes are in the histories of two load hosts. */
class SeveralHistoriesTest {
  private static final long ANNOUNCED_NANOS = 5000 * MS;

  private final ScriptedRun first = new ScriptedRun();
  private final ScriptedRun second = new ScriptedRun();

  @Test
  void oldestMissingWriteOfAnyHostDecidesTheWindowAndTheAge() throws IOException {
    acknowledgeAt(first, first.putRow("row"), ANNOUNCED_NANOS - 100 * MS);
    acknowledgeAt(second, second.putObject("receipt"), ANNOUNCED_NANOS - 700 * MS);
    Map<String, Long> positions = Map.of(SHARD, 0L, OBJECTS, 0L);

    assertThat(checkCut(positions, 700, 0).lossWindow().getWindowMs(ANNOUNCED_NANOS))
        .isEqualTo(700);
    assertThat(checkCut(positions, 660, 40 * MS).violations().getCounts()).isEmpty();
    assertThat(checkCut(positions, 659, 40 * MS).violations().getCounts())
        .containsOnly(entry(ViolationType.AGE_UNDERSTATED, 1L));
  }

  @Test
  void violationOnOneHostReachesTheResult() throws IOException {
    first.putRow("row");
    int receipt = second.putObject("receipt");
    second.putRow("row", second.afterStep(receipt));

    AnnouncedCutsCheck.Result result = checkCut(Map.of(SHARD, 1L, OBJECTS, 0L), 1e12, 0);
    assertThat(result.violations().getCounts())
        .containsOnly(entry(ViolationType.MISSING_PREDECESSOR, 1L));
    assertThat(result.violations().getExamples()).hasSize(1);
    assertThat(result.checked()).isEqualTo(new CheckedCounts(1, 2, 1));
  }

  @Test
  void eachRestoredRecordGoesToTheHistoryThatWroteIt() {
    int ownRow = first.putRow("own");
    RestoredCut cut = new RestoredCut(first.history, 1);
    List<RecordBatch> otherBatches = new ArrayList<>();
    RecordBatcher batcher =
        new RecordBatcher(
            SHARD,
            List.of(RUN_ID + 1, RUN_ID),
            (batch, index) -> {
              if (index == 1) {
                cut.addBatch(batch);
              } else {
                otherBatches.add(batch);
              }
            });
    for (int write = 0; write < 5000; write++) {
      batcher.addRecord("other", ScriptedRun.createPayload(RUN_ID + 1, write), -1);
    }
    batcher.addRecord("own", ScriptedRun.createPayload(RUN_ID, ownRow), -1);
    batcher.finishStream();

    Checker.RestoredCutResult result = first.createChecker().checkRestoredCut(cut, null, 0);
    assertThat(result.violations().getCounts()).isEmpty();
    assertThat(result.lostWriteCount()).isZero();
    assertThat(result.recordCount()).isEqualTo(5001);
    assertThat(otherBatches).hasSizeGreaterThan(1);
    assertThat(otherBatches.stream().mapToInt(batch -> batch.records().length).sum())
        .isEqualTo(5000 * RestoredRecord.ENCODED_BYTES);
  }

  /** Moves the history of {@code run} to a clock on which {@code write} ends at {@code nanos}. */
  private static void acknowledgeAt(ScriptedRun run, int write, long nanos) {
    long offsetNanos = nanos - run.history.getAcknowledgedNanos(write);
    run.history.convertTimes(localNanos -> localNanos + offsetNanos);
  }

  private AnnouncedCutsCheck.Result checkCut(
      Map<String, Long> positions, double ageMs, long clockErrorNanos) throws IOException {
    AnnouncedCutsCheck check =
        new AnnouncedCutsCheck(
            new Observations(
                List.of(new Announcement(1, ANNOUNCED_NANOS)),
                List.of(new CutMarkers(1, positions)),
                List.of(new AgeSample(ANNOUNCED_NANOS, 1, ageMs)),
                List.of(),
                List.of(),
                List.of()));
    List<CutContentCheck.Result> contents = new ArrayList<>();
    for (ScriptedRun run : List.of(first, second)) {
      contents.add(
          Cbor.decode(
              Cbor.encode(run.createChecker().checkCutContents(check.getCuts())),
              CutContentCheck.Result.class));
    }
    return check.checkCuts(contents, 0, clockErrorNanos);
  }
}
