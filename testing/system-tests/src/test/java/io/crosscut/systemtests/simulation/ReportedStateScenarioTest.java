package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.protocol.topology.Generation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The age and the causes that operators see after a single fault. */
final class ReportedStateScenarioTest extends Scenario {
  private static final Duration MAX_AGE = Duration.ofSeconds(1);

  @Test
  void hungDiskOfOneStandbyDoesNotRaiseTheAge() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);

    simulation.getHost("standby-0").getDisk().setSyncLatency(Duration.ofHours(1));
    simulation.runFor(FAULT_DURATION);

    assertThat(measureMaxProvenAge())
        .as("proven age beside a hung standby disk")
        .isLessThan(MAX_AGE);
  }

  /** The drift margin adds 2 ms for each second, and long epochs make the run shorter. */
  @Test
  void brokenLinkFromTheLeaderToOneStandbyDoesNotRaiseTheAge() {
    startSystem(
        SystemParameters.createBuilder().withEpochIntervalMs(700).withMaxThinkTimeMs(500).build(),
        ClusterLayout.ONE_GROUP,
        5);
    assertThat(measureMaxProvenAge()).isLessThan(MAX_AGE);
    List<String> leaders =
        system.getPrimary().coordinators.entrySet().stream()
            .filter(entry -> entry.getValue().createReport().state().equals("leader"))
            .map(Map.Entry::getKey)
            .toList();
    assertThat(leaders).hasSize(1);

    simulation.getNetwork().partition(leaders, List.of("standby-0"));
    simulation.runFor(Duration.ofMinutes(4));

    assertThat(measureMaxProvenAge())
        .as("proven age without the leader's link to one standby")
        .isLessThan(MAX_AGE);
  }

  @Test
  void lostAgentDirectoryIsNotReportedAsAnotherFault() {
    startSystem(SystemParameters.DEFAULT, ClusterLayout.ONE_GROUP, 5);
    operator.reseedSource(getSource(0));
    simulation.runFor(FAULT_DURATION);
    assertThat(new DiskLossFaults(system).tryLoseAgentDirectory(getSource(0))).isTrue();

    system.listNodes().forEach(SimulatedNode::startIfStopped);
    simulation.runFor(FAULT_DURATION);
    awaitFreshCut();

    assertThat(getHistory(getSource(0)).generations().stream().map(Generation::cause))
        .as("causes after the loss of an agent's directory")
        .doesNotContain(Generation.Cause.BACKLOG_DROPPED, Generation.Cause.SEEDING_INTERRUPTED);
  }

  /** Also requires that the true loss window stays below {@link #MAX_AGE}. */
  private Duration measureMaxProvenAge() {
    // A reader uses the first two answers, which then include that of standby-0.
    simulation
        .getNetwork()
        .setLatency(
            SimulatedSystem.READERS, List.of("standby-2"), Duration.ofMillis(5), Duration.ZERO);
    system.checker.resetMaxLossWindow();
    long maxAgeNanos = 0;
    for (int index = 0; index < 500; index++) {
      simulation.runFor(Duration.ofMillis(10));
      Reading reading = system.getLatestReading();
      maxAgeNanos =
          Math.max(
              maxAgeNanos, reading.computeProvenAgeNanos(reading.requestedAtNanos()).orElseThrow());
    }
    assertThat(getMaxLossWindow()).as("true loss window").isLessThan(MAX_AGE);
    return Duration.ofNanos(maxAgeNanos);
  }
}
