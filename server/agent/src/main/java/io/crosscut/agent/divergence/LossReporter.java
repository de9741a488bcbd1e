package io.crosscut.agent.divergence;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.crosscut.connector.source.LostWrites;
import io.crosscut.connector.source.Proof;
import io.crosscut.platform.Clock;
import io.crosscut.protocol.message.WriterProtocol.WriterVote;
import io.crosscut.protocol.topology.LossAlert;
import io.crosscut.protocol.topology.LostProofs;
import io.crosscut.protocol.topology.SourceHistory;
import io.crosscut.protocol.topology.TopologyChange;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.RaiseAlert;
import io.crosscut.protocol.topology.TopologyChange.ReportUnclosedCuts;
import io.crosscut.protocol.topology.UnclosedCuts;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns what the standbys, the service and the {@link CopyTracker} have found into topology changes
 * (rule 21). It decides nothing itself: a change is needed for as long as the topology lacks it.
 */
public final class LossReporter {
  /** While a copy takes writes, each of them is a further loss, and each report costs a commit. */
  private static final long MIN_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final Clock clock;
  private final CopyTracker copies;
  private long nextReportAtNanos;

  public LossReporter(Clock clock, CopyTracker copies) {
    this.clock = clock;
    this.copies = copies;
    nextReportAtNanos = clock.getMonotonicNanos();
  }

  /** Returns the changes that are due. One for which a cut waits is always due. */
  public List<TopologyChange> pollChanges(
      SourceHistory source, List<WriterVote> votes, List<LostWrites> lostWrites) {
    Optional<ReportUnclosedCuts> report = findUnclosedCutsReport(source, votes);
    List<TopologyChange> changes = new ArrayList<>();
    report.ifPresent(changes::add);
    changes.addAll(listAlerts(source, votes, lostWrites));
    boolean isDue =
        clock.getMonotonicNanos() - nextReportAtNanos >= 0
            || report.filter(pending -> blocksCut(source, pending.cuts())).isPresent();
    if (changes.isEmpty() || !isDue) {
      return List.of();
    }
    nextReportAtNanos = clock.getMonotonicNanos() + MIN_REPORT_INTERVAL_NANOS;
    return changes;
  }

  /** Returns the alerts that {@code source} lacks. */
  public List<RaiseAlert> listAlerts(
      SourceHistory source, List<WriterVote> votes, List<LostWrites> lostWrites) {
    List<Proof> seenProofs =
        Stream.concat(
                lostWrites.stream().map(LostWrites::toProof),
                votes.stream().flatMap(vote -> vote.refusedProofs().stream()))
            .filter(source::needsAlert)
            .toList();
    Map<String, List<Proof>> proofsByDetail = new LinkedHashMap<>();
    copies
        .listUnreportedTails(source)
        .forEach(
            (location, tails) -> proofsByDetail.put(LossAlert.describeCopyWrites(location), tails));
    proofsByDetail.put(LossAlert.SEEN_WRITES, LostProofs.mergeProofs(List.of(), seenProofs));
    return proofsByDetail.entrySet().stream()
        .filter(entry -> !entry.getValue().isEmpty())
        .map(
            entry ->
                new RaiseAlert(
                    source.getName(),
                    source.getCurrentSequence().generation(),
                    entry.getKey(),
                    entry.getValue(),
                    findAcknowledgedEpoch(votes)))
        .toList();
  }

  /**
   * Flags the cuts with wrong data that precede a divergence which was reported for another cause.
   *
   * @param lastValidEpoch the last cut of which the connector has not found the data to be wrong
   */
  public static Optional<FlagCuts> findInvalidCutsReport(
      SourceHistory source, long lastValidEpoch) {
    long epoch = Math.max(lastValidEpoch, source.getFirstEpoch() - 1);
    String detail =
        "its cuts after " + epoch + " can have wrong data, such as streams under other names";
    return source
        .findCurrentBreak()
        .filter(current -> epoch < current.lastClosedEpoch())
        .filter(_ -> source.breaks().stream().noneMatch(known -> known.detail().equals(detail)))
        .map(current -> new FlagCuts(source.getName(), current.generation(), epoch, detail));
  }

  /** A standby that is behind can still report cuts that an operator has acknowledged. */
  private static Optional<ReportUnclosedCuts> findUnclosedCutsReport(
      SourceHistory source, List<WriterVote> votes) {
    long acknowledgedEpoch = findAcknowledgedEpoch(votes);
    return votes.stream()
        .flatMap(vote -> Stream.ofNullable(vote.unclosedCuts()))
        .filter(cuts -> cuts.firstEpoch() > acknowledgedEpoch)
        .filter(
            cuts ->
                !cuts.missingProofs().stream()
                    .allMatch(proof -> source.listsDependency(proof, cuts.firstEpoch())))
        .reduce(UnclosedCuts::unite)
        .map(
            cuts ->
                new ReportUnclosedCuts(
                    source.getName(),
                    source.getCurrentSequence().generation(),
                    cuts,
                    acknowledgedEpoch));
  }

  private static boolean blocksCut(SourceHistory source, UnclosedCuts cuts) {
    return !cuts.missingProofs().stream()
        .allMatch(
            proof ->
                source.acceptsMissingDependency(proof, cuts.firstEpoch())
                    && source.acceptsMissingDependency(proof, cuts.lastEpoch()));
  }

  private static long findAcknowledgedEpoch(List<WriterVote> votes) {
    return votes.stream().mapToLong(WriterVote::acknowledgedEpoch).reduce(0, Math::max);
  }
}
