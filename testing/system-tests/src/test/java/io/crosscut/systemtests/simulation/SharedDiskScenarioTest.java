package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.simulation.SimulatedClusters;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The pause of the third copy. Simulated hosts share no device, so a filter adds the reports of
 * saturation.
 */
final class SharedDiskScenarioTest extends Scenario {
  private static final Duration MAX_LOSS_WINDOW = Duration.ofSeconds(1);

  private List<String> saturatedStandbys = List.of();

  @BeforeEach
  void startWithFilter() {
    startSystem(SystemParameters.createBuilder().build(), ClusterLayout.ONE_GROUP, 20);
    simulation
        .getNetwork()
        .setMessageFilter(
            (sender, message) ->
                List.of(
                    message instanceof PeerState state
                            && saturatedStandbys.contains(sender.getName())
                        ? addSaturation(state)
                        : message));
    system.checker.resetMaxLossWindow();
  }

  @Test
  void twoNodesSaveTheCutsAndTheThirdRepairsThemAfterTheSaturation() {
    long postponedEpoch = startPause();
    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);

    saturatedStandbys = List.of();

    system.runUntilReplicated(postponedEpoch, Duration.ofSeconds(4));
    awaitFreshCut();
    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);
  }

  @Test
  void oneSaturatedPeerCausesNoPause() {
    saturatedStandbys = List.of("standby-0", "standby-2");
    simulation.runFor(FAULT_DURATION);

    system.runUntilReplicated(system.checker.getAnnouncedEpoch(), Duration.ofMillis(200));
  }

  @Test
  void pauseEndsWhenAPeerIsKilled() {
    startPause();

    system.getNode("standby-0").getProcess().kill();

    assertCutsResume();
  }

  @Test
  void pauseEndsWhenTheWritesOfAPeerHang() {
    startPause();

    simulation.getHost("standby-1").getDisk().setSyncLatency(Duration.ofMinutes(1));

    assertCutsResume();
  }

  /** Returns a saved cut that one node lacks. */
  private long startPause() {
    saturatedStandbys = SimulatedClusters.STANDBYS;
    simulation.runFor(Duration.ofSeconds(1));
    long epoch = system.checker.getAnnouncedEpoch();
    simulation.runFor(FAULT_DURATION);
    assertThat(system.checker.isFullyReplicated(epoch)).isFalse();
    return epoch;
  }

  private void assertCutsResume() {
    simulation.runFor(FAULT_DURATION);
    assertThat(getMaxLossWindow()).isLessThan(MAX_LOSS_WINDOW);
  }

  private static PeerState addSaturation(PeerState state) {
    return new PeerState(
        state.timeline(),
        state.topologyEpoch(),
        state.watermark(),
        state.claims(),
        state.recipientWatermark(),
        state.sequences(),
        state.omitsLayers(),
        state.retention(),
        state.closedEpoch(),
        state.forwardingDelayNanos(),
        state.otherForwardingDelayNanos(),
        state.catchingUp(),
        /* sharedDiskSaturated= */ true,
        state.floor(),
        state.clockReading());
  }
}
