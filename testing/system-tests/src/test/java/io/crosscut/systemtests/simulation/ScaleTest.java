package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ScaleTest {
  @Test
  void trafficOfNoNodeGrowsFasterThanTheCluster() {
    assertBoundedGrowth(new ScaleRun(false).runPhases(20), new ScaleRun(false).runPhases(60), 1.5);
  }

  /** Only the second assertion is expected to fail. */
  @Test
  @KnownBug(ids = "KB211", failure = "bytes per second of the busiest .* at most 1.5 times")
  void trafficStaysBoundedIfEveryWriteDependsOnEverySource() {
    Map<String, ScaleRun.Phase> small = new ScaleRun(/* sendsDependencies= */ true).runPhases(20);
    Map<String, ScaleRun.Phase> large = new ScaleRun(/* sendsDependencies= */ true).runPhases(60);

    assertBoundedGrowth(small, large, 3);
    assertBoundedGrowth(small, large, 1.5);
  }

  private static void assertBoundedGrowth(
      Map<String, ScaleRun.Phase> small, Map<String, ScaleRun.Phase> large, double otherGrowth) {
    large.forEach(
        (name, phase) -> {
          assertThat(phase.maxLossWindow())
              .as(name)
              .isLessThan(Duration.ofMillis(name.equals("steady") ? 180 : 1000));
          phase
              .trafficByRole()
              .forEach(
                  (role, traffic) -> {
                    double maxGrowth =
                        Set.of("coordinator", "catalog standby").contains(role) ? 3.5 : otherGrowth;
                    assertThat((double) traffic.bytesPerS())
                        .as(
                            "bytes per second of the busiest %s in phase %s, at most %s times",
                            role, name, maxGrowth)
                        .isLessThan(
                            maxGrowth * small.get(name).trafficByRole().get(role).bytesPerS());
                  });
        });
  }
}
