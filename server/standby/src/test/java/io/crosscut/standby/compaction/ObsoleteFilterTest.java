package io.crosscut.standby.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.ByteWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObsoleteFilterTest {
  private final ObsoleteFilter filter = new ObsoleteFilter();
  private final ByteWriter sortKey = new ByteWriter();

  /** Short keys exhaust the slots, and long keys the bytes. */
  @ParameterizedTest
  @CsvSource({"700000, 0", "10000, 1000"})
  void dropsOnlyKeysOfNewerDeltasWhenItIsFull(int keyCount, int paddingBytes) {
    assertThat(countKeptKeys(0, keyCount, paddingBytes)).isEqualTo(keyCount);
    assertThat(countKeptKeys(0, 1000, paddingBytes)).isEqualTo(1000);

    filter.startDelta();

    assertThat(countKeptKeys(0, 1000, paddingBytes)).isZero();
    assertThat(countKeptKeys(keyCount, 2 * keyCount, paddingBytes)).isEqualTo(keyCount);
  }

  private int countKeptKeys(int firstKey, int endKey, int paddingBytes) {
    int keptCount = 0;
    for (int key = firstKey; key < endKey; key++) {
      sortKey.clear();
      sortKey.writeInt(key).writeBytes(new byte[paddingBytes], 0, paddingBytes);
      keptCount += filter.addKey(sortKey) ? 1 : 0;
    }
    return keptCount;
  }
}
