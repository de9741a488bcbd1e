package io.crosscut.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.ClusterStatus;
import io.crosscut.bench.workload.check.Interval;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StatusLogTest {
  private static final long SECOND = 1_000_000_000;

  private final StatusLog log = new StatusLog();

  @Test
  void streamIsNamedOnlyWithAReason() {
    log.addStatus(0, createStatus(""));
    log.addStatus(2 * SECOND, createStatus("its agent is unreachable"));

    assertThat(
            log.findIntervals(
                new Interval(SECOND, 3 * SECOND),
                status -> status.blockingStreams().equals(Set.of("db/0"))))
        .containsExactly(new Interval(2 * SECOND, 3 * SECOND));
  }

  @Test
  void shippingLagIsThatOfTheSlowestSource() {
    log.addReproducibleEpochs(0, Map.of("fast", 10L, "slow", 10L, "blocked", 10L));
    log.addReproducibleEpochs(3 * SECOND, Map.of("fast", 40L, "slow", 25L, "blocked", 10L));

    assertThat(
            log.measureShippingLagS(
                new Interval(0, 4 * SECOND), List.of("fast", "slow"), Duration.ofMillis(100)))
        .isEqualTo(1.5);
  }

  private static ClusterStatus createStatus(String reason) {
    return new ClusterStatus(
        1,
        2000.0,
        null,
        ClusterStatus.AgeEvidence.MONOTONIC,
        ClusterStatus.State.STALE,
        false,
        List.of(new ClusterStatus.BlockingStream("db/0", reason)),
        List.of(),
        List.of(),
        List.of(),
        null,
        List.of(),
        List.of(),
        null,
        null,
        null,
        List.of(),
        List.of(),
        ClusterStatus.UntrackedStatus.NONE);
  }
}
