package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The election of a source's writer delays neither its spare nor its reboot. */
final class TakeoverScenarioTest extends Scenario {
  @Test
  void spareTakesOverWithoutTheGracePeriod() {
    startSystem();
    for (int round = 0; round < 10; round++) {
      SimulatedNode active = system.getNode(round % 2 == 0 ? "agent-0" : "agent-0-spare");
      active.getProcess().kill();
      simulation.runFor(Duration.ofSeconds(1));
      active.startIfStopped();
      simulation.runFor(Duration.ofMillis(1010));
    }

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void rebootedHostResumesWithoutTheGracePeriod() {
    startSystem();
    system.getPrimary().getHost(getSource(0)).losePower();
    simulation.runFor(Duration.ofSeconds(1));
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(1500));
  }

  private void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withSpare(true).build(), ClusterLayout.ONE_GROUP, 15);
  }
}
