package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.admin.WatermarkReader.Reading;
import io.crosscut.simulation.SimulatedHost;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Standbys whose monotonic clocks omit time. {@link PromiseChecker} compares each reading's proven
 * age with the loss window.
 */
final class ClockPauseScenarioTest extends Scenario {
  private static final Duration PAUSE = Duration.ofSeconds(30);

  @BeforeEach
  void startSystem() {
    startSystem(
        SystemParameters.createBuilder().withValueBytes(8).withMaxAnnouncementDelayMs(5).build(),
        ClusterLayout.ONE_GROUP,
        5);
  }

  @Test
  void ageGrowsDuringAnOutageAfterEachStandbyWasSuspendedInTurn() {
    for (String standby : STANDBYS) {
      suspendHosts(List.of(standby));
      simulation.runFor(FAULT_DURATION);
      assertThat(getProvenAge()).isBetween(Duration.ZERO, Duration.ofMillis(300));
    }

    stopCuts();

    assertThat(getProvenAge()).isGreaterThan(FAULT_DURATION);
  }

  @Test
  void ageIncludesASuspensionDuringAnOutage() {
    stopCuts();

    suspendHosts(STANDBYS.subList(0, 1));
    simulation.runFor(FAULT_DURATION);

    assertThat(getProvenAge()).isGreaterThan(PAUSE.plus(FAULT_DURATION));
  }

  @Test
  void oneClockProvesNoAge() {
    stopCuts();
    system.getNode("standby-1").getProcess().kill();
    system.getNode("standby-2").getProcess().kill();

    suspendHosts(STANDBYS.subList(0, 1));
    simulation.runFor(FAULT_DURATION);

    Reading reading = system.getLatestReading();
    assertThat(reading.computeProvenAgeNanos(reading.requestedAtNanos())).isEmpty();
  }

  @Test
  void rebootedStandbyLeavesTheProofToTheOtherTwo() {
    stopCuts();
    simulation.getHost("standby-0").losePower();
    system.getNode("standby-0").startIfStopped();

    for (int index = 0; index < 100; index++) {
      simulation.runFor(Duration.ofMillis(30));
      assertThat(getProvenAge()).isGreaterThan(FAULT_DURATION);
    }
  }

  /** The readers reconnect after the coordinators, which then contradict all three clocks. */
  @Test
  void coordinatorsDetectASuspensionOfAllStandbys() {
    stopCuts();
    simulation.getNetwork().partition(STANDBYS, SimulatedSystem.READERS);
    suspendHosts(STANDBYS);
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().healAll();
    simulation.runFor(TIMEOUT);

    Reading reading = system.getLatestReading();
    assertThat(reading.confirmed()).isTrue();
    assertThat(reading.computeProvenAgeNanos(reading.requestedAtNanos())).isEmpty();

    system.getNode("agent-0").startIfStopped();
    awaitFreshCut();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getProvenAge()).isLessThan(Duration.ofMillis(300));
  }

  /** The overload opens about 10 epochs in 20 s, so a count of epochs misses the suspension. */
  @Test
  void coordinatorsDetectAShortSuspensionAfterAnOverload() {
    stopCuts();
    for (int index = 0; index < 80; index++) {
      STANDBYS.forEach(name -> system.getNode(name).getProcess().pause());
      simulation.runFor(Duration.ofMillis(230));
      STANDBYS.forEach(name -> system.getNode(name).getProcess().resume());
      simulation.runFor(Duration.ofMillis(20));
    }
    simulation.runFor(FAULT_DURATION);
    assertThat(getProvenAge()).isGreaterThan(Duration.ofSeconds(20));

    simulation.getNetwork().partition(STANDBYS, SimulatedSystem.READERS);
    suspendHosts(STANDBYS, Duration.ofSeconds(8));
    simulation.runFor(FAULT_DURATION);
    simulation.getNetwork().healAll();
    simulation.runFor(TIMEOUT);

    Reading reading = system.getLatestReading();
    assertThat(reading.confirmed()).isTrue();
    assertThat(reading.computeProvenAgeNanos(reading.requestedAtNanos())).isEmpty();
  }

  private void stopCuts() {
    system.getNode("agent-0").getProcess().kill();
    simulation.runFor(FAULT_DURATION.plusMillis(300));
  }

  private void suspendHosts(List<String> names) {
    suspendHosts(names, PAUSE);
  }

  private void suspendHosts(List<String> names, Duration duration) {
    List<SimulatedHost> hosts = names.stream().map(simulation::getHost).toList();
    hosts.forEach(SimulatedHost::suspend);
    simulation.runFor(duration);
    hosts.forEach(SimulatedHost::resume);
  }

  private Duration getProvenAge() {
    Reading reading = system.getLatestReading();
    return Duration.ofNanos(
        reading.computeProvenAgeNanos(reading.requestedAtNanos()).orElseThrow());
  }
}
