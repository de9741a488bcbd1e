package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@link PromiseChecker} compares each reading's proven age with the loss window. */
final class PausedQuorumScenarioTest extends PaymentScenario {
  @Test
  @KnownBug(ids = "KB20", failure = "P4: the proven age of cut")
  void ageIncludesASuspensionOfTwoStandbysThatReachNoCoordinator() {
    startWithoutClients();
    disconnectHosts(region.hosts, SimulatedClusters.STANDBYS);
    writeRow();
    simulation.runFor(SECOND);
    system.getNode(SimulatedClusters.STANDBYS.getLast()).getProcess().kill();
    List<SimulatedHost> hosts =
        SimulatedClusters.STANDBYS.stream().limit(2).map(simulation::getHost).toList();

    hosts.forEach(SimulatedHost::suspend);
    simulation.runFor(TIMEOUT);
    hosts.forEach(SimulatedHost::resume);
    simulation.runFor(TIMEOUT);

    assertThat(system.getLatestReading().confirmed()).isTrue();
  }
}
