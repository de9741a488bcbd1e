package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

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
}
