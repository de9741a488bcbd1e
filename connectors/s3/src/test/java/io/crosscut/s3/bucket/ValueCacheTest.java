package io.crosscut.s3.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValueCacheTest {
  @Test
  void fullCacheEvictsOnlyTheValuesThatTheReaderHasPassed() {
    ValueCache cache = new ValueCache();
    byte[] value = new byte[1 << 20];
    int valueCount = 0;
    while (cache.reserveCapacity()) {
      cache.addValue(createVersion(valueCount++, 100), value);
    }

    assertThat(cache.takeValue(createVersion(-1, 105))).isEmpty();
    assertThat(cache.reserveCapacity()).isFalse();
    assertThat(cache.takeValue(createVersion(-2, 106))).isEmpty();
    assertThat(cache.reserveCapacity()).isTrue();

    assertThat(cache.takeValue(createVersion(0, 100))).isEmpty();
    assertThat(cache.takeValue(createVersion(1, 100))).isPresent();
  }

  private static ObjectVersion createVersion(int index, long second) {
    return new ObjectVersion("key-" + index, "1", second, 1 << 20, false);
  }
}
