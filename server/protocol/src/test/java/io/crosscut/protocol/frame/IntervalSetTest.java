package io.crosscut.protocol.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.codec.BinaryCodec;
import java.io.IOException;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IntervalSetTest {
  @Test
  void agreesWithBitSetAfterRandomInsertionsAndEncoding() throws IOException {
    Random random = new Random(7);
    BitSet expected = new BitSet();
    IntervalSet set = IntervalSet.EMPTY;
    for (int step = 0; step < 300; step++) {
      int value = random.nextInt(64);
      expected.set(value);
      set =
          BinaryCodec.decode(
              BinaryCodec.encode(set.add(value), IntervalSet.class), IntervalSet.class);
      for (int start = 0; start < 66; start++) {
        assertThat(set.contains(start)).isEqualTo(expected.get(start));
        assertThat(set.findFirstAbsent(start)).isEqualTo(expected.nextClearBit(start));
        assertThat(set.findFirstPresent(start))
            .isEqualTo(
                expected.nextSetBit(start) < 0 ? Long.MAX_VALUE : expected.nextSetBit(start));
      }
    }
  }
}
