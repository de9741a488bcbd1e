package io.crosscut.bench.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.junit.jupiter.api.Test;

class RestoredCutReaderTest {
  @Test
  void resumedConsumerMustReceiveEveryRetainedMessage() {
    assertThat(RestoredCutReader.isComplete(LongArrayList.of(2, 3, 4), 2, 0, 5)).isTrue();
    assertThat(RestoredCutReader.isComplete(LongArrayList.of(2, 4), 2, 4, 5))
        .as("retention has removed offset 3")
        .isTrue();
    assertThat(RestoredCutReader.isComplete(LongArrayList.of(3, 4), 2, 0, 5)).isFalse();
    assertThat(RestoredCutReader.isComplete(LongArrayList.of(2, 2, 4), 2, 0, 5))
        .as("a duplicate makes up the count")
        .isFalse();
    assertThat(RestoredCutReader.isComplete(LongArrayList.of(), 6, 0, 5)).isFalse();
  }
}
