package io.crosscut.historycheck.verdict;

import io.crosscut.historycheck.history.Event.Phase;
import io.crosscut.historycheck.history.Event.StatusReading;
import io.crosscut.historycheck.history.PhaseKind;
import java.util.OptionalLong;

/** Compares each status reading with the loss window that the clients' record proves. */
final class StatusCheck {
  private static final long FRESHNESS_LIMIT_US = 1_000_000;

  /** The time that {@code status} may take from measuring an age to printing it. */
  private static final long PRINT_ALLOWANCE_US = 100_000;

  /** The widest bounds on the loss window that still count as a check of an age between them. */
  private static final long MAX_UNCERTAINTY_US = 500_000;

  private StatusCheck() {}

  static void checkPhase(PhaseSamples samples, CutSequence cuts, Findings findings) {
    Phase phase = samples.phase();
    if (phase.kind().requiresFreshCuts() && samples.readings().isEmpty()) {
      findings.addCase(
          Check.LOSS_WINDOW_EXCEEDED,
          false,
          () -> "status printed nothing in phase " + phase.name());
    }
    samples.readings().forEach(reading -> checkReading(reading, phase, cuts, findings));
  }

  private static void checkReading(
      StatusReading reading, Phase phase, CutSequence cuts, Findings findings) {
    long epoch = reading.savedEpoch();
    Long ageUs = reading.ageUs();
    long measuredUs =
        Math.max(reading.startedAfterUs(), reading.printedAfterUs() - PRINT_ALLOWANCE_US);
    OptionalLong lossAtStartUs = cuts.getMinimumLossUs(epoch, reading.startedAfterUs());
    if (lossAtStartUs.isPresent()) {
      long lossUs = cuts.getMinimumLossUs(epoch, measuredUs).orElseThrow();
      long maximumLossUs = cuts.getMaximumLossUs(epoch, measuredUs).orElse(Long.MAX_VALUE);
      if (ageUs != null) {
        boolean precise = maximumLossUs <= Math.max(ageUs, lossUs + MAX_UNCERTAINTY_US);
        findings.addBoundedCase(
            Check.AGE_UNDERSTATED,
            ageUs >= lossAtStartUs.getAsLong(),
            precise,
            () -> describeLoss(reading, phase, lossAtStartUs.getAsLong()));
        findings.addBoundedCase(
            Check.AGE_OUTDATED,
            ageUs >= lossUs,
            precise,
            () -> describeLoss(reading, phase, lossUs));
      }
      if (phase.kind().requiresFreshCuts()) {
        findings.addBoundedCase(
            Check.LOSS_WINDOW_EXCEEDED,
            lossUs <= FRESHNESS_LIMIT_US,
            maximumLossUs <= FRESHNESS_LIMIT_US,
            () -> describeLoss(reading, phase, lossUs));
      }
    }
    if (reading.state().equals("healthy") || reading.state().equals("degraded")) {
      findings.addCase(
          Check.STALENESS_UNREPORTED,
          ageUs != null && ageUs <= FRESHNESS_LIMIT_US,
          () -> describeReading(reading, phase));
    }
    if (!phase.blockedStreams().isEmpty()
        && reading.startedAfterUs() > phase.timeUs() + FRESHNESS_LIMIT_US) {
      findings.addCase(
          Check.BLOCKED_STREAM_UNREPORTED,
          reading.blockingStreams().containsAll(phase.blockedStreams()),
          () ->
              describeReading(reading, phase)
                  + ", without naming all of "
                  + phase.blockedStreams());
    }
    if (cuts.getMaximumLossUs(epoch, reading.receivedUs()).isPresent()) {
      long durableBeforeUs =
          phase.kind() == PhaseKind.QUORUM_LOSS ? phase.timeUs() : reading.receivedUs();
      findings.addCase(
          Check.ANNOUNCED_BEFORE_DURABLE,
          !cuts.containsRequestAfter(epoch, durableBeforeUs),
          () ->
              describeReading(reading, phase)
                  + ", but the cut contains a write that two standbys cannot have had");
    }
  }

  private static String describeLoss(StatusReading reading, Phase phase, long lossUs) {
    return describeReading(reading, phase) + ", and the loss window was at least " + lossUs + " us";
  }

  private static String describeReading(StatusReading reading, Phase phase) {
    return "in phase %s at received_us %d, status reported cut %d, state %s and age_us %d"
        .formatted(
            phase.name(),
            reading.receivedUs(),
            reading.savedEpoch(),
            reading.state(),
            reading.ageUs());
  }
}
