package io.crosscut.bench.run;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.bench.workload.Schedule;
import io.crosscut.bench.workload.check.Interval;
import io.crosscut.bench.workload.generator.WriteCounts;
import java.util.List;
import java.util.Locale;

/**
 * Compares the completed writes with the offered ones that no fault targets. A fault targets all
 * writes that are due while it affects a service or client, because chains span the services.
 *
 * @param offered the writes that were due during load
 * @param untargeted those of them that no fault targets
 * @param completed those of {@code untargeted} that were acknowledged
 * @param overdue those of {@code untargeted} that had been due for over 1 s at the end of load, and
 *     were not acknowledged by then
 * @param unscheduledS the time before the last second of load whose instances the generator had not
 *     yet started
 */
public record WriteCompletion(
    long offered, long untargeted, long completed, long overdue, double unscheduledS) {

  private static final int MIN_PERCENT = 99;

  /** A write that was due this long before a fault or the end of load can still be in flight. */
  private static final long IN_FLIGHT_NANOS = SECONDS.toNanos(1);

  private static final long RECOVERY_NANOS = SECONDS.toNanos(Schedule.SERVICE_RECOVERY_S);

  /**
   * Counts the writes.
   *
   * @param load from time zero to the end of load
   * @param serviceFaults when faults affected a service or client
   */
  static WriteCompletion countWrites(
      WriteCounts counts, Interval load, List<Interval> serviceFaults) {
    long offered = 0;
    long untargeted = 0;
    long completed = 0;
    long overdue = 0;
    for (int slot = 0; slot < counts.offered().length; slot++) {
      long startNanos = load.fromNanos() + slot * WriteCounts.SLOT_NANOS;
      if (startNanos >= load.toNanos()) {
        break;
      }
      long answeredNanos = startNanos + WriteCounts.SLOT_NANOS + IN_FLIGHT_NANOS;
      Interval exposure = new Interval(startNanos - RECOVERY_NANOS, answeredNanos);
      long count = counts.offered()[slot];
      offered += count;
      if (serviceFaults.stream().noneMatch(exposure::overlaps)) {
        untargeted += count;
        completed += getCount(counts.completed(), slot);
        overdue +=
            answeredNanos <= load.toNanos()
                ? count - getCount(counts.completedDuringLoad(), slot)
                : 0;
      }
    }
    return new WriteCompletion(
        offered,
        untargeted,
        completed,
        overdue,
        Math.max(0, (load.getLengthNanos() - IN_FLIGHT_NANOS) / 1e9 - counts.scheduledUntilS()));
  }

  /** Adds the failure, or the reason why nothing was compared. */
  void checkCompletion(Findings findings, SkippedItems skipped) {
    if (unscheduledS > 0) {
      findings.addError(
          String.format(
              Locale.ROOT,
              "the load generator ended %.1f s behind its schedule; lower --scale or give it more"
                  + " cores",
              unscheduledS + IN_FLIGHT_NANOS / 1e9));
    }
    if (untargeted == 0) {
      skipped.addItem(
          "completion check",
          offered == 0
              ? "no write was offered"
              : "a fault of a service or client targeted every write");
    } else if (100 * completed < MIN_PERCENT * untargeted) {
      findings.addError(
          String.format(
              Locale.ROOT,
              "only %,d of the %,d offered writes that no fault targets were completed; %d%% are"
                  + " required",
              completed,
              untargeted,
              MIN_PERCENT));
    }
  }

  /** Services that complete their backlog only after the end of load have not kept up with it. */
  List<Requirement> listRequirements() {
    return untargeted == 0
        ? List.of()
        : List.of(
            Requirement.requireAtMost(
                "overdue_write_percent", 100.0 * overdue / untargeted, 100 - MIN_PERCENT));
  }

  private static long getCount(long[] countsBySlot, int slot) {
    return slot < countsBySlot.length ? countsBySlot[slot] : 0;
  }
}
