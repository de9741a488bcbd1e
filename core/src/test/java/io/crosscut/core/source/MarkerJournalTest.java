package io.crosscut.core.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.core.platform.Disk;
import io.crosscut.core.system.SystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkerJournalTest {
  private final Disk disk = new SystemDisk();
  @TempDir Path directory;

  @Test
  void findsEveryRetainedMarkerAfterTrimAndRestart() throws IOException {
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      journal.append(
          LongStream.rangeClosed(1, 3000).mapToObj(MarkerJournalTest::createEntry).toList());
      journal.trimBefore(2500);
      assertThat(journal.getFirstEpoch()).isBetween(2L, 2500L);
      assertThat(journal.readEntry(journal.getFirstEpoch()).getEpoch())
          .isEqualTo(journal.getFirstEpoch());
    }
    assertThat(MarkerJournal.readLastEpoch(disk, directory)).isEqualTo(3000);
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      for (long epoch : new long[] {2999, 3000, 2500, 2501, 2560, 2559}) {
        assertThat(journal.readEntry(epoch).computeHash())
            .isEqualTo(createEntry(epoch).computeHash());
      }
    }
  }

  @Test
  void refusesGap() throws IOException {
    try (MarkerJournal journal = new MarkerJournal(disk, directory)) {
      assertThatThrownBy(() -> journal.append(List.of(createEntry(2))))
          .hasMessageContaining("does not follow");
    }
    assertThat(MarkerJournal.readLastEpoch(disk, directory)).isZero();
  }

  private static MarkerEntry createEntry(long epoch) {
    long[] values = new Random(epoch).longs(64).toArray();
    return new MarkerEntry(1, new Marker(epoch, values, values), null, epoch);
  }
}
