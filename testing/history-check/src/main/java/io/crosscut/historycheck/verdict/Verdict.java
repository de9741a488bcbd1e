package io.crosscut.historycheck.verdict;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.crosscut.historycheck.history.Event;
import io.crosscut.historycheck.history.Event.CutMarkers;
import io.crosscut.historycheck.history.Event.Restore;
import io.crosscut.historycheck.history.HistoryDirectory;
import io.crosscut.historycheck.history.PhaseKind;
import io.crosscut.historycheck.support.InputException;
import java.io.IOException;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The result of all checks on one history.
 *
 * @param clockUncertaintyMs the width of the bounds on each operation's time on the observer's
 *     clock
 */
record Verdict(
    boolean passed,
    Map<String, PromiseResult> promises,
    Map<String, Long> totals,
    Distribution clockUncertaintyMs,
    List<PhaseResult> phases,
    List<Restore> restores,
    List<Event.Move> moves) {
  /** {@code INCOMPLETE} means no violation, but a check without enough decided cases. */
  enum Outcome {
    HELD,
    BROKEN,
    INCOMPLETE
  }

  record PromiseResult(
      Outcome outcome, long checked, long violations, Map<Check, Findings.Counts> checks) {}

  /** The distributions of a phase's {@code samples}, and of its write latency. */
  record PhaseResult(
      String name,
      PhaseKind kind,
      Distribution lossWindowLowerMs,
      Distribution lossWindowEstimateMs,
      Distribution lossWindowUpperMs,
      Distribution reportedAgeMs,
      Distribution writeLatencyMs,
      @JsonIgnore List<FreshnessSample> samples) {}

  static Verdict checkHistory(HistoryDirectory history) throws IOException {
    List<Event> events = history.readObservations();
    List<List<Event>> recorderLogs =
        history.readLogs(HistoryDirectory.RECORDER_PREFIX, HistoryDirectory.getRunId(events));
    if (recorderLogs.isEmpty()) {
      throw new InputException(
          "the --history directory has no recorder file; copy the files of all machines into it");
    }
    var findings = new Findings();
    var announcements = new AnnouncementCheck(events);
    var breaks = new SourceBreaks(events, announcements);
    var graph = new CausalGraph(recorderLogs, breaks, findings);
    var cuts =
        new CutSequence(
            HistoryDirectory.selectEvents(events, CutMarkers.class), graph, breaks, findings);
    announcements.checkAnnouncements(findings);
    List<Event.Confirmation> confirmations =
        recorderLogs.stream()
            .flatMap(log -> HistoryDirectory.selectEvents(log, Event.Confirmation.class).stream())
            .toList();
    var confirmationCheck = new ConfirmationCheck(events, graph, cuts);
    confirmations.forEach(
        confirmation -> confirmationCheck.checkConfirmation(confirmation, findings));
    for (Restore restore : RestoreCheck.checkRestores(events, announcements, findings)) {
      ContentCheck.checkDump(
          restore.requestedEpoch(),
          history.readDump(restore.dumpSha256()),
          graph,
          cuts,
          confirmations,
          breaks,
          findings);
    }
    List<PhaseSamples> phases = PhaseSamples.groupByPhase(events, graph);
    phases.forEach(samples -> StatusCheck.checkPhase(samples, cuts, findings));
    LatencyCheck.checkLatency(phases, findings);

    Map<String, PromiseResult> promises = summarizePromises(findings);
    Map<String, Long> totals = new LinkedHashMap<>();
    totals.put("recorders", (long) recorderLogs.size());
    totals.put("operations", (long) graph.getOperations().size());
    totals.put(
        "acknowledged_writes",
        graph.getOperations().stream().filter(Operation::isAcknowledgedWrite).count());
    totals.put(
        "refused_writes",
        graph.getOperations().stream().filter(operation -> operation.refused).count());
    totals.put(
        "unanswered_writes",
        graph.getOperations().stream()
            .filter(operation -> operation.reply == null && !operation.refused)
            .count());
    totals.put(
        "handoffs",
        graph.getOperations().stream()
            .filter(operation -> operation.request.after().size() > 1)
            .count());
    totals.put(
        "status_readings", phases.stream().mapToLong(samples -> samples.readings().size()).sum());
    totals.put("confirmed_waits", (long) confirmations.size());
    totals.put("cuts_with_markers", (long) cuts.getCutCount());
    return new Verdict(
        promises.values().stream().allMatch(promise -> promise.outcome() == Outcome.HELD),
        promises,
        totals,
        Distribution.fromMicros(
            graph.getOperations().stream()
                .mapToLong(
                    operation ->
                        operation.clock.getLatestUs(operation.request.timeUs())
                            - operation.clock.getEarliestUs(operation.request.timeUs()))),
        phases.stream().map(samples -> summarizePhase(samples, cuts)).toList(),
        HistoryDirectory.selectEvents(events, Restore.class),
        HistoryDirectory.selectEvents(events, Event.Move.class));
  }

  private static Map<String, PromiseResult> summarizePromises(Findings findings) {
    Map<String, Map<Check, Findings.Counts>> checksByPromise = new HashMap<>();
    for (Check check : Check.values()) {
      checksByPromise
          .computeIfAbsent(check.getPromise(), _ -> new EnumMap<>(Check.class))
          .put(check, findings.getCounts(check));
    }
    Map<String, PromiseResult> promises = new TreeMap<>();
    checksByPromise.forEach(
        (promise, checks) -> {
          long violations = checks.values().stream().mapToLong(counts -> counts.violations).sum();
          Outcome outcome =
              checks.values().stream().allMatch(Findings.Counts::hasMinimumCaseCount)
                  ? Outcome.HELD
                  : Outcome.INCOMPLETE;
          promises.put(
              promise,
              new PromiseResult(
                  violations > 0 ? Outcome.BROKEN : outcome,
                  checks.values().stream().mapToLong(counts -> counts.checked).sum(),
                  violations,
                  checks));
        });
    return promises;
  }

  private static PhaseResult summarizePhase(PhaseSamples phase, CutSequence cuts) {
    List<FreshnessSample> samples =
        phase.readings().stream()
            .map(reading -> FreshnessSample.fromReading(reading, cuts))
            .toList();
    return new PhaseResult(
        phase.phase().name(),
        phase.phase().kind(),
        computeDistribution(samples, FreshnessSample::minimumLossUs),
        computeDistribution(samples, FreshnessSample::estimateLossUs),
        computeDistribution(samples, FreshnessSample::maximumLossUs),
        computeDistribution(samples, FreshnessSample::reportedAgeUs),
        LatencyCheck.measureLatency(phase.writes()),
        samples);
  }

  private static Distribution computeDistribution(
      List<FreshnessSample> samples, Function<FreshnessSample, OptionalLong> valueUs) {
    return Distribution.fromMicros(
        samples.stream().flatMapToLong(sample -> valueUs.apply(sample).stream()));
  }
}
