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

/**
 * Applies the changes to a source's breaks and alerts (rule 21). Each method returns an equal
 * history for a repeated change.
 */
final class SourceLosses {
  private SourceLosses() {}

  static SourceHistory reportDivergence(SourceHistory source, ReportBreak report, long epoch) {
    if (source.isCurrentGenerationBroken()
        || report.assignmentEpoch() != source.placement().getAssignmentEpoch()) {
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

  static SourceHistory withdrawDivergence(SourceHistory source, WithdrawBreak withdrawal) {
    HistoryBreak current = source.findCurrentBreak().orElse(null);
    if (current == null
        || source.state() != State.DIVERGED
        || !current.detail().equals(withdrawal.detail())) {
      return source;
    }
    return source.replaceLosses(
        source.breaks().stream().filter(known -> !known.equals(current)).toList(),
        source.alerts().stream()
            .filter(
                alert ->
                    alert.reportEpoch() < current.generation()
                        || !alert.detail().equals(current.detail()))
            .toList(),
        State.ACTIVE);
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
