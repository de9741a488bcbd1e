package io.crosscut.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.crosscut.admin.Cut;
import io.crosscut.admin.DataUnavailableException;
import io.crosscut.platform.UsageException;
import io.crosscut.protocol.frame.IntervalSet;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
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
  void laterBackwardStepSelectsNoCutWithLaterWrites() throws IOException {
    assertThat(findCutAt(40, -30)).as(SELECTED_CUT).isEqualTo(39);
  }

  @Test
  void correctedForwardStepSelectsTheNewestCertainCut() throws IOException {
    assertThat(findCutAt(80, 3600)).as(SELECTED_CUT).isEqualTo(79);
  }

  @Test
  void backwardStepOfAllClocksSelectsTheFirstCutOfThatTime() throws IOException {
    LongUnaryOperator seconds = epoch -> epoch > 45 ? epoch - 10 : epoch;

    assertThat(findCutAt(40, EPOCHS, seconds, seconds)).isEqualTo(39);
  }

  @Test
  void sourceClockThatPassedTheTimeEarlyIsIgnored() throws IOException {
    assertThat(findCutAt(80, 30)).isEqualTo(79);
  }

  @Test
  void timeInAnOutageIsNotFoundInALaterBackwardStep() throws IOException {
    LongUnaryOperator trueSeconds = epoch -> epoch > 5_000 ? epoch + 50_000 : epoch;
    LongUnaryOperator seconds =
        epoch -> trueSeconds.applyAsLong(epoch) - (epoch > 20_000 && epoch < 90_000 ? 60_000 : 0);

    assertThatThrownBy(() -> findCutAt(30_000, IntervalSet.ofRange(1, 100_000), seconds, seconds))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("cuts [5000, 39999]");
  }

  @Test
  void timeInAnOutageAfterACorrectedStepSelectsTheCutBeforeTheOutage() throws IOException {
    LongUnaryOperator seconds =
        epoch ->
            STEPPED_EPOCHS.contains(epoch) ? epoch + 3600 : epoch > 75 && epoch < 85 ? 85 : epoch;

    assertThat(findCutAt(80, EPOCHS, seconds, epoch -> epoch)).isEqualTo(75);
  }

  @Test
  void correctedStepOfAllClocksIsRefusedWithBothCuts() {
    LongUnaryOperator seconds = epoch -> STEPPED_EPOCHS.contains(epoch) ? epoch + 3600 : epoch;

    assertThatThrownBy(() -> findCutAt(80, EPOCHS, seconds, seconds))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("cuts [45, 79]");
  }

  @Test
  void unreadableHeldCutFailsOnlyTheTimesThatNeedIt() throws IOException {
    CutSelector.CutSource source =
        page -> {
          if (page.contains(3)) {
            throw new DataUnavailableException("cannot read epoch 3", null);
          }
          return createCuts(page, epoch -> epoch, epoch -> epoch);
        };
    IntervalSet epochs = IntervalSet.ofRange(50, 99).add(3);
    Duration second = Duration.ofSeconds(1);

    assertThat(CutSelector.findCutAt(source, epochs, Instant.ofEpochSecond(80), second, second))
        .isEqualTo(79);
    assertThatThrownBy(
            () -> CutSelector.findCutAt(source, epochs, Instant.ofEpochSecond(20), second, second))
        .isInstanceOf(DataUnavailableException.class);
  }

  @Test
  void readsFewCutsOfALongRegularHistory() throws IOException {
    AtomicLong readCount = new AtomicLong();
    LongUnaryOperator countedSeconds =
        epoch -> {
          readCount.incrementAndGet();
          return epoch;
        };

    assertThat(findCutAt(800_000, IntervalSet.ofRange(1, 864_000), countedSeconds, epoch -> epoch))
        .isEqualTo(799_999);
    assertThat(readCount).hasValueLessThan(6_000);
  }

  private static long findCutAt(long second, long stepSeconds) throws IOException {
    return findCutAt(
        second,
        EPOCHS,
        epoch -> epoch + (STEPPED_EPOCHS.contains(epoch) ? stepSeconds : 0),
        epoch -> epoch);
  }

  private static long findCutAt(
      long second,
      IntervalSet epochs,
      LongUnaryOperator sourceSeconds,
      LongUnaryOperator coordinatorSeconds)
      throws IOException {
    return CutSelector.findCutAt(
        page -> createCuts(page, sourceSeconds, coordinatorSeconds),
        epochs,
        Instant.ofEpochSecond(second),
        Duration.ofSeconds(1),
        Duration.ofSeconds(1));
  }

  static List<Cut> createCuts(
      IntervalSet epochs, LongUnaryOperator sourceSeconds, LongUnaryOperator coordinatorSeconds) {
    return epochs.listRanges().stream()
        .flatMapToLong(range -> LongStream.rangeClosed(range.first(), range.last()))
        .mapToObj(
            epoch ->
                new Cut(
                    epoch,
                    Instant.ofEpochSecond(coordinatorSeconds.applyAsLong(epoch)),
                    Instant.ofEpochSecond(sourceSeconds.applyAsLong(epoch)),
                    0,
                    0,
                    0,
                    false,
                    List.of()))
        .toList();
  }
}
