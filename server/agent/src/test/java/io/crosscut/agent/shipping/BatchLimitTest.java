package io.crosscut.agent.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchLimitTest {
  private static final long EPOCH_BYTES = 4 << 20;

  private final BatchLimit limit = new BatchLimit();
  private long backlogBytes;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5})
  void keepsUpWhenEachReadWaitsForSeveralEpochs(int epochsPerRead) {
    runReads(200, epochsPerRead * EPOCH_BYTES, /* isLinkSaturated= */ false);

    assertThat(backlogBytes).isLessThan(2 * EPOCH_BYTES);
  }

  @Test
  void staysSmallWhileTheLinkIsSaturated() {
    assertThat(runReads(20, 2 * EPOCH_BYTES, /* isLinkSaturated= */ true))
        .isEqualTo(BatchLimit.MIN_BACKLOG_BYTES);
  }

  @Test
  void growsToItsMaximumAndShrinksAfterTheBacklog() {
    assertThat(runReads(20, 2 * BatchLimit.MAX_BYTES, /* isLinkSaturated= */ false))
        .isEqualTo(BatchLimit.MAX_BYTES);
    assertThat(runReads(50, 1000, /* isLinkSaturated= */ false)).isEqualTo(BatchLimit.MIN_BYTES);
  }

  /** Returns the limit of the last read. The service commits {@code commitBytes} before each. */
  private long runReads(int readCount, long commitBytes, boolean isLinkSaturated) {
    long limitBytes = 0;
    for (int index = 0; index < readCount; index++) {
      backlogBytes += commitBytes;
      limitBytes = limit.startBatch(backlogBytes / EPOCH_BYTES - 1, isLinkSaturated);
      long readBytes = Math.min(limitBytes, backlogBytes);
      limit.finishBatch(readBytes);
      backlogBytes -= readBytes;
    }
    return limitBytes;
  }
}
