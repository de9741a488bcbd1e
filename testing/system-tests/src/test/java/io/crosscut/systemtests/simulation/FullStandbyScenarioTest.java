package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.knownbugs.KnownBug;
import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.ShippingProtocol.AgentState;
import io.crosscut.protocol.topology.Generation;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One agent is down, and the other source fills the standbys with deltas that complete no cut. */
final class FullStandbyScenarioTest extends Scenario {
  private static final Duration OUTAGE = Duration.ofSeconds(20);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reseedsWhenTheDeltasUpToTheNextCutExceedTheDisks(int group) {
    long heldEpoch = startOutage(ClusterLayout.create(group, 1, group), null);

    operator.reseedSource(getSource(0));
    simulation.runFor(Duration.ofMillis(500));
    system.getNode("agent-0").startIfStopped();

    awaitFreshCut();
    assertThat(getHistory(getSource(1)).generations())
        .extracting(Generation::cause)
        .containsExactly(Generation.Cause.ADDED, Generation.Cause.STANDBYS_FULL);
    assertThat(system.checker.heldEpochs).containsExactly(heldEpoch);
  }

  /** The absent node could still save a cut from that data. */
  @Test
  void deletesUnsavedDataOnlyOnceAllCatalogNodesHaveAbandonedIt() {
    long heldEpoch = startOutage(ClusterLayout.ONE_GROUP, null);
    long savedEpoch = system.checker.getSavedEpoch();
    system.getNode("standby-2").getProcess().kill();
    operator.reseedSource(getSource(0));
    simulation.runFor(Duration.ofMillis(500));
    system.getNode("agent-0").startIfStopped();
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(system.checker.expected.getTopology().findAbandonmentEpoch())
        .isGreaterThan(savedEpoch);
    assertThat(system.getLatestReading().reports())
        .hasSize(2)
        .allMatch(report -> report.storage().full());
    assertThat(system.checker.getRestorableCuts())
        .isEqualTo(IntervalSet.EMPTY.add(heldEpoch).add(savedEpoch));

    system.getNode("standby-2").startIfStopped();

    awaitFreshCut();
  }

  @Test
  @KnownBug(ids = "KB37", failure = "saved epoch with two catalog standbys")
  void resumesWhileACatalogStandbyIsDown() {
    startOutage(ClusterLayout.ONE_GROUP, null);
    long savedEpoch = system.checker.getSavedEpoch();
    system.getNode("standby-2").getProcess().kill();
    operator.reseedSource(getSource(0));
    simulation.runFor(Duration.ofMillis(500));
    system.getNode("agent-0").startIfStopped();
    simulation.runFor(TIMEOUT);

    assertThat(system.checker.getSavedEpoch())
        .as("saved epoch with two catalog standbys")
        .isGreaterThan(savedEpoch);
  }

  /** The agent opens a snapshot, but ends before the coordinators commit its generation. */
  @Test
  void addedSpaceLeavesNoGapAfterAnUncommittedReseed() {
    // The limit exceeds the unshipped log, but not the unsaved one, so what the agent releases is
    // trimmed.
    startOutage(ClusterLayout.ONE_GROUP, 2_000_000L);
    PrimaryRegion region = system.getPrimary();
    List<String> host = List.of(region.getHost(getSource(1)).getName());
    simulation.getNetwork().partition(host, region.coordinatorHosts);
    simulation.getNetwork().resetConnections(host, region.coordinatorHosts);
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, 1_000_000));
    awaitGenerationRequest();
    simulation.runFor(FAULT_DURATION);
    system.getNode("agent-1").getProcess().kill();
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, Long.MAX_VALUE));
    simulation.runFor(Duration.ofSeconds(1));

    simulation.getNetwork().healAll();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();

    assertThat(system.checker.getAnnouncedWatermark().savedEpochs())
        .isEqualTo(IntervalSet.ofRange(1, system.checker.getAnnouncedEpoch()));
  }

  /** A restarted agent opens a snapshot before it learns of its previous process's generation. */
  @Test
  void appliesAReseedRequestOnlyToItsOwnGeneration() {
    startOutage(ClusterLayout.ONE_GROUP, null);
    PrimaryRegion region = system.getPrimary();
    List<SimulatedDisk> disks =
        SimulatedClusters.STANDBYS.stream()
            .map(name -> simulation.getHost(name).getDisk())
            .toList();
    disks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + 100_000));
    simulation
        .getNetwork()
        .partitionOneWay(region.coordinatorHosts, List.of(region.getHost(getSource(1)).getName()));
    awaitGenerationRequest();
    system.getNode("agent-1").getProcess().kill();
    system.getNode("agent-1").startIfStopped();
    simulation.runFor(FAULT_DURATION);
    awaitGenerationRequest();
    disks.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
    simulation.runFor(Duration.ofSeconds(1));

    simulation.getNetwork().healAll();
    region.nodes.forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();

    assertThat(getHistory(getSource(1)).generations())
        .extracting(Generation::cause)
        .containsExactly(
            Generation.Cause.ADDED,
            Generation.Cause.STANDBYS_FULL,
            Generation.Cause.SEEDING_INTERRUPTED);
  }

  /** The standbys receive the move before their next poll applies the raised limit. */
  @ParameterizedTest
  @ValueSource(ints = {50, 100})
  void doesNotReseedASourceThatArrivesAfterSpaceIsAdded(int pollOffsetMs) {
    startOutage(ClusterLayout.create(2, 1, 2, 1), null, 3);
    system.getNode("agent-2").getProcess().kill();
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, 1_000_000));
    simulation.runFor(FAULT_DURATION.plusMillis(pollOffsetMs));
    assertThat(operator.tryMoveSource(getSource(1), 1)).isTrue();
    system.runUntil(
        "a standby has the move", () -> getHistory(getSource(1)).placement().isMoving(), TIMEOUT);

    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, Long.MAX_VALUE));
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(getHistory(getSource(1)).generations()).hasSize(1);
  }

  private void awaitGenerationRequest() {
    system.runUntil(
        "the agent requests a generation",
        () ->
            system.getLatestReading().reports().stream()
                .flatMap(report -> report.sources().stream())
                .anyMatch(
                    source ->
                        source.agent() != null
                            && source.agent().state() == AgentState.STARTING_GENERATION),
        TIMEOUT);
  }

  private long startOutage(ClusterLayout layout, Long backlogLimitBytes) {
    return startOutage(layout, backlogLimitBytes, 2);
  }

  /** Returns a held cut from before the outage of the first agent. */
  private long startOutage(ClusterLayout layout, Long backlogLimitBytes, int sourceCount) {
    startSystem(
        SystemParameters.createBuilder()
            .withSourceCount(sourceCount)
            .withActiveSourceCount(1)
            .withMaxThinkTimeMs(28)
            .withValueBytes(1000)
            .withRetentionS(0.5)
            .withDiskLimitBytes(2_000_000L)
            .withBacklogLimitBytes(backlogLimitBytes)
            .build(),
        layout,
        5);
    long heldEpoch = system.checker.getAnnouncedEpoch();
    operator.getOperator().holdCut(heldEpoch);
    system.getNode("agent-0").getProcess().kill();
    simulation.runFor(OUTAGE);
    return heldEpoch;
  }
}
