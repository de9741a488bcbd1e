package io.crosscut.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/**
 * The markers of cut {@code e} were placed in second {@code e}, and clocks are off by up to 1 s.
 */
class CutSelectorTest {
  /** A held cut below the floor, and three ranges with gaps between them. */
  private static final IntervalSet EPOCHS =
      IntervalSet.ofRange(10, 20).add(3).add(40).unite(IntervalSet.ofRange(90, 99));

  @Test
  void selectsTheNewestCertainCutAtEveryTime() throws IOException {
    for (long second = 4; second <= 99; second++) {
      assertThat(findCutAt(second))
          .as("second %d", second)
          .isEqualTo(EPOCHS.intersect(IntervalSet.ofRange(1, second - 1)).getLast());
    }
  }

  @Test
  void refusesATimeBeforeTheOldestCut() {
    assertThatThrownBy(() -> findCutAt(3))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("from 1970-01-01T00:00:04Z on");
  }

  @Test
  void refusesEveryTimeAfterTheNewestCut() {
    for (long second = 100; second < 110; second++) {
      long lateSecond = second;
      assertThatThrownBy(() -> findCutAt(lateSecond))
          .isInstanceOf(UsageException.class)
          .hasMessageContaining("its newest cut, 99, ended at 1970-01-01T00:01:39Z");
    }
  }

  private static long findCutAt(long second) throws IOException {
    return CutSelector.findCutAt(
        epochs -> {
          assertThat(epochs.subtract(EPOCHS)).as("unrestorable cuts").isEqualTo(IntervalSet.EMPTY);
          return SteppedClockSelectionTest.createCuts(epochs, epoch -> epoch, epoch -> epoch);
        },
        EPOCHS,
        Instant.ofEpochSecond(second),
        Duration.ofSeconds(1),
        Duration.ofSeconds(1));
  }
}
