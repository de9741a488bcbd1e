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
    assertBoundedGrowth(/* sendsDependencies= */ false);
  }

  @Test
  @KnownBug(ids = "KB211", failure = "bytes per second of the busiest")
  void trafficStaysBoundedIfEveryWriteDependsOnEverySource() {
    assertBoundedGrowth(/* sendsDependencies= */ true);
  }

  private static void assertBoundedGrowth(boolean sendsDependencies) {
    Map<String, ScaleRun.Phase> small = new ScaleRun(sendsDependencies).runPhases(20);
    Map<String, ScaleRun.Phase> large = new ScaleRun(sendsDependencies).runPhases(60);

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
                        Set.of("coordinator", "catalog standby").contains(role) ? 3.5 : 1.5;
                    assertThat((double) traffic.bytesPerS())
                        .as("bytes per second of the busiest %s in phase %s", role, name)
                        .isLessThan(
                            maxGrowth * small.get(name).trafficByRole().get(role).bytesPerS());
                  });
        });
  }
}
