package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.platform.Message;
import io.crosscut.protocol.message.ReplicationProtocol.PeerState;
import io.crosscut.protocol.message.ShippingProtocol.DirectFrame;
import io.crosscut.protocol.message.ShippingProtocol.Frame;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Limited bandwidth in the standby region, with bounds in simulated time. */
final class StandbyBandwidthScenarioTest extends Scenario {
  private static final String LOSS_WINDOW = "greatest loss window";
  private static final String LINK_BYTES = "link bytes for each payload byte";
  private static final Duration MAX_LOSS_WINDOW = Duration.ofSeconds(1);

  /** The node that receives a retransmission depends on the schedule. */
  @Test
  void oneSlowStandbyKeepsTheLossWindowUnderOneSecond() {
    for (int seed = 1; seed <= 48; seed++) {
      Simulation run = startSimulation(seed, 48 << 10);

      var _ = run.getNetwork().limitHostBandwidth("standby-1", system.listHosts(), 2_500_000);
      run.runFor(Duration.ofSeconds(7));

      assertThat(getMaxLossWindow())
          .as("%s of seed %d", LOSS_WINDOW, seed)
          .isLessThan(MAX_LOSS_WINDOW);
    }
  }

  /** A frame that is on its way to the node costs one more round trip. */
  @ParameterizedTest
  @ValueSource(strings = {"standby-0", "standby-2"})
  void hedgesTheFramesOfACappedStandby(String standby) {
    startUnderLoad();

    var _ = simulation.getNetwork().limitHostBandwidth(standby, system.listHosts(), 1_600_000);
    simulation.runFor(FAULT_DURATION);

    assertThat(getMaxLossWindow()).as(LOSS_WINDOW).isLessThan(Duration.ofMillis(350));
  }

  @Test
  void noByteCrossesTheLinkTwiceWhileAllDisksStall() {
    startUnderLoad();
    for (String standby : SimulatedClusters.STANDBYS) {
      simulation.getHost(standby).getDisk().setSyncLatency(Duration.ofMillis(1500));
    }

    assertThat(measureLinkBytesPerPayloadByte()).as(LINK_BYTES).isLessThan(1.1);
  }

  @Test
  @KnownBug(ids = "KB38", failure = LOSS_WINDOW)
  void cutsContinueIfAStandbyFailsWhileAnotherCatchesUp() {
    startUnderLoad();
    limitStandbyPairs(simulation, 10_000_000);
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
  void noByteCrossesTheLinkTwiceWhileTheStandbyNetworkIsCongested() {
    startUnderLoad();
    limitStandbyPairs(simulation, 500_000);

    assertEachByteCrossesTheLinkOnce();
  }

  @Test
  void congestionThatDelaysPeerStatesStartsNoDirectFrames() {
    startUnderLoad();
    simulation.runFor(FAULT_DURATION);
    limitStandbyPairs(simulation, 2_000_000);
    List<Message> directFrames = new ArrayList<>();
    // Two TCP retransmission timeouts on one connection, while the others carry frames.
    long delayEndNanos = simulation.getNowNanos() + Duration.ofMillis(600).toNanos();
    simulation
        .getNetwork()
        .setMessageFilter(
            (sender, message) -> {
              if (message instanceof DirectFrame) {
                directFrames.add(message);
              }
              boolean isDelayed =
                  message instanceof PeerState
                      && sender.getHost().getName().equals("standby-2")
                      && simulation.getNowNanos() < delayEndNanos;
              return isDelayed ? List.of() : List.of(message);
            });

    simulation.runFor(FAULT_DURATION);

    assertThat(directFrames.size()).isZero();
  }

  /** Each pair carries slightly more than a third of the load. */
  @Test
  void cutsStayFreshOnAnAlmostSaturatedStandbyNetwork() {
    for (int seed = 1; seed <= 4; seed++) {
      Simulation run = startSimulation(seed, 16 << 10);
      run.runFor(FAULT_DURATION);

      limitStandbyPairs(run, 1_450_000);
      run.runFor(Duration.ofSeconds(7));

      assertThat(getMaxLossWindow()).as(LOSS_WINDOW).isLessThan(MAX_LOSS_WINDOW);
    }
  }

  private Simulation startSimulation(int seed, int valueBytes) {
    Simulation run = new Simulation(seed);
    run.getNetwork().setSerializationEnabled(false);
    system = new SimulatedSystem(run, createParameters(valueBytes));
    system.runUntilReplicated(10, TIMEOUT);
    system.checker.resetMaxLossWindow();
    return run;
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
    // The margin covers headers, claims and reports.
    assertThat(measureLinkBytesPerPayloadByte()).as(LINK_BYTES).isLessThan(1.1);

    // A delta that an agent reads again has new frames, which the first ratio counts as payload.
    PrimaryRegion region = system.getPrimary();
    double writtenBytes =
        region.sources.stream()
            .flatMap(source -> source.getLineage().writes.stream())
            .mapToLong(write -> write.mutations.length)
            .sum();
    long linkBytes = simulation.getNetwork().getSentBytes(region.hosts, SimulatedClusters.STANDBYS);
    assertThat(linkBytes / writtenBytes).as("link bytes for each written byte").isLessThan(1.1);
  }

  /** Counts only the payload that was sent, because a backlog would hide retransmissions. */
  private double measureLinkBytesPerPayloadByte() {
    Set<Frame> frames = Collections.newSetFromMap(new IdentityHashMap<>());
    List<String> hosts = system.getPrimary().hosts;
    SimulatedNetwork network = simulation.getNetwork();
    network.setMessageFilter(
        (sender, message) -> {
          Message content = message instanceof DirectFrame(Frame frame) ? frame : message;
          if (content instanceof Frame frame && hosts.contains(sender.getHost().getName())) {
            frames.add(frame);
          }
          return List.of(message);
        });
    long startBytes = network.getSentBytes(hosts, SimulatedClusters.STANDBYS);
    simulation.runFor(Duration.ofSeconds(8));
    double linkBytes = network.getSentBytes(hosts, SimulatedClusters.STANDBYS) - startBytes;
    return linkBytes / frames.stream().mapToDouble(frame -> frame.payload().length).sum();
  }

  private static void limitStandbyPairs(Simulation run, long bytesPerSecond) {
    for (String sender : SimulatedClusters.STANDBYS) {
      for (String receiver : SimulatedClusters.STANDBYS) {
        run.getNetwork().limitBandwidth(List.of(sender), List.of(receiver), bytesPerSecond);
      }
    }
  }
}
