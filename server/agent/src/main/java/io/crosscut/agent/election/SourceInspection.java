package io.crosscut.agent.election;

import io.crosscut.agent.source.SourceAdapter;
import io.crosscut.agent.source.SourceContext;
import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.connector.source.RebuildOrigin;
import io.crosscut.connector.source.SourceDivergedException;
import io.crosscut.connector.source.SourceTrimmedException;
import io.crosscut.protocol.frame.SequenceId;
import io.crosscut.protocol.marker.MarkerEntry;
import io.crosscut.protocol.message.ShippingProtocol.NewestMarker;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.CompetingClaim;
import io.crosscut.protocol.message.WriterProtocol.JournalEnd;
import io.crosscut.protocol.message.WriterProtocol.LastWriter;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of the source and its journal with the witnesses' votes.
 *
 * @param tail null if the source cannot be read
 * @param trimmedEpoch see {@link Candidate#trimmedEpoch}
 * @param journalEnd see {@link Candidate#journalEnd}
 * @param isJournalBehind an earlier writer of this generation has placed markers that this host
 *     never had
 * @param isEmptyDisk the source has neither existing data nor a trace of any marker
 * @param isMarkerMissing the journal lacks a marker that a standby has
 * @param lostPredecessors the earlier writers whose tails the log lacks, unless a reseed has
 *     accepted that
 * @param verifiedTails the earlier writers' tails that the log certainly has, and has not trimmed
 * @param lostWrites see {@link io.crosscut.connector.source.LossEvidence#listLostWrites}
 * @param content see {@link SourceContent#readContent}
 */
public record SourceInspection(
    @Nullable Marker tail,
    long trimmedEpoch,
    @Nullable JournalEnd journalEnd,
    boolean isJournalBehind,
    boolean isEmptyDisk,
    boolean isMarkerMissing,
    List<LastWriter> lostPredecessors,
    List<Marker> verifiedTails,
    List<ComparedClaim> competitors,
    List<LostWrites> lostWrites,
    @Nullable SourceContent content) {
  /**
   * Returns {@link SourceContent#rebuild} unless it is outdated. It then counts as an old disk.
   *
   * @param savedEpoch the newest saved cut; negative if that is unknown
   */
  Optional<RebuildOrigin> findRebuild(long savedEpoch) {
    return Optional.ofNullable(content)
        .map(SourceContent::rebuild)
        .filter(origin -> savedEpoch >= 0 && !origin.isOutdatedBy(savedEpoch));
  }

  /** A competitor, and whether the log contains its tail and its start marker. */
  public record ComparedClaim(
      CompetingClaim competitor, Marker tail, boolean containsTail, boolean containsStart) {}

  private enum Containment {
    PRESENT,
    TRIMMED,
    ABSENT
  }

  /** Runs on the source thread, and records any divergence that it finds. */
  static SourceInspection inspectSource(
      SourceContext context,
      SourceHistory history,
      List<NewestMarker> markers,
      Collection<WriterVote> votes,
      List<CompetingClaim> claims)
      throws IOException {
    SourceAdapter source = context.source();
    try {
      source.followTopology();
    } catch (SourceDivergedException e) {
      context.access().recordDivergence(e);
    }
    boolean isMarkerMissing = false;
    for (NewestMarker marker : markers) {
      isMarkerMissing |= !hasMarker(context, history, marker);
    }
    boolean isJournalBehind = false;
    List<LastWriter> lostPredecessors = new ArrayList<>();
    List<ComparedClaim> competitors = new ArrayList<>();
    List<Marker> verifiedTails = new ArrayList<>();
    for (WriterVote vote : votes) {
      LastWriter predecessor = vote.predecessor();
      if (predecessor != null
          && isOfCurrentGeneration(predecessor.sequence(), history)
          && predecessor.journalEnd() instanceof JournalEnd(long epoch, long hash)) {
        isJournalBehind |= !context.createGuard().hasPlacedMarker(epoch, hash);
      }
      if (predecessor == null || isLossAccepted(predecessor.sequence(), history)) {
        continue;
      }
      Containment containment = compareMarker(source, predecessor.tail());
      if (containment == Containment.PRESENT) {
        verifiedTails.add(predecessor.tail());
      } else if (containment == Containment.ABSENT) {
        lostPredecessors.add(predecessor);
        // Once the break is recorded, a reseed may already have accepted the present history.
        if (!history.isCurrentGenerationBroken()) {
          context
              .access()
              .recordDivergence(
                  "its log lacks acknowledged records; the host had an old or empty disk");
        }
      }
    }
    for (CompetingClaim competitor : claims) {
      Candidate candidate = competitor.candidate();
      Marker tail = candidate.tail();
      // A running copy may be cut off from the coordinators, and know only an older generation.
      if (tail != null
          && (!isLossAccepted(candidate.sequence(), history)
              || (competitor.running() && candidate.ranConcurrentlyWithWriter()))) {
        competitors.add(
            new ComparedClaim(
                competitor,
                tail,
                containsMarker(source, tail),
                containsMarker(source, candidate.startMarker())));
      }
    }
    SourceContent content = SourceContent.readContent(context, history);
    // Rebuilt data has taken no write before its restore, although its journal is empty.
    long trimmedEpoch =
        content != null && content.rebuild() != null
            ? content.rebuild().savedEpoch()
            : context.journal().getFirstEpoch() - 1;
    MarkerEntry lastEntry = context.journal().getLastEntry();
    JournalEnd journalEnd =
        lastEntry == null
            ? null
            : new JournalEnd(lastEntry.marker().epoch(), lastEntry.computeHash());
    try {
      return new SourceInspection(
          source.readTail(),
          trimmedEpoch,
          journalEnd,
          isJournalBehind,
          lastEntry == null
              && source.readMarkerProgress().placedEpoch() == 0
              && !source.needsSnapshot(),
          isMarkerMissing,
          lostPredecessors,
          verifiedTails,
          competitors,
          source.listLostWrites(),
          content);
    } catch (SourceDivergedException | SourceTrimmedException unreadable) {
      if (unreadable instanceof SourceDivergedException divergence) {
        context.access().recordDivergence(divergence);
      }
      // The source has lost records, so its comparison with the competitors' tails is void.
      return new SourceInspection(
          null,
          trimmedEpoch,
          journalEnd,
          false,
          false,
          isMarkerMissing,
          lostPredecessors,
          List.of(),
          List.of(),
          List.of(),
          content);
    }
  }

  /**
   * Returns whether the log of {@code source} has grown beyond {@code earlierTail}, if not null.
   */
  boolean isPast(SourceAdapter source, @Nullable Marker earlierTail) {
    return tail != null
        && earlierTail != null
        && source.comparePositions(tail.positions().getFirst(), earlierTail.positions().getFirst())
            > 0;
  }

  /** Returns the proofs of the tails of {@link #lostPredecessors}. */
  List<Proof> listLostTails() {
    return lostPredecessors.stream()
        .map(lost -> LostProofs.createTailProof(lost.tail(), lost.savedEpoch(), lost.savedEpoch()))
        .toList();
  }

  /** Only the reseed after a break accepts the loss of what a process of {@code sequence} had. */
  private static boolean isLossAccepted(SequenceId sequence, SourceHistory history) {
    return !history.hasIdentity(sequence.timeline(), sequence.source())
        || history.breaks().stream()
            .filter(loss -> !loss.isFromCopy())
            .anyMatch(
                loss ->
                    loss.generation() >= sequence.generation()
                        && loss.generation() < history.getCurrentSequence().generation());
  }

  private static boolean isOfCurrentGeneration(SequenceId sequence, SourceHistory history) {
    return history.hasIdentity(sequence.timeline(), sequence.source())
        && sequence.generation() >= history.getCurrentSequence().generation();
  }

  private static boolean hasMarker(
      SourceContext context, SourceHistory history, NewestMarker marker) throws IOException {
    try {
      context.createGuard().verifyMarker(marker.epoch(), marker.hash());
      return true;
    } catch (SourceTrimmedException journalLost) {
      return false;
    } catch (SourceDivergedException e) {
      // The standby may lose its disk before this process is elected.
      if (!history.isCurrentGenerationBroken()
          && marker.epoch() >= history.getCurrentSequence().generation()) {
        context.access().recordDivergence(String.valueOf(e.getMessage()));
      }
      return false;
    }
  }

  public static boolean containsMarker(SourceAdapter source, @Nullable Marker marker)
      throws IOException {
    return marker != null && compareMarker(source, marker) != Containment.ABSENT;
  }

  private static Containment compareMarker(SourceAdapter source, Marker marker) throws IOException {
    try {
      source.verifyMarker(marker);
      return Containment.PRESENT;
    } catch (SourceTrimmedException _) {
      return Containment.TRIMMED;
    } catch (SourceDivergedException _) {
      return Containment.ABSENT;
    }
  }
}
