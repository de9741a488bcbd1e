package io.crosscut.agent.election;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.agent.shipping.ReplicaGroups;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.Acknowledgement;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.WriterHost;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The election of a source that places its own markers, whose other processes may be copies.
 *
 * <p>It repeats a cycle: the source thread compares the source with the witnesses' votes ({@link
 * SourceInspection}), the {@link CopyPolicy} rates the process, {@link WriterVoting} changes the
 * {@link ElectionState}, and the next claims go out. The coordinators' votes elect nobody, but they
 * report competitors and lost records while the link is down. See journal/one-writer.md.
 */
public final class WriterElection implements Election {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterElection.class);
  private static final long CLAIM_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final SourceContext context;
  private final AgentProcess process;
  private final ReplicaGroups groups;
  private final Runnable listener;
  private final WriterWitnesses witnesses;
  private final CopyPolicy policy;
  private final WriterVoting voting;
  private final VoteWithdrawal withdrawal;
  private final LossFindings findings;
  private final LostRuns lostRuns;
  private final @Nullable Marker startMarker;
  private @Nullable SourceHistory history;
  private @Nullable SourceInspection inspection;

  /** A cut that was saved before {@link #inspection} began. */
  private long savedEpoch;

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
    process = groups.getProcess();
    witnesses = new WriterWitnesses(context, groups);
    policy = new CopyPolicy(context, process, witnesses);
    voting = new WriterVoting(context.platform().clock(), process, witnesses);
    withdrawal = new VoteWithdrawal(context.platform().clock());
    findings = new LossFindings(context, process, witnesses);
    lostRuns = new LostRuns(context);
    MarkerEntry lastEntry = context.journal().getLastEntry();
    startMarker = lastEntry == null ? null : lastEntry.marker();
    context.platform().loop().scheduleRepeatedly(CLAIM_INTERVAL_NANOS, this::renewClaims);
  }

  @Override
  public void followSource(@Nullable SourceHistory source) {
    history = source;
    if (source == null) {
      voting.endElectedState();
    } else {
      voting.checkQuorum();
    }
    renewClaims();
  }

  @Override
  public boolean runsGeneration() {
    return true;
  }

  @Override
  public boolean isElected() {
    return voting.getState().isElected();
  }

  @Override
  public boolean representsSource() {
    return voting.representsSource();
  }

  /**
   * Returns whether this process is the writer, or was the writer and has the votes again. A
   * failing source delays the inspection that must follow new votes, and unsealing continues no
   * history.
   */
  @Override
  public boolean mayUnseal() {
    return isElected()
        || (voting.getState() == ElectionState.LAPSED_WRITER
            && isSourceFailing()
            && witnesses.hasStandbyQuorum(Ballot::isHeld));
  }

  @Override
  public boolean isRefused() {
    return voting.getState() == ElectionState.REFUSED;
  }

  @Override
  public Optional<String> findRefusal() {
    return policy.findRefusal(voting.isOutranked());
  }

  @Override
  public Optional<String> findWaitingReplacement() {
    return policy.findWaitingReplacement();
  }

  @Override
  public List<RefusedCopy> listRefusedCopies() {
    return voting.getState().wasVerifiedAsWriter() ? findings.listRefusedCopies() : List.of();
  }

  @Override
  public @Nullable Boolean isSourceEmpty() {
    SourceContent content = inspection == null ? null : inspection.content();
    return content == null ? null : content.isEmpty();
  }

  @Override
  public List<TopologyChange> listChanges() {
    if (history == null || inspection == null) {
      return List.of();
    }
    return Stream.concat(
            lostRuns.findReport(history).filter(_ -> isElected()).stream(),
            findings.listChanges(history, inspection, voting.getState()).stream())
        .toList();
  }

  /**
   * A copy at another location may have run beside the last writer since any marker in its journal,
   * unless it is an empty disk, which serves nothing.
   */
  @Override
  public long limitIntactEpoch(long savedEpoch) {
    SourceInspection result = requireNonNull(inspection);
    // A disk that has every marker may have placed the newest ones after its loss. Otherwise the
    // lost writer has placed them, and its last claim can be older than they are.
    long tailEpoch =
        result.lostPredecessors().stream()
            .filter(_ -> !result.isMarkerMissing())
            .mapToLong(LastWriter::savedEpoch)
            .max()
            .orElse(savedEpoch);
    long copyEpoch =
        policy.isRelocated() && !result.isEmptyDisk() ? result.trimmedEpoch() : savedEpoch;
    return Math.min(savedEpoch, Math.min(tailEpoch, copyEpoch));
  }

  @Override
  public List<Proof> listLostTails() {
    return requireNonNull(inspection).listLostTails();
  }

  private void renewClaims() {
    if (withdrawal.updateState(
        isSourceUnavailable(),
        groups.findSavedEpoch(),
        witnesses
            .listRunningCompetitors()
            .anyMatch(other -> other.priority() != Priority.REFUSED))) {
      voting.releaseAllVotes();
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

  private void handleVote() {
    voting.checkQuorum();
    if (!inspecting) {
      inspectSource();
    }
  }

  private void inspectSource() {
    SourceHistory source = history;
    if (source == null) {
      return;
    }
    boolean isVerified = voting.getState().wasVerifiedAsWriter();
    Map<Ballot, WriterVote> votes = new LinkedHashMap<>();
    for (Ballot ballot : witnesses.listBallots()) {
      ballot.setListener(this::handleVote);
      if (!isVerified || !ballot.isChecked()) {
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
                    .filter(_ -> !isVerified)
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
            () -> {
              SourceInspection result =
                  SourceInspection.inspectSource(
                      context, source, markers, votes.values(), competitors);
              lostRuns.updateRuns(source, votes.values(), isVerified ? result.tail() : null);
              return result;
            },
            result -> {
              inspecting = false;
              inspection = result;
              savedEpoch = knownSavedEpoch;
              votes.forEach(Ballot::recordCheck);
              votes.keySet().forEach(ballot -> ballot.recordComparisons(result.competitors()));
              if (history != null) {
                applyInspection(result, history, detectsRollback);
                if (voting.getState() == ElectionState.WRITER && result.tail() != null) {
                  ballots.forEach(Ballot::recordTracking);
                }
              }
            },
            () -> inspecting = false);
  }

  private void applyInspection(
      SourceInspection result, SourceHistory source, boolean detectsRollback) {
    ElectionState previousState = voting.getState();
    Priority previousPriority = voting.getClaimedPriority();
    voting.countVotes(policy.updateEligibility(result, source, previousState), detectsRollback);
    claimsDue |= voting.releaseContestedVotes();
    ElectionState state = voting.getState();
    if (state == ElectionState.WRITER) {
      policy.recordWriterState();
      createCandidate().ifPresent(policy::recordWriterClaim);
    }
    boolean hasNewBreak = findings.recordInspection(result, source, state, policy.hasBeenWriter());
    if (claimsDue || hasNewBreak || voting.getClaimedPriority() != previousPriority) {
      claimsDue = false;
      sendClaims();
    }
    if (state == ElectionState.REFUSED && previousState != ElectionState.REFUSED) {
      LOGGER.error("{}", findRefusal().orElseThrow());
      listener.run();
    } else if (state.isElected() && (!previousState.isElected() || hasNewBreak)) {
      listener.run();
    }
    if (!inspecting && !witnesses.listBallots().stream().allMatch(Ballot::isChecked)) {
      inspectSource();
    }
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
                            policy.hasBeenWriter(),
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
                voting.getClaimedPriority(),
                isElected(),
                inspection.tail(),
                savedEpoch,
                voting.getState().wasVerifiedAsWriter() ? null : startMarker,
                inspection.trimmedEpoch(),
                findings.hasOwnWrites(inspection),
                policy.hasRunConcurrentlyWithWriter(),
                findings.getUnreportedBreak(),
                inspection.journalEnd(),
                new WriterHost(process.macAddresses),
                null,
                policy.isRebuilt()));
  }
}
