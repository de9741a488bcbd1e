package io.crosscut.consensus;

import io.crosscut.consensus.Envelope.Append;
import io.crosscut.consensus.Envelope.AppendFailure;
import io.crosscut.consensus.Envelope.AppendSuccess;
import io.crosscut.consensus.Envelope.Body;
import io.crosscut.consensus.Envelope.OfferSnapshot;
import io.crosscut.consensus.Envelope.RequestSnapshot;
import io.crosscut.consensus.Envelope.RequestVote;
import io.crosscut.consensus.Envelope.SnapshotPart;
import io.crosscut.consensus.Envelope.Vote;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.util.ArrayRingbuffer;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftNodeReport;
import io.microraft.report.RaftNodeReport.RaftNodeReportReason;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A started MicroRaft node, confined to the consensus thread. This is the only class that uses
 * MicroRaft's {@code impl} package: the public API cannot reset a follower's match index.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results arrive through the state machine.
final class RaftDriver {
  private static final int MAX_UNCOMMITTED_ENTRIES = 1024;

  /** The log is on the heap, and MicroRaft bounds only the number of its entries. */
  private static final long MAX_BYTES_BETWEEN_SNAPSHOTS = 32 << 20;

  private static final VarHandle LOG_BUFFER = findLogBuffer();

  private final GroupConfig config;
  private final RaftStorage storage;
  private final RaftModels models;
  private final StateMachineAdapter<?> stateMachineAdapter;
  private final RaftTiming timing;
  private final ConsensusThread thread;
  private final BiConsumer<String, Body> sender;
  private final SnapshotTransfer.Sender snapshotSender = new SnapshotTransfer.Sender();
  private SnapshotTransfer.@Nullable Receiver snapshotReceiver;
  private ThreadExecutor executor;
  private RaftNodeImpl node;

  RaftDriver(
      GroupConfig config,
      RaftStorage storage,
      StateMachineAdapter<?> stateMachineAdapter,
      RaftTiming timing,
      ConsensusThread thread,
      BiConsumer<String, Body> sender) {
    this.config = config;
    this.storage = storage;
    this.stateMachineAdapter = stateMachineAdapter;
    this.timing = timing;
    this.thread = thread;
    this.sender = sender;
    models = new RaftModels(config);
    startNode();
  }

  private void startNode() {
    executor = new ThreadExecutor();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(models.getGroupId())
                .setRestoredState(models.toRestoredState(storage))
                .setConfig(
                    RaftTiming.createConfigBuilder()
                        .setCommitCountToTakeSnapshot(config.snapshotInterval())
                        .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setStore(storage)
                .setStateMachine(stateMachineAdapter)
                .setExecutor(executor)
                .setTransport(new BodyTransport())
                .setClock(timing)
                .setRaftNodeReportListener(this::trimLogAfterSnapshot)
                // RaftTiming adds a much larger jitter.
                .setRandom(new Random(0))
                .build();
    node.start();
  }

  private static VarHandle findLogBuffer() {
    try {
      return MethodHandles.privateLookupIn(RaftLog.class, MethodHandles.lookup())
          .findVarHandle(RaftLog.class, "log", ArrayRingbuffer.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("MicroRaft's RaftLog has no ArrayRingbuffer named 'log'", e);
    }
  }

  /**
   * MicroRaft retains a fixed number of entries before a snapshot, whatever their size. If the log
   * starts after the first of them, it moves the start backwards, over slots without an entry. It
   * reports the snapshot before it reads the log again.
   */
  private void trimLogAfterSnapshot(RaftNodeReport report) {
    if (report.getReason() != RaftNodeReportReason.TAKE_SNAPSHOT) {
      return;
    }
    RaftLog log = node.state().log();
    ArrayRingbuffer<?> buffer = (ArrayRingbuffer<?>) LOG_BUFFER.get(log);
    long retainedBytes = 0;
    // The entry of log index i has sequence i - 1.
    long headSequence = log.snapshotIndex();
    while (headSequence > buffer.headSequence()
        && retainedBytes < MAX_BYTES_BETWEEN_SNAPSHOTS
        && buffer.read(headSequence - 1) instanceof LogEntry entry
        && entry.getIndex() == headSequence) {
      retainedBytes += RaftModels.toEntry(entry).content().length;
      headSequence--;
    }
    for (long sequence = buffer.headSequence(); sequence < headSequence; sequence++) {
      buffer.set(sequence, null);
    }
    buffer.setHeadSequence(headSequence);
  }

  /** Cancels the node's timers and deferred tasks, so that it never uses the storage again. */
  void stop() {
    executor.stopped = true;
  }

  void handleMessage(String peer, Body body) throws IOException {
    switch (body) {
      case AppendFailure failure -> rewindFollower(peer, failure);
      // MicroRaft ignores this term, so the member with the longest log could be rejected forever.
      case Vote vote when vote.preVote() && vote.term() > storage.getTerm() + 1 ->
          node.toFollower(vote.term());
      // Only a follower whose committed entries were lost can claim more than the leader has.
      case AppendSuccess success when success.lastIndex() > storage.getLastPosition().index() -> {
        return;
      }
      case OfferSnapshot offer -> {
        handleOffer(peer, offer);
        return;
      }
      case RequestSnapshot request -> {
        sendSnapshotPart(peer, request);
        return;
      }
      case SnapshotPart part -> {
        handleSnapshotPart(peer, part);
        return;
      }
      case RequestVote request when hasPrecedenceOver(peer, request) -> {
        return;
      }
      default -> {}
    }
    node.handle(models.toMessage(peer, body));
  }

  void propose(int term, byte[] command) {
    if (storage.getTerm() == term) {
      node.replicate(command);
    }
  }

  boolean isElected() {
    return node.state().leaderState() != null;
  }

  boolean isFollowerOf(String peer) {
    return new RaftModels.Endpoint(peer).equals(node.getLeaderEndpoint());
  }

  LogPosition getCommitPosition() {
    return storage.getPosition(node.state().commitIndex());
  }

  /** {@link #checkRunning} reports a failure. */
  void takeSnapshotIfLogIsLarge() {
    if (stateMachineAdapter.getBytesSinceSnapshot() > MAX_BYTES_BETWEEN_SNAPSHOTS) {
      node.takeSnapshot();
    }
  }

  void checkRunning() throws IOException {
    storage.checkWrites();
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      throw new IOException(
          "Raft has stopped after the failure logged above; check the disk of "
              + config.directory());
    }
    // MicroRaft only logs what a task throws, and continues with the task's changes partly applied.
    RaftState state = node.state();
    if (state.lastApplied() != state.commitIndex()
        || state.log().lastLogOrSnapshotIndex() != storage.getLastPosition().index()) {
      throw new IOException(
          "Raft's state differs from that in "
              + config.directory()
              + " after the failure logged above");
    }
  }

  /** MicroRaft checks the term, takes the offer as a heartbeat, and answers if it is not needed. */
  private void handleOffer(String peer, OfferSnapshot offer) {
    node.handle(models.toMessage(peer, offer));
    if (needsSnapshot(offer)) {
      snapshotReceiver = SnapshotTransfer.Receiver.acceptOffer(snapshotReceiver, offer);
      sender.accept(peer, snapshotReceiver.createRequest());
    }
  }

  private boolean needsSnapshot(OfferSnapshot offer) {
    LogPosition position = offer.position();
    return offer.term() == storage.getTerm()
        && position.index() > node.state().commitIndex()
        && !node.isSnapshotMatchingLog(position.index(), position.term());
  }

  /**
   * MicroRaft would ignore a request whose offer it has repeated since, which it does every 50 ms.
   */
  private void sendSnapshotPart(String peer, RequestSnapshot request) {
    LeaderState leaderState = node.state().leaderState();
    if (leaderState != null && request.term() == storage.getTerm()) {
      leaderState
          .getFollowerState(new RaftModels.Endpoint(peer))
          .responseReceived(request.flowSequence(), timing.millis());
      snapshotSender
          .createPart(peer, request, storage.getSnapshot())
          .ifPresent(part -> sender.accept(peer, part));
    }
  }

  private void handleSnapshotPart(String peer, SnapshotPart part) throws IOException {
    SnapshotTransfer.Receiver receiver = snapshotReceiver;
    if (receiver == null || !needsSnapshot(receiver.getOffer())) {
      snapshotReceiver = null;
    } else if (receiver.tryAppendPart(part)) {
      if (part.last()) {
        snapshotReceiver = null;
        // MicroRaft's own installation loops over every skipped index. Its restoration does not.
        stop();
        storage.writeSnapshot(receiver.createSnapshot());
        startNode();
        handleOffer(peer, receiver.getOffer());
      } else {
        sender.accept(peer, receiver.createRequest());
      }
    }
  }

  /**
   * Two equal members that grant each other's pre-vote would tie the vote, so the first name wins.
   */
  private boolean hasPrecedenceOver(String peer, RequestVote request) {
    return request.preVote()
        && node.state().preCandidateState() != null
        && request.lastPosition().equals(storage.getLastPosition())
        && config.self().name().compareTo(peer) < 0;
  }

  /**
   * Resumes replication at a follower's commit index. MicroRaft alone steps back one entry for each
   * round trip, and never below the match index, which a wiped follower has invalidated.
   */
  private void rewindFollower(String peer, AppendFailure failure) {
    LeaderState leaderState = node.state().leaderState();
    if (leaderState == null || failure.term() != storage.getTerm()) {
      return;
    }
    RaftEndpoint endpoint = new RaftModels.Endpoint(peer);
    FollowerState follower = leaderState.getFollowerState(endpoint);
    if (failure.expectedNextIndex() == follower.nextIndex()
        && failure.commitIndex() + 1 < follower.nextIndex()) {
      follower.matchIndex(0);
      follower.nextIndex(failure.commitIndex() + 1);
      follower.resetRequestBackoff();
      node.sendAppendEntriesRequest(endpoint);
    }
  }

  /** Returns whether the log of a current leader cannot contain this member's last commit. */
  boolean contradictsCommit(Append append) {
    LogPosition committed = getCommitPosition();
    // Terms never decrease along a log.
    return append.term() >= storage.getTerm()
        && Stream.concat(
                Stream.of(append.previous()), append.entries().stream().map(Entry::getPosition))
            .anyMatch(
                position ->
                    (position.index() <= committed.index() && position.term() > committed.term())
                        || (position.index() >= committed.index()
                            && position.term() < committed.term()));
  }

  private final class ThreadExecutor implements RaftNodeExecutor {
    boolean stopped;

    /** MicroRaft calls this only from its public methods, which already run on the right thread. */
    @Override
    public void execute(Runnable task) {
      if (!stopped) {
        task.run();
      }
    }

    /**
     * The next batch follows this one's messages, so the leader's fsync overlaps the followers'.
     */
    @Override
    public void submit(Runnable task) {
      thread.defer(() -> execute(task));
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      // Members retry a tied vote in a fixed order, so that it does not tie again.
      int multiplier = task instanceof LeaderElectionTimeoutTask ? config.getMemberIndex() + 1 : 1;
      runWhenDue(timing.createTimer(unit.toMillis(delay), multiplier), task);
    }

    private void runWhenDue(RaftTiming.Timer timer, Runnable task) {
      thread.schedule(
          timer.startNextWait(),
          () -> execute(timer.isDue() ? task : () -> runWhenDue(timer, task)));
    }
  }

  private final class BodyTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      // handleOffer sends its own request instead.
      if (message instanceof InstallSnapshotResponse) {
        return;
      }
      Body body = RaftModels.toBody(message, node.state().commitIndex());
      if (body instanceof OfferSnapshot offer) {
        snapshotSender.recordOffer(RaftModels.getName(target), offer);
      }
      sender.accept(RaftModels.getName(target), body);
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
