package io.crosscut.agent.election;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.closure.ClosedMarkerWriter;
import io.crosscut.agent.shipping.ReplicaGroup;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.JournalEnd;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.RenewClaim;
import io.crosscut.protocol.message.WriterProtocol.WriterTerm;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.writer.CandidateRank;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The election among the agents of an external source (rule 29). All of them journal the committed
 * markers, so none is a copy, and any can continue. A witness votes for the running process with
 * the highest term. A candidate has term 0 until it gets the votes of a silent writer, or until its
 * {@link ProgressMonitor} makes it claim the next term. See journal/takeover.md.
 */
public final class TakeoverElection implements Election {
  private enum Role {
    CANDIDATE,
    /** It claims the next term, because the writer makes no progress. */
    CHALLENGER,
    /** It has had the votes, and knows of no successor. It ships only while it has them. */
    WRITER
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(TakeoverElection.class);
  private static final long CLAIM_INTERVAL_NANOS = MILLISECONDS.toNanos(90);
  private static final long MAX_ACKNOWLEDGEMENT_AGE_NANOS = MILLISECONDS.toNanos(200);
  private static final long CHALLENGE_TIMEOUT_NANOS = SECONDS.toNanos(1);

  /** Delays a takeover that would start a seeding again. */
  private static final long SEEDING_GRACE_NANOS = SECONDS.toNanos(5);

  /** Delays a takeover with only the coordinators' votes, which know no shipped marker. */
  private static final long LINK_OUTAGE_GRACE_NANOS = SECONDS.toNanos(2);

  /** After an outage, or on a full link, the standbys vote for the first agent that they hear. */
  private static final long SHARED_DELAY_GRACE_NANOS = SECONDS.toNanos(1);

  private final SourceContext context;
  private final Clock clock;
  private final ReplicaGroups groups;
  private final AgentProcess process;
  private final ClosedMarkerWriter markers;
  private final BooleanSupplier isSeeding;
  private final Runnable listener;
  private final WriterWitnesses witnesses;
  private final ProgressMonitor monitor;
  private final SourceProbe probe;
  private final LossFindings findings;
  private @Nullable SourceHistory history;
  private Role role = Role.CANDIDATE;
  private long term;

  /** The highest term that another process has claimed. */
  private long otherTerm;

  /** The last state of the newest other writer; null if this process has replaced it. */
  private @Nullable WriterTerm otherWriter;

  private long newestWriterTerm;
  private Priority claimedPriority = Priority.OUTDATED;
  private long challengedAtNanos;
  private long votedSinceNanos;
  private long probedAtNanos;
  private long standbysDelayedAtNanos;

  /**
   * Calls {@code listener} after each change of the role or the votes.
   *
   * @param isSeeding whether this process opens or ships a snapshot
   */
  public TakeoverElection(
      SourceContext context,
      ReplicaGroups groups,
      ClosedMarkerWriter markers,
      BooleanSupplier isSeeding,
      Runnable listener) {
    this.context = context;
    this.groups = groups;
    this.markers = markers;
    this.isSeeding = isSeeding;
    this.listener = listener;
    clock = context.platform().clock();
    process = groups.getProcess();
    witnesses = new WriterWitnesses(context, groups);
    monitor = new ProgressMonitor(clock, context.config().getEpochInterval());
    probe = new SourceProbe(context, witnesses);
    findings = new LossFindings(context, process, witnesses);
    votedSinceNanos = clock.getMonotonicNanos();
    probedAtNanos = votedSinceNanos;
    standbysDelayedAtNanos = votedSinceNanos;
    context.platform().loop().scheduleRepeatedly(ProgressMonitor.INTERVAL_NANOS, this::runTimers);
  }

  @Override
  public void followSource(@Nullable SourceHistory source) {
    history = source;
    if (source == null) {
      becomeCandidate();
    }
    sendClaims();
  }

  /** Takes the leader's report that a closure has waited {@code delayNanos} for this source. */
  public void recordClosureDelay(long delayNanos) {
    monitor.recordClosureDelay(delayNanos);
  }

  /** Takes the leader's report that the writer is working off a backlog. */
  public void recordBusyWriter() {
    monitor.recordBusyWriter();
  }

  @Override
  public boolean isElected() {
    return process.isElected();
  }

  @Override
  public boolean runsGeneration() {
    return role == Role.WRITER;
  }

  @Override
  public boolean representsSource() {
    return role == Role.WRITER || witnesses.hasStandbyQuorum();
  }

  @Override
  public List<TopologyChange> listChanges() {
    SourceHistory source = history;
    return source == null || role != Role.WRITER
        ? List.of()
        : probe
            .findInspection()
            .map(result -> findings.listChanges(source, result, getState(result)))
            .orElse(List.of());
  }

  @Override
  public @Nullable Boolean isSourceEmpty() {
    return probe
        .findInspection()
        .map(SourceInspection::content)
        .map(SourceContent::isEmpty)
        .orElse(null);
  }

  @Override
  public long limitIntactEpoch(long savedEpoch) {
    return probe.findInspection().stream()
        .flatMap(result -> result.lostPredecessors().stream())
        .map(LastWriter::savedEpoch)
        .max(Long::compare)
        .filter(tailEpoch -> tailEpoch < savedEpoch)
        .orElse(savedEpoch);
  }

  @Override
  public List<Proof> listLostTails() {
    return probe.findInspection().map(SourceInspection::listLostTails).orElse(List.of());
  }

  private ElectionState getState(SourceInspection inspection) {
    if (context.access().getDivergence().isEmpty() && inspection.lostPredecessors().isEmpty()) {
      return isElected() ? ElectionState.WRITER : ElectionState.LAPSED_WRITER;
    }
    return isElected() ? ElectionState.OUTDATED_WRITER : ElectionState.CANDIDATE;
  }

  private void runTimers() {
    ReplicaGroup group = groups.getCurrentGroup();
    long linkQueueingNanos = 0;
    if (role != Role.WRITER) {
      // A candidate sends no frames, so a queue that it meets is not on the writer's host.
      group.updateRoundTrips(ProgressMonitor.INTERVAL_NANOS);
      linkQueueingNanos = group.findOwnQueueingNanos();
    }
    monitor.recordStorageDelay(Math.max(group.findStorageDelayNanos(), linkQueueingNanos));
    if (!reachesStandbys()
        || monitor.hasInheritedBacklog()
        || linkQueueingNanos > ProgressMonitor.MAX_NORMAL_DELAY_NANOS) {
      standbysDelayedAtNanos = clock.getMonotonicNanos();
    }
    if (group.hasOlderBacklog(context.config().getEpochInterval())) {
      monitor.recordYieldingWriter();
    }
    monitor.updateProgress(
        markers.getMarkerEpoch(),
        reachesStandbys() && group.hasUncongestedQuorum()
            ? group.findReplicatedEpoch()
            : OptionalLong.empty(),
        group.findRoundTripNanos(),
        role != Role.WRITER
            && (context.access().findFailure().isPresent()
                || context.access().getQueueingNanos() > monitor.getTimeoutNanos()));
    if (role == Role.WRITER && !monitor.isStarved()) {
      markers.reportWork();
    }
    SourceHistory source = history;
    if (source == null) {
      return;
    }
    updateChallenge(source);
    countVotes();
    if (clock.getMonotonicNanos() - probedAtNanos >= CLAIM_INTERVAL_NANOS) {
      probedAtNanos = clock.getMonotonicNanos();
      sendClaims();
      if (!probe.isPending()) {
        probeSource(source);
      }
    } else if (getPriority() != claimedPriority) {
      sendClaims();
    } else if (witnesses.listRunningCompetitors().findAny().isPresent()) {
      group.broadcastMessage(new RenewClaim());
    }
  }

  private void probeSource(SourceHistory source) {
    if (role == Role.WRITER) {
      probe.inspectSource(source, Math.max(0, groups.findSavedEpoch()));
    } else {
      probe.readTail();
      markers.releaseBefore(groups.getCurrentGroup().findAnnouncedEpoch());
    }
  }

  private void updateChallenge(SourceHistory source) {
    if (role == Role.CHALLENGER
        && clock.getMonotonicNanos() - challengedAtNanos
            > CHALLENGE_TIMEOUT_NANOS + groups.getCurrentGroup().findRoundTripNanos()) {
      becomeCandidate();
    }
    WriterTerm writer = otherWriter;
    if (role != Role.CANDIDATE
        || writer == null
        || writer.isSeeding()
        || source.state() == SourceHistory.State.DIVERGED
        || !reachesStandbys()
        || !reachesSource()
        || witnesses.hasStandbyQuorum()) {
      return;
    }
    monitor
        .findStall(
            writer.isStarved(),
            groups.getCurrentGroup().findRoundTripNanos(),
            probe.getAgeNanos(),
            probe.getLatencyNanos(),
            groups.getCurrentGroup().findFrameAgeNanos(),
            getGraceNanos()
                + (hasBetterCandidate() ? monitor.getTimeoutNanos() + CHALLENGE_TIMEOUT_NANOS : 0))
        .ifPresent(
            cause -> {
              LOGGER.warn("replacing the writer of {}, because {}", source.getName(), cause);
              role = Role.CHALLENGER;
              term = otherTerm + 1;
              challengedAtNanos = clock.getMonotonicNanos();
              sendClaims();
            });
  }

  /** Two challengers would replace each other. */
  private boolean hasBetterCandidate() {
    CandidateRank ownRank = new CandidateRank(0, getPriority(), false, process.id);
    return witnesses
        .listRunningCompetitors()
        .anyMatch(
            other ->
                other.priority() != Priority.WRITER
                    && CandidateRank.of(other).compareTo(ownRank) > 0);
  }

  private void countVotes() {
    SourceHistory source = history;
    if (source == null) {
      return;
    }
    Role previousRole = role;
    long previousTerm = term;
    boolean wasElected = isElected();
    for (Ballot ballot : witnesses.listBallots()) {
      ballot.getVote().ifPresent(ballot::recordCheck);
    }
    recordCompetitors();
    boolean hasStandbyVotes =
        witnesses.hasStandbyQuorum()
            && (wasElected
                || groups.listResponsibleGroups().stream()
                    .anyMatch(
                        group ->
                            group.canDetectRollback(source.getCurrentSequence().generation())));
    boolean hasCoordinatorVotes =
        !reachesStandbys() && witnesses.countInformedCoordinatorVotes() >= QUORUM;
    long nowNanos = clock.getMonotonicNanos();
    if (!hasStandbyVotes && !hasCoordinatorVotes) {
      votedSinceNanos = nowNanos;
    } else if (role == Role.WRITER) {
      if (hasStandbyVotes && !wasElected && hasOtherPredecessor()) {
        startTerm(source);
      }
    } else if (nowNanos - votedSinceNanos
        >= (hasStandbyVotes
            ? getElectionDelayNanos()
            : LINK_OUTAGE_GRACE_NANOS + getGraceNanos())) {
      startTerm(source);
    }
    process.elected = role == Role.WRITER && hasStandbyVotes;
    markers.setWriterState(
        role == Role.WRITER ? term : 0, isElected() && reachesStandbys(), findClosedEpoch());
    if (role != previousRole || term != previousTerm || isElected() != wasElected) {
      sendClaims();
      listener.run();
    }
  }

  private void recordCompetitors() {
    List<Candidate> competitors = witnesses.listRunningCompetitors().toList();
    competitors.forEach(other -> otherTerm = Math.max(otherTerm, CandidateRank.of(other).term()));
    competitors.stream()
        .filter(other -> other.priority() == Priority.WRITER)
        .max(Comparator.comparing(CandidateRank::of))
        .ifPresent(this::recordOtherWriter);
  }

  private void recordOtherWriter(Candidate writer) {
    CandidateRank rank = CandidateRank.of(writer);
    if (role != Role.CANDIDATE
        && rank.compareTo(new CandidateRank(term, getPriority(), isElected(), process.id)) > 0) {
      LOGGER.info("the agent on {} is the writer in term {}", writer.location(), rank.term());
      becomeCandidate();
    }
    if (role != Role.WRITER) {
      recordWriterTerm(rank.term());
      otherWriter = writer.term();
    }
  }

  private void recordWriterTerm(long number) {
    if (number > newestWriterTerm) {
      monitor.recordNewTerm(newestWriterTerm > 0);
      newestWriterTerm = number;
    }
  }

  private void startTerm(SourceHistory source) {
    role = Role.WRITER;
    term = Math.max(otherTerm, newestWriterTerm) + 1;
    otherWriter = null;
    recordWriterTerm(term);
    LOGGER.info("this agent is the writer of {} in term {}", source.getName(), term);
    probeSource(source);
  }

  private void becomeCandidate() {
    role = Role.CANDIDATE;
    term = 0;
    process.elected = false;
    // A vote that is in flight was granted before the successor's.
    witnesses.listBallots().forEach(Ballot::releaseVote);
    probe.discardInspection();
    markers.setWriterState(0, false, 0);
  }

  /** Returns whether another process may have been the writer while this one had no votes. */
  private boolean hasOtherPredecessor() {
    return otherTerm >= term
        || witnesses
            .streamPredecessors()
            .anyMatch(last -> !last.location().equals(process.location));
  }

  /** Returns the newest epoch whose marker an earlier writer may have shipped. */
  private long findClosedEpoch() {
    return Stream.concat(
            witnesses.streamVotes().map(WriterVote::newestMarker),
            groups.listAcknowledgements().stream().map(Acknowledgement::newestMarker))
        .mapToLong(NewestMarker::epoch)
        .reduce(
            witnesses
                .streamPredecessors()
                .flatMap(last -> Stream.ofNullable(last.journalEnd()))
                .mapToLong(JournalEnd::epoch)
                .reduce(0, Math::max),
            Math::max);
  }

  /** A challenger has already waited, and the first agent of a source replaces no writer. */
  private long getElectionDelayNanos() {
    boolean replacesWriter =
        otherWriter != null || witnesses.streamPredecessors().findAny().isPresent();
    return role == Role.CANDIDATE && replacesWriter && groups.hasOtherAgents()
        ? Math.max(getGraceNanos(), isWriterDelayed() ? SHARED_DELAY_GRACE_NANOS : 0)
        : 0;
  }

  /** Returns whether a witness still hears the writer after a delay that this process shared. */
  private boolean isWriterDelayed() {
    return clock.getMonotonicNanos() - standbysDelayedAtNanos < SHARED_DELAY_GRACE_NANOS
        && witnesses
            .listRunningCompetitors()
            .anyMatch(other -> other.priority() == Priority.WRITER);
  }

  private long getGraceNanos() {
    return canContinueGeneration() ? 0 : SEEDING_GRACE_NANOS;
  }

  private boolean canContinueGeneration() {
    return history != null
        && (otherWriter == null || !otherWriter.isSeeding())
        && reachesSource()
        && markers.hasMarkersAfter(
            history.getCurrentSequence().generation(),
            groups.getCurrentGroup().findNewestCompleteEpoch());
  }

  private boolean reachesSource() {
    return !context.access().isFailing() && witnesses.isAnyCoordinatorConnected();
  }

  private boolean reachesStandbys() {
    return groups.getCurrentGroup().getLinks().stream()
            .filter(link -> link.hasAcknowledgedWithin(MAX_ACKNOWLEDGEMENT_AGE_NANOS))
            .count()
        >= QUORUM;
  }

  private Priority getPriority() {
    if (role == Role.WRITER) {
      return Priority.WRITER;
    }
    if (!canContinueGeneration()) {
      return Priority.OUTDATED;
    }
    return monitor.isStarved() || context.access().isStalled()
        ? Priority.RELOCATED
        : Priority.CURRENT;
  }

  private void sendClaims() {
    SourceHistory source = history;
    if (source == null) {
      return;
    }
    claimedPriority = getPriority();
    Optional<SourceInspection> inspection = probe.findInspection().filter(_ -> role == Role.WRITER);
    Candidate candidate =
        new Candidate(
            process.id,
            process.location,
            source.getCurrentSequence(),
            claimedPriority,
            isElected(),
            inspection.map(SourceInspection::tail).orElse(null),
            probe.getSavedEpoch(),
            /* startMarker= */ null,
            /* trimmedEpoch= */ 0,
            /* hasOwnWrites= */ false,
            /* ranConcurrentlyWithWriter= */ false,
            /* unreportedBreak= */ null,
            inspection.map(SourceInspection::journalEnd).orElse(null),
            /* host= */ null,
            new WriterTerm(
                term,
                monitor.getTimeoutNanos(),
                isSeeding.getAsBoolean() && context.access().findFailure().isEmpty(),
                monitor.isStarved()));
    witnesses.listBallots().forEach(ballot -> ballot.setListener(this::countVotes));
    witnesses.sendClaims(
        ballot ->
            ballot.createTermClaim(
                candidate,
                probe.hasCompared(ballot),
                context.progress().topologyEpoch,
                witnesses.listGrantIds()));
  }
}
