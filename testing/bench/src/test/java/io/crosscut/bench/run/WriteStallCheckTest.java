package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.ScheduleClock;
import io.crosscut.bench.run.WriteStallCheck.Result;
import io.crosscut.bench.workload.Operation;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** One write is issued every 10 ms for 10 s, and the backup is stopped from 4 s to 5 s. */
class WriteStallCheckTest {
  private final History history = new History(1);
  private final ScheduleClock clock = new ScheduleClock(System.nanoTime());
  private final List<Interval> outages = new ArrayList<>(List.of(createInterval(4, 5)));
  private boolean isSaturated;

  @Test
  void writesThatBlockUntilTheBackupReturnsCount() {
    assertThat(checkLatencies(issuedMs -> isInOutage(issuedMs) ? 5000 - issuedMs : 1, List.of()))
        .isEqualTo(new Result(100, 100));
  }

  @Test
  void boundedWaitCountsOnlyAboveFiveMilliseconds() {
    assertThat(checkLatencies(issuedMs -> isInOutage(issuedMs) ? 7 : 1, List.of()))
        .isEqualTo(new Result(100, 100));
  }

  @Test
  void waitWithinFiveMillisecondsDoesNotCount() {
    assertThat(checkLatencies(issuedMs -> isInOutage(issuedMs) ? 5 : 1, List.of()))
        .isEqualTo(new Result(0, 100));
  }

  @Test
  void isolatedSlowWritesAreNotAttributedToBackup() {
    assertThat(checkLatencies(issuedMs -> issuedMs == 4500 ? 80 : 1, List.of()))
        .isEqualTo(new Result(0, 100));
  }

  @Test
  void faultOfTheServiceLeavesNothingToCompare() {
    assertThat(
            checkLatencies(
                issuedMs -> isInOutage(issuedMs) ? 50 : 1, List.of(createInterval(4, 5))))
        .isEqualTo(new Result(0, 0));
  }

  @Test
  void faultOfTheServiceLastsUntilItsBacklogIsAnswered() {
    assertThat(
            checkLatencies(
                issuedMs -> issuedMs >= 3000 && issuedMs < 5000 ? 5000 - issuedMs : 1,
                List.of(createInterval(3, 3.5))))
        .isEqualTo(new Result(0, 0));
  }

  @Test
  void writesAfterTheServiceHasRecoveredAreCompared() {
    assertThat(
            checkLatencies(
                issuedMs ->
                    issuedMs >= 3000 && issuedMs < 3900
                        ? 3900 - issuedMs
                        : isInOutage(issuedMs) ? 7 : 1,
                List.of(createInterval(3, 3.5))))
        .isEqualTo(new Result(100, 100));
  }

  @Test
  void blockedWritesCountOnSaturatedCpus() {
    isSaturated = true;
    assertThat(checkLatencies(issuedMs -> isInOutage(issuedMs) ? 5000 - issuedMs : 1, List.of()))
        .isEqualTo(new Result(75, 100));
  }

  @Test
  void shortWaitsDoNotCountOnSaturatedCpus() {
    isSaturated = true;
    assertThat(checkLatencies(issuedMs -> isInOutage(issuedMs) ? 100 : 1, List.of()))
        .isEqualTo(new Result(0, 100));
  }

  @Test
  void writeThatIsNeverAnsweredDoesNotEndTheComparison() {
    history.addStep(
        history.addLabel(new History.StepLabel("killed", Operation.DB_PUT)),
        1,
        clock.toNanos(-9.5),
        new long[0]);
    assertThat(
            checkLatencies(
                issuedMs -> isInOutage(issuedMs) ? 7 : 1, List.of(createInterval(-10, -9))))
        .isEqualTo(new Result(100, 100));
  }

  @Test
  void earlierPermanentOutageDoesNotHideAShortOne() {
    outages.addFirst(new Interval(clock.toNanos(2), Long.MAX_VALUE));
    assertThat(
            checkLatencies(issuedMs -> isInOutage(issuedMs) ? 7 : 1, List.of()).stalledWriteCount())
        .isEqualTo(100);
  }

  private static boolean isInOutage(long timeMs) {
    return timeMs >= 4000 && timeMs < 5000;
  }

  private Interval createInterval(double fromS, double toS) {
    return new Interval(clock.toNanos(fromS), clock.toNanos(toS));
  }

  private Result checkLatencies(
      LongUnaryOperator latencyMsByIssueTime, List<Interval> sourceFaults) {
    int label =
        history.addLabel(new History.StepLabel("put", io.crosscut.bench.workload.Operation.DB_PUT));
    int stream = history.addStream("db/0");
    for (long issuedMs = 10; issuedMs < 10_000; issuedMs += 10) {
      int write =
          history.getFirstWrite(
              history.addStep(label, 1, clock.toNanos(issuedMs / 1e3), new long[0]));
      history.describeWrite(write, stream, issuedMs, 0, 0);
      history.acknowledgeWrite(
          write,
          issuedMs,
          clock.toNanos((issuedMs + latencyMsByIssueTime.applyAsLong(issuedMs)) / 1e3));
    }
    return WriteStallCheck.checkWrites(
        history, createInterval(0, 10), outages, _ -> isSaturated, sourceFaults);
  }
}
