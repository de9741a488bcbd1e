package io.crosscut.bench.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.bench.workload.history.History;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceOutagesTest {
  private static final long MS = 1_000_000;

  @Test
  void idleTimeAndOneSlowWriteAreNoOutage() {
    List<Interval> writes =
        List.of(
            createInterval(0, 10),
            createInterval(1000, 1150),
            createInterval(1050, 1060),
            createInterval(2000, 2020),
            createInterval(2010, 4000),
            createInterval(3000, 4010));

    assertThat(ServiceOutages.findGaps(writes)).containsExactly(createInterval(2020, 4000));
  }

  @Test
  void onlyTheOutageWithinTheLossWindowIsSubtracted() {
    LossWindow window =
        new LossWindow(
            List.of(
                new LossWindow.Period(Long.MIN_VALUE, 1000 * MS, History.NEVER),
                new LossWindow.Period(3500 * MS, 4000 * MS, 3400 * MS),
                new LossWindow.Period(4700 * MS, History.NEVER, 4600 * MS)));
    ServiceOutages outages =
        new ServiceOutages(List.of(createInterval(2000, 3200), createInterval(1100, 2500)));

    assertThat(measureMaxMs(window, outages, createInterval(0, 3600))).isEqualTo(400);
    assertThat(measureMaxMs(window, outages, createInterval(3600, 5000))).isEqualTo(700);
    assertThat(outages.measureOutageMs(createInterval(0, 5000))).isEqualTo(2100);
  }

  private static double measureMaxMs(LossWindow window, ServiceOutages outages, Interval interval) {
    return window
        .subtractOutages(outages)
        .measureLoss(List.of(outages.toAvailableInterval(interval)))
        .windowMs()
        .max();
  }

  private static Interval createInterval(long fromMs, long toMs) {
    return new Interval(fromMs * MS, toMs * MS);
  }
}
