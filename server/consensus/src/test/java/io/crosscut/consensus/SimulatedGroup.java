package io.crosscut.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.platform.Address;
import io.crosscut.platform.Role;
import io.crosscut.protocol.config.ClusterConfig;
import io.crosscut.protocol.message.SessionProtocol.Hello;
import io.crosscut.protocol.session.Acceptor;
import io.crosscut.simulation.SimulatedClusters;
import io.crosscut.simulation.SimulatedProcess;
import io.crosscut.simulation.Simulation;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Three simulated members that replicate a list of numbers. It checks that their lists never
 * conflict.
 */
final class SimulatedGroup {
  static final List<String> NAMES = SimulatedClusters.COORDINATORS;

  /** The number that a command of {@link GroupMember#MAX_COMMAND_BYTES} adds. */
  static final long LARGE_COMMAND = -1;

  private final class ListStateMachine implements StateMachine<long[]> {
    @Override
    public long[] createInitialState() {
      return new long[0];
    }

    @Override
    public long[] applyCommand(long[] state, byte[] command) throws IOException {
      long[] next = Arrays.copyOf(state, state.length + 1);
      next[state.length] =
          command.length == GroupMember.MAX_COMMAND_BYTES
              ? LARGE_COMMAND
              : ByteBuffer.wrap(command).getLong();
      return next;
    }

    @Override
    public byte[] encodeState(long[] state) {
      ByteBuffer snapshot =
          ByteBuffer.allocate(snapshotPaddingBytes + state.length * Long.BYTES + Integer.BYTES);
      snapshot.position(snapshotPaddingBytes);
      Arrays.stream(state).forEach(snapshot::putLong);
      return snapshot.putInt(state.length).array();
    }

    @Override
    public long[] decodeState(byte[] snapshot) {
      ByteBuffer content = ByteBuffer.wrap(snapshot);
      long[] state = new long[content.getInt(snapshot.length - Integer.BYTES)];
      content.position(snapshotPaddingBytes).asLongBuffer().get(state);
      return state;
    }
  }

  /** One run of a member. */
  static final class Node {
    SimulatedProcess process;
    GroupMember<long[]> member;
    MemberStatus status = MemberStatus.INITIAL;
    int commandCount;
  }

  final Simulation simulation;
  boolean conflictsAllowed;
  int snapshotPaddingBytes;

  private final ClusterConfig config = SimulatedClusters.createConfig(1, 1, 100);
  private final int snapshotInterval;
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<Integer, String> leadersByTerm = new HashMap<>();
  private long[] committed = new long[0];
  private long nextCommand;

  SimulatedGroup(long seed, int snapshotInterval) {
    this.snapshotInterval = snapshotInterval;
    simulation = new Simulation(seed);
    NAMES.forEach(this::startNode);
  }

  static List<String> listPeers(String name) {
    return NAMES.stream().filter(peer -> !peer.equals(name)).toList();
  }

  Node getNode(String name) {
    return nodes.get(name);
  }

  int getCommittedCount() {
    return committed.length;
  }

  long countCommitted(long command) {
    return Arrays.stream(committed).filter(value -> value == command).count();
  }

  /** Makes the checks ignore all earlier commands and leaders. */
  void resetHistory() {
    committed = new long[0];
    leadersByTerm.clear();
  }

  /** Starts the member unless it is running. */
  void startNode(String name) {
    if (nodes.containsKey(name) && getNode(name).process.isRunning()) {
      return;
    }
    Node node = new Node();
    nodes.put(name, node);
    node.process =
        simulation
            .getHost(name)
            .startProcess(
                name,
                platform -> {
                  Hello self = Hello.create(config, Role.COORDINATOR, name);
                  Map<String, Address> peers =
                      listPeers(name).stream()
                          .collect(
                              Collectors.toMap(
                                  peer -> peer, peer -> config.getCoordinator(peer).address()));
                  node.member =
                      new GroupMember<>(
                          platform,
                          new GroupConfig(self, peers, Path.of("/raft"), snapshotInterval),
                          new ListStateMachine(),
                          (status, state) -> checkChange(node, status, state));
                  Acceptor.listen(
                      platform,
                      config.getCoordinator(name).address(),
                      self,
                      (peer, connection) -> node.member.openSession(peer.name(), connection));
                  platform
                      .loop()
                      .scheduleRepeatedly(
                          MILLISECONDS.toNanos(20),
                          () -> {
                            if (node.status.isLeader()) {
                              node.member.propose(
                                  node.status.term(),
                                  ByteBuffer.allocate(Long.BYTES).putLong(nextCommand++).array());
                            }
                          });
                });
  }

  /** Runs until all running members have a new command, and returns the leader. */
  String runUntilConverged() {
    int previousCount = committed.length;
    List<Node> running = nodes.values().stream().filter(node -> node.process.isRunning()).toList();
    simulation.runUntil(
        "the members converge",
        () ->
            running.stream()
                    .allMatch(
                        node ->
                            node.commandCount > previousCount + 1
                                && node.status.state() != MemberStatus.State.RECOVERING)
                && running.stream().filter(node -> node.status.isLeader()).count() == 1,
        Duration.ofSeconds(30));
    return running.stream()
        .filter(node -> node.status.isLeader())
        .findFirst()
        .orElseThrow()
        .process
        .getName();
  }

  private void checkChange(Node node, MemberStatus status, long[] state) {
    node.status = status;
    node.commandCount = state.length;
    if (!conflictsAllowed) {
      int commonCount = Math.min(state.length, committed.length);
      if (!Arrays.equals(state, 0, commonCount, committed, 0, commonCount)) {
        throw new AssertionError(
            node.process.getName() + " has lost or replaced a committed command");
      }
      if (status.isLeader()
          && !leadersByTerm
              .computeIfAbsent(status.term(), _ -> node.process.getName())
              .equals(node.process.getName())) {
        throw new AssertionError("term " + status.term() + " has two leaders");
      }
    }
    if (state.length > committed.length) {
      committed = state;
    }
  }
}
