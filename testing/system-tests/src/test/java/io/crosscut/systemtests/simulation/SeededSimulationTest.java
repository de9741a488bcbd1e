package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SeededSimulationTest {
  @Test
  void keepsPromisesAndConvergesForEverySeed() {
    new SeedRunner().runRange();
  }

  @Test
  void replaysSeedExactly() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(SeededRun.runSeed(seed, List.of())).isEqualTo(SeededRun.runSeed(seed, List.of()));
    }
  }

  /**
   * Standby restarts make the agent send a base's last frame five times, and then it is dropped.
   */
  @Test
  void convergesAfterRetransmissionsToFailedNodes() {
    assertThatCode(() -> SeededRun.runSeed(367_312, List.of())).doesNotThrowAnyException();
  }
}
