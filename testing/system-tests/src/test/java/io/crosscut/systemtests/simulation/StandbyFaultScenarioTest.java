package io.crosscut.systemtests.simulation;

import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SharedLink;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed standby faults under a steady load, with bounds in simulated time. */
final class StandbyFaultScenarioTest {
  private static final int VALUE_BYTES = 8 << 10;
  private static final SystemParameters PARAMETERS =
      SystemParameters.createBuilder()
          .withSourceCount(3)
          .withActiveSourceCount(3)
          .withClientCount(4)
          .withValueBytes(VALUE_BYTES)
          .build();
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedSystem system = new SimulatedSystem(simulation, PARAMETERS);
  private final PromiseChecker checker = system.checker;

  @BeforeEach
  void startSystem() {
    system.runUntilReplicated(10, TIMEOUT);
    checker.resetMaxLossWindow();
  }

  @Test
  void savesEachCutOneEpochAndOneTripAfterItsOldestWrite() {
    simulation.runFor(FAULT_DURATION);
    assertThat(getMaxLossWindow()).isBetween(Duration.ofMillis(130), Duration.ofMillis(180));
  }

  @ParameterizedTest
  @CsvSource({
    "standby-0, KILL",
    "standby-1, PAUSE",
    "standby-2, POWER_LOSS",
    "standby-0, HOST_ISOLATION",
    "standby-1, STANDBY_DISK_LOSS"
  })
  void staysFreshWithOneFaultyStandbyAndRepairsItFromPeers(String standby, FaultType type)
      throws IOException {
    double faultFreeRatio = measureLinkBytesPerPayloadByte(() -> simulation.runFor(FAULT_DURATION));
    List<String> peers = STANDBYS.stream().filter(name -> !name.equals(standby)).toList();

    double ratio =
        measureLinkBytesPerPayloadByte(
            () -> {
              long payloadBytesBefore = countPayloadBytes();
              long peerBytesBefore = simulation.getNetwork().getSentBytes(peers, List.of(standby));
              Runnable undo = applyFault(system.getNode(standby), type);
              simulation.runFor(FAULT_DURATION);
              long missedBytes = countPayloadBytes() - payloadBytesBefore;
              undo.run();
              system.runUntilReplicated(checker.getAnnouncedEpoch() + 5, TIMEOUT);
              assertThat(
                      simulation.getNetwork().getSentBytes(peers, List.of(standby))
                          - peerBytesBefore)
                  .isGreaterThan(missedBytes);
            });

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(300));
    // Only frames in flight may be sent again. Repair across the link would almost double the
    // bytes.
    assertThat(ratio).isLessThan(1.05 * faultFreeRatio);
    long lastEpoch = checker.getSavedEpoch();
    system.runUntilReplicated(lastEpoch, TIMEOUT);
    RestoreCheck.checkAllStandbys(system, lastEpoch);
  }

  @Test
  void staysFreshWhileOneStandbyIsCutOffFromItsPeers() {
    simulation.getNetwork().partition(STANDBYS.subList(0, 1), STANDBYS.subList(1, 3));
    simulation.runFor(FAULT_DURATION);
    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(400));
  }

  @Test
  void routesAroundAStandbyThatForwardsSlowly() {
    simulation.getNetwork().limitBandwidth(STANDBYS.subList(0, 1), STANDBYS.subList(1, 3), 500_000);
    simulation.runFor(FAULT_DURATION);
    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(600));
  }

  @Test
  void staysFreshWithDirectFramesWhileTheRemainingPairForwardsSlowly() throws IOException {
    system.getNode("standby-2").getProcess().kill();
    simulation.runFor(Duration.ofSeconds(1));
    double faultFreeRatio = measureLinkBytesPerPayloadByte(() -> simulation.runFor(FAULT_DURATION));

    SharedLink link = simulation.getNetwork().limitBandwidth(STANDBYS, STANDBYS, 1_000_000);
    double slowRatio = measureLinkBytesPerPayloadByte(() -> simulation.runFor(FAULT_DURATION));
    link.setBytesPerSecond(100_000_000);
    simulation.runFor(Duration.ofMillis(300));
    double laterRatio = measureLinkBytesPerPayloadByte(() -> simulation.runFor(FAULT_DURATION));

    assertThat(getMaxLossWindow()).isLessThan(Duration.ofMillis(600));
    assertThat(slowRatio).isBetween(1.2 * faultFreeRatio, 2 * faultFreeRatio);
    assertThat(laterRatio).isLessThan(1.05 * faultFreeRatio);
    system.getNode("standby-2").startIfStopped();
    long lastEpoch = checker.getSavedEpoch();
    system.runUntilReplicated(lastEpoch, TIMEOUT);
    RestoreCheck.checkAllStandbys(system, lastEpoch);
  }

  @Test
  void pausesInsteadOfRetransmittingWhileAllForwardingIsSlow() {
    // The agents lose standby-2, but its peers do not, so they request no direct frames.
    simulation.getNetwork().partition(system.getPrimary().hosts, List.of("standby-2"));
    simulation.runFor(Duration.ofSeconds(1));
    double faultFreeRatio = measureLinkBytesPerPayloadByte(() -> simulation.runFor(FAULT_DURATION));
    double ratio =
        measureLinkBytesPerPayloadByte(
            () -> {
              SharedLink link =
                  simulation.getNetwork().limitBandwidth(STANDBYS, STANDBYS, 2_000_000);
              simulation.runFor(FAULT_DURATION);
              link.setBytesPerSecond(100_000_000);
              simulation.runFor(Duration.ofSeconds(1));
            });
    assertThat(getMaxLossWindow()).isGreaterThan(Duration.ofSeconds(1));
    assertThat(ratio).isLessThan(1.05 * faultFreeRatio);
    assertThat(
            Duration.ofNanos(checker.savedCuts.computeLossWindowNanos(checker.getAnnouncedEpoch())))
        .isLessThan(Duration.ofMillis(180));
  }

  @Test
  void savesNoCutWhileTwoStandbysAreDown() {
    system.getNode("standby-0").getProcess().kill();
    system.getNode("standby-1").getProcess().kill();
    // The survivor may still confirm a cut that a killed node had already stored.
    simulation.runFor(Duration.ofMillis(100));
    long savedEpoch = checker.getSavedEpoch();
    long announcedEpoch = checker.getAnnouncedEpoch();

    simulation.runFor(FAULT_DURATION);

    assertThat(checker.getSavedEpoch()).isEqualTo(savedEpoch);
    assertThat(checker.getAnnouncedEpoch()).isEqualTo(announcedEpoch);
    assertThat(system.getLatestReading().confirmed()).isFalse();
    assertThat(system.getLatestReading().reports().getFirst().provenAgeNanos())
        .isGreaterThan(FAULT_DURATION.toNanos());

    system.getNode("standby-0").startIfStopped();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(
            Duration.ofNanos(checker.savedCuts.computeLossWindowNanos(checker.getAnnouncedEpoch())))
        .isLessThan(Duration.ofMillis(180));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForBothPeersAfterLosingItsDisk(boolean wiped) {
    SimulatedNode victim = system.getNode("standby-0");
    SimulatedDisk.Snapshot oldDisk = victim.host.getDisk().takeSnapshot();
    simulation.runFor(Duration.ofSeconds(1));
    // Only standby-0 and standby-1 get the newest watermark.
    simulation
        .getNetwork()
        .partition(List.of("standby-2"), List.of("standby-0", "standby-1", "reader-0", "reader-1"));
    simulation.runFor(FAULT_DURATION);
    system.getNode("standby-1").getProcess().kill();
    if (wiped) {
      victim.host.wipeDisk();
    } else {
      victim.host.rollBackDisk(oldDisk);
    }
    checker.recordDiskLoss(victim.name);
    simulation.getNetwork().partition(system.getPrimary().hosts, STANDBYS);
    simulation
        .getNetwork()
        .heal(List.of("standby-2"), List.of("standby-0", "reader-0", "reader-1"));
    victim.startIfStopped();

    simulation.runFor(FAULT_DURATION);
    assertThat(system.getLatestReading().confirmed()).isFalse();

    simulation.getNetwork().healAll();
    system.getNode("standby-1").startIfStopped();
    system.runUntilReplicated(checker.getAnnouncedEpoch() + 1, TIMEOUT);
  }

  @Test
  void backgroundScrubRepairsDamageWithoutAVerification() {
    SimulatedNode victim = system.getNode("standby-0");
    system.getPrimary().nodes.forEach(node -> node.getProcess().kill());
    // The start writes a checkpoint.
    victim.getProcess().kill();
    victim.startIfStopped();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(new DiskLossFaults(system).tryDamageFrame(victim.host)).isTrue();
    assertThat(checker.getGroupOf(victim.name).isRepaired()).isFalse();

    system.runUntil(
        "the frame is repaired",
        checker.getGroupOf(victim.name)::isRepaired,
        Duration.ofSeconds(30));
  }

  private Runnable applyFault(SimulatedNode node, FaultType type) {
    switch (type) {
      case KILL -> node.getProcess().kill();
      case PAUSE -> node.getProcess().pause();
      case POWER_LOSS -> node.host.losePower();
      case HOST_ISOLATION ->
          simulation
              .getNetwork()
              .partition(
                  List.of(node.name),
                  Stream.of(system.getPrimary().hosts, STANDBYS, SimulatedSystem.READERS)
                      .flatMap(List::stream)
                      .toList());
      case STANDBY_DISK_LOSS -> {
        node.host.wipeDisk();
        checker.recordDiskLoss(node.name);
      }
      default -> throw new IllegalArgumentException("no scenario for fault type " + type);
    }
    return () -> {
      node.getProcess().resume();
      node.startIfStopped();
      simulation.getNetwork().healAll();
    };
  }

  private double measureLinkBytesPerPayloadByte(Runnable phase) {
    long linkBytesBefore =
        simulation.getNetwork().getSentBytes(system.getPrimary().hosts, STANDBYS);
    long payloadBytesBefore = countPayloadBytes();
    phase.run();
    return (double)
            (simulation.getNetwork().getSentBytes(system.getPrimary().hosts, STANDBYS)
                - linkBytesBefore)
        / (countPayloadBytes() - payloadBytesBefore);
  }

  private long countPayloadBytes() {
    return VALUE_BYTES
        * system.getPrimary().sources.stream()
            .mapToLong(source -> source.getLineage().writes.size())
            .sum();
  }

  private Duration getMaxLossWindow() {
    return Duration.ofNanos(checker.getMaxLossWindowNanos());
  }
}
