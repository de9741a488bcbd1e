package io.crosscut.systemtests.simulation;

import static io.crosscut.systemtests.simulation.Checks.requireTrue;

import io.crosscut.protocol.frame.IntervalSet;
import io.crosscut.protocol.message.CutFlags;
import io.crosscut.protocol.message.Retention;
import io.crosscut.protocol.topology.HistoryBreak;
import io.crosscut.protocol.topology.SourceHistory;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks the hold that each break needs, and the flags that acknowledgements leave. */
final class BreakChecker {
  /** The cuts whose release an operator has requested. That also ends an automatic hold. */
  final Set<Long> releasedEpochs = new TreeSet<>();

  private final ExpectedBackup expected;

  private final FlagOracle oracle;

  BreakChecker(ExpectedBackup expected, FlagOracle oracle) {
    this.oracle = oracle;
    this.expected = expected;
  }

  /**
   * Checks that the oldest unflagged state survives, also if it was in danger before the report.
   */
  void checkClosedCutIsRestorable(IntervalSet savedEpochs) {
    IntervalSet restorable = expected.getRetention().selectRestorable(savedEpochs);
    for (long epoch : oracle.lastClosedEpochs) {
      requireTrue(
          restorable.contains(epoch) || releasedEpochs.contains(epoch),
          "rule 21: the last closed cut %d has expired; %s",
          epoch,
          expected.getRetention());
    }
    for (HistoryBreak historyBreak :
        Stream.concat(
                listBreaksWithHold(savedEpochs).stream(),
                listDivergenceAlerts(savedEpochs).stream())
            .toList()) {
      requireTrue(
          restorable.findFirstPresent(0) <= historyBreak.lastClosedEpoch(),
          "rule 14: every cut that %s leaves unflagged has expired; %s",
          historyBreak,
          expected.getRetention());
    }
  }

  /** Returns whether the holds and flags have reached their final state. */
  boolean hasConverged(IntervalSet savedEpochs) {
    Retention retention = expected.getRetention();
    return retention.getPolicy().acknowledgedEpochs().containsAll(oracle.confirmedAcknowledgements)
        && listBreaksWithHold(savedEpochs).stream()
            .allMatch(
                historyBreak ->
                    retention.heldEpochs().stream()
                        .anyMatch(
                            epoch ->
                                epoch <= historyBreak.lastClosedEpoch()
                                    && epoch != retention.getPolicy().provisionalEpoch()));
  }

  void checkFlags(IntervalSet savedEpochs) {
    CutFlags flags = CutFlags.create(expected.getTopology(), expected.getRetention());
    for (SourceHistory source : expected.getTopology().sources()) {
      for (HistoryBreak historyBreak : source.breaks()) {
        for (long epoch = savedEpochs.findFirstPresent(0);
            epoch <= savedEpochs.getLast();
            epoch = savedEpochs.findFirstPresent(epoch + 1)) {
          boolean flagged = flags.listBreaks(epoch).contains(historyBreak);
          Set<Long> acknowledgements =
              flagged ? oracle.confirmedAcknowledgements : oracle.requestedAcknowledgements;
          boolean needsFlag =
              epoch > historyBreak.lastClosedEpoch()
                  && !isAcknowledged(source, historyBreak, acknowledgements, epoch);
          requireTrue(
              flagged == needsFlag,
              "rule 12: the flag of cut %d is %b after %s and the acknowledgements %s",
              epoch,
              flagged,
              historyBreak,
              acknowledgements);
        }
      }
    }
  }

  /** An acknowledgement counts for later cuts if its own cut has a later history of the source. */
  private boolean isAcknowledged(
      SourceHistory source, HistoryBreak historyBreak, Set<Long> acknowledgements, long cutEpoch) {
    return acknowledgements.stream()
        .filter(epoch -> epoch < cutEpoch)
        .anyMatch(
            epoch ->
                epoch > historyBreak.getReportEpoch()
                    && (historyBreak.isFromCopy()
                        || expected.getTopology().listSourcesAt(epoch).getFirst().timeline()
                            > source.timeline()
                        || source.generations().stream()
                            .anyMatch(
                                generation ->
                                    generation.firstEpoch() > historyBreak.generation()
                                        && generation.firstEpoch() <= epoch)));
  }

  private List<HistoryBreak> listBreaksWithHold(IntervalSet savedEpochs) {
    return selectUnreleased(expected.createBreakFlags(), savedEpochs);
  }

  /**
   * Returns the flags of each divergence's alert. They start before its break, at an untracked
   * write, and the source can have been down for longer than the retention since. An alert is
   * omitted if other flags cover every earlier saved cut, so that none could be held.
   */
  private List<HistoryBreak> listDivergenceAlerts(IntervalSet savedEpochs) {
    List<String> details =
        listBreaksWithHold(savedEpochs).stream()
            .filter(historyBreak -> !historyBreak.isFromCopy())
            .map(HistoryBreak::detail)
            .toList();
    if (details.isEmpty()) {
      return List.of();
    }
    CutFlags flags = expected.createFlags();
    return selectUnreleased(flags, savedEpochs).stream()
        .filter(historyBreak -> details.stream().anyMatch(historyBreak.detail()::startsWith))
        .filter(historyBreak -> hasUnflaggedCut(flags, savedEpochs, historyBreak.lastClosedEpoch()))
        .toList();
  }

  /** Returns whether one of {@code savedEpochs} up to {@code lastEpoch} has no flag. */
  private static boolean hasUnflaggedCut(CutFlags flags, IntervalSet savedEpochs, long lastEpoch) {
    return LongStream.rangeClosed(1, lastEpoch)
        .anyMatch(epoch -> savedEpochs.contains(epoch) && flags.listBreaks(epoch).isEmpty());
  }

  private List<HistoryBreak> selectUnreleased(CutFlags flags, IntervalSet savedEpochs) {
    return flags.flags().stream()
        .map(CutFlags.Flag::historyBreak)
        .filter(historyBreak -> historyBreak.lastClosedEpoch() >= savedEpochs.findFirstPresent(0))
        .filter(
            historyBreak ->
                releasedEpochs.stream().noneMatch(epoch -> epoch <= historyBreak.lastClosedEpoch()))
        .toList();
  }
}
