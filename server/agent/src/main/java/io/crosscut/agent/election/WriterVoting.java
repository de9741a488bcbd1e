package io.crosscut.agent.election;

import static io.crosscut.platform.Invariants.checkInvariant;
import static io.crosscut.protocol.config.ClusterConfig.QUORUM;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.writer.CandidateRank;

/**
 * Counts this process's votes, and owns its {@link ElectionState}. It knows nothing of logs, clones
 * or locations: a policy reduces those to an {@link Eligibility}.
 *
 * <p>The process needs the votes of two standbys. With {@link Priority#CURRENT} it is elected at
 * once, so a spare and a reboot lose no time. Otherwise it first keeps the votes for {@link
 * #GRACE_PERIOD_NANOS}, and releases them to a competitor of a higher rank.
 */
final class WriterVoting {
  /**
   * A policy's verdict on this process.
   *
   * @param priority never {@link Priority#WRITER}, which only the votes confer
   * @param isConfirmed false while the process waits for an operator
   */
  record Eligibility(Priority priority, boolean isConfirmed) {
    boolean mayGetVotes() {
      return isConfirmed && priority != Priority.REFUSED;
    }
  }

  /** Exceeds the start of an agent, and the time that its connections take after an outage. */
  private static final long GRACE_PERIOD_NANOS = SECONDS.toNanos(2);

  private final Clock clock;
  private final AgentProcess process;
  private final WriterWitnesses witnesses;
  private ElectionState state = ElectionState.CANDIDATE;
  private Eligibility eligibility = new Eligibility(Priority.CURRENT, true);

  /**
   * Since when each count has found the votes of two standbys, and no competitor of higher rank.
   */
  private long uncontestedSinceNanos;

  /** Likewise, but with the votes that {@link #updateRepresentation} accepts. */
  private long votedSinceNanos;

  private boolean representsSource;

  WriterVoting(Clock clock, AgentProcess process, WriterWitnesses witnesses) {
    this.clock = clock;
    this.process = process;
    this.witnesses = witnesses;
    uncontestedSinceNanos = clock.getMonotonicNanos();
    votedSinceNanos = uncontestedSinceNanos;
  }

  ElectionState getState() {
    return state;
  }

  /** Returns the priority for this process's claims. No witness votes for a refused one. */
  Priority getClaimedPriority() {
    return state.wasVerifiedAsWriter() ? Priority.WRITER : getCandidatePriority();
  }

  /** See {@link WriterElection#representsSource}. */
  boolean representsSource() {
    return representsSource;
  }

  /** Returns whether this process waits for a running competitor of a higher rank. */
  boolean isOutranked() {
    return !state.isElected()
        && getClaimedPriority() != Priority.CURRENT
        && isContested(getClaimedPriority());
  }

  /**
   * Takes the verdict that follows an inspection, and changes the state.
   *
   * @param detectsRollback the standbys that have answered know every saved marker (rule 12)
   */
  void countVotes(Eligibility verdict, boolean detectsRollback) {
    eligibility = verdict;
    long nowNanos = clock.getMonotonicNanos();
    boolean isContested = isContested(getCandidatePriority());
    boolean hasVotes = verdict.mayGetVotes() && witnesses.hasStandbyQuorum();
    boolean hasQuorum = hasVotes && (state.isElected() || detectsRollback);
    if (!hasQuorum || isContested) {
      uncontestedSinceNanos = nowNanos;
    }
    boolean hasWaited = hasQuorum && nowNanos - uncontestedSinceNanos >= GRACE_PERIOD_NANOS;
    transitionTo(
        switch (verdict.priority()) {
          case CURRENT, WRITER -> hasQuorum ? ElectionState.WRITER : ElectionState.CANDIDATE;
          case RELOCATED ->
              hasWaited || (hasQuorum && state.isElected())
                  ? ElectionState.WRITER
                  : ElectionState.CANDIDATE;
          case OUTDATED -> hasWaited ? ElectionState.OUTDATED_WRITER : ElectionState.CANDIDATE;
          case REFUSED -> ElectionState.REFUSED;
        });
    updateRepresentation(hasVotes, nowNanos);
  }

  /** Returns whether it has released a vote, which the next claim returns to its witness. */
  boolean releaseContestedVotes() {
    boolean hasReleased = false;
    for (Ballot ballot : witnesses.listBallots()) {
      if (!state.wasVerifiedAsWriter()
          && ballot.isGranted()
          && (!eligibility.mayGetVotes() || hasHigherRank(ballot, getCandidatePriority()))) {
        ballot.releaseVote();
        hasReleased = true;
      }
    }
    checkQuorum();
    return hasReleased;
  }

  /** See {@link VoteWithdrawal}. */
  void releaseAllVotes() {
    witnesses.listBallots().forEach(Ballot::releaseVote);
    endElectedState();
    representsSource = false;
  }

  /** Call it whenever a vote may have been lost. */
  void checkQuorum() {
    if (!witnesses.hasStandbyQuorum()) {
      endElectedState();
    }
  }

  void endElectedState() {
    if (state == ElectionState.WRITER) {
      transitionTo(ElectionState.LAPSED_WRITER);
    } else if (state == ElectionState.OUTDATED_WRITER) {
      transitionTo(ElectionState.CANDIDATE);
    }
  }

  private void transitionTo(ElectionState next) {
    checkInvariant(state.canTransitionTo(next), "illegal transition from %s to %s", state, next);
    state = next;
    process.elected = next.isElected();
  }

  /**
   * While the link is down, two coordinators that know the last writer replace the standbys, so
   * that epochs continue. They know no marker, so their votes need the grace period.
   */
  private void updateRepresentation(boolean hasStandbyVotes, long nowNanos) {
    boolean isCurrent = getCandidatePriority() == Priority.CURRENT;
    boolean hasCoordinatorVotes = isCurrent && witnesses.countInformedCoordinatorVotes() >= QUORUM;
    if (isContested(getCandidatePriority()) || !(hasStandbyVotes || hasCoordinatorVotes)) {
      votedSinceNanos = nowNanos;
    }
    representsSource =
        state.isElected()
            || (isCurrent && hasStandbyVotes)
            || nowNanos - votedSinceNanos >= GRACE_PERIOD_NANOS;
  }

  private Priority getCandidatePriority() {
    return eligibility.mayGetVotes() ? eligibility.priority() : Priority.REFUSED;
  }

  private boolean isContested(Priority ownPriority) {
    return witnesses.listBallots().stream().anyMatch(ballot -> hasHigherRank(ballot, ownPriority));
  }

  /** Returns whether a running competitor in {@code ballot} outranks this process. */
  private boolean hasHigherRank(Ballot ballot, Priority ownPriority) {
    CandidateRank ownRank = new CandidateRank(0, ownPriority, state.isElected(), process.id);
    return ballot.listRunningCompetitors().stream()
        .anyMatch(competitor -> CandidateRank.of(competitor.candidate()).compareTo(ownRank) > 0);
  }
}
