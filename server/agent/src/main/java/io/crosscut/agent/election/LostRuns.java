package io.crosscut.agent.election;

import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.writer.RunEnd;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the runs of the service that a diverged log lacks, so that the acknowledgement of the break
 * waives the whole lost history. See journal/kb1101-waiver-of-all-runs.md.
 */
final class LostRuns {
  private final SourceContext context;

  // Only the source thread uses these.
  private List<RunEnd> runEnds = List.of();
  private long tailGeneration;

  private volatile List<Proof> lostProofs = List.of();

  LostRuns(SourceContext context) {
    this.context = context;
  }

  /**
   * Runs on the source thread, after each inspection.
   *
   * @param writerTail null unless this process has been verified as the writer
   */
  void updateRuns(SourceHistory source, Collection<WriterVote> votes, @Nullable Marker writerTail)
      throws IOException {
    for (WriterVote vote : votes) {
      if (vote.predecessor() != null) {
        runEnds = RunEnd.mergeRunEnds(runEnds, vote.predecessor().runEnds());
      }
    }
    boolean isDiverged =
        source.isCurrentGenerationBroken() || context.access().getDivergence().isPresent();
    // A vote keeps the predecessor of its grant, and so lacks this writer's own tails.
    if (writerTail != null && !isDiverged) {
      long generation = source.getCurrentSequence().generation();
      runEnds = RunEnd.addTail(runEnds, writerTail, generation == tailGeneration);
      tailGeneration = generation;
    }
    List<Proof> proofs = new ArrayList<>();
    for (RunEnd end : isDiverged ? runEnds : List.<RunEnd>of()) {
      Marker marker = end.toMarker(source.definition().streams().size());
      if (!SourceInspection.containsMarker(context.source(), marker)) {
        proofs.add(end.toProof());
      }
    }
    lostProofs = List.copyOf(proofs);
  }

  /** Returns the change that adds the lost runs to the current break, unless breaks list them. */
  Optional<ReportBreak> findReport(SourceHistory source) {
    HistoryBreak current = source.findCurrentBreak().orElse(null);
    if (current == null) {
      return Optional.empty();
    }
    List<Proof> unlisted =
        lostProofs.stream()
            .filter(
                proof ->
                    source.breaks().stream()
                        .noneMatch(known -> LostProofs.containsWrites(known.lostProofs(), proof)))
            .toList();
    return LostProofs.selectUnlisted(current.lostProofs(), unlisted).isEmpty()
        ? Optional.empty()
        : Optional.of(
            new ReportBreak(
                source.getName(),
                current.generation(),
                // No assignment has this epoch, so it cannot repeat a break that was withdrawn.
                /* assignmentEpoch= */ 0,
                current.lastClosedEpoch(),
                current.detail(),
                current.lastClosedEpoch(),
                unlisted));
  }
}
