package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.EpochRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochRecordCheckTest {
  @Test
  void findsDifferentContentsAndWrongNumbers() {
    EpochRecordCheck check = new EpochRecordCheck();
    check.addRecord(1, createRecord(2, 100));
    check.addRecord(1, createRecord(2, 100));
    check.addRecord(1, null);
    check.addRecord(2, createRecord(3, 200));
    check.addRecord(2, createRecord(3, 250));
    check.addRecord(3, createRecord(5, 300));

    assertThat(check.listConflictingEpochs()).containsExactly(3L, 4L);
  }

  private static EpochRecord createRecord(long epoch, long openedAtMicros) {
    return new EpochRecord(epoch, openedAtMicros, 1, List.of());
  }
}
