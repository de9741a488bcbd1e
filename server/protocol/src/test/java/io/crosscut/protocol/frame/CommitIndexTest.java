package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.connector.source.LogPosition;
import java.util.List;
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
  void deltaWithTooManyCommitsNeedsTheRunEnds() {
    DeltaEncoder encoder = new DeltaEncoder(new SequenceId("db", 1, 1, 0), 1, null);
    encoder.acceptCommit(0, 0);
    assertThat(encoder.needsRunEnds()).isFalse();

    for (long position = 1; position <= CommitIndex.MAX_COMMIT_COUNT; position++) {
      encoder.acceptCommit(position, FIRST_RUN);
    }

    assertThat(encoder.needsRunEnds()).isTrue();
  }
}
