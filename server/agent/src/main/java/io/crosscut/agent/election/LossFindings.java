package io.crosscut.agent.election;

import io.crosscut.agent.divergence.CopyTracker;
import io.crosscut.agent.divergence.LossReporter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.LogPosition;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.UnreportedBreak;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.AcceptRebuild;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * What the election's inspections have found about lost writes, until the topology shows it. It has
 * no influence on which process is elected.
 */
final class LossFindings {
  private static final int MAX_VERIFIED_TAIL_COUNT = 64;

  private final SourceContext context;
  private final AgentProcess process;
  private final WriterWitnesses witnesses;
  private final CopyTracker copies = new CopyTracker();
  private final LossReporter losses;

  /** The newest {@link SourceInspection#verifiedTails}, which the writer's own claims replace. */
  private final SequencedSet<LogPosition> verifiedTails = new LinkedHashSet<>();

  private @Nullable UnreportedBreak unreportedBreak;

  /** The end of the log when it was found to lack a writer's tail. */
  private @Nullable Marker forkTail;

  LossFindings(SourceContext context, AgentProcess process, WriterWitnesses witnesses) {
    this.context = context;
    this.process = process;
    this.witnesses = witnesses;
    losses = new LossReporter(context.platform().clock(), copies);
  }

  /**
   * Takes an inspection that has led to {@code state}, and returns whether {@link
   * #getUnreportedBreak} is new.
   */
  boolean recordInspection(
      SourceInspection result, SourceHistory source, ElectionState state, boolean hasBeenWriter) {
    if (context.access().getDivergence().isEmpty()) {
      forkTail = null;
    } else if (forkTail == null && !result.lostPredecessors().isEmpty()) {
      forkTail = result.tail();
    }
    for (Marker tail : result.verifiedTails()) {
      verifiedTails.addLast(toPosition(LostProofs.createTailProof(tail, 0, 0)));
      if (verifiedTails.size() > MAX_VERIFIED_TAIL_COUNT) {
        verifiedTails.removeFirst();
      }
    }
    if (state.wasVerifiedAsWriter()) {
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
    UnreportedBreak previousBreak = unreportedBreak;
    unreportedBreak = findUnreportedBreak(source, result, state, hasBeenWriter);
    return previousBreak == null && unreportedBreak != null;
  }

  /** See {@link Candidate#unreportedBreak}. */
  @Nullable UnreportedBreak getUnreportedBreak() {
    return unreportedBreak;
  }

  /** See {@link Candidate#hasOwnWrites}. */
  boolean hasOwnWrites(SourceInspection inspection) {
    return inspection.isPast(context.source(), forkTail);
  }

  List<RefusedCopy> listRefusedCopies() {
    return copies.listRefusedCopies(witnesses.listRunningCompetitors().toList());
  }

  /**
   * Returns the changes about lost writes that are due, and that the topology does not show yet.
   */
  List<TopologyChange> listChanges(
      SourceHistory source, SourceInspection inspection, ElectionState state) {
    if (!mayReportLosses(source, state)) {
      return List.of();
    }
    List<TopologyChange> changes =
        new ArrayList<>(
            losses.pollChanges(source, witnesses.streamVotes().toList(), inspection.lostWrites()));
    if (state.isElected()) {
      LossReporter.findInvalidCutsReport(source, context.access().getLastValidEpoch())
          .ifPresent(changes::add);
    }
    if (state.isElected() && source.state() == SourceHistory.State.DIVERGED) {
      inspection
          .findRebuild(context.progress().getSavedEpoch())
          .ifPresent(
              origin -> changes.add(new AcceptRebuild(source.getName(), origin.generation())));
    }
    if (state.wasVerifiedAsWriter()) {
      findDisprovedBreak(source)
          .or(() -> copies.findWithdrawal(source, process.location))
          .ifPresent(changes::add);
    }
    return changes;
  }

  /** A divergence whose lost tails are all in this log was reported from another disk. */
  private Optional<WithdrawBreak> findDisprovedBreak(SourceHistory source) {
    return source
        .findCurrentBreak()
        .filter(_ -> source.state() == SourceHistory.State.DIVERGED)
        .filter(loss -> !listLostTails(loss).isEmpty())
        .filter(
            loss ->
                listLostTails(loss).stream()
                    .map(LossFindings::toPosition)
                    .allMatch(verifiedTails::contains))
        .map(loss -> new WithdrawBreak(loss.source(), loss.generation(), loss.detail()));
  }

  /** Omits the {@link LostRuns}, which a log with the tails has too. */
  private static List<Proof> listLostTails(HistoryBreak loss) {
    return loss.lostProofs().stream().filter(proof -> proof.epoch() > 0).toList();
  }

  private static LogPosition toPosition(Proof proof) {
    return new LogPosition(proof.position(), proof.fingerprint());
  }

  /** The clients of the writer also present their proofs to an old image, which lacks them. */
  private static boolean mayReportLosses(SourceHistory source, ElectionState state) {
    return state.wasVerifiedAsWriter() || (state.isElected() && source.isCurrentGenerationBroken());
  }

  /**
   * A process that lacks records may be an image that has taken writes since any of its markers. No
   * cut depends on an empty disk, which serves nothing.
   */
  private @Nullable UnreportedBreak findUnreportedBreak(
      SourceHistory source, SourceInspection result, ElectionState state, boolean hasBeenWriter) {
    if (!state.wasVerifiedAsWriter() && hasBeenWriter) {
      // A writer that has lost its votes keeps its finding.
      return unreportedBreak;
    }
    if (!state.wasVerifiedAsWriter()) {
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
}
