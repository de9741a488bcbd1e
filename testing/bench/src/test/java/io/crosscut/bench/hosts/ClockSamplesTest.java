package io.crosscut.bench.hosts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class ClockSamplesTest {
  private static final long MS = 1_000_000;
  private static final long RUN_NANOS = 600_000 * MS;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void followsDriftOnASymmetricPath() {
    LongUnaryOperator observerClock = nanos -> 7_000_000 * MS + nanos + nanos / 10_000;
    ClockMapping mapping = fitMapping(observerClock, 40 * MS, 40 * MS);
    assertThat(findMaxErrorNanos(mapping, observerClock)).isLessThan(MS);
    assertThat(mapping.errorNanos()).isBetween(40 * MS, 50 * MS);
    assertThat(mapping.toLocalNanos(mapping.toObserverNanos(RUN_NANOS)))
        .isBetween(RUN_NANOS - 2, RUN_NANOS + 2);
  }

  @Test
  void boundCoversAnAsymmetricPath() {
    ClockMapping mapping = fitMapping(nanos -> nanos, 79 * MS, MS);
    assertThat(findMaxErrorNanos(mapping, nanos -> nanos)).isBetween(38 * MS, mapping.errorNanos());
  }

  @Test
  void boundCoversAClockThatIsNotLinear() {
    LongUnaryOperator observerClock = nanos -> nanos + (nanos > RUN_NANOS / 2 ? 300 * MS : 0);
    ClockMapping mapping = fitMapping(observerClock, MS, MS);
    assertThat(findMaxErrorNanos(mapping, observerClock)).isBetween(100 * MS, mapping.errorNanos());
  }

  @Test
  void delayedWindowsHardlyWidenTheBound() {
    ClockSamples samples = new ClockSamples();
    for (long second = 0; second < 60; second++) {
      long arrivalNanos = second * 1000 * MS + (second / 6 == 5 ? 110 : 40) * MS;
      samples.addSample(second * 1000 * MS, arrivalNanos, arrivalNanos + 40 * MS);
    }
    assertThat(samples.fitMapping().errorNanos()).isBetween(40 * MS, 46 * MS);
  }

  /** Each direction has up to 10 ms of queueing. */
  private ClockMapping fitMapping(
      LongUnaryOperator observerClock, long outboundNanos, long inboundNanos) {
    ClockSamples samples = new ClockSamples();
    for (long sentNanos = 0; sentNanos < RUN_NANOS; sentNanos += 100 * MS) {
      long arrivalNanos = sentNanos + outboundNanos + random.nextLong(10 * MS);
      samples.addSample(
          sentNanos,
          observerClock.applyAsLong(arrivalNanos),
          arrivalNanos + inboundNanos + random.nextLong(10 * MS));
    }
    return samples.fitMapping();
  }

  private static long findMaxErrorNanos(ClockMapping mapping, LongUnaryOperator observerClock) {
    long errorNanos = 0;
    for (long nanos = 0; nanos < RUN_NANOS; nanos += 5000 * MS) {
      errorNanos =
          Math.max(
              errorNanos,
              Math.abs(mapping.toObserverNanos(nanos) - observerClock.applyAsLong(nanos)));
    }
    return errorNanos;
  }
}
