package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CommitIndexTest {
  private static final long FIRST_RUN = 1L << Integer.SIZE;
  private static final long SECOND_RUN = 2L << Integer.SIZE;

  /** The service returned with an old disk after position 100, while its agent was down. */
  @Test
  void longDeltaKeepsTheRunOfEveryPosition() {
    CommitIndex.Builder builder = new CommitIndex.Builder();
    for (long position = 0; position < 2 * CommitIndex.MAX_COMMIT_COUNT; position++) {
      builder.addCommit(10 * position, (position <= 10 ? FIRST_RUN : SECOND_RUN) + position);
    }

    CommitIndex index = builder.finishIndex();

    for (long position = 1; !index.covers(position); position++) {
      assertThat(index.hasOtherRunAt(position, FIRST_RUN)).isEqualTo(position > 100);
      assertThat(index.hasOtherRunAt(position, SECOND_RUN)).isEqualTo(position <= 100);
    }
    assertThat(index.runEndPositions()).hasSize(3);
    assertThat(builder.finishIndex().runEndPositions()).isEmpty();
  }
}
