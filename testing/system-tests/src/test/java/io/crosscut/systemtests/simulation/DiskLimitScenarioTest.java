package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby or a source catches up on more data than {@code disk_limit_bytes} allows. */
final class DiskLimitScenarioTest extends Scenario {
  private static final long LIMIT_BYTES = 2_000_000;

  @Test
  void repairStaysWithinTheLimit() {
    startSystem(
        SystemParameters.createBuilder().withMaxThinkTimeMs(100).withValueBytes(20_000).build(),
        ClusterLayout.ONE_GROUP,
        2);
    system.setDiskLimit("standby-2", LIMIT_BYTES);
    simulation.getNetwork().partition(List.of("standby-2"), system.listHosts());
    simulation.runFor(TIMEOUT);
    simulation.getNetwork().healAll();

    long maxUsedBytes = 0;
    for (int index = 0; index < 1000; index++) {
      simulation.runFor(Duration.ofMillis(10));
      maxUsedBytes =
          Math.max(maxUsedBytes, simulation.getHost("standby-2").getDisk().getUsedBytes());
    }

    assertThat(maxUsedBytes).isGreaterThan(LIMIT_BYTES / 2);
    assertThat(maxUsedBytes)
        .as("greatest disk use of the repaired standby")
        .isLessThanOrEqualTo(LIMIT_BYTES);
  }

  /** Each cut fits, but the other source's early frames keep the log from being freed. */
  @Test
  @KnownBug(ids = "KB60", failure = "saved ranges after the catch-up")
  void catchUpOfOneSourceLeavesNoGap() {
    startSystem(
        SystemParameters.createBuilder()
            .withMaxThinkTimeMs(100)
            .withValueBytes(2000)
            .withRetentionS(0.5)
            .withDiskLimitBytes(LIMIT_BYTES)
            .build(),
        ClusterLayout.ONE_GROUP,
        5);
    // The order of arrival decides, and about one catch-up in four has no gap.
    for (int outageCount = 0; outageCount < 4; outageCount++) {
      simulation.getNetwork().partition(List.of("source-0"), ClusterLayout.listStandbys(1));
      simulation.runFor(Duration.ofSeconds(40));

      simulation.getNetwork().healAll();
      simulation.runFor(TIMEOUT);
      awaitFreshCut();
    }

    assertThat(system.checker.getAnnouncedWatermark().savedEpochs().listRanges())
        .as("saved ranges after the catch-up")
        .hasSize(1);
  }
}
