package io.crosscut.protocol.topology;

import io.crosscut.connector.source.Proof;
import io.crosscut.protocol.topology.SourceHistory.State;
import io.crosscut.protocol.topology.TopologyChange.FlagCuts;
import io.crosscut.protocol.topology.TopologyChange.RaiseAlert;
import io.crosscut.protocol.topology.TopologyChange.ReportBreak;
import io.crosscut.protocol.topology.TopologyChange.ReportUnclosedCuts;
import io.crosscut.protocol.topology.TopologyChange.WithdrawBreak;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Applies the changes to a source's breaks and alerts (rule 21). Each method returns an equal
 * history for a repeated change.
 */
final class SourceLosses {
  private SourceLosses() {}

  static SourceHistory reportDivergence(SourceHistory source, ReportBreak report, long epoch) {
    HistoryBreak current = source.findCurrentBreak().orElse(null);
    if (current != null) {
      return current.detail().equals(report.detail())
          ? addLostRuns(source, current, report.lostTails())
          : source;
    }
    if (report.assignmentEpoch() != source.placement().getAssignmentEpoch()) {
      return source;
    }
    List<Proof> lostTails = LostProofs.mergeProofs(List.of(), report.lostTails());
    List<HistoryBreak> breaks = new ArrayList<>(source.breaks());
    breaks.add(
        new HistoryBreak(
            source.getName(),
            report.generation(),
            report.lastClosedEpoch(),
            report.detail(),
            null,
            lostTails));
    List<LossAlert> alerts = new ArrayList<>(source.alerts());
    alerts.add(
        new LossAlert(
            source.timeline(),
            source.getName(),
            report.lastIntactEpoch(),
            epoch,
            report.detail(),
            lostTails));
    return source.replaceLosses(breaks, alerts, State.DIVERGED);
  }

  /** Makes the acknowledgement of {@code current} waive the writes of {@code proofs} too. */
  private static SourceHistory addLostRuns(
      SourceHistory source, HistoryBreak current, List<Proof> proofs) {
    List<Proof> added = LostProofs.selectUnlisted(current.lostProofs(), proofs);
    if (added.isEmpty()) {
      return source;
    }
    List<HistoryBreak> breaks = new ArrayList<>(source.breaks());
    breaks.set(
        breaks.indexOf(current),
        new HistoryBreak(
            current.source(),
            current.generation(),
            current.lastClosedEpoch(),
            current.detail(),
            current.copyReportEpoch(),
            prependRuns(current.lostProofs(), added),
            current.isRebuilt()));
    List<LossAlert> alerts = new ArrayList<>(source.alerts());
    alerts.replaceAll(
        alert ->
            isAlertOf(alert, current)
                ? new LossAlert(
                    alert.timeline(),
                    alert.source(),
                    alert.lastIntactEpoch(),
                    alert.reportEpoch(),
                    alert.detail(),
                    prependRuns(alert.lostProofs(), added))
                : alert);
    return source.replaceLosses(breaks, alerts, source.state());
  }

  /** The runs come first, so that a later merge evicts them before a tail. */
  private static List<Proof> prependRuns(List<Proof> listed, List<Proof> runs) {
    return Stream.concat(runs.reversed().stream(), listed.stream()).toList();
  }

  private static boolean isAlertOf(LossAlert alert, HistoryBreak divergence) {
    return alert.reportEpoch() >= divergence.generation()
        && alert.detail().equals(divergence.detail());
  }

  static SourceHistory withdrawDivergence(SourceHistory source, WithdrawBreak withdrawal) {
    HistoryBreak current = source.findCurrentBreak().orElse(null);
    if (current == null
        || source.state() != State.DIVERGED
        || !current.detail().equals(withdrawal.detail())) {
      return source;
    }
    return source.replaceLosses(
        source.breaks().stream().filter(known -> !known.equals(current)).toList(),
        source.alerts().stream().filter(alert -> !isAlertOf(alert, current)).toList(),
        State.ACTIVE);
  }

  static SourceHistory acceptRebuild(SourceHistory source) {
    if (source.state() != State.DIVERGED) {
      return source;
    }
    HistoryBreak current = source.findCurrentBreak().orElse(null);
    return source.replaceLosses(
        source.breaks().stream()
            .map(known -> known.equals(current) ? known.markRebuilt() : known)
            .toList(),
        source.alerts(),
        State.RESEED_REQUESTED);
  }

  static SourceHistory flagCuts(SourceHistory source, FlagCuts request, long epoch) {
    if (source.breaks().stream().anyMatch(known -> known.detail().equals(request.detail()))) {
      return source;
    }
    List<HistoryBreak> breaks = new ArrayList<>(source.breaks());
    breaks.add(
        HistoryBreak.createFromCopy(
            source.getName(), epoch, request.lastClosedEpoch(), request.detail()));
    return source.replaceLosses(breaks, source.alerts(), source.state());
  }

  /**
   * Extends the newest unacknowledged break that the cuts can belong to, or adds one. The lost
   * writes also raise an alert, because untracked writes of earlier cuts can depend on them.
   */
  static SourceHistory reportUnclosedCuts(
      SourceHistory source, ReportUnclosedCuts report, long epoch) {
    UnclosedCuts cuts = report.cuts();
    if (cuts.missingProofs().stream()
        .allMatch(proof -> source.listsDependency(proof, cuts.firstEpoch()))) {
      return source;
    }
    List<HistoryBreak> breaks = new ArrayList<>(source.breaks());
    HistoryBreak open =
        breaks.reversed().stream()
            .filter(known -> known.findLastBrokenEpoch(source) >= report.acknowledgedEpoch())
            .filter(
                known ->
                    known.isFromCopy()
                        ? known.detail().equals(HistoryBreak.MISSING_DEPENDENCY)
                        : source.state() != State.DIVERGED
                            && known.lastClosedEpoch() < cuts.firstEpoch())
            .findFirst()
            .orElse(null);
    if (open == null) {
      breaks.add(
          HistoryBreak.createFromCopy(
                  source.getName(), 0, cuts.firstEpoch() - 1, HistoryBreak.MISSING_DEPENDENCY)
              .addUnclosedCuts(cuts));
    } else {
      breaks.set(breaks.indexOf(open), open.addUnclosedCuts(cuts));
    }
    return raiseAlert(
        source.replaceLosses(breaks, source.alerts(), source.state()),
        new RaiseAlert(
            report.source(),
            report.generation(),
            LossAlert.SEEN_WRITES,
            cuts.missingProofs(),
            report.acknowledgedEpoch()),
        epoch);
  }

  static SourceHistory raiseAlert(SourceHistory source, RaiseAlert request, long epoch) {
    long acknowledgedEpoch = request.acknowledgedEpoch();
    return LossAlert.create(
            source,
            request.detail(),
            request.proofs(),
            epoch,
            acknowledgedEpoch,
            /* hasTimelineEnded= */ false)
        .map(alert -> alert.mergeInto(source.alerts(), acknowledgedEpoch))
        .map(alerts -> source.replaceLosses(source.breaks(), alerts, source.state()))
        .orElse(source);
  }
}
