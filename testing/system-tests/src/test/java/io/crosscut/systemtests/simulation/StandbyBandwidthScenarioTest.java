package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Limited bandwidth in the standby region, with bounds in simulated time. */
final class StandbyBandwidthScenarioTest extends Scenario {
  private static final String LOSS_WINDOW = "greatest loss window";
  private static final Duration MAX_LOSS_WINDOW = Duration.ofSeconds(1);

  /** The node that receives a retransmission depends on the schedule. */
  @Test
  void oneSlowStandbyKeepsTheLossWindowUnderOneSecond() {
    for (int seed = 1; seed <= 48; seed++) {
      Simulation run = new Simulation(seed);
      run.getNetwork().setSerializationEnabled(false);
      system = new SimulatedSystem(run, createParameters(48 << 10));
      system.runUntilReplicated(10, TIMEOUT);
      system.checker.resetMaxLossWindow();

      var _ = run.getNetwork().limitHostBandwidth("standby-1", system.listHosts(), 2_500_000);
      run.runFor(Duration.ofSeconds(7));

      assertThat(getMaxLossWindow())
          .as("%s of seed %d", LOSS_WINDOW, seed)
          .isLessThan(MAX_LOSS_WINDOW);
    }
  }

  @Test
  @KnownBug(ids = "KB38", failure = LOSS_WINDOW)
  void cutsContinueIfAStandbyFailsWhileAnotherCatchesUp() {
    startUnderLoad();
    limitStandbyPairs(10_000_000);
    SimulatedNode restarted = system.getNode("standby-1");
    restarted.getProcess().kill();
    simulation.runFor(Duration.ofSeconds(10));
    restarted.startIfStopped();
    simulation.runFor(Duration.ofMillis(500));
    assertThat(getMaxLossWindow()).as("window during the first fault").isLessThan(MAX_LOSS_WINDOW);

    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(FAULT_DURATION);

    assertThat(getMaxLossWindow()).as(LOSS_WINDOW).isLessThan(MAX_LOSS_WINDOW);
  }

  @Test
  void noByteCrossesTheLinkTwice() {
    startUnderLoad();
    assertEachByteCrossesTheLinkOnce();
  }

  @Test
  @KnownBug(ids = "KB59", failure = "link bytes for each written byte")
  void noByteCrossesTheLinkTwiceWhileTheStandbyNetworkIsCongested() {
    startUnderLoad();
    limitStandbyPairs(500_000);

    assertEachByteCrossesTheLinkOnce();
  }

  /** Starts a load of about 4 MB/s. */
  private void startUnderLoad() {
    startSystem(createParameters(16 << 10), ClusterLayout.ONE_GROUP, 20);
    system.checker.resetMaxLossWindow();
  }

  private static SystemParameters createParameters(int valueBytes) {
    return SystemParameters.createBuilder()
        .withSourceCount(4)
        .withActiveSourceCount(4)
        .withClientCount(4)
        .withValueBytes(valueBytes)
        .build();
  }

  private void assertEachByteCrossesTheLinkOnce() {
    simulation.runFor(Duration.ofSeconds(8));
    PrimaryRegion region = system.getPrimary();
    double writtenBytes =
        region.sources.stream()
            .flatMap(source -> source.getLineage().writes.stream())
            .mapToLong(write -> write.mutations.length)
            .sum();
    long linkBytes = simulation.getNetwork().getSentBytes(region.hosts, SimulatedClusters.STANDBYS);

    // The margin covers manifests, claims and reports.
    assertThat(linkBytes / writtenBytes).as("link bytes for each written byte").isLessThan(1.1);
  }

  private void limitStandbyPairs(long bytesPerSecond) {
    for (String sender : SimulatedClusters.STANDBYS) {
      for (String receiver : SimulatedClusters.STANDBYS) {
        simulation.getNetwork().limitBandwidth(List.of(sender), List.of(receiver), bytesPerSecond);
      }
    }
  }
}
