package io.crosscut.s3.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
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

  @Test
  void reusedPagesReturnEachValueUnchanged() {
    ValueCache cache = new ValueCache();
    Random random = new Random(1);
    for (int length : List.of(20_000, 1, 4096, 4097, 8191)) {
      byte[][] values = new byte[2][length];
      for (int index = 0; index < values.length; index++) {
        random.nextBytes(values[index]);
        cache.addValue(createVersion(index, 1), values[index]);
      }

      assertThat(cache.takeValue(createVersion(0, 1)).orElseThrow()).isEqualTo(values[0]);
      assertThat(cache.takeValue(createVersion(1, 1)).orElseThrow()).isEqualTo(values[1]);
    }
  }

  private static ObjectVersion createVersion(int index, long second) {
    return new ObjectVersion("key-" + index, "1", second, 1 << 20, false);
  }
}
