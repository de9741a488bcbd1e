package io.crosscut.consensus;

import static io.crosscut.consensus.SimulatedGroup.NAMES;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.SimulatedProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code -Dcrosscut.seeds=N} sets the number of runs with random faults. */
class GroupMemberTest {
  private static final int SEED_COUNT = Integer.getInteger("crosscut.seeds", 100);

  @Test
  void keepsCommittedCommandsThroughOverlappingFaults() {
    LongStream.range(0, SEED_COUNT).parallel().forEach(GroupMemberTest::runOverlappingFaults);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 100, 400})
  void keepsOneLeaderWhenAllDisksAreSlow(int syncLatencyMs) {
    assertThat(
            LongStream.rangeClosed(1, 20)
                .parallel()
                .filter(seed -> !keepsOneLeader(seed, syncLatencyMs)))
        .as("failing seeds")
        .isEmpty();
  }

  private static boolean keepsOneLeader(long seed, int syncLatencyMs) {
    SimulatedGroup group = new SimulatedGroup(seed, 1000);
    group.runUntilConverged();
    NAMES.forEach(
        name ->
            group
                .simulation
                .getHost(name)
                .getDisk()
                .setSyncLatency(Duration.ofMillis(syncLatencyMs)));
    group.getNode(group.runUntilConverged()).process.kill();
    group.simulation.runFor(Duration.ofSeconds(15));
    String leader = group.runUntilConverged();
    MemberStatus status = group.getNode(leader).status;
    group.simulation.runFor(Duration.ofSeconds(30));
    return group.getNode(leader).status.equals(status);
  }

  /** The members measure a lower latency after at most 4 s. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void repeatsAFailedElectionSoonAfterTheDisksHaveBecomeFast(long seed) {
    SimulatedGroup group = new SimulatedGroup(seed, 1000);
    group.runUntilConverged();
    for (int latencyMs = 20; latencyMs < 1000; latencyMs = latencyMs * 3 / 2) {
      setSyncLatency(group, Duration.ofMillis(latencyMs));
      group.simulation.runFor(Duration.ofSeconds(5));
    }
    String leader = group.runUntilConverged();
    List<String> followers = SimulatedGroup.listPeers(leader);
    SimulatedNetwork network = group.simulation.getNetwork();
    setSyncLatency(group, Duration.ofMillis(1));
    // The followers' first pre-votes are lost.
    network.partition(followers.subList(0, 1), followers.subList(1, 2));
    network.resetConnections(followers, followers);
    group.getNode(leader).process.kill();
    group.simulation.runFor(Duration.ofSeconds(3));
    network.healAll();

    group.simulation.runUntil(
        "a follower is elected",
        () -> followers.stream().anyMatch(name -> group.getNode(name).status.isLeader()),
        Duration.ofSeconds(5));
  }

  private static void setSyncLatency(SimulatedGroup group, Duration latency) {
    NAMES.forEach(name -> group.simulation.getHost(name).getDisk().setSyncLatency(latency));
  }

  @Test
  void boundsTheLogOnDisk() {
    SimulatedGroup group = new SimulatedGroup(1, 1000);
    group.simulation.runFor(Duration.ofMinutes(5));
    assertThat(group.getCommittedCount()).isGreaterThan(14_000);
    String leader = group.runUntilConverged();
    assertThat(group.simulation.getHost(leader).getDisk().getUsedBytes()).isLessThan(1_500_000);
    NAMES.forEach(name -> group.simulation.getHost(name).losePower());
    NAMES.forEach(group::startNode);
    group.runUntilConverged();
  }

  @Test
  void stopsTheMemberWhoseDiskIsFull() {
    SimulatedGroup group = new SimulatedGroup(1, 1000);
    String leader = group.runUntilConverged();
    group.simulation.setFailureHandler((_, _) -> {});
    group.simulation.getHost(leader).getDisk().setCapacityBytes(0);
    SimulatedGroup.Node node = group.getNode(leader);
    // The log first uses up its preallocated space, which lasts for less than 10 s.
    for (int step = 0; step < 20 && node.process.isRunning(); step++) {
      int previousCount = node.commandCount;
      group.simulation.runFor(Duration.ofMillis(500));
      assertThat(node.commandCount > previousCount || !node.process.isRunning())
          .as("the leader has committed or stopped in step %d", step)
          .isTrue();
    }
    assertThat(node.process.getFailure().orElseThrow())
        .isInstanceOf(IOException.class)
        .hasMessage("No space left on device");
    assertThat(group.runUntilConverged()).isNotEqualTo(leader);
  }

  /** Any member can fail at any time, but only one loses its disk between two convergences. */
  private static void runOverlappingFaults(long seed) {
    SimulatedGroup group = new SimulatedGroup(seed, seed % 2 == 0 ? 16 : 1000);
    RandomGenerator random = group.simulation.getRandom();
    for (int round = 0; round < 3; round++) {
      String wipedName = NAMES.get(random.nextInt(3));
      for (int step = 0; step < 30; step++) {
        injectFault(group, NAMES.get(random.nextInt(3)), wipedName);
        group.simulation.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 10 : 500)));
      }
      group.simulation.getNetwork().healAll();
      for (String name : NAMES) {
        group.simulation.getHost(name).getDisk().cancelScheduledFault();
        group.getNode(name).process.resume();
        group.startNode(name);
      }
      group.runUntilConverged();
    }
  }

  private static void injectFault(SimulatedGroup group, String name, String wipedName) {
    RandomGenerator random = group.simulation.getRandom();
    SimulatedNetwork network = group.simulation.getNetwork();
    SimulatedProcess process = group.getNode(name).process;
    List<String> peer = List.of(SimulatedGroup.listPeers(name).get(random.nextInt(2)));
    switch (random.nextInt(18)) {
      case 0 -> process.kill();
      case 1 -> process.pause();
      case 2 -> process.killAfterDiskOperations(random.nextInt(20));
      case 3 -> process.getHost().losePowerAfterDiskOperations(random.nextInt(20));
      case 4 -> group.simulation.getHost(wipedName).wipeDisk();
      case 5 -> network.partitionOneWay(List.of(name), peer);
      case 6 -> network.partition(List.of(name), NAMES);
      case 7 -> network.resetConnections(List.of(name), peer);
      case 8 ->
          process
              .getHost()
              .getDisk()
              .setSyncLatency(Duration.ofNanos(random.nextLong(MILLISECONDS.toNanos(10))));
      case 9, 10, 11 -> network.healAll();
      case 12, 13 -> NAMES.forEach(other -> group.getNode(other).process.resume());
      default -> NAMES.forEach(group::startNode);
    }
  }
}
