package io.crosscut.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.consensus.Envelope.Append;
import io.crosscut.consensus.Envelope.Body;
import io.crosscut.consensus.Envelope.Report;
import io.crosscut.consensus.Envelope.RequestVote;
import io.crosscut.consensus.MemberStatus.State;
import io.crosscut.platform.Clock;
import io.crosscut.platform.Connection;
import io.crosscut.platform.Platform;
import io.crosscut.platform.storage.ContinuityRecord;
import io.crosscut.protocol.session.Acceptor;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a Raft group of three, which replicates a {@link StateMachine}. Its public methods
 * and its listener run on the event loop. All other state is confined to the consensus thread.
 */
public final class GroupMember<S> implements Closeable {
  /**
   * Receives the member's status and the committed state whenever either changes. The state goes
   * back, with the status {@code RECOVERING}, only if the group has lost this member's history.
   */
  @FunctionalInterface
  public interface Listener<S> {
    void onChange(MemberStatus status, S state);
  }

  /** The limit of one command, and of the commands in one message. */
  public static final int MAX_COMMAND_BYTES = 4 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupMember.class);

  private static final long REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long HIGH_WATER_MARK_FLUSH_INTERVAL_NANOS = SECONDS.toNanos(1);

  /**
   * Exceeds the elections that an old disk can have forgotten, so that an absent member's log
   * cannot replace what the others commit after {@link #acceptAbsence}.
   */
  private static final int ABSENCE_TERM_MARGIN = 1 << 16;

  /** Returns a count that increases with the term after each {@link #acceptAbsence}. */
  public static int countRecoveries(int term) {
    return term / ABSENCE_TERM_MARGIN;
  }

  /** The latest report of a peer. */
  private record Peer(long incarnation, long latencyNanos, long receivedAtNanos) {}

  private record Outgoing(String peer, Body body) {}

  private final Clock clock;
  private final GroupConfig config;
  private final Listener<S> listener;
  private final StateMachine<S> stateMachine;
  private final RandomGenerator random;
  private final GroupSelector groupSelector;
  private final RaftStorage storage;

  private final RaftTiming timing;

  private final ConsensusThread thread;
  private final PeerTransport transport;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final List<Outgoing> outbox = new ArrayList<>();
  private final @Nullable ContinuityRecord continuity;

  /** The peers with which a stale disk must catch up. */
  private final Set<String> requiredPeers;

  private int termMargin;
  private long incarnation;
  private RestartGate gate;
  private StateMachineAdapter<S> stateMachineAdapter;
  private @Nullable RaftDriver raft;
  private boolean electedAfterRestart;
  private volatile boolean isLogVerified;
  private MemberStatus publishedStatus = MemberStatus.INITIAL;
  private S publishedState;

  /** Recovers the member's log and starts to connect to its peers. */
  public GroupMember(
      Platform platform, GroupConfig config, StateMachine<S> stateMachine, Listener<S> listener)
      throws IOException {
    this.config = config;
    this.listener = listener;
    clock = platform.clock();
    this.stateMachine = stateMachine;
    random = new SplittableRandom(platform.random().nextLong());
    storage = new RaftStorage(platform.disk(), config.directory());
    continuity =
        config.continuityKey() != null
            ? new ContinuityRecord(
                platform, config.continuityKey(), config.directory(), storage.getWriteCount())
            : null;
    if (continuity != null && !continuity.isDiskCurrent()) {
      storage.markStale();
    }
    requiredPeers = new TreeSet<>(config.peers().keySet());
    groupSelector = new GroupSelector(config, clock, random);
    timing =
        new RaftTiming(
            clock, new SplittableRandom(platform.random().nextLong()), config.timerScale());
    startIncarnation();
    publishedState = stateMachineAdapter.getState();
    thread = new ConsensusThread(platform, this::finishBatch);
    transport = new PeerTransport(platform, config, new TransportListener());
    platform
        .loop()
        .scheduleRepeatedly(REPORT_INTERVAL_NANOS, () -> thread.trySubmit(this::exchangeReports));
    platform
        .loop()
        .scheduleRepeatedly(
            HIGH_WATER_MARK_FLUSH_INTERVAL_NANOS,
            () -> thread.trySubmit(storage::flushPeerWriteCounts));
  }

  /**
   * Returns the handler for a connection that {@code peer} has opened; empty if it is not a member.
   * It ignores messages other than {@code ConsensusEnvelope}.
   */
  public Optional<Acceptor.Session> openSession(String peer, Connection connection) {
    return transport.openSession(peer, connection);
  }

  /**
   * Proposes {@code command} if this member is still the leader of {@code term}. Only the state
   * shows whether it was committed. It can be lost if the status changes, or if 1,024 earlier
   * commands are still uncommitted.
   */
  public void propose(int term, byte[] command) {
    if (command.length == 0 || command.length > MAX_COMMAND_BYTES) {
      throw new IllegalArgumentException(
          "command length " + command.length + " is outside the range 1 to " + MAX_COMMAND_BYTES);
    }
    thread.submit(
        () -> {
          if (raft != null) {
            raft.propose(term, command);
          }
        });
  }

  /**
   * Lets a stale member catch up without {@code peer}. If its disk is in fact old or empty, the
   * group loses the commands that only {@code peer} still has.
   */
  public void acceptAbsence(String peer) {
    thread.trySubmit(
        () -> {
          Set<String> otherPeers = new TreeSet<>(config.peers().keySet());
          if (otherPeers.remove(peer) && storage.isStale() && !otherPeers.equals(requiredPeers)) {
            requiredPeers.clear();
            requiredPeers.addAll(otherPeers);
            termMargin = ABSENCE_TERM_MARGIN;
            storage.flush();
            restartMember();
          }
        });
  }

  /** Returns the id that the group's first three disks chose, or 0 if this member has none yet. */
  public long getGroupId() {
    return storage.getGroupId();
  }

  /** Returns whether the group has committed a new command since this member started. */
  public boolean isLogVerified() {
    return isLogVerified;
  }

  /** Closes the log. The platform's event loop must have stopped. */
  @Override
  public void close() throws IOException {
    try (continuity) {
      storage.close();
    }
  }

  private void startIncarnation() {
    incarnation = random.nextLong(1, Long.MAX_VALUE);
    gate = new RestartGate(storage, clock, config, requiredPeers);
    stateMachineAdapter =
        new StateMachineAdapter<>(
            stateMachine,
            index -> {
              gate.recordCommand(storage.getPosition(index));
              isLogVerified = gate.isVerified();
            });
  }

  /** Continues like a new process on the same disk. */
  private void restartMember() throws IOException {
    if (raft != null) {
      raft.stop();
      raft = null;
    }
    outbox.clear();
    startIncarnation();
    publishChange(MemberStatus.INITIAL);
    config.peers().keySet().forEach(this::sendReport);
  }

  private void discardContradictedLog(String leader) throws IOException {
    LOGGER.warn(
        "leader {} contradicts the committed entries in {}, so another member's disk was rolled"
            + " back; discarding the log to catch up with both peers",
        leader,
        config.directory());
    storage.discardLog(storage.getGroupId());
    restartMember();
  }

  private void handleEnvelope(String peer, Envelope envelope) throws IOException {
    boolean sameGroup = isOwnGroup(envelope);
    if (sameGroup) {
      storage.raisePeerWriteCount(peer, envelope.writeCount());
    }
    if (envelope.body() instanceof Report report) {
      handleReport(peer, envelope, report);
    } else if (raft != null
        && sameGroup
        && envelope.receiverIncarnation() == incarnation
        && envelope.senderIncarnation() == getIncarnation(peer)
        // A lower high-water mark comes from an instance that has been replaced.
        && envelope.writeCount() == storage.getPeerWriteCount(peer)
        && passesGate(peer, envelope.body())) {
      if (envelope.body() instanceof Append append && raft.contradictsCommit(append)) {
        discardContradictedLog(peer);
        return;
      }
      boolean wasElected = raft.isElected();
      raft.handleMessage(peer, envelope.body());
      if (!wasElected && raft.isElected()) {
        electedAfterRestart = !gate.isVerified() || !envelope.verified();
      }
    }
  }

  private void handleReport(String peer, Envelope envelope, Report report) throws IOException {
    boolean restarted = envelope.senderIncarnation() != getIncarnation(peer);
    peers.put(
        peer,
        new Peer(envelope.senderIncarnation(), report.latencyNanos(), clock.getMonotonicNanos()));
    // Only a report that names this incarnation is certain to postdate the restart.
    boolean current = envelope.receiverIncarnation() == incarnation;
    if (current) {
      if (isOwnGroup(envelope)) {
        compareHistories(peer, envelope.senderIncarnation(), report);
      }
      joinGroup(
          groupSelector.selectGroup(storage.getGroupId(), peer, envelope.groupId(), requiredPeers));
    }
    if (restarted || !current) {
      sendReport(peer);
    }
  }

  private boolean isOwnGroup(Envelope envelope) {
    return envelope.groupId() != 0 && envelope.groupId() == storage.getGroupId();
  }

  private void compareHistories(String peer, long peerIncarnation, Report report)
      throws IOException {
    if (gate.isSuperseded(peer, report)) {
      LOGGER.warn(
          "{} has worked with another instance of this member; catching up with both peers", peer);
      storage.flush();
      restartMember();
    } else if (raft != null
        && raft.isFollowerOf(peer)
        && report.term() == storage.getTerm()
        && stateMachineAdapter.contradicts(report.checksum())) {
      // After a rollback, different entries can have the same term and index.
      discardContradictedLog(peer);
    } else if (raft != null && report.term() - storage.getTerm() > ABSENCE_TERM_MARGIN / 2) {
      // The peer rejects this member's pre-votes, and a rejected pre-vote raises no term.
      storage.flush();
      restartMember();
    } else {
      gate.recordReport(peer, peerIncarnation, report);
    }
  }

  private void joinGroup(long groupId) throws IOException {
    if (groupId != storage.getGroupId()) {
      if (storage.getGroupId() != 0) {
        LOGGER.warn(
            "{} is from before a loss of all members' disks; discarding the log to catch up with"
                + " both peers",
            config.directory());
      }
      storage.discardLog(groupId);
      restartMember();
    }
  }

  private boolean passesGate(String peer, Body body) {
    return gate.hasReportFrom(peer)
        && (!(body instanceof RequestVote request)
            || gate.permitsCandidate(request.lastPosition()));
  }

  private void exchangeReports() {
    config.peers().keySet().forEach(this::sendReport);
    long nowNanos = clock.getMonotonicNanos();
    LongStream peerLatencies =
        peers.values().stream()
            .filter(peer -> nowNanos - peer.receivedAtNanos <= RestartGate.PEER_TIMEOUT_NANOS)
            .mapToLong(Peer::latencyNanos);
    LongStream.concat(LongStream.of(thread.getLatencyNanos()), peerLatencies)
        .sorted()
        .skip(1)
        .findFirst()
        .ifPresent(timing::setMajorityLatency);
  }

  private void sendReport(String peer) {
    outbox.add(
        new Outgoing(
            peer,
            new Report(
                storage.getTerm(),
                storage.getLastPosition(),
                stateMachineAdapter.getChecksum(),
                storage.getPeerWriteCount(peer),
                thread.getLatencyNanos())));
  }

  private void sendRaftMessage(String peer, Body body) {
    if (passesGate(peer, body)) {
      outbox.add(new Outgoing(peer, body));
    }
  }

  private long getIncarnation(String name) {
    Peer peer = peers.get(name);
    return peer == null ? 0 : peer.incarnation;
  }

  private void finishBatch() throws IOException {
    if (raft == null && gate.canJoin()) {
      gate.fenceTerm(termMargin);
      termMargin = 0;
      raft =
          new RaftDriver(
              config, storage, stateMachineAdapter, timing, thread, this::sendRaftMessage);
    }
    if (raft != null) {
      raft.takeSnapshotIfLogIsLarge();
      raft.checkRunning();
      gate.updateProgress();
      publishChange(computeStatus(raft));
    }
    releaseOutbox();
    if (!storage.isStale()) {
      requiredPeers.addAll(config.peers().keySet());
    }
    // A member that has joined has a current disk, or has stored that it is stale.
    if (continuity != null && raft != null) {
      continuity.recordCounter(storage.getWriteCount());
    }
  }

  private void releaseOutbox() throws IOException {
    // Every message but a leader's append asserts that the term, the vote and the log are durable.
    if (!outbox.stream().allMatch(outgoing -> outgoing.body instanceof Append)) {
      storage.flush();
    }
    for (Outgoing outgoing : outbox) {
      long writeCount = gate.hasReportFrom(outgoing.peer) ? storage.getWriteCount() : 0;
      Envelope envelope =
          new Envelope(
              storage.getGroupId(),
              incarnation,
              getIncarnation(outgoing.peer),
              writeCount,
              gate.isVerified(),
              outgoing.body);
      thread.addEffect(() -> transport.send(outgoing.peer, envelope));
    }
    outbox.clear();
  }

  private MemberStatus computeStatus(RaftDriver driver) {
    int term = storage.getTerm();
    return driver.isElected() && driver.getCommitPosition().term() == term
        ? new MemberStatus(State.LEADER, term, electedAfterRestart)
        : new MemberStatus(gate.isCaughtUp() ? State.FOLLOWER : State.RECOVERING, term, false);
  }

  @SuppressWarnings("ReferenceEquality") // States are immutable, and can be large.
  private void publishChange(MemberStatus status) throws IOException {
    S state = stateMachineAdapter.getState();
    if (state != publishedState || !status.equals(publishedStatus)) {
      publishedState = state;
      publishedStatus = status;
      thread.addEffect(() -> listener.onChange(status, state));
    }
  }

  private final class TransportListener implements PeerTransport.Listener {
    @Override
    public void onConnected(String peer) {
      thread.trySubmit(() -> sendReport(peer));
    }

    @Override
    public void onEnvelope(String peer, Envelope envelope) {
      thread.trySubmit(() -> handleEnvelope(peer, envelope));
    }

    /**
     * Starting an election needlessly is harmless: the other follower then rejects the pre-vote.
     */
    @Override
    public void onDisconnected(String peer) {
      thread.trySubmit(
          () -> {
            if (raft != null && raft.isFollowerOf(peer)) {
              timing.expireHeartbeat();
            }
          });
    }
  }
}
