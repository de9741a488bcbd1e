package io.crosscut.externalclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.externalclient.DependencyLog.Entry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DependencyLogTest {
  private final DependencyLog log = new DependencyLog();

  @Test
  void actsLikeAListWhileItGrowsAndShrinks() {
    Random random = new Random(1);
    List<Entry> expected = new ArrayList<>();
    for (long sequence = 2; sequence < 10_000; sequence += 2) {
      expected.add(appendEntry(sequence));
      int removalCount = random.nextInt(sequence / 1000 % 2 == 0 ? 2 : 5);
      for (; removalCount > 0 && !expected.isEmpty(); removalCount--) {
        log.removeEntry(expected.remove(random.nextInt(expected.size())));
      }

      long storedSequence = sequence - random.nextInt(300);
      assertThat(Arrays.stream(log.copyEntriesAfter(storedSequence)).filter(Objects::nonNull))
          .isEqualTo(expected.stream().filter(entry -> entry.sequence > storedSequence).toList());
      assertThat(log.findOldestEntry()).isSameAs(expected.isEmpty() ? null : expected.get(0));
    }
  }

  @Test
  void snapshotStaysSmallWhileOnePositionIsRaisedBehindAnOldEntry() {
    appendEntry(1);
    for (long sequence = 2; sequence < 10_000; sequence++) {
      log.removeEntry(appendEntry(sequence));
    }

    assertThat(log.copyEntriesAfter(0)).hasSizeLessThanOrEqualTo(16);
  }

  private Entry appendEntry(long sequence) {
    Entry entry = new Entry(new PositionDependency(1, 0, sequence), sequence, 0, 0);
    log.appendEntry(entry);
    return entry;
  }
}
