package io.crosscut.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.Cut;
import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The markers of cut {@code e} were placed in second {@code e}. The sources' wall clocks were wrong
 * only during cuts 46 to 60.
 */
class SteppedClockSelectionTest {
  private static final String SELECTED_CUT = "selected cut";
  private static final IntervalSet EPOCHS = IntervalSet.ofRange(1, 99);
  private static final IntervalSet STEPPED_EPOCHS = IntervalSet.ofRange(46, 60);

  @Test
  @KnownBug(ids = "KB64", failure = SELECTED_CUT)
  void laterBackwardStepSelectsNoCutWithLaterWrites() throws IOException {
    assertThat(findCutAt(40, -30)).as(SELECTED_CUT).isEqualTo(39);
  }

  @Test
  @KnownBug(ids = "KB64", failure = SELECTED_CUT)
  void correctedForwardStepSelectsTheNewestCertainCut() throws IOException {
    assertThat(findCutAt(80, 3600)).as(SELECTED_CUT).isEqualTo(79);
  }

  private static long findCutAt(long second, long stepSeconds) throws IOException {
    return CutSelector.findCutAt(
        epoch ->
            new Cut(
                epoch,
                null,
                Instant.ofEpochSecond(epoch + (STEPPED_EPOCHS.contains(epoch) ? stepSeconds : 0)),
                0,
                0,
                false,
                List.of()),
        EPOCHS,
        Instant.ofEpochSecond(second),
        Duration.ofSeconds(1));
  }
}
