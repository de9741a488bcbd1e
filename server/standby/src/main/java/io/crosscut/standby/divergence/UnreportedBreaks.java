package io.crosscut.standby.divergence;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.WriterProtocol.Candidate;
import io.crosscut.protocol.message.WriterProtocol.Priority;
import io.crosscut.protocol.message.WriterProtocol.UnreportedBreak;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.writer.WriterRegistry;
import io.crosscut.standby.ingest.StoreWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The breaks of its group's sources that a standby knows from claims, and that its topology may
 * lack. See journal/unreported-breaks.md.
 */
public final class UnreportedBreaks {
  /**
   * The result of a poll.
   *
   * @param overdue the breaks that every poll has found for {@link #REPORT_TIMEOUT_NANOS}
   * @param pending the others
   */
  public record ClaimedBreaks(List<HistoryBreak> overdue, List<HistoryBreak> pending) {}

  /** Exceeds the election's grace period, after which an old disk reports its break. */
  private static final long REPORT_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final String DETAIL =
      "the standbys have a claim from an old disk or a copy of it, whose report was not committed";

  private final Clock clock;
  private final StoreWriter writer;
  private final WriterRegistry writers;

  /** Null before the first poll. A break from before this node's start is overdue at once. */
  private @Nullable Map<String, Long> deadlineNanosBySource;

  public UnreportedBreaks(Clock clock, StoreWriter writer, WriterRegistry writers) {
    this.clock = clock;
    this.writer = writer;
    this.writers = writers;
  }

  /** Returns at most one break for each source, without a report epoch. */
  public List<HistoryBreak> listBreaks() {
    return listBreaks(_ -> true);
  }

  /** Partitions {@link #listBreaks}, and starts the timeout of each new one. */
  public ClaimedBreaks pollBreaks() {
    long nowNanos = clock.getMonotonicNanos();
    Map<String, Long> previous = deadlineNanosBySource;
    Map<String, Long> deadlines = new HashMap<>();
    List<HistoryBreak> overdue = new ArrayList<>();
    List<HistoryBreak> pending = new ArrayList<>();
    for (HistoryBreak claimed : listBreaks()) {
      long deadlineNanos =
          previous == null
              ? nowNanos
              : previous.getOrDefault(claimed.source(), nowNanos + REPORT_TIMEOUT_NANOS);
      deadlines.put(claimed.source(), deadlineNanos);
      (nowNanos - deadlineNanos >= 0 ? overdue : pending).add(claimed);
    }
    deadlineNanosBySource = deadlines;
    return new ClaimedBreaks(overdue, pending);
  }

  /** Returns the newest cut that an operator has acknowledged, or 0. */
  public long findAcknowledgedEpoch() {
    return writer.getRetention().findAcknowledgedEpoch();
  }

  /** Ignores the claims of other processes, because a copy must not stop the backup (rule 18). */
  public boolean isWriterReportPending() {
    return !listBreaks(
            reporter -> reporter.priority() == Priority.WRITER && !getBreak(reporter).isRenewal())
        .isEmpty();
  }

  private List<HistoryBreak> listBreaks(Predicate<Candidate> filter) {
    List<HistoryBreak> breaks = new ArrayList<>();
    for (SourceHistory source : writer.getView().listAssignedSources()) {
      writers.listReporters(source.timeline(), source.agent()).stream()
          .filter(filter.and(reporter -> !isRecordedOldDisk(reporter, source)))
          .mapToLong(reporter -> computeLastClosedEpoch(reporter, source))
          .min()
          .ifPresent(
              epoch ->
                  breaks.add(
                      HistoryBreak.createFromCopy(
                          source.getName(), CutFlags.CLAIM_REPORT_EPOCH, epoch, DETAIL)));
    }
    return breaks;
  }

  /**
   * The claim of a copy that keeps accepting writes stays open, because its tail is always ahead of
   * the writer's comparison. Its committed break already precedes its first write.
   */
  private long computeLastClosedEpoch(Candidate reporter, SourceHistory source) {
    long claimedEpoch = getBreak(reporter).lastClosedEpoch();
    if (getBreak(reporter).isRenewal()) {
      // The commit keeps the lastClosedEpoch of the renewed break.
      return Math.max(
          claimedEpoch,
          source.breaks().stream()
              .filter(HistoryBreak::isFromCopy)
              .mapToLong(HistoryBreak::lastClosedEpoch)
              .min()
              .orElse(0));
    }
    return source
        .findNewestCopyBreak(reporter.location())
        .filter(_ -> reporter.priority() != Priority.WRITER)
        .map(
            committed ->
                committed.getReportEpoch() < findAcknowledgedEpoch()
                    ? Math.max(committed.lastClosedEpoch(), claimedEpoch)
                    : committed.lastClosedEpoch())
        .orElse(claimedEpoch);
  }

  /** A later process on the same disk may have reported the break. */
  private static boolean isRecordedOldDisk(Candidate reporter, SourceHistory source) {
    return reporter.priority() != Priority.WRITER
        && source.breaks().stream()
            .anyMatch(
                known ->
                    !known.isFromCopy() && known.generation() >= reporter.sequence().generation());
  }

  private static UnreportedBreak getBreak(Candidate reporter) {
    return requireNonNull(reporter.unreportedBreak());
  }
}
