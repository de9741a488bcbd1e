package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A slow connection between two standbys under a load of about 2 MB/s, with bounds in simulated
 * time.
 */
final class SlowForwardingScenarioTest extends Scenario {
  @ParameterizedTest
  @CsvSource({"standby-0, standby-1", "standby-1, standby-2"})
  void agentsLeaveOutTheSameNodeOfASlowPair(String first, String second) {
    startWithLink(100_000_000);

    limitPair(first, second, 400_000);
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void directFramesDoNotOverloadALinkWithLittleSpareCapacity() {
    startWithLink(2_500_000);
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(Duration.ofSeconds(1));

    limitPair("standby-0", "standby-1", 1_100_000);
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofSeconds(1));
  }

  private void startWithLink(long bytesPerSecond) {
    system =
        new SimulatedSystem(
            simulation,
            SystemParameters.createBuilder()
                .withSourceCount(4)
                .withActiveSourceCount(4)
                .withClientCount(4)
                .withValueBytes(8 << 10)
                .withLinkBytesPerSecond(bytesPerSecond)
                .build());
    system.runUntilReplicated(20, TIMEOUT);
    system.checker.resetMaxLossWindow();
  }

  private void limitPair(String first, String second, long bytesPerSecond) {
    simulation.getNetwork().limitBandwidth(List.of(first), List.of(second), bytesPerSecond);
    simulation.getNetwork().limitBandwidth(List.of(second), List.of(first), bytesPerSecond);
  }
}
