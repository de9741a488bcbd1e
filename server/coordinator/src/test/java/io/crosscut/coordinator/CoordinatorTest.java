package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static io.crosscut.simulation.SimulatedClusters.STANDBYS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.config.NodeConfig.AgentConfig;
import io.crosscut.protocol.message.EpochProtocol.CoordinatorReport;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CoordinatorTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final CoordinatorCluster cluster = new CoordinatorCluster(1, 10);
  private final Simulation simulation = cluster.simulation;

  @Test
  void opensEpochsOnAFixedGridDespiteCommitLatency() {
    COORDINATORS.forEach(
        name -> simulation.getHost(name).getDisk().setSyncLatency(Duration.ofNanos(500_000)));
    cluster.runUntilEpochsOpen(1001);
    assertThat(cluster.records.firstKey()).isOne();
    assertThat(
            cluster.records.get(1001L).openedAtMicros() - cluster.records.get(1L).openedAtMicros())
        .isBetween(10_000_000L, 10_000_300L);
    assertThat(cluster.records.get(1L).topologyEpoch()).isOne();
    assertThat(cluster.standbys.get("standby-0").reports.values())
        .extracting(CoordinatorReport::state)
        .containsExactlyInAnyOrder("leader", "follower", "follower");
  }

  @Test
  void opensEpochsOnlyAsFastAsTwoOverloadedStandbysSaveThem() {
    cluster.runUntilEpochsOpen(50);
    cluster.standbys.get("standby-0").overloadedAtEpoch = 1;
    assertThat(countEpochsOpenedIn(SECOND)).as("with one overloaded standby").isBetween(99L, 101L);

    cluster.standbys.get("standby-1").overloadedAtEpoch = 1;
    simulation.runFor(SECOND);
    assertThat(countEpochsOpenedIn(SECOND.multipliedBy(10))).as("without a save").isBetween(4L, 5L);

    long firstUnsavedEpoch = cluster.getLastEpoch();
    cluster.standbys.get("standby-1").overloadedAtEpoch = firstUnsavedEpoch;
    simulation.runFor(SECOND);
    assertThat(cluster.getLastEpoch()).isEqualTo(firstUnsavedEpoch + 5);

    cluster.standbys.get("standby-1").overloadedAtEpoch = 0;
    assertThat(countEpochsOpenedIn(SECOND)).as("after the overload").isBetween(85L, 101L);
  }

  private long countEpochsOpenedIn(Duration duration) {
    long firstEpoch = cluster.getLastEpoch();
    simulation.runFor(duration);
    return cluster.getLastEpoch() - firstEpoch;
  }

  @Test
  void provesStandbyClocksToWithinOneTripAcrossRebootsAndOutages() {
    cluster.runUntilEpochsOpen(50);
    simulation.getHost("standby-0").losePower();
    cluster.startStoppedNodes();
    cluster.runUntilEpochsOpen(200);
    simulation.getNetwork().partition(COORDINATORS, STANDBYS);
    cluster.runUntilEpochsOpen(200);
    assertThat(cluster.records.lastEntry().getValue().standbyClocks())
        .hasSize(3)
        .allSatisfy(
            reading -> {
              Clock clock = simulation.getHost(reading.node()).getClock();
              assertThat(reading.bootId()).isEqualTo(clock.getBootId());
              assertThat(Duration.ofNanos(clock.getMonotonicNanos() - reading.monotonicNanos()))
                  .isBetween(Duration.ofMillis(40), Duration.ofMillis(55));
            });
  }

  @Test
  void continuesAfterAllThreeLosePowerWithoutStandbys() {
    cluster.runUntilEpochsOpen(2500);
    simulation.getNetwork().partition(COORDINATORS, STANDBYS);
    COORDINATORS.forEach(name -> simulation.getHost(name).losePower());
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    assertThat(cluster.records).hasSize((int) cluster.getLastEpoch());
  }

  @Test
  void failsOverWhileAnAgentIsDown() {
    String leader = cluster.runUntilConverged();
    cluster.getProcess("agent-0").kill();
    cluster.getProcess(leader).kill();
    cluster.runUntilEpochsOpen(300);
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    assertThat(cluster.agents.get("agent-0").getHighestEpoch()).isGreaterThan(300);
  }

  @Test
  void startsAboveEveryAgentAndStandbyAfterAllDisksAreLost() {
    cluster.runUntilEpochsOpen(50);
    cluster.gapsAllowed = true;
    COORDINATORS.forEach(name -> simulation.getHost(name).wipeDisk());
    STANDBYS.forEach(name -> simulation.getHost(name).losePower());
    cluster.standbys.get("standby-1").highestEpoch = 500;
    Stream.concat(COORDINATORS.stream(), Stream.of("standby-0")).forEach(cluster::startNode);
    simulation.runFor(SECOND.multipliedBy(5));
    assertThat(cluster.getLastEpoch()).isEqualTo(50);
    cluster.startNode("standby-2");
    simulation.runFor(SECOND.multipliedBy(5));
    assertThat(cluster.getLastEpoch()).isEqualTo(50);
    cluster.startNode("standby-1");
    cluster.runUntilConverged();
    assertThat(cluster.records.higherKey(50L)).isEqualTo(501);
  }

  @Test
  void waitsForEveryAgentAfterAllDisksAreRolledBack() {
    Map<String, SimulatedDisk.Snapshot> snapshots = new TreeMap<>();
    for (String name : COORDINATORS) {
      cluster.runUntilEpochsOpen(20);
      snapshots.put(name, simulation.getHost(name).getDisk().takeSnapshot());
    }
    cluster.getProcess("agent-0").kill();
    cluster.runUntilEpochsOpen(40);
    cluster.getProcess("agent-1").kill();
    cluster.gapsAllowed = true;
    snapshots.forEach((name, snapshot) -> simulation.getHost(name).rollBackDisk(snapshot));
    Stream.concat(COORDINATORS.stream(), Stream.of("agent-0")).forEach(cluster::startNode);
    simulation.runFor(SECOND.multipliedBy(5));
    assertThat(cluster.findReport(cluster.findLeader().orElseThrow()).orElseThrow().openEpoch())
        .isEqualTo(60);
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    assertThat(cluster.records).hasSize((int) cluster.getLastEpoch());
  }

  @Test
  void leaderConfirmsOnlyAnEpochThatItHasNotOpened() {
    String leader = cluster.runUntilConverged();
    FakeAgent agent = cluster.agents.get("agent-0");
    simulation
        .getNetwork()
        .partitionOneWay(COORDINATORS, List.of(cluster.config.getAgent("agent-0").source()));
    cluster.runUntilEpochsOpen(3);
    agent.feed.checkSourceEpoch(cluster.getLastEpoch());
    cluster.runUntilEpochsOpen(3);
    simulation.getNetwork().healAll();
    cluster.runUntilConverged();
    assertThat(agent.feed.getUnopenedEpoch()).isZero();

    agent.sourceEpoch = Long.MAX_VALUE;
    agent.feed.checkSourceEpoch(agent.sourceEpoch);
    cluster.runUntilConverged();
    assertThat(agent.feed.getUnopenedEpoch()).isEqualTo(Long.MAX_VALUE);
    COORDINATORS.forEach(name -> cluster.getProcess(name).kill());
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    assertThat(cluster.findReport(leader).orElseThrow().openEpoch()).isLessThan(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agentsDetectARollbackThatNoCoordinatorCanDetect(boolean recordsInFlight) {
    String leader = cluster.runUntilConverged();
    String follower = CoordinatorCluster.listPeers(leader).get(0);
    String laggingFollower = CoordinatorCluster.listPeers(leader).get(1);
    SimulatedDisk.Snapshot oldDisk = simulation.getHost(follower).getDisk().takeSnapshot();
    // The lagging follower gets a longer log than oldDisk, so it will be the next leader.
    simulation.getNetwork().partition(List.of(laggingFollower), List.of(follower));
    cluster.runUntilEpochsOpen(10);
    simulation.getNetwork().partition(List.of(laggingFollower), COORDINATORS);
    List<String> sourceHosts = cluster.config.agents().stream().map(AgentConfig::source).toList();
    simulation.getNetwork().partition(List.of(follower), sourceHosts);
    cluster.runUntilEpochsOpen(300);
    // The lost records can include one that only some agents have received.
    cluster.gapsAllowed = true;
    if (recordsInFlight) {
      simulation
          .getNetwork()
          .setLatency(List.of(leader), sourceHosts, Duration.ofMillis(1500), Duration.ZERO);
      simulation.runFor(Duration.ofMillis(50));
      simulation.getNetwork().partition(List.of(leader), COORDINATORS);
    } else {
      simulation.getHost(leader).losePower();
    }
    simulation.getHost(follower).rollBackDisk(oldDisk);
    simulation.getNetwork().resetConnections(COORDINATORS, COORDINATORS);
    simulation.getNetwork().heal(List.of(laggingFollower), List.of(follower));
    simulation.getNetwork().heal(List.of(follower), sourceHosts);
    cluster.startNode(follower);
    cluster.runUntilEpochsOpen(10);
    simulation.getNetwork().healAll();
    cluster.startStoppedNodes();
    cluster.runUntilConverged();
    assertThat(cluster.records).hasSize((int) cluster.getLastEpoch());
  }
}
