package io.crosscut.consensus;

import static io.crosscut.consensus.SimulatedGroup.NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.Disk;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that MicroRaft alone gets wrong; see journal/raft-library.md. */
class LibraryLimitsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void errorDuringACheckpointStopsTheMemberAndLosesNoCommand(long seed) {
    SimulatedGroup group = new SimulatedGroup(seed, 16);
    Simulation simulation = group.simulation;
    String leader = group.runUntilConverged();
    String follower = SimulatedGroup.listPeers(leader).get(0);
    simulation.getNetwork().partition(List.of(SimulatedGroup.listPeers(leader).get(1)), NAMES);
    simulation.setFailureHandler(
        (_, cause) -> {
          if (cause instanceof AssertionError lostCommand) {
            throw lostCommand;
          }
        });
    SimulatedDisk disk = simulation.getHost(follower).getDisk();
    // A slow disk makes the follower acknowledge entries beyond the index of its snapshot.
    disk.setSyncLatency(Duration.ofMillis(30));
    AtomicBoolean thrown = new AtomicBoolean();
    disk.setSyncListener(
        () -> {
          if (disk.openDirectly().exists(Path.of("/raft/checkpoint.tmp"))
              && !thrown.getAndSet(true)) {
            throw new OutOfMemoryError("injected");
          }
        });
    simulation.runUntil("the error is thrown", thrown::get, TIMEOUT);
    simulation.runFor(Duration.ofMillis(100));
    boolean wasRunning = group.getNode(follower).process.isRunning();

    simulation.getHost(leader).losePower();
    simulation.getHost(follower).losePower();
    simulation.getNetwork().resetConnections(NAMES, NAMES);
    simulation.getNetwork().healAll();
    group.startNode(follower);
    group.runUntilConverged();
    assertThat(wasRunning).isFalse();
  }

  @Test
  void distantFollowerReceivesASnapshot() {
    SimulatedGroup group = new SimulatedGroup(1, 100);
    String follower = SimulatedGroup.listPeers(group.runUntilConverged()).getFirst();
    group
        .simulation
        .getNetwork()
        .setLatency(List.of(follower), NAMES, Duration.ofMillis(40), Duration.ZERO);
    refillFromSnapshot(group, follower);
  }

  @Test
  void transfersASnapshotThatExceedsTheMessageLimitAcrossConnectionResets() {
    SimulatedGroup group = new SimulatedGroup(1, 100);
    group.snapshotPaddingBytes = 33 << 20;
    String follower = SimulatedGroup.listPeers(group.runUntilConverged()).getFirst();
    group.simulation.schedule(
        Duration.ofMillis(3040).toNanos(),
        () -> group.simulation.getNetwork().resetConnections(List.of(follower), NAMES));
    refillFromSnapshot(group, follower);
  }

  @Test
  void commitsProposalsThatTogetherExceedALogEntry() {
    SimulatedGroup group = new SimulatedGroup(1, 1000);
    SimulatedGroup.Node leader = group.getNode(group.runUntilConverged());
    int proposalCount = 20;
    leader
        .process
        .getPlatform()
        .loop()
        .execute(
            () -> {
              for (int index = 0; index < proposalCount; index++) {
                leader.member.propose(
                    leader.status.term(), new byte[GroupMember.MAX_COMMAND_BYTES]);
              }
            });
    group.simulation.runUntil(
        "the proposals are committed",
        () -> group.countCommitted(SimulatedGroup.LARGE_COMMAND) == proposalCount,
        TIMEOUT);
  }

  @Test
  void largeCommandsCauseASnapshotLongBeforeTheirCountDoes() throws IOException {
    SimulatedGroup group = new SimulatedGroup(1, 100_000);
    SimulatedGroup.Node leader = group.getNode(group.runUntilConverged());
    for (int index = 0; index < 10; index++) {
      int expectedCount = index + 1;
      leader
          .process
          .getPlatform()
          .loop()
          .execute(
              () ->
                  leader.member.propose(
                      leader.status.term(), new byte[GroupMember.MAX_COMMAND_BYTES]));
      group.simulation.runUntil(
          "the proposal is committed",
          () -> group.countCommitted(SimulatedGroup.LARGE_COMMAND) == expectedCount,
          TIMEOUT);
    }
    group.simulation.runFor(Duration.ofSeconds(1));

    for (String name : NAMES) {
      group.simulation.getHost(name).losePower();
      Disk disk = group.simulation.getHost(name).getDisk().openDirectly();
      try (RaftStorage storage = new RaftStorage(disk, Path.of("/raft"))) {
        assertThat(storage.listEntries().stream().mapToLong(entry -> entry.content().length).sum())
            .isLessThan(3L * GroupMember.MAX_COMMAND_BYTES);
      }
    }
    NAMES.forEach(group::startNode);
    group.runUntilConverged();
  }

  /** The second snapshot follows the restored one by fewer entries than MicroRaft retains. */
  @Test
  void restartedLeaderUpdatesAFollowerThatLacksItsFirstSnapshot() {
    SimulatedGroup group = new SimulatedGroup(1, 2048);
    String follower = SimulatedGroup.listPeers(group.runUntilConverged()).getFirst();
    List<String> others = SimulatedGroup.listPeers(follower);
    group.simulation.runFor(Duration.ofMillis(500));
    group.simulation.getNetwork().partition(List.of(follower), NAMES);
    commitLargeCommands(group, others);
    others.forEach(name -> group.getNode(name).process.kill());
    others.forEach(group::startNode);
    String leader = commitLargeCommands(group, others);

    others.stream()
        .filter(name -> !name.equals(leader))
        .forEach(name -> group.getNode(name).process.kill());
    group.simulation.getNetwork().resetConnections(List.of(follower), NAMES);
    group.simulation.getNetwork().healAll();
    group.runUntilConverged();
  }

  /** Causes one snapshot by size, and returns the leader among {@code names}. */
  private static String commitLargeCommands(SimulatedGroup group, List<String> names) {
    group.simulation.runUntil(
        "a leader is elected",
        () -> names.stream().anyMatch(name -> group.getNode(name).status.isLeader()),
        TIMEOUT);
    String name =
        names.stream()
            .filter(other -> group.getNode(other).status.isLeader())
            .findAny()
            .orElseThrow();
    SimulatedGroup.Node leader = group.getNode(name);
    for (int index = 0; index < 9; index++) {
      long expectedCount = group.countCommitted(SimulatedGroup.LARGE_COMMAND) + 1;
      leader
          .process
          .getPlatform()
          .loop()
          .execute(
              () ->
                  leader.member.propose(
                      leader.status.term(), new byte[GroupMember.MAX_COMMAND_BYTES]));
      group.simulation.runUntil(
          "the proposal is committed",
          () -> group.countCommitted(SimulatedGroup.LARGE_COMMAND) == expectedCount,
          TIMEOUT);
    }
    group.simulation.runFor(Duration.ofMillis(100));
    return name;
  }

  /** Visiting each skipped index would take days. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void installingASnapshotDoesNotVisitEachSkippedIndex() throws IOException {
    SimulatedGroup group = new SimulatedGroup(1, 16);
    group.runUntilConverged();
    group.simulation.runFor(Duration.ofSeconds(1));
    for (String name : NAMES) {
      group.simulation.getHost(name).losePower();
      Disk disk = group.simulation.getHost(name).getDisk().openDirectly();
      try (RaftStorage storage = new RaftStorage(disk, Path.of("/raft"))) {
        storage.writeSnapshot(
            new Entry(
                storage.getTerm(), 1L << 50, new byte[] {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0}));
      }
    }
    group.resetHistory();
    NAMES.forEach(group::startNode);
    refillFromSnapshot(group, SimulatedGroup.listPeers(group.runUntilConverged()).getFirst());
  }

  private static void refillFromSnapshot(SimulatedGroup group, String follower) {
    group.simulation.getHost(follower).wipeDisk();
    group.simulation.runFor(Duration.ofSeconds(3));
    group.startNode(follower);
    group.runUntilConverged();
  }
}
