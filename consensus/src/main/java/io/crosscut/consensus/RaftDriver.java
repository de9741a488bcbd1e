package io.crosscut.consensus;

import io.crosscut.consensus.Envelope.Append;
import io.crosscut.consensus.Envelope.AppendFailure;
import io.crosscut.consensus.Envelope.AppendSuccess;
import io.crosscut.consensus.Envelope.Body;
import io.crosscut.consensus.Envelope.OfferSnapshot;
import io.crosscut.consensus.Envelope.RequestVote;
import io.crosscut.consensus.Envelope.Vote;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A started MicroRaft node, confined to the consensus thread. This is the only class that uses
 * MicroRaft's {@code impl} package: the public API cannot reset a follower's match index.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Results arrive through the state machine.
final class RaftDriver {
  private static final int MAX_UNCOMMITTED_ENTRIES = 1024;

  private final GroupConfig config;
  private final RaftStorage storage;
  private final RaftModels models;
  private final RaftNodeImpl node;
  private boolean stopped;

  RaftDriver(
      GroupConfig config,
      RaftStorage storage,
      StateHolder<?> stateHolder,
      RaftTiming timing,
      ConsensusThread thread,
      BiConsumer<String, Body> sender) {
    this.config = config;
    this.storage = storage;
    models = new RaftModels(config);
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
                .setStateMachine(stateHolder)
                .setExecutor(new ThreadExecutor(thread, timing))
                .setTransport(new BodyTransport(sender))
                .setClock(timing)
                // RaftTiming adds the jitter that matters.
                .setRandom(new Random(0))
                .build();
    node.start();
  }

  /** Cancels the node's timers and deferred tasks, so that it never uses the storage again. */
  void stop() {
    stopped = true;
  }

  void handleMessage(String peer, Body body) {
    switch (body) {
      case AppendFailure failure -> rewindFollower(peer, failure);
      // MicroRaft ignores this term, so the member with the longest log could be rejected forever.
      case Vote vote when vote.preVote() && vote.term() > storage.getTerm() + 1 ->
          node.toFollower(vote.term());
      // Only a follower whose committed entries were lost can claim more than the leader has.
      case AppendSuccess success when success.lastIndex() > storage.getLastPosition().index() -> {
        return;
      }
      // MicroRaft would acknowledge a former leader's snapshot to a leader that it may not have.
      case OfferSnapshot offer when !offer.fromLeader() -> {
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

  void checkRunning() throws IOException {
    storage.checkWrites();
    if (node.getStatus() == RaftNodeStatus.TERMINATED) {
      throw new IOException(
          "Raft has stopped after the failure logged above; check the disk of "
              + config.directory());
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
    private final ConsensusThread thread;
    private final RaftTiming timing;

    ThreadExecutor(ConsensusThread thread, RaftTiming timing) {
      this.thread = thread;
      this.timing = timing;
    }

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
      thread.schedule(multiplier * timing.toDelayNanos(unit.toMillis(delay)), () -> execute(task));
    }
  }

  private final class BodyTransport implements Transport {
    private final BiConsumer<String, Body> sender;

    BodyTransport(BiConsumer<String, Body> sender) {
      this.sender = sender;
    }

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      sender.accept(
          RaftModels.getName(target), RaftModels.toBody(message, node.state().commitIndex()));
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }
}
