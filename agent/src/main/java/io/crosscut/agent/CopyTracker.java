package io.crosscut.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.agent.SourceInspection.ComparedRival;
import io.crosscut.core.platform.Clock;
import io.crosscut.core.protocol.ShippingProtocol.RefusedCopy;
import io.crosscut.core.protocol.WriterProtocol.Candidate;
import io.crosscut.core.source.Marker;
import io.crosscut.core.topology.HistoryBreak;
import io.crosscut.core.topology.SourceHistory;
import io.crosscut.core.topology.TopologyChange.ReportCopy;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Follows the logs of the writer's rivals. A copy of the source that has accepted writes of its own
 * does not stop the backup, but later cuts may depend on those writes, so they are flagged.
 */
final class CopyTracker {
  /** Each report makes the break unacknowledged again, and costs a change of the topology. */
  private static final long MIN_REPORT_INTERVAL_NANOS = SECONDS.toNanos(2);

  private record CopyId(long processId, String location) {
    static CopyId fromCandidate(Candidate candidate) {
      return new CopyId(candidate.processId(), candidate.location());
    }
  }

  private static final class Copy {
    final long firstPosition;

    /** The end of this source's log when the copy was first seen. */
    final long ownPosition;

    long lastClosedEpoch;

    /** The greatest tail that this source lacks; negative if there is none. */
    long foreignPosition = -1;

    boolean needsReport;

    /** The {@link HistoryBreak#getReportEpoch} that the needed report replaces, or 0. */
    long replacedEpoch;

    Copy(long firstPosition, long ownPosition) {
      this.firstPosition = firstPosition;
      this.ownPosition = ownPosition;
    }
  }

  private final Clock clock;
  private final long processId;
  private final Map<CopyId, Copy> copies = new LinkedHashMap<>();
  private long nextRepetitionAtNanos;

  CopyTracker(Clock clock, long processId) {
    this.clock = clock;
    this.processId = processId;
    nextRepetitionAtNanos = clock.getMonotonicNanos();
  }

  /** Takes a comparison with the log of the writer, which ends at {@code ownTail}. */
  void recordRival(ComparedRival compared, Marker ownTail, SourceHistory history) {
    Candidate candidate = compared.rival().candidate();
    long position = compared.tail().positions()[0];
    Copy copy =
        copies.computeIfAbsent(
            CopyId.fromCandidate(candidate), _ -> new Copy(position, ownTail.positions()[0]));
    // A trimmed position is compared by less than its fingerprint. A log that grows there is
    // another one, because a rival that has heard this writer would read at least ownPosition.
    boolean growsInPast = position != copy.firstPosition && position < copy.ownPosition;
    Marker start = candidate.startMarker();
    // Rule 6: every write after a marker is acknowledged with a later epoch.
    long unwrittenEpoch =
        Math.max(
            candidate.trimmedEpoch(),
            start != null && compared.containsStart() ? start.epoch() : 0);
    if (copy.foreignPosition < 0) {
      copy.lastClosedEpoch = Math.max(copy.lastClosedEpoch, unwrittenEpoch);
    }
    if (compared.containsTail() && !growsInPast) {
      copy.lastClosedEpoch = Math.max(copy.lastClosedEpoch, candidate.savedEpoch());
    } else if (position > copy.foreignPosition
        && (!compared.containsTail() || candidate.refusedBy() == processId)) {
      copy.foreignPosition = position;
      copy.replacedEpoch = findReportEpoch(history, candidate.location());
      copy.needsReport |= copy.replacedEpoch == 0 || compared.rival().running();
    }
  }

  /** Forgets the copies that no witness lists any more, unless a report is outstanding. */
  void retainCopies(List<Candidate> rivals) {
    Set<CopyId> ids = rivals.stream().map(CopyId::fromCandidate).collect(Collectors.toSet());
    copies
        .entrySet()
        .removeIf(copy -> !copy.getValue().needsReport && !ids.contains(copy.getKey()));
  }

  /** Returns the changes that {@code history} does not show yet. */
  List<ReportCopy> listReports(SourceHistory history) {
    long nowNanos = clock.getMonotonicNanos();
    List<ReportCopy> reports = new ArrayList<>();
    copies.forEach(
        (id, copy) -> {
          if (copy.needsReport && findReportEpoch(history, id.location()) != copy.replacedEpoch) {
            copy.needsReport = false;
            nextRepetitionAtNanos = nowNanos + MIN_REPORT_INTERVAL_NANOS;
          }
          if (copy.needsReport
              && (copy.replacedEpoch == 0 || nowNanos - nextRepetitionAtNanos >= 0)) {
            reports.add(
                new ReportCopy(
                    history.getName(),
                    history.getCurrentSequence().generation(),
                    Math.max(copy.lastClosedEpoch, history.getFirstEpoch() - 1),
                    describeWrites(id.location()),
                    copy.replacedEpoch));
          }
        });
    return reports;
  }

  /** Describes those of {@code runningRivals} that are known to have run beside a writer. */
  List<RefusedCopy> listRefusedCopies(List<Candidate> runningRivals) {
    return runningRivals.stream()
        .filter(rival -> rival.refusedBy() != 0)
        .map(CopyId::fromCandidate)
        .distinct()
        .map(
            id -> {
              Copy copy = copies.get(id);
              return new RefusedCopy(id.location(), copy != null && copy.foreignPosition >= 0);
            })
        .toList();
  }

  private static long findReportEpoch(SourceHistory history, String location) {
    return history
        .findCopyBreak(describeWrites(location))
        .map(HistoryBreak::getReportEpoch)
        .orElse(0L);
  }

  private static String describeWrites(String location) {
    return "a copy of it on " + location + " has accepted writes that the backup lacks";
  }
}
