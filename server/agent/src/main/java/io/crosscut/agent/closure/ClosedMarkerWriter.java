package io.crosscut.agent.closure;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.marker.MarkerWriter;
import io.crosscut.agent.source.ClosureAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.externalclient.DependencyToken;
import io.crosscut.platform.Message;
import io.crosscut.protocol.marker.ClosedMarker;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ClosureProtocol;
import io.crosscut.protocol.message.ClosureProtocol.EndsObserved;
import io.crosscut.protocol.message.ClosureProtocol.ExtendMarker;
import io.crosscut.protocol.message.ClosureProtocol.JoinClosure;
import io.crosscut.protocol.message.ClosureProtocol.JoinConfirmed;
import io.crosscut.protocol.message.ClosureProtocol.LeaveClosure;
import io.crosscut.protocol.message.ClosureProtocol.MarkerProposal;
import io.crosscut.protocol.message.ClosureProtocol.MarkersClosed;
import io.crosscut.protocol.message.ClosureProtocol.ObserveEnds;
import io.crosscut.protocol.message.ClosureProtocol.ProposeMarker;
import io.crosscut.protocol.message.ClosureProtocol.ReplyOverdue;
import io.crosscut.protocol.message.ClosureProtocol.WriterBusy;
import io.crosscut.protocol.message.EpochRecord;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An external source's side of the {@link ClosureProtocol}. Every agent of the source joins, and
 * gives the committed markers to its {@link MarkerFollower}. The writer also answers the leader's
 * rounds.
 */
public final class ClosedMarkerWriter implements MarkerWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClosedMarkerWriter.class);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** The work of a normal epoch is shorter. */
  private static final long MIN_BUSY_NANOS = MILLISECONDS.toNanos(50);

  /** A call to the source that exceeds the duration of its backlog by this counts as hung. */
  private static final long MAX_CALL_NANOS = MILLISECONDS.toNanos(1000);

  /** Keeps a client from stopping the cuts with writes that each need new proposals. */
  private static final int MAX_RESTART_COUNT = 3;

  /** One closure. Only the source thread uses {@code proposer}. */
  private static final class Closure {
    final ProposeMarker request;
    final Consumer<Message> leader;
    boolean isStarted;
    volatile boolean isReplaced;

    /** Whether the last task was a step of the preparation, which has no reply. */
    volatile boolean isPreparing;

    @Nullable MarkerProposer proposer;

    Closure(ProposeMarker request, Consumer<Message> leader) {
      this.request = request;
      this.leader = leader;
    }
  }

  private final SourceContext context;
  private final ClosureAdapter source;
  private final Consumer<Message> coordinators;
  private final Runnable pollListener;
  private final Runnable stateListener;
  private final Runnable failureListener;
  private final MarkerFollower follower;

  /** The closures whose {@link ObserveEnds} waits for the source thread. */
  private final Set<Long> observingClosureIds = new HashSet<>();

  /** Only the source thread uses this and {@link #restartCount}. */
  private long restartedEpoch;

  private int restartCount;
  private @Nullable Closure closure;
  private long joinId;
  private boolean isJoined;
  private boolean isJoinConfirmed;
  private boolean isRunning;
  private boolean isProposing;
  private long term;
  private boolean hasStandbyVotes;
  private boolean hasJoinedWithoutVotes;
  private long closedEpoch;
  private long lastMarkerAtNanos;

  /**
   * Calls {@code pollListener} whenever the source should be read, {@code stateListener} when
   * {@link #isAwaitingMarkers} may have changed, and {@code failureListener} if the generation
   * cannot continue.
   *
   * @param coordinators sends a message to all connected coordinators
   */
  public ClosedMarkerWriter(
      SourceContext context,
      ClosureAdapter source,
      Consumer<Message> coordinators,
      Runnable pollListener,
      Runnable stateListener,
      Runnable failureListener) {
    this.context = context;
    this.source = source;
    this.coordinators = coordinators;
    this.pollListener = pollListener;
    this.stateListener = stateListener;
    this.failureListener = failureListener;
    lastMarkerAtNanos = context.platform().clock().getMonotonicNanos();
    follower = new MarkerFollower(context, this::handleJournalChange);
    context.platform().loop().scheduleRepeatedly(POLL_INTERVAL_NANOS, pollListener);
  }

  /**
   * Takes the election's state.
   *
   * @param newTerm 0 unless this process is the writer
   * @param newClosedEpoch the newest epoch whose marker any agent may have shipped
   */
  public void setWriterState(long newTerm, boolean hasVotes, long newClosedEpoch) {
    boolean isNewTerm = newTerm != term;
    boolean hasGainedVotes = hasVotes && !hasStandbyVotes;
    term = newTerm;
    hasStandbyVotes = hasVotes;
    closedEpoch = newClosedEpoch;
    if (isNewTerm) {
      context.progress().isJournalUnconfirmed = true;
    }
    // Late acknowledgements make the votes lapse often, and each join restarts the closure.
    boolean isJoinOutdated = hasJoinedWithoutVotes || closedEpoch > follower.getAcceptedEpoch();
    if (isJoined && (isNewTerm || (hasGainedVotes && isJoinOutdated))) {
      joinClosure();
    }
  }

  @Override
  public void followGeneration(long generation) {
    if (generation != follower.getGeneration()) {
      leaveClosure();
      follower.followGeneration(generation);
    }
  }

  @Override
  public boolean isAwaitingMarkers(long generation) {
    return generation != follower.getGeneration()
        || !(follower.hasGeneration() || (isJoinConfirmed && !follower.hasUnjournaledMarkers()));
  }

  /** Returns whether this process can ship {@code generation} after delta {@code epoch}. */
  public boolean hasMarkersAfter(long generation, long epoch) {
    return generation == follower.getGeneration() && follower.hasMarkersAfter(epoch);
  }

  /** Frees a candidate's markers before the saved cut {@code epoch}. */
  public void releaseBefore(long epoch) {
    follower.releaseBefore(epoch);
  }

  @Override
  public void start(long generation, long lastEpoch) {
    isRunning = true;
    if (generation != follower.getGeneration()) {
      follower.followOwnSnapshot(generation);
      context.progress().isJournalUnconfirmed = false;
    } else if (lastEpoch >= generation) {
      // A generation has a closed marker only after its base is stored.
      recordBaseRead();
    }
  }

  /**
   * A server changes while its snapshot is read, so only a marker that follows the last read makes
   * the base consistent.
   */
  @Override
  public void recordBaseRead() {
    if (isRunning && !isProposing && follower.isLoaded()) {
      isProposing = true;
      joinClosure();
    }
  }

  @Override
  public void stop() {
    isRunning = false;
    if (isProposing) {
      isProposing = false;
      joinClosure();
    }
  }

  @Override
  public void acceptRecords(List<EpochRecord> announced) {
    follower.acceptRecords(announced);
    advanceState();
  }

  @Override
  public void setMaxMarkerEpoch(long epoch) {
    follower.setMaxMarkerEpoch(epoch);
    advanceState();
  }

  @Override
  public long getMarkerEpoch() {
    return follower.getJournaledEpoch();
  }

  @Override
  public boolean isAwaitingAnnouncement() {
    return false;
  }

  /** Keeps the candidates from replacing a writer that is only slow; they would be no faster. */
  public void reportWork() {
    long callNanos = context.access().getQueueingNanos();
    long backlogNanos =
        Math.max(0, context.platform().clock().getMonotonicNanos() - callNanos - lastMarkerAtNanos);
    if (isProposing
        && context.access().getBusyNanos() >= MIN_BUSY_NANOS
        && callNanos < MAX_CALL_NANOS + backlogNanos
        && context.access().findFailure().isEmpty()) {
      coordinators.accept(new WriterBusy());
    }
  }

  /** Repeats the standing request on a new connection to {@code coordinator}. */
  public void handleSubscription(Consumer<Message> coordinator) {
    if (isJoined) {
      coordinator.accept(createJoin());
    }
  }

  /** Handles a message from {@code coordinator}. */
  public void handleMessage(ClosureProtocol message, Consumer<Message> coordinator) {
    if (!isJoined) {
      return;
    }
    switch (message) {
      case MarkersClosed(List<ClosedMarker> markers) -> markers.forEach(this::acceptMarker);
      case JoinConfirmed(long id) when id == joinId -> {
        isJoinConfirmed = true;
        stateListener.run();
      }
      case ObserveEnds request when isProposing && request.joinId() == joinId ->
          observeEnds(request, coordinator);
      case ProposeMarker request when isProposing && request.joinId() == joinId ->
          acceptRequest(request, coordinator);
      case ExtendMarker request
          when closure != null && closure.request.closureId() == request.closureId() ->
          runRound(requireNonNull(closure), request);
      case ReplyOverdue(long id, long closureId) when id == joinId && !willAnswer(closureId) ->
          joinClosure();
      default -> {}
    }
    advanceState();
  }

  private void joinClosure() {
    replaceClosure(null);
    joinId++;
    isJoined = true;
    isJoinConfirmed = false;
    hasJoinedWithoutVotes = false;
    coordinators.accept(createJoin());
  }

  private JoinClosure createJoin() {
    hasJoinedWithoutVotes |= !hasStandbyVotes;
    return new JoinClosure(
        joinId,
        follower.getGeneration(),
        follower.getAcceptedEpoch(),
        isProposing ? term : 0,
        hasStandbyVotes,
        Math.max(closedEpoch, follower.getAcceptedEpoch()),
        source.observesEnds());
  }

  private void observeEnds(ObserveEnds request, Consumer<Message> leader) {
    // A read of the ended epochs would only delay the proposal that follows.
    source.recordProposal(follower.getLastEndedEpoch());
    observingClosureIds.add(request.closureId());
    context
        .access()
        .submit(
            source::observeEnds,
            ends -> {
              observingClosureIds.remove(request.closureId());
              leader.accept(new EndsObserved(request.closureId(), ends));
            },
            () -> {
              observingClosureIds.remove(request.closureId());
              if (isProposing && request.joinId() == joinId) {
                reportFailure();
              }
            });
  }

  private void leaveClosure() {
    replaceClosure(null);
    isProposing = false;
    isJoinConfirmed = false;
    if (isJoined) {
      isJoined = false;
      coordinators.accept(new LeaveClosure());
    }
  }

  private void acceptMarker(ClosedMarker closed) {
    if (!follower.acceptMarker(closed)) {
      return;
    }
    source.recordProposal(closed.getLastEpoch());
    lastMarkerAtNanos = context.platform().clock().getMonotonicNanos();
    if (!follower.hasGeneration()) {
      // No session may read the journal while it is replaced.
      stateListener.run();
    } else if (closure != null
        && closure.isStarted
        && closure.request.firstEpoch() == closed.firstEpoch()) {
      context.progress().isJournalUnconfirmed = false;
    }
  }

  private void acceptRequest(ProposeMarker request, Consumer<Message> leader) {
    long nextEpoch = follower.getAcceptedEpoch() + 1;
    if (request.firstEpoch() == nextEpoch) {
      if (!isFromDeposedLeader(request)) {
        replaceClosure(new Closure(request, leader));
      }
    } else if (request.firstEpoch() < nextEpoch) {
      // The sender is a former leader, or its log lacks markers. It must continue after them.
      joinClosure();
    } else {
      LOGGER.warn(
          "the coordinators no longer have the markers of epochs {} to {}; the source is seeded"
              + " again",
          nextEpoch,
          request.firstEpoch() - 1);
      reportFailure();
    }
  }

  /**
   * Terms start again if all coordinators lose their disks. The new leader's {@link ReplyOverdue}
   * then ends the closure of the higher term.
   */
  private boolean isFromDeposedLeader(ProposeMarker request) {
    return closure != null
        && closure.request.firstEpoch() == request.firstEpoch()
        && request.leaderTerm() > 0
        && request.leaderTerm() < closure.request.leaderTerm();
  }

  private boolean willAnswer(long closureId) {
    return (closure != null && closure.request.closureId() == closureId)
        ? (closure.isStarted || follower.getAcceptedEpoch() < closure.request.firstEpoch())
        : observingClosureIds.contains(closureId);
  }

  private void replaceClosure(@Nullable Closure next) {
    if (closure != null) {
      closure.isReplaced = true;
    }
    closure = next;
  }

  private void handleJournalChange() {
    if (!isJoined && !isRunning) {
      joinClosure();
    }
    if (isRunning) {
      pollListener.run();
    } else {
      stateListener.run();
    }
    advanceState();
    context.access().submitDespiteDivergence(this::prepareJournal, _ -> {}, () -> {});
  }

  private void advanceState() {
    follower.journalDueMarkers();
    Closure current = closure;
    // The proposal starts from the journal's last marker, and needs the topology of its epoch.
    if (current != null
        && !current.isStarted
        && follower.getJournaledEpoch() == current.request.firstEpoch() - 1
        && current.request.lastEpoch() <= follower.getLastEndedEpoch()) {
      current.isStarted = true;
      source.recordProposal(current.request.lastEpoch());
      runRound(
          current,
          new ExtendMarker(
              current.request.closureId(),
              DependencyToken.EMPTY.encodeBytes(),
              /* isAmbiguous= */ false,
              /* listsStreams= */ false,
              /* withholdsDependencies= */ false));
    }
  }

  private void runRound(Closure current, ExtendMarker request) {
    context
        .access()
        .submit(
            () ->
                current.isReplaced
                    ? Optional.<MarkerProposal>empty()
                    : computeProposal(current, request),
            proposal -> {
              if (current.isReplaced) {
                return;
              }
              if (current.isPreparing) {
                runRound(current, request);
              } else {
                proposal.ifPresentOrElse(current.leader, this::joinClosure);
              }
            },
            () -> {
              if (!current.isReplaced) {
                reportFailure();
              }
            });
  }

  /** Runs on the source thread. */
  private Optional<MarkerProposal> computeProposal(Closure current, ExtendMarker request)
      throws IOException {
    if (current.proposer == null) {
      current.isPreparing = false;
      MarkerEntry previous = requireNonNull(context.journal().getLastEntry());
      if (previous.getEpoch() != current.request.firstEpoch() - 1) {
        // Another leader's closure of these epochs was committed meanwhile.
        return Optional.empty();
      }
      verifyJournal(current.request);
      current.isPreparing = !source.prepareProposal(previous.marker());
      if (current.isPreparing) {
        return Optional.empty();
      }
      current.proposer =
          new MarkerProposer(
              context.platform().clock(), context.source(), source, current.request, previous);
    }
    MarkerProposal proposal = current.proposer.runRound(request, context.progress().shippedEpoch);
    return current.proposer.needsNewProposals() && countRestart(current.request.firstEpoch())
        ? Optional.empty()
        : Optional.of(proposal);
  }

  /** Runs on the source thread. Returns whether the closure from {@code firstEpoch} may restart. */
  private boolean countRestart(long firstEpoch) {
    if (firstEpoch != restartedEpoch) {
      restartedEpoch = firstEpoch;
      restartCount = 0;
    }
    if (restartCount == MAX_RESTART_COUNT) {
      return false;
    }
    restartCount++;
    return true;
  }

  /** Runs on the source thread. Compares the journal with the leader's last marker. */
  private void verifyJournal(ProposeMarker request) throws IOException {
    long epoch = request.committedEpoch();
    if (epoch >= context.journal().getFirstEpoch()
        && context.journal().readEntry(epoch).placedBeforeMicros()
            != request.committedBeforeMicros()) {
      throw new SourceTrimmedException(
          "marker " + epoch + " in the journal is from a log that the coordinators have lost");
    }
  }

  /** Runs on the source thread, after the read that ships the new markers. */
  private boolean prepareJournal() throws IOException {
    context.journal().prepareAppends();
    return true;
  }

  private void reportFailure() {
    stop();
    failureListener.run();
  }
}
