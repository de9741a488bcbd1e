package io.crosscut.agent.election;

import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.divergence.CopyTracker;
import io.crosscut.agent.divergence.LossReporter;
import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.UnreportedBreak;
import io.crosscut.protocol.message.WriterProtocol.WriterHost;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this process is its source's one writer (rule 18). Only the writer ships frames,
 * changes the topology and unseals the source.
 *
 * <p>It needs the votes of two standbys. A process that continues the last writer's history at the
 * same location is elected at once, so a spare and a reboot lose no time. Any other first keeps the
 * votes for {@link #GRACE_PERIOD_NANOS}, and releases them to a competitor of higher priority. The
 * coordinators' votes do not count, but they report competitors and lost records while the link is
 * down. At another service location it also needs a {@link TakeoverConfirmation}. See
 * journal/one-writer.md.
 */
public final class WriterElection {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterElection.class);
  private static final long CLAIM_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** Exceeds the start of an agent, and the time that its connections take after an outage. */
  private static final long GRACE_PERIOD_NANOS = SECONDS.toNanos(2);

  private final SourceContext context;
  private final Clock clock;
  private final AgentProcess process;
  private final ReplicaGroups groups;
  private final Runnable listener;
  private final CopyTracker copies;
  private final LossReporter losses;
  private final VoteWithdrawal withdrawal;
  private final TakeoverConfirmation takeover;
  private final @Nullable Marker startMarker;
  private final WriterWitnesses witnesses;
  private @Nullable SourceHistory history;
  private @Nullable SourceInspection inspection;
  private Priority priority = Priority.CURRENT;
  private @Nullable UnreportedBreak unreportedBreak;
  private long savedEpoch;
  private boolean ranConcurrentlyWithWriter;

  /** An earlier writer's claims have named markers that this process's journal lacks. */
  private boolean isJournalBehind;

  /** The end of the log when it was found to lack a writer's tail. */
  private @Nullable Marker forkTail;

  private String competitorLocation = "";
  private boolean hasBeenWriter;
  private long uncontestedSinceNanos;
  private long votedSinceNanos;
  private boolean representsSource;

  private boolean inspecting;
  private boolean claimsDue;

  /**
   * Calls {@code listener} when this process is elected or refused, or has a break to report. The
   * source thread must not use the journal yet.
   */
  public WriterElection(SourceContext context, ReplicaGroups groups, Runnable listener) {
    this.context = context;
    this.groups = groups;
    this.listener = listener;
    clock = context.platform().clock();
    process = groups.getProcess();
    withdrawal = new VoteWithdrawal(clock);
    takeover = new TakeoverConfirmation(context, process);
    copies = new CopyTracker();
    losses = new LossReporter(clock, copies);
    MarkerEntry lastEntry = context.journal().getLastEntry();
    startMarker = lastEntry == null ? null : lastEntry.marker();
    uncontestedSinceNanos = clock.getMonotonicNanos();
    votedSinceNanos = uncontestedSinceNanos;
    witnesses = new WriterWitnesses(context, groups);
    context.platform().loop().scheduleRepeatedly(CLAIM_INTERVAL_NANOS, this::renewClaims);
  }

  /** Takes the source's entry in a newer topology; null if this agent must not back it up. */
  public void followSource(@Nullable SourceHistory source) {
    history = source;
    process.elected &= source != null && witnesses.hasStandbyQuorum();
    renewClaims();
  }

  public boolean isElected() {
    return process.elected;
  }

  /**
   * Returns whether the coordinators may take this process for the writer. Unlike {@link
   * #isElected}, this needs no topology on the standbys, which may depend on the result.
   */
  public boolean representsSource() {
    return representsSource;
  }

  /**
   * Returns whether this process is the writer, or was the writer and has the votes again. A
   * failing source delays the inspection that must follow new votes, and unsealing continues no
   * history.
   */
  public boolean mayUnseal() {
    return process.elected
        || (priority == Priority.WRITER
            && isSourceFailing()
            && witnesses.hasStandbyQuorum(Ballot::isHeld));
  }

  /** Returns whether this process can never become the writer. */
  public boolean isRefused() {
    return priority == Priority.REFUSED;
  }

  /** Returns why another process keeps this one from being the writer, and the remedy. */
  public Optional<String> findRefusal() {
    if (isRefused()) {
      return Optional.of(
          ("the agent on %s is refused, because it ran concurrently with the source's writer on %s"
               + " and lacks part of its history; if the writer is lost permanently, restart this"
               + " agent")
              .formatted(process.location, competitorLocation));
    }
    if (takeover.isPending()) {
      return takeover.findRemedy();
    }
    return process.elected || priority == Priority.CURRENT || !isContested()
        ? Optional.empty()
        : Optional.of(
            ("the agent on %s has a lower priority than the one on %s; stop the one that does not"
                    + " serve production")
                .formatted(process.location, competitorLocation));
  }

  /** Returns the remedy for a competitor that waits to replace this writer. */
  public Optional<String> findWaitingReplacement() {
    return witnesses
        .listRunningCompetitors()
        .filter(other -> hasBeenWriter && other.priority() == Priority.REFUSED)
        .flatMap(other -> takeover.findRemedyOfCompetitor(other).stream())
        .findFirst();
  }

  /**
   * Returns the last cut up to {@code savedEpoch} at which this diverged source is known to have
   * been intact. A copy at another location may have run beside the last writer since any marker in
   * its journal, unless it is an empty disk, which serves nothing.
   */
  public long limitIntactEpoch(long savedEpoch) {
    SourceInspection result = requireNonNull(inspection);
    long tailEpoch =
        result.lostPredecessors().stream()
            .mapToLong(LastWriter::savedEpoch)
            .max()
            .orElse(savedEpoch);
    long copyEpoch = isRelocated() && !result.isEmptyDisk() ? result.trimmedEpoch() : savedEpoch;
    return Math.min(savedEpoch, Math.min(tailEpoch, copyEpoch));
  }

  /** Returns the ends of the earlier writers' logs that this source lacks. */
  public List<Proof> listLostTails() {
    return requireNonNull(inspection).lostPredecessors().stream()
        .map(lost -> LostProofs.createTailProof(lost.tail(), lost.savedEpoch(), lost.savedEpoch()))
        .toList();
  }

  public List<RefusedCopy> listRefusedCopies() {
    return priority == Priority.WRITER
        ? copies.listRefusedCopies(witnesses.listRunningCompetitors().toList())
        : List.of();
  }

  /**
   * Returns the changes about lost writes that are due, and that the topology does not show yet.
   */
  public List<TopologyChange> listChanges() {
    SourceHistory source = history;
    if (source == null || inspection == null || !mayReportLosses(source)) {
      return List.of();
    }
    List<TopologyChange> changes =
        new ArrayList<>(
            losses.pollChanges(source, witnesses.streamVotes().toList(), inspection.lostWrites()));
    if (process.elected) {
      LossReporter.findInvalidCutsReport(source, context.access().getLastValidEpoch())
          .ifPresent(changes::add);
    }
    if (priority == Priority.WRITER) {
      copies.findWithdrawal(source, process.location).ifPresent(changes::add);
    }
    return changes;
  }

  /** The clients of the writer also present their proofs to an old image, which lacks them. */
  private boolean mayReportLosses(SourceHistory source) {
    return priority == Priority.WRITER || (process.elected && source.isCurrentGenerationBroken());
  }

  /**
   * A process that lacks records may be an image that has taken writes since any of its markers. No
   * cut depends on an empty disk, which serves nothing.
   */
  private @Nullable UnreportedBreak findUnreportedBreak(
      SourceHistory source, SourceInspection result) {
    if (priority != Priority.WRITER && hasBeenWriter) {
      // A writer that has lost its votes keeps its finding.
      return unreportedBreak;
    }
    if (priority != Priority.WRITER) {
      return context.access().getDivergence().isEmpty()
              || source.isCurrentGenerationBroken()
              || result.isEmptyDisk()
          ? null
          : new UnreportedBreak(Math.max(result.trimmedEpoch(), source.getFirstEpoch() - 1));
    }
    return losses.listAlerts(source, List.of(), result.lostWrites()).stream()
        .flatMap(alert -> alert.proofs().stream())
        .map(Proof::savedEpoch)
        .min(Long::compare)
        .map(UnreportedBreak::new)
        .orElse(null);
  }

  private void renewClaims() {
    if (withdrawal.updateState(
        isSourceUnavailable(),
        groups.findSavedEpoch(),
        witnesses
            .listRunningCompetitors()
            .anyMatch(other -> other.priority() != Priority.REFUSED))) {
      witnesses.listBallots().forEach(Ballot::releaseVote);
      process.elected = false;
      representsSource = false;
    }
    if (inspecting) {
      // Renew the claims with the previous inspection, so that a stalled disk loses no vote.
      sendClaims();
    } else {
      claimsDue = true;
      inspectSource();
    }
  }

  private boolean isSourceFailing() {
    return context.access().findFailure().isPresent();
  }

  private boolean isSourceUnavailable() {
    return isSourceFailing() || context.access().isStalled();
  }

  /** Such a process claims with {@link Priority#REFUSED}, so that no witness votes for it. */
  private boolean isIneligible() {
    return isRefused() || takeover.isPending();
  }

  private void handleVote() {
    if (!witnesses.hasStandbyQuorum()) {
      process.elected = false;
    }
    if (!inspecting) {
      inspectSource();
    }
  }

  private void inspectSource() {
    SourceHistory source = history;
    if (source == null) {
      return;
    }
    Map<Ballot, WriterVote> votes = new LinkedHashMap<>();
    for (Ballot ballot : witnesses.listBallots()) {
      ballot.setListener(this::handleVote);
      if (priority != Priority.WRITER || !ballot.isChecked()) {
        ballot.getVote().ifPresent(vote -> votes.put(ballot, vote));
      }
    }
    List<Ballot> ballots = List.copyOf(witnesses.listBallots());
    List<CompetingClaim> competitors =
        ballots.stream()
            .flatMap(
                ballot ->
                    (votes.containsKey(ballot)
                            ? votes.get(ballot).competitors()
                            : ballot.listUntrackedCompetitors())
                        .stream())
            .toList();
    // A node that was recovering at its grant has newer markers by now.
    List<NewestMarker> markers =
        Stream.concat(
                votes.values().stream().map(WriterVote::newestMarker),
                groups.listAcknowledgements().stream()
                    .filter(_ -> priority != Priority.WRITER)
                    .map(Acknowledgement::newestMarker))
            .distinct()
            .toList();
    boolean detectsRollback =
        groups.listResponsibleGroups().stream()
            .anyMatch(group -> group.canDetectRollback(source.getCurrentSequence().generation()));
    long knownSavedEpoch = Math.max(0, groups.findSavedEpoch());
    inspecting = true;
    context
        .access()
        .submitDespiteDivergence(
            () ->
                SourceInspection.inspectSource(
                    context, source, markers, votes.values(), competitors),
            result -> {
              inspecting = false;
              inspection = result;
              savedEpoch = knownSavedEpoch;
              votes.forEach(Ballot::recordCheck);
              votes.keySet().forEach(ballot -> ballot.recordComparisons(result.competitors()));
              if (history != null) {
                applyInspection(result, history, detectsRollback);
                if (priority == Priority.WRITER && result.tail() != null) {
                  ballots.forEach(Ballot::recordTracking);
                }
              }
            },
            () -> inspecting = false);
  }

  private void applyInspection(
      SourceInspection result, SourceHistory source, boolean detectsRollback) {
    Priority previousPriority = priority;
    boolean wasElected = process.elected;
    recordLoss(result);
    ranConcurrentlyWithWriter |= witnesses.streamVotes().anyMatch(WriterVote::seenByWriter);
    takeover.updateLastWriter(witnesses.streamPredecessors(), source);
    boolean lacksRecords =
        !result.lostPredecessors().isEmpty() || context.access().getDivergence().isPresent();
    // A spare takes the lock beside the writer if their directory is emptied.
    ranConcurrentlyWithWriter &= lacksRecords || !result.isMarkerMissing() || isRelocated();
    boolean isOutdated = result.isMarkerMissing() || lacksRecords;
    isJournalBehind =
        !isOutdated && !process.elected && (isJournalBehind || result.isJournalBehind());
    updatePriority(isOutdated, detectsRollback);
    if (priority == Priority.WRITER) {
      createCandidate()
          .filter(self -> self.tail() != null)
          .ifPresent(self -> takeover.consumeConfirmation(LastWriter.fromCandidate(self)));
      result
          .competitors()
          .forEach(competitor -> copies.recordCompetitor(competitor, result.journalEnd(), source));
    }
    copies.retainCopies(
        witnesses
            .streamVotes()
            .flatMap(vote -> vote.competitors().stream())
            .map(CompetingClaim::candidate)
            .toList());
    for (Ballot ballot : witnesses.listBallots()) {
      if (priority != Priority.WRITER
          && ballot.isGranted()
          && (isIneligible() || hasHigherPriorityCompetitor(ballot))) {
        ballot.releaseVote();
        claimsDue = true;
      }
    }
    process.elected &= witnesses.hasStandbyQuorum();
    UnreportedBreak previousBreak = unreportedBreak;
    unreportedBreak = findUnreportedBreak(source, result);
    boolean hasNewBreak = previousBreak == null && unreportedBreak != null;
    if (claimsDue || hasNewBreak || priority != previousPriority) {
      claimsDue = false;
      sendClaims();
    }
    if (isRefused() && previousPriority != Priority.REFUSED) {
      LOGGER.error("{}", findRefusal().orElseThrow());
      listener.run();
    } else if (process.elected && (!wasElected || hasNewBreak)) {
      listener.run();
    }
    if (!inspecting && !witnesses.listBallots().stream().allMatch(Ballot::isChecked)) {
      inspectSource();
    }
  }

  private void recordLoss(SourceInspection result) {
    if (context.access().getDivergence().isEmpty()) {
      forkTail = null;
    } else if (forkTail == null && !result.lostPredecessors().isEmpty()) {
      forkTail = result.tail();
    }
  }

  private void updatePriority(boolean outdated, boolean detectsRollback) {
    hasBeenWriter &= !outdated;
    if (isRefused() || (outdated && ranConcurrentlyWithWriter)) {
      priority = Priority.REFUSED;
    } else if (outdated) {
      priority = Priority.OUTDATED;
    } else {
      priority =
          ranConcurrentlyWithWriter || isRelocated() || isJournalBehind
              ? Priority.RELOCATED
              : Priority.CURRENT;
    }
    witnesses
        .listRunningCompetitors()
        .max(Candidate.ORDER)
        .ifPresent(competitor -> competitorLocation = competitor.location());
    long nowNanos = clock.getMonotonicNanos();
    boolean hasQuorum =
        !isIneligible() && witnesses.hasStandbyQuorum() && (process.elected || detectsRollback);
    if (!hasQuorum || isContested()) {
      uncontestedSinceNanos = nowNanos;
    }
    process.elected =
        hasQuorum
            && (priority == Priority.CURRENT
                || (process.elected && !outdated)
                || nowNanos - uncontestedSinceNanos >= GRACE_PERIOD_NANOS);
    updateRepresentation(nowNanos);
    if (process.elected && !outdated) {
      priority = Priority.WRITER;
      hasBeenWriter = true;
      isJournalBehind = false;
      ranConcurrentlyWithWriter = false;
    }
  }

  /**
   * While the link is down, two coordinators that know the last writer replace the standbys, so
   * that epochs continue. They know no marker, so their votes need the grace period.
   */
  private void updateRepresentation(long nowNanos) {
    boolean hasStandbyVotes = !isIneligible() && witnesses.hasStandbyQuorum();
    long coordinatorVoteCount = witnesses.countInformedCoordinatorVotes();
    boolean isCurrent = priority == Priority.CURRENT && !isIneligible();
    if (isContested() || !(hasStandbyVotes || (isCurrent && coordinatorVoteCount >= QUORUM))) {
      votedSinceNanos = nowNanos;
    }
    representsSource =
        process.elected
            || (isCurrent && hasStandbyVotes)
            || nowNanos - votedSinceNanos >= GRACE_PERIOD_NANOS;
  }

  private boolean isRelocated() {
    List<LastWriter> writers = witnesses.streamPredecessors().toList();
    return !hasBeenWriter && !writers.isEmpty() && writers.stream().noneMatch(this::hasOwnLocation);
  }

  private boolean hasOwnLocation(LastWriter writer) {
    return writer.location().equals(process.location) && takeover.isOwnService(writer);
  }

  private boolean isContested() {
    return witnesses.listBallots().stream().anyMatch(this::hasHigherPriorityCompetitor);
  }

  private boolean hasHigherPriorityCompetitor(Ballot ballot) {
    return ballot.listRunningCompetitors().stream()
        .anyMatch(
            competitor ->
                createCandidate()
                    .filter(self -> Candidate.ORDER.compare(competitor.candidate(), self) > 0)
                    .isPresent());
  }

  private void sendClaims() {
    createCandidate()
        .filter(_ -> !withdrawal.isActive())
        .ifPresent(
            candidate ->
                witnesses.sendClaims(
                    ballot ->
                        ballot.createClaim(
                            candidate,
                            hasBeenWriter,
                            isSourceUnavailable(),
                            context.progress().topologyEpoch,
                            witnesses.listGrantIds())));
  }

  private Optional<Candidate> createCandidate() {
    return history == null || inspection == null
        ? Optional.empty()
        : Optional.of(
            new Candidate(
                process.id,
                process.location,
                history.getCurrentSequence(),
                isIneligible() ? Priority.REFUSED : priority,
                process.elected,
                inspection.tail(),
                savedEpoch,
                priority == Priority.WRITER ? null : startMarker,
                inspection.trimmedEpoch(),
                inspection.isPast(context.source(), forkTail),
                ranConcurrentlyWithWriter,
                unreportedBreak,
                inspection.journalEnd(),
                new WriterHost(clock.getBootId(), process.macAddresses, List.of())));
  }
}
