package io.crosscut.agent.divergence;

import io.crosscut.agent.election.SourceInspection.ComparedClaim;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.JournalEnd;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the logs of the processes that compete with the writer. A copy of the source that has
 * accepted writes of its own does not stop the backup, and raises a {@link LossAlert}.
 */
public final class CopyTracker {

  private record CopyId(long processId, String location) {
    static CopyId fromCandidate(Candidate candidate) {
      return new CopyId(candidate.processId(), candidate.location());
    }
  }

  private static final class Copy {
    /** No cut up to this one depends on a write that is still to be reported. */
    long lastIntactEpoch;

    /** It has lacked part of the backup's history. */
    boolean outdated;

    boolean ranConcurrentlyWithWriter;

    /** It was elected while outdated, and its journal did not end like the writer's. */
    boolean hasOtherJournal;

    /** It was outdated, and its journal ended like the writer's. */
    boolean hasSameJournal;

    /** The tails that this source lacks, and that no alert has yet. */
    List<Proof> unreportedTails = List.of();

    boolean hasForeignTail;
  }

  private final Map<CopyId, Copy> copies = new LinkedHashMap<>();

  /** Takes a comparison with the log of the writer. */
  public void recordCompetitor(
      ComparedClaim compared, @Nullable JournalEnd ownJournalEnd, SourceHistory history) {
    Candidate candidate = compared.competitor().candidate();

    Copy copy = copies.computeIfAbsent(CopyId.fromCandidate(candidate), _ -> new Copy());
    copy.outdated |= candidate.priority().compareTo(Priority.OUTDATED) <= 0;
    copy.ranConcurrentlyWithWriter |= candidate.ranConcurrentlyWithWriter();
    // A claim of an earlier release has neither a host nor a journal end.
    if (candidate.priority() == Priority.OUTDATED && candidate.host() != null) {
      boolean isSameJournal = Objects.equals(candidate.journalEnd(), ownJournalEnd);
      copy.hasSameJournal |= isSameJournal;
      copy.hasOtherJournal |= !isSameJournal && candidate.elected();
    }
    Marker start = candidate.startMarker();
    // Rule 6: every write after a marker is acknowledged with a later epoch.
    long startEpoch = start != null && compared.containsStart() ? start.epoch() : 0;
    long forkEpoch =
        Math.max(Math.max(startEpoch, candidate.trimmedEpoch()), history.getFirstEpoch() - 1);
    Proof tail =
        LostProofs.createTailProof(
            compared.tail(), forkEpoch, Math.max(forkEpoch, copy.lastIntactEpoch));
    // A source may be unable to tell a trimmed position from that of a clone of its memory.
    boolean isForeign = !compared.containsTail() || candidate.hasOwnWrites();
    copy.hasForeignTail |= isForeign;
    if (isForeign && history.needsAlert(tail)) {
      copy.unreportedTails = LostProofs.mergeProofs(copy.unreportedTails, List.of(tail));
    } else if (copy.unreportedTails.isEmpty()) {
      copy.lastIntactEpoch = Math.max(copy.lastIntactEpoch, candidate.savedEpoch());
    }
  }

  /** Removes the copies that no witness lists any more, unless a report is outstanding. */
  public void retainCopies(List<Candidate> competitors) {
    Set<CopyId> ids = competitors.stream().map(CopyId::fromCandidate).collect(Collectors.toSet());
    copies
        .entrySet()
        .removeIf(
            copy -> copy.getValue().unreportedTails.isEmpty() && !ids.contains(copy.getKey()));
  }

  /** Returns the tails that no alert of {@code history} has, by the location of their copy. */
  Map<String, List<Proof>> listUnreportedTails(SourceHistory history) {
    Map<String, List<Proof>> tailsByLocation = new LinkedHashMap<>();
    copies.forEach(
        (id, copy) -> {
          copy.unreportedTails = copy.unreportedTails.stream().filter(history::needsAlert).toList();
          tailsByLocation.merge(id.location(), copy.unreportedTails, LostProofs::mergeProofs);
        });
    return tailsByLocation;
  }

  /**
   * Returns the withdrawal of a break that an old image reported while this source was down. Call
   * it only in a writer, which lacks nothing.
   */
  public Optional<WithdrawBreak> findWithdrawal(SourceHistory history, String ownLocation) {
    // A diverged source places no marker, so another journal is that of another disk.
    boolean wasOwnDiskOutdated = copies.values().stream().anyMatch(copy -> copy.hasSameJournal);
    return history
        .findCurrentBreak()
        .filter(_ -> history.state() == SourceHistory.State.DIVERGED)
        .filter(
            loss ->
                copies.entrySet().stream()
                    .anyMatch(
                        copy ->
                            copy.getValue().outdated
                                && loss.detail()
                                    .endsWith(describeReporter(copy.getKey().location()))
                                // Otherwise it can be an earlier process on the same old disk.
                                && (copy.getValue().ranConcurrentlyWithWriter
                                    || (copy.getValue().hasOtherJournal && !wasOwnDiskOutdated)
                                    || !copy.getKey().location().equals(ownLocation))))
        .map(loss -> new WithdrawBreak(loss.source(), loss.generation(), loss.detail()));
  }

  /** Returns the end of the detail of a break that the agent on {@code location} reports. */
  public static String describeReporter(String location) {
    return "; seen on " + location;
  }

  /**
   * Describes those of {@code runningCompetitors} that are known to have run concurrently with a
   * writer.
   */
  public List<RefusedCopy> listRefusedCopies(List<Candidate> runningCompetitors) {
    return runningCompetitors.stream()
        .filter(Candidate::ranConcurrentlyWithWriter)
        .map(CopyId::fromCandidate)
        .distinct()
        .map(
            id -> {
              Copy copy = copies.get(id);
              return new RefusedCopy(id.location(), copy != null && copy.hasForeignTail);
            })
        .toList();
  }
}
