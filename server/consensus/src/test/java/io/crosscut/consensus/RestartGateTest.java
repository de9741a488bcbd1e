package io.crosscut.consensus;

import static io.crosscut.consensus.SimulatedGroup.NAMES;
import static org.assertj.core.api.Assertions.assertThat;

import io.crosscut.platform.storage.RecordLog;
import io.crosscut.simulation.SimulatedDisk;
import io.crosscut.simulation.SimulatedNetwork;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In most cases the leader and one follower commit commands that the other follower lacks. */
class RestartGateTest {
  private static final Duration LONGER_THAN_ALL_TIMEOUTS = Duration.ofSeconds(5);

  private final SimulatedGroup group = new SimulatedGroup(1, 1000);
  private final Simulation simulation = group.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final String leader = group.runUntilConverged();
  private final String follower = SimulatedGroup.listPeers(leader).get(0);
  private final String laggingFollower = SimulatedGroup.listPeers(leader).get(1);
  private final SimulatedDisk.Snapshot oldDisk =
      simulation.getHost(follower).getDisk().takeSnapshot();

  @Test
  void emptyMemberWaitsForBothPeers() {
    commitWithoutLaggingFollower(NAMES);
    simulation.getHost(leader).losePower();
    simulation.getHost(follower).wipeDisk();
    assertWaitsForLeader();
  }

  @Test
  void highWaterMarkDetectsAnOldDiskAfterThePeerRestarts() {
    commitWithoutLaggingFollower(List.of(leader));
    simulation.getHost(leader).losePower();
    simulation.getHost(follower).rollBackDisk(oldDisk);
    simulation.getHost(laggingFollower).losePower();
    assertWaitsForLeader();
  }

  /** The lagging follower never saw the lost writes, so only the damage can reveal their loss. */
  @Test
  void memberWithAFlippedBitInItsLogWaitsForBothPeers() throws IOException {
    SimulatedDisk disk = simulation.getHost(follower).getDisk();
    network.partition(List.of(laggingFollower), NAMES);
    simulation.runFor(Duration.ofMillis(200));
    AtomicLong endPosition = new AtomicLong();
    RecordLog.scanEntries(
        disk.openDurableView(),
        Path.of("/raft/log"),
        entry -> endPosition.set(entry.endPosition()));
    commitWithoutLaggingFollower(NAMES);
    simulation.getHost(leader).losePower();
    simulation.getHost(follower).losePower();
    disk.flipDurableBit(Path.of("/raft/log/0000000000000000000.log"), endPosition.get() + 30);
    assertWaitsForLeader();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 10, 30})
  void memberWithAFlippedBitInItsCheckpointWaitsForBothPeers(int offset) {
    commitWithoutLaggingFollower(NAMES);
    simulation.getHost(leader).losePower();
    simulation.getHost(follower).losePower();
    simulation.getHost(follower).getDisk().flipDurableBit(Path.of("/raft/checkpoint"), offset);
    assertWaitsForLeader();
  }

  @Test
  void emptyMemberRejectsACandidateThatIsBehindTheOtherPeer() {
    commitWithoutLaggingFollower(NAMES);
    group.getNode(leader).process.kill();
    simulation.getHost(follower).wipeDisk();
    network.heal(List.of(laggingFollower), List.of(follower));
    group.startNode(follower);
    group.startNode(leader);
    // The former leader reports its log, but no answer to a vote request reaches it.
    network.setLatency(List.of(leader), List.of(follower), Duration.ofMillis(20), Duration.ZERO);
    simulation.runUntil(
        "the empty member has both reports",
        () -> group.getNode(follower).status.term() > 0,
        LONGER_THAN_ALL_TIMEOUTS);
    group.getNode(leader).process.kill();
    assertWaitsForLeader();
  }

  @Test
  void intactMemberRecoversWhileAnotherIsDead() {
    commitWithoutLaggingFollower(List.of(leader));
    simulation.getHost(leader).losePower();
    simulation.getHost(follower).losePower();
    group.startNode(follower);
    assertThat(group.runUntilConverged()).isEqualTo(follower);
    assertThat(group.getNode(follower).status.electedAfterRestart()).isTrue();
  }

  @Test
  void leaderRefillsAWipedFollowerWithoutAnElection() {
    simulation.runFor(Duration.ofSeconds(1));
    MemberStatus status = group.getNode(leader).status;
    simulation.getHost(follower).wipeDisk();
    group.startNode(follower);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(group.getNode(follower).commandCount).isGreaterThan(90);
    assertThat(group.getNode(leader).status).isEqualTo(status);
  }

  @Test
  void emptyMemberCannotVoteInATermThatAPeerReports() throws IOException {

    int term = group.getNode(leader).status.term();
    NAMES.forEach(name -> group.getNode(name).process.kill());
    simulation.getHost(follower).wipeDisk();
    NAMES.forEach(group::startNode);
    simulation.runUntil(
        "the member joins",
        () -> group.getNode(follower).status.term() > 0,
        LONGER_THAN_ALL_TIMEOUTS);
    simulation.getHost(follower).losePower();
    try (RaftStorage storage =
        new RaftStorage(simulation.getHost(follower).getDisk().openDirectly(), Path.of("/raft"))) {
      assertThat(storage.getTerm()).isEqualTo(term);
      assertThat(storage.getVotedFor()).isEqualTo(follower);
    }
  }

  @Test
  void twoEmptyMembersRecoverFromTheThird() {
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getHost(leader).losePower();
    SimulatedGroup.listPeers(leader).forEach(name -> simulation.getHost(name).wipeDisk());
    NAMES.forEach(group::startNode);
    assertThat(group.runUntilConverged()).isEqualTo(leader);
  }

  /** No member that is reachable can tell this old disk from an intact one. */
  @Test
  void undetectableRollbackIsFlaggedAndTheContradictedMemberCatchesUp() {
    commitWithoutLaggingFollower(NAMES);
    group.conflictsAllowed = true;

    group.getNode(leader).process.pause();
    simulation.getHost(follower).rollBackDisk(oldDisk);
    network.healAll();
    group.startNode(follower);
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(Stream.of(follower, laggingFollower).map(name -> group.getNode(name).status))
        .anyMatch(MemberStatus::electedAfterRestart);

    group.getNode(leader).process.resume();
    assertStatesConverge();
  }

  @Test
  void memberWithADiskOfALostGroupCatchesUp() {
    replaceGroup();
    simulation.getHost(follower).rollBackDisk(oldDisk);
    group.startNode(follower);
    group.runUntilConverged();
  }

  @Test
  void diskOfALostGroupFormsNoMajorityWithAMemberOfTheNewGroup() {
    replaceGroup();
    simulation.getHost(leader).losePower();
    simulation.getHost(follower).rollBackDisk(oldDisk);
    assertWaitsForLeader();
  }

  /** Both histories continue from the same disks, so they reuse terms and indexes. */
  @Test
  void checksumDetectsDifferentCommandsAtTheSameLogPositions() {
    group.conflictsAllowed = true;
    NAMES.forEach(name -> simulation.getHost(name).losePower());
    Map<String, SimulatedDisk.Snapshot> commonDisks = takeSnapshots();
    NAMES.forEach(group::startNode);
    int lostTerm = group.getNode(group.runUntilConverged()).status.term();
    Map<String, SimulatedDisk.Snapshot> lostDisks = takeSnapshots();

    commonDisks.forEach((name, disk) -> simulation.getHost(name).rollBackDisk(disk));
    NAMES.forEach(group::startNode);
    String newLeader = group.runUntilConverged();
    assertThat(group.getNode(newLeader).status.term()).isEqualTo(lostTerm);
    String name = SimulatedGroup.listPeers(newLeader).getFirst();
    simulation.getHost(name).rollBackDisk(lostDisks.get(name));
    group.startNode(name);
    assertStatesConverge();
  }

  private Map<String, SimulatedDisk.Snapshot> takeSnapshots() {
    Map<String, SimulatedDisk.Snapshot> snapshots = new TreeMap<>();
    NAMES.forEach(name -> snapshots.put(name, simulation.getHost(name).getDisk().takeSnapshot()));
    return snapshots;
  }

  private void replaceGroup() {
    NAMES.forEach(name -> simulation.getHost(name).wipeDisk());
    group.resetHistory();
    NAMES.forEach(group::startNode);
    group.runUntilConverged();
    simulation.runFor(Duration.ofSeconds(1));
  }

  private void assertStatesConverge() {
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    group.resetHistory();
    group.conflictsAllowed = false;
    simulation.runFor(Duration.ofSeconds(1));
    group.runUntilConverged();
  }

  private void commitWithoutLaggingFollower(List<String> unreachableFromLaggingFollower) {
    network.partition(List.of(laggingFollower), unreachableFromLaggingFollower);
    simulation.runFor(Duration.ofSeconds(3));
    // Discards the messages that the partition has delayed.
    network.resetConnections(List.of(laggingFollower), unreachableFromLaggingFollower);
    assertThat(group.getCommittedCount())
        .isGreaterThan(group.getNode(laggingFollower).commandCount + 100);
  }

  private void assertWaitsForLeader() {
    network.heal(List.of(laggingFollower), List.of(follower));
    group.startNode(follower);
    group.startNode(laggingFollower);
    simulation.runFor(LONGER_THAN_ALL_TIMEOUTS);
    assertThat(group.getNode(follower).status.state()).isEqualTo(MemberStatus.State.RECOVERING);
    assertThat(group.getNode(laggingFollower).status.isLeader()).isFalse();
    network.healAll();
    group.startNode(leader);
    group.runUntilConverged();
  }
}
