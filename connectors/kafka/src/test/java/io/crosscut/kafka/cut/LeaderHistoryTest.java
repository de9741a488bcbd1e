package io.crosscut.kafka.cut;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderHistoryTest {
  private static final LeaderHistory FIRST = LeaderHistory.UNKNOWN.addLeader(1, 5, false, 0, 100);

  @ParameterizedTest
  @CsvSource({
    "1, 5, true, 0",
    "2, 6, false, 0",
    "2, 6, true, 200",
    "1, 6, false, 200",
    "2, 7, false, 200",
    "1, 4, false, 200"
  })
  void onlyOneCleanElectionProvesThatNoRecordWasLost(
      int brokerId, int epoch, boolean allowsUncleanElection, long expectedMs) {
    assertThat(FIRST.addLeader(brokerId, epoch, allowsUncleanElection, 30, 200).unprovenBeforeMs())
        .isEqualTo(expectedMs);
  }

  @Test
  void laterChangesKeepTheLowestOffsetAndTheLatestTime() {
    LeaderHistory last =
        FIRST
            .addLeader(1, 7, false, 30, 200)
            .addLeader(1, 9, false, 40, 300)
            .addLeader(2, 10, false, 50, 400);

    assertThat(last).isEqualTo(new LeaderHistory(2, 10, 30, 300));
  }
}
