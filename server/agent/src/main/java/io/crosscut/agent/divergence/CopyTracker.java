package io.crosscut.agent.divergence;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.election.SourceInspection.ComparedClaim;
import io.crosscut.connector.source.Marker;
import io.crosscut.connector.source.Position;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.ShippingProtocol.RefusedCopy;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.JournalEnd;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.UnreportedBreak;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange.ReportCopy;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.ArrayList;
import java.util.Comparator;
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
 * accepted writes of its own does not stop the backup, but later cuts may depend on those writes,
 * so they are flagged.
 */
public final class CopyTracker {
  /** Each report makes the break unacknowledged again, and costs a change of the topology. */
  private static final long MIN_REPORT_INTERVAL_NANOS = SECONDS.toNanos(2);

  private record CopyId(long processId, String location) {
    static CopyId fromCandidate(Candidate candidate) {
      return new CopyId(candidate.processId(), candidate.location());
    }
  }

  private static final class Copy {
    /** No cut up to this one depends on a write that is still to be reported. */
    long lastClosedEpoch;

    /** It has lacked part of the backup's history. */
    boolean outdated;

    boolean ranConcurrentlyWithWriter;

    /** It was elected while outdated, and its journal did not end like the writer's. */
    boolean hasOtherJournal;

    /** It was outdated, and its journal ended like the writer's. */
    boolean hasSameJournal;

    /** The greatest tail that this source lacks; null if there is none. */
    @Nullable Position foreignPosition;

    /** The {@link Candidate#earlierTailHashes} of the claim with {@code foreignPosition}. */
    List<Long> earlierTailHashes = List.of();

    boolean needsReport;

    /** The {@link HistoryBreak#getReportEpoch} of its location's newest break, or 0. */
    long replacedEpoch;
  }

  private final Clock clock;
  private final Comparator<Position> positionOrder;

  private final Map<CopyId, Copy> copies = new LinkedHashMap<>();
  private long nextRepetitionAtNanos;

  public CopyTracker(Clock clock, Comparator<Position> positionOrder) {
    this.clock = clock;
    this.positionOrder = positionOrder;

    nextRepetitionAtNanos = clock.getMonotonicNanos();
  }

  /** Takes a comparison with the log of the writer. */
  public void recordCompetitor(
      ComparedClaim compared, @Nullable JournalEnd ownJournalEnd, SourceHistory history) {
    Candidate candidate = compared.competitor().candidate();
    Position position = compared.tail().positions().getFirst();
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
    long unwrittenEpoch =
        Math.max(
            candidate.trimmedEpoch(),
            start != null && compared.containsStart() ? start.epoch() : 0);
    if (copy.foreignPosition == null) {
      copy.lastClosedEpoch = Math.max(copy.lastClosedEpoch, unwrittenEpoch);
    }
    UnreportedBreak claimed = candidate.unreportedBreak();
    if (claimed != null && candidate.priority().compareTo(Priority.OUTDATED) <= 0) {
      // Its ForkDetector has seen the log at times when this process may not have.
      copy.lastClosedEpoch = Math.max(copy.lastClosedEpoch, claimed.lastClosedEpoch());
    }
    int order =
        copy.foreignPosition == null ? 1 : positionOrder.compare(position, copy.foreignPosition);
    Optional<HistoryBreak> reported = history.findNewestCopyBreak(candidate.location());
    // A source may be unable to tell a trimmed position from that of a clone of its memory.
    if (compared.containsTail() && !candidate.hasOwnWrites()) {
      copy.lastClosedEpoch = Math.max(copy.lastClosedEpoch, candidate.savedEpoch());
    } else if (order >= 0 && reported.filter(known -> known.coversTail(position)).isPresent()) {
      copy.foreignPosition = position;
      copy.needsReport = false;
      copy.lastClosedEpoch = Math.max(copy.lastClosedEpoch, candidate.savedEpoch());
    } else if (order > 0 && reported.filter(known -> known.coversEarlierTail(position)).isEmpty()) {
      observeCommit(copy, reported);
      copy.earlierTailHashes = candidate.earlierTailHashes();
      copy.foreignPosition = position;
      copy.needsReport |= reported.isEmpty() || !compared.competitor().isCompared();
    }
  }

  /** A commit ends the need for a report, unless it has recorded another tail. */
  private void observeCommit(Copy copy, Optional<HistoryBreak> reported) {
    long reportEpoch = reported.map(HistoryBreak::getReportEpoch).orElse(0L);
    if (copy.needsReport && reportEpoch != copy.replacedEpoch) {
      Position tail = requireNonNull(copy.foreignPosition);
      // Coordinators of an earlier release record none.
      copy.needsReport =
          reported.filter(known -> known.copyTailHash() == 0 || known.coversTail(tail)).isEmpty();
      nextRepetitionAtNanos = clock.getMonotonicNanos() + MIN_REPORT_INTERVAL_NANOS;
    }
    copy.replacedEpoch = reportEpoch;
  }

  /** Removes the copies that no witness lists any more, unless a report is outstanding. */
  public void retainCopies(List<Candidate> competitors) {
    Set<CopyId> ids = competitors.stream().map(CopyId::fromCandidate).collect(Collectors.toSet());
    copies
        .entrySet()
        .removeIf(copy -> !copy.getValue().needsReport && !ids.contains(copy.getKey()));
  }

  /**
   * Returns the changes that {@code history} does not show yet.
   *
   * @param includesDeferred whether to include the renewals that are not yet due
   * @param acknowledgedEpoch see {@link WriterVote#acknowledgedEpoch}
   */
  public List<ReportCopy> listReports(
      SourceHistory history, boolean includesDeferred, long acknowledgedEpoch) {
    List<ReportCopy> reports = new ArrayList<>();
    copies.forEach(
        (id, copy) -> {
          observeCommit(copy, history.findNewestCopyBreak(id.location()));
          if (copy.needsReport) {
            reports.add(createReport(id, copy, history, acknowledgedEpoch));
          }
        });
    boolean defersRenewals =
        !includesDeferred && clock.getMonotonicNanos() - nextRepetitionAtNanos < 0;
    reports.removeIf(report -> defersRenewals && report.replacedEpoch() != 0);
    return reports;
  }

  /**
   * Writes that certainly follow an acknowledged break get one of their own, so that the cuts in
   * between stay unflagged. Any others renew it, because each break holds a cut.
   */
  private static ReportCopy createReport(
      CopyId id, Copy copy, SourceHistory history, long acknowledgedEpoch) {
    long lastClosedEpoch = Math.max(copy.lastClosedEpoch, history.getFirstEpoch() - 1);
    String detail = HistoryBreak.describeCopyWrites(id.location());
    long replacedEpoch = 0;
    HistoryBreak reported = history.findNewestCopyBreak(id.location()).orElse(null);
    if (reported != null
        && reported.getReportEpoch() < Math.min(acknowledgedEpoch, lastClosedEpoch)) {
      detail += ", again after epoch " + reported.getReportEpoch();
    } else if (reported != null) {
      lastClosedEpoch = reported.lastClosedEpoch();
      detail = reported.detail();
      replacedEpoch = reported.getReportEpoch();
    }
    return new ReportCopy(
        history.getName(),
        history.getCurrentSequence().generation(),
        lastClosedEpoch,
        detail,
        replacedEpoch,
        HistoryBreak.hashTail(requireNonNull(copy.foreignPosition)),
        copy.earlierTailHashes);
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
              return new RefusedCopy(id.location(), copy != null && copy.foreignPosition != null);
            })
        .toList();
  }
}
