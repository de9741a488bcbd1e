package io.crosscut.coordinator;

import static io.crosscut.simulation.SimulatedClusters.COORDINATORS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Fails the leader at random points. {@code -Dcrosscut.seeds=N} sets the number of runs. */
class FailoverTest {
  private static final int SEED_COUNT = Integer.getInteger("crosscut.seeds", 64);
  private static final int FAULTS_PER_SEED = 20;

  private enum Fault {
    KILL,
    KILL_DURING_WRITE,
    PAUSE,
    BLOCK_OUTBOUND,
    BLOCK_INBOUND,
    POWER_LOSS,
    POWER_LOSS_DURING_WRITE,
    OLD_DISK,
    EMPTY_DISK
  }

  @Test
  void opensEachEpochOnceThroughFailovers() {
    long failoverCount =
        LongStream.range(0, SEED_COUNT).parallel().map(FailoverTest::runFailovers).sum();
    System.out.println(failoverCount + " failovers in " + SEED_COUNT + " seeds");
    assertThat(failoverCount).isGreaterThanOrEqualTo(16L * SEED_COUNT);
  }

  @Test
  void replaysFromTheSeed() {
    List<CoordinatorCluster> clusters =
        List.of(new CoordinatorCluster(1, 10), new CoordinatorCluster(1, 10));
    clusters.forEach(FailoverTest::injectFaults);
    assertThat(clusters.get(0).records).isEqualTo(clusters.get(1).records);
    assertThat(clusters.get(0).simulation.getScheduledEventCount())
        .isEqualTo(clusters.get(1).simulation.getScheduledEventCount());
  }

  private static long runFailovers(long seed) {
    return injectFaults(new CoordinatorCluster(seed, seed % 2 == 0 ? 10 : 100));
  }

  /** Returns how many faults were followed by a leader of a later term. */
  private static int injectFaults(CoordinatorCluster cluster) {
    Simulation simulation = cluster.simulation;
    RandomGenerator random = simulation.getRandom();
    Map<String, List<SimulatedDisk.Snapshot>> snapshots = new HashMap<>();
    int failoverCount = 0;
    String leader = cluster.runUntilConverged();
    for (int faultIndex = 0; faultIndex < FAULTS_PER_SEED; faultIndex++) {
      for (String name : COORDINATORS) {
        snapshots
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(simulation.getHost(name).getDisk().takeSnapshot());
      }
      long term = cluster.findReport(leader).orElseThrow().term();
      simulation.runFor(Duration.ofNanos(random.nextLong(MILLISECONDS.toNanos(200))));
      injectFault(cluster, leader, snapshots.get(leader).get(random.nextInt(faultIndex + 1)));
      // A quarter of the faults end while the election is still in progress.
      simulation.runFor(
          Duration.ofMillis(
              random.nextInt(4) == 0 ? random.nextInt(200) : random.nextInt(400, 700)));
      simulation.getHost(leader).getDisk().cancelScheduledFault();
      simulation.getNetwork().healAll();
      cluster.getProcess(leader).resume();
      cluster.startStoppedNodes();
      leader = cluster.runUntilConverged();
      failoverCount += cluster.findReport(leader).orElseThrow().term() > term ? 1 : 0;
    }
    assertThat(cluster.records).hasSize((int) cluster.getLastEpoch());
    return failoverCount;
  }

  private static void injectFault(
      CoordinatorCluster cluster, String name, SimulatedDisk.Snapshot snapshot) {
    RandomGenerator random = cluster.simulation.getRandom();
    SimulatedNetwork network = cluster.simulation.getNetwork();
    SimulatedProcess process = cluster.getProcess(name);
    switch (Fault.values()[random.nextInt(Fault.values().length)]) {
      case KILL -> process.kill();
      case KILL_DURING_WRITE -> process.killAfterDiskOperations(random.nextInt(4));
      case PAUSE -> process.pause();
      case BLOCK_OUTBOUND -> network.partitionOneWay(List.of(name), COORDINATORS);
      case BLOCK_INBOUND -> network.partitionOneWay(COORDINATORS, List.of(name));
      case POWER_LOSS -> process.getHost().losePower();
      case POWER_LOSS_DURING_WRITE ->
          process.getHost().losePowerAfterDiskOperations(random.nextInt(4));
      case OLD_DISK -> process.getHost().rollBackDisk(snapshot);
      case EMPTY_DISK -> process.getHost().wipeDisk();
    }
  }
}
