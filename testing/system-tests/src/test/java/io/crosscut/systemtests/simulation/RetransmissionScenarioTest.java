package io.crosscut.systemtests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.agent.Agent;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Only the agent can replace a delta that the standbys have lost. */
final class RetransmissionScenarioTest extends Scenario {
  private static final Duration SECOND = Duration.ofSeconds(1);

  @BeforeEach
  void startSystemWithBacklogLimit() {
    startSystem(
        SystemParameters.createBuilder()
            .withMaxThinkTimeMs(28)
            .withBacklogLimitBytes(40_000L)
            .build(),
        ClusterLayout.ONE_GROUP,
        5);
  }

  @Test
  void resendsTheEndOfABaseThatFullStandbysDroppedUnnoticed() {
    Agent agent = system.getPrimary().getAgent(getSource(0));
    operator.reseedSource(getSource(0));
    simulation.runUntil(
        "the base is in flight",
        () ->
            agent.createReport().seeding() != null
                && agent.createReport().seeding().sentBytes() > 0,
        TIMEOUT);
    // The paused agent reads no acknowledgement until the standbys have space again.
    system.getNode("agent-0").getProcess().pause();
    simulation.getNetwork().partitionOneWay(List.of("source-0"), SimulatedClusters.STANDBYS);
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, 1));
    simulation.runFor(Duration.ofMillis(300));
    simulation.getNetwork().healAll();
    simulation.runFor(Duration.ofMillis(500));
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, Long.MAX_VALUE));
    simulation.runFor(Duration.ofMillis(300));
    system.getNode("agent-0").getProcess().resume();

    awaitFreshCut();

    assertThat(getHistory(getSource(0)).generations()).hasSize(2);
  }

  @Test
  void rereadsASkippedDeltaWhoseOnlyCopyIsLost() {
    // No cut is saved without agent-1, so source 0 trims released deltas that its journal lists.
    system.getPrimary().getHost(getSource(1)).losePower();
    simulation.runFor(SECOND);
    SimulatedDisk.Snapshot oldDisk = simulation.getHost("standby-1").getDisk().takeSnapshot();
    simulation.runFor(Duration.ofSeconds(15));
    system.setDiskLimit("standby-2", 1);
    system.runUntil(
        "standby-2 is full",
        () ->
            system.getLatestReading().reports().stream()
                .anyMatch(report -> report.storage().full()),
        TIMEOUT);
    simulation.runFor(Duration.ofMillis(200));

    // The agent cannot resume at the old disk's epoch, and skips all deltas that standby-0 has.
    system.getNode("agent-0").getProcess().kill();
    simulation.getNetwork().partition(List.of("source-0"), List.of("standby-2"));
    system.setDiskLimit("standby-1", 1);
    simulation.getHost("standby-1").rollBackDisk(oldDisk);
    system.checker.recordDiskLoss("standby-1");
    system.getNode("standby-1").startIfStopped();
    system.getNode("agent-0").startIfStopped();
    // standby-1 recovers its state in this time, but not its deltas.
    simulation.runFor(Duration.ofMillis(200));
    simulation.getNetwork().partition(List.of("standby-1"), List.of("standby-0", "standby-2"));
    simulation.runFor(SECOND);
    simulation.getHost("standby-0").wipeDisk();
    system.checker.recordDiskLoss("standby-0");

    // Until the delta is resent, further writes could exceed the backlog limit and cause a reseed.
    system.getPrimary().stopClients();
    SimulatedClusters.STANDBYS.forEach(name -> system.setDiskLimit(name, Long.MAX_VALUE));
    simulation.getNetwork().healAll();
    system.listNodes().forEach(SimulatedNode::startIfStopped);
    awaitFreshCut();

    assertThat(getHistory(getSource(0)).generations()).hasSize(1);
  }
}
