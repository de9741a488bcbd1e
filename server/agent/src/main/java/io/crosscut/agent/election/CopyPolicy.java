package io.crosscut.agent.election;

import io.crosscut.agent.election.WriterVoting.Eligibility;
import io.crosscut.agent.shipping.ClusterProgress;
import io.crosscut.agent.source.SourceAccess;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.writer.CandidateRank;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Decides the {@link Eligibility} of a process that may run on a clone, an image or an old disk of
 * its source's host. It compares the process's history and location with the last writer's, and
 * counts no votes.
 */
final class CopyPolicy {
  private final SourceAccess access;
  private final ClusterProgress progress;
  private final AgentProcess process;
  private final WriterWitnesses witnesses;
  private final TakeoverConfirmation takeover;
  private boolean isRefused;
  private boolean isRebuilt;
  private boolean ranConcurrentlyWithWriter;

  /** An earlier writer's claims have named markers that this process's journal lacks. */
  private boolean isJournalBehind;

  /** This process has been the writer, and no inspection has found it outdated since. */
  private boolean hasBeenWriter;

  private String competitorLocation = "";

  CopyPolicy(SourceContext context, AgentProcess process, WriterWitnesses witnesses) {
    access = context.access();
    progress = context.progress();
    this.process = process;
    this.witnesses = witnesses;
    takeover = new TakeoverConfirmation(context, process);
  }

  /** Takes the result of an inspection, which {@code state} precedes. */
  Eligibility updateEligibility(
      SourceInspection inspection, SourceHistory source, ElectionState state) {
    isRebuilt = inspection.findRebuild(progress.getSavedEpoch()).isPresent();
    takeover.updateLastWriter(witnesses.streamPredecessors(), source, isRebuilt);
    witnesses
        .listRunningCompetitors()
        .max(Comparator.comparing(CandidateRank::of))
        .ifPresent(competitor -> competitorLocation = competitor.location());
    boolean lacksRecords =
        !inspection.lostPredecessors().isEmpty() || access.getDivergence().isPresent();
    boolean isOutdated = inspection.isMarkerMissing() || lacksRecords;
    ranConcurrentlyWithWriter |= witnesses.streamVotes().anyMatch(WriterVote::seenByWriter);
    // A spare takes the lock beside the writer if their directory is emptied.
    ranConcurrentlyWithWriter &= lacksRecords || !inspection.isMarkerMissing() || isRelocated();
    isJournalBehind =
        !isOutdated && !state.isElected() && (isJournalBehind || inspection.isJournalBehind());
    hasBeenWriter &= !isOutdated;
    // A rebuild is outdated too, and so would never outrank the former host's diverged agent.
    boolean isReplacedByRebuild =
        !isRebuilt
            && witnesses
                .listRunningCompetitors()
                .anyMatch(other -> other.isRebuilt() && !other.location().equals(process.location));
    isRefused |= isOutdated && (ranConcurrentlyWithWriter || isReplacedByRebuild);
    return new Eligibility(selectPriority(isOutdated), !takeover.isPending());
  }

  /** Call it after each inspection that finds this process to be the writer. */
  void recordWriterState() {
    hasBeenWriter = true;
    isJournalBehind = false;
    ranConcurrentlyWithWriter = false;
  }

  /** Makes the writer {@code self} the one that a later takeover replaces. */
  void recordWriterClaim(Candidate self) {
    if (self.tail() != null) {
      takeover.consumeConfirmation(LastWriter.fromCandidate(self, null));
    }
  }

  /** See {@link Candidate#isRebuilt}. */
  boolean isRebuilt() {
    return isRebuilt;
  }

  boolean hasBeenWriter() {
    return hasBeenWriter;
  }

  /** See {@link Candidate#ranConcurrentlyWithWriter}. */
  boolean hasRunConcurrentlyWithWriter() {
    return ranConcurrentlyWithWriter;
  }

  /** Returns whether every witness that knows a last writer has it at another location. */
  boolean isRelocated() {
    List<LastWriter> writers = witnesses.streamPredecessors().toList();
    return !hasBeenWriter && !writers.isEmpty() && writers.stream().noneMatch(this::hasOwnLocation);
  }

  /** Returns why this process is refused, unconfirmed or {@code isOutranked}, and the remedy. */
  Optional<String> findRefusal(boolean isOutranked) {
    if (isRefused) {
      return Optional.of(
          ("the agent on %s is refused, because it ran concurrently with the source's writer on %s"
               + " and lacks part of its history; if the writer is lost permanently, restart this"
               + " agent")
              .formatted(process.location, competitorLocation));
    }
    if (takeover.isPending() || !isOutranked) {
      return takeover.findRemedy();
    }
    return Optional.of(
        ("the agent on %s has a lower priority than the one on %s; stop the one that does not"
                + " serve production")
            .formatted(process.location, competitorLocation));
  }

  /** Returns the remedy for a competitor that waits to replace this writer. */
  Optional<String> findWaitingReplacement() {
    return witnesses
        .listRunningCompetitors()
        .filter(other -> hasBeenWriter && other.priority() == Priority.REFUSED)
        .flatMap(other -> takeover.findRemedyOfCompetitor(other).stream())
        .findFirst();
  }

  private Priority selectPriority(boolean isOutdated) {
    if (isRefused) {
      return Priority.REFUSED;
    }
    if (isOutdated) {
      return Priority.OUTDATED;
    }
    return ranConcurrentlyWithWriter || isRelocated() || isJournalBehind
        ? Priority.RELOCATED
        : Priority.CURRENT;
  }

  private boolean hasOwnLocation(LastWriter writer) {
    return writer.location().equals(process.location) && takeover.isOwnService(writer);
  }
}
