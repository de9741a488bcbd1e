package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@link PromiseChecker} compares each reading's proven age with the loss window. */
final class PausedQuorumScenarioTest extends PaymentScenario {
  @Test
  void ageIncludesASuspensionOfTwoStandbysThatReachNoCoordinator() {
    assertAgeIncludesSuspension(List.of(), Duration.ZERO);
  }

  @Test
  @KnownBug(ids = "KB20", failure = "P4: the proven age of cut")
  void ageIncludesASuspensionOfTwoStandbysAndTheReaders() {
    assertAgeIncludesSuspension(SimulatedSystem.READERS, Duration.ZERO);
  }

  /** The step exceeds the suspension, because the wall clocks also drift. */
  @Test
  void ageIncludesASuspensionOfTheReadersOnceTheirWallClocksAreCorrected() {
    assertAgeIncludesSuspension(SimulatedSystem.READERS, TIMEOUT.plus(SECOND));
  }

  private void assertAgeIncludesSuspension(List<String> otherHosts, Duration wallClockStep) {
    startWithoutClients();
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    writeRow();
    simulation.runFor(SECOND);
    system.getNode(SimulatedClusters.STANDBYS.getLast()).getProcess().kill();
    List<SimulatedHost> hosts =
        Stream.concat(SimulatedClusters.STANDBYS.stream().limit(2), otherHosts.stream())
            .map(simulation::getHost)
            .toList();

    hosts.forEach(SimulatedHost::suspend);
    simulation.runFor(TIMEOUT);
    otherHosts.forEach(name -> simulation.getHost(name).getClock().stepWallClock(wallClockStep));
    hosts.forEach(SimulatedHost::resume);
    simulation.runFor(TIMEOUT);

    assertThat(system.getLatestReading().confirmed()).isTrue();
  }
}
