package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import io.crosscut.protocol.marker.MarkerEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class CommitIndexTest {
  private static final long FIRST_RUN = 1L << Integer.SIZE;
  private static final long SECOND_RUN = 2L << Integer.SIZE;

  @Test
  void runEndsRefuseOnlyAnotherRunBetweenThem() {
    CommitIndex.Builder builder = new CommitIndex.Builder();
    builder.setRunEnds(
        List.of(
            new LogPosition(10, 0),
            new LogPosition(20, FIRST_RUN),
            new LogPosition(30, SECOND_RUN)));

    CommitIndex index = builder.finishIndex();

    for (long position = 0; position < 40; position++) {
      assertThat(index.hasOtherRunAt(position, FIRST_RUN + 7))
          .isEqualTo(position > 20 && position <= 30);
      assertThat(index.hasOtherRunAt(position, SECOND_RUN + 7))
          .isEqualTo(position > 10 && position <= 20);
    }
    assertThat(builder.finishIndex().runEndPositions()).isEmpty();
  }

  @Test
  void lastRunIsExtendedOnlyToItsOwnPosition() {
    CommitIndex.Builder builder = new CommitIndex.Builder();
    builder.setRunEnds(List.of(LogPosition.START, new LogPosition(20, FIRST_RUN)));
    CommitIndex index = builder.finishIndex();

    assertThat(
            index.extendLastRun(new LogPosition(50, FIRST_RUN + 7)).hasOtherRunAt(40, SECOND_RUN))
        .isTrue();
    assertThat(index.extendLastRun(new LogPosition(50, SECOND_RUN)).hasOtherRunAt(40, SECOND_RUN))
        .isFalse();
  }

  @Test
  void runTableKeepsEveryRun() {
    CommitIndex.Builder builder = new CommitIndex.Builder();
    builder.setRunEnds(
        LongStream.range(0, 1_000)
            .mapToObj(run -> new LogPosition(10 * run, run * FIRST_RUN))
            .toList());

    assertThat(builder.finishIndex().hasOtherRunAt(5, SECOND_RUN)).isTrue();
  }

  @Test
  void onlyTheFirstDeltaOfEachRunNeedsTheRunEnds() {
    DeltaEncoder encoder = new DeltaEncoder(new SequenceId("db", 1, 1, 0), 1, null);
    List<Long> tableEpochs = new ArrayList<>();
    for (long epoch = 1; epoch <= 20; epoch++) {
      LogPosition end = new LogPosition(epoch, (epoch < 12 ? FIRST_RUN : SECOND_RUN) + epoch);
      if (encoder.needsRunEnds(end.toMarker(epoch, 1))) {
        encoder.acceptRunEnds(List.of(end));
        tableEpochs.add(epoch);
      }
      encoder.finishDelta(
          new MarkerEntry(1, end.toMarker(epoch, 1), null, 0), DeltaManifest.Context.NONE, null);
    }

    assertThat(tableEpochs).containsExactly(1L, 12L);
  }
}
