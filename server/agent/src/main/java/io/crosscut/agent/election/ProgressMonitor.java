package io.crosscut.agent.election;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides when an agent of an external source replaces a writer that still sends claims (rule 29).
 * A takeover discards the writer's work, so a delay does not count while the writer is busy or the
 * source is slow for this process too. The cause may still be the source or the link, so each
 * takeover doubles the timeout, and each period of normal progress halves it. The timeout also
 * exceeds the recent delays that have ended by themselves, so a busy host causes few takeovers. See
 * journal/takeover.md.
 */
final class ProgressMonitor {
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

  /** A longer queue on the link or at the standbys can cause a timeout without a faulty writer. */
  static final long MAX_NORMAL_DELAY_NANOS = MIN_TIMEOUT_NANOS / 2;

  private static final long MAX_TIMEOUT_NANOS = HOURS.toNanos(24);
  private static final long DECAY_INTERVAL_NANOS = SECONDS.toNanos(5);

  /** A new writer has cold connections, and gets this many timeouts before it is judged. */
  private static final int WARM_UP_TIMEOUT_COUNT = 4;

  /**
   * A successor's first marker takes about as long as this many reads of the source. While the
   * source is slow, a takeover therefore only lengthens a shorter delay.
   */
  private static final int READS_PER_TAKEOVER = 12;

  /** The leader repeats its report of a delayed closure every 25 ms. */
  private static final long MAX_REPORT_AGE_NANOS = MILLISECONDS.toNanos(100);

  /** The process is starved if its timers were late for over half of the recent time. */
  private static final double STARVATION_TIME_CONSTANT_NANOS = MILLISECONDS.toNanos(200);

  /** A longer delay is an outage, which says nothing about the next one. */
  private static final long MAX_PEAK_DELAY_NANOS = SECONDS.toNanos(1);

  /** After an outage of the source, the writer gets as long again for the backlog, up to this. */
  private static final long MAX_RECOVERY_NANOS = SECONDS.toNanos(10);

  /**
   * A writer that ships a backlog for which it was not at fault gets this multiple of the backlog's
   * age. Its oldest delta can be of any size, and a successor would start that delta again.
   */
  private static final int BACKLOG_TIMEOUT_MULTIPLIER = 16;

  private static final long MAX_BACKLOG_TIMEOUT_NANOS = MINUTES.toNanos(5);

  /** A writer of which the standbys store no frame for this long does not ship its backlog. */
  private static final long MAX_FRAME_INTERVAL_NANOS = SECONDS.toNanos(10);

  /** The lag falls briefly with each complete delta, so a backlog ends only after this time. */
  private static final long BACKLOG_END_NANOS = SECONDS.toNanos(1);

  private static final int MAX_UNSHIPPED_COUNT = 100_000;

  private record UnshippedMarker(long epoch, long journaledAtNanos) {}

  private final Clock clock;
  private final long epochIntervalNanos;
  private final Deque<UnshippedMarker> unshippedMarkers = new ArrayDeque<>();
  private long backoffNanos = MIN_TIMEOUT_NANOS;

  /** The decaying maximum of the closure delays that have ended. */
  private double peakDelayNanos;

  /** The decaying maximum of the lateness of this process's timers. */
  private double peakLatenessNanos;

  /** The delays of a generation's first closure are those of the seeding. */
  private boolean hasMarker;

  private long updatedAtNanos;
  private long termStartedAtNanos;
  private long normalSinceNanos;
  private long closureDelayNanos;
  private long closureReportedAtNanos;

  /** No delay before this time is the fault of the writer's host. */
  private long excusedUntilNanos;

  /** Until this time, the link or the standbys may have a backlog that any writer would meet. */
  private long lagExcusedUntilNanos;

  private long writerHealthyAtNanos;
  private long newestMarkerEpoch;
  private long lagNanos;

  /** The least lag of the present writer. A backlog that shrinks is progress. */
  private long minLagNanos;

  /** The greatest lag of the present backlog for which the writer was not at fault, or 0. */
  private long inheritedLagNanos;

  private long backlogSeenAtNanos;
  private double lateShare;

  ProgressMonitor(Clock clock, Duration epochInterval) {
    this.clock = clock;
    epochIntervalNanos = epochInterval.toNanos();
    updatedAtNanos = clock.getMonotonicNanos();
    termStartedAtNanos = updatedAtNanos;
    normalSinceNanos = updatedAtNanos;
    closureReportedAtNanos = updatedAtNanos;
    excusedUntilNanos = updatedAtNanos;
    lagExcusedUntilNanos = updatedAtNanos;
    writerHealthyAtNanos = updatedAtNanos;
    backlogSeenAtNanos = updatedAtNanos;
  }

  long getTimeoutNanos() {
    return Math.max(backoffNanos, 2 * (long) Math.max(peakDelayNanos, peakLatenessNanos));
  }

  /** Returns whether this process has recently been unable to run. */
  boolean isStarved() {
    return lateShare > 0.5;
  }

  /** Returns whether the source has a backlog for which its present writer was not at fault. */
  boolean hasInheritedBacklog() {
    return inheritedLagNanos > 0;
  }

  /** Follows a change of the writer, which {@code isTakeover} unless it is the first. */
  void recordNewTerm(boolean isTakeover) {
    termStartedAtNanos = clock.getMonotonicNanos();
    normalSinceNanos = termStartedAtNanos;
    minLagNanos = lagNanos;
    closureDelayNanos = 0;
    if (isTakeover) {
      backoffNanos = Math.min(2 * backoffNanos, MAX_TIMEOUT_NANOS);
    }
  }

  void recordClosureDelay(long delayNanos) {
    if (delayNanos < closureDelayNanos) {
      recordEndedDelay(closureDelayNanos);
    }
    closureDelayNanos = delayNanos;
    closureReportedAtNanos = clock.getMonotonicNanos();
  }

  /**
   * Slow standbys or a full link would delay a successor's deltas as much, and need time for their
   * backlog.
   */
  void recordStorageDelay(long delayNanos) {
    if (delayNanos > MAX_NORMAL_DELAY_NANOS) {
      lagExcusedUntilNanos =
          Math.max(
              lagExcusedUntilNanos,
              clock.getMonotonicNanos() + Math.min(2 * delayNanos, MAX_RECOVERY_NANOS));
    }
  }

  /** The writer leaves the link to another source's older epoch (rule 8), as a successor would. */
  void recordYieldingWriter() {
    minLagNanos = lagNanos;
  }

  void recordBusyWriter() {
    excusedUntilNanos = Math.max(excusedUntilNanos, clock.getMonotonicNanos());
    minLagNanos = lagNanos;
  }

  /**
   * Call this every {@link #INTERVAL_NANOS}.
   *
   * @param shippedEpoch the newest delta that two standbys have; empty while they accept none
   * @param isSourceSlow whether this process's own read of the source has failed or is overdue
   */
  void updateProgress(
      long markerEpoch, OptionalLong shippedEpoch, long roundTripNanos, boolean isSourceSlow) {
    long nowNanos = clock.getMonotonicNanos();
    long elapsedNanos = Math.max(INTERVAL_NANOS, nowNanos - updatedAtNanos);
    updatedAtNanos = nowNanos;
    if (isSourceSlow) {
      excusedUntilNanos =
          Math.clamp(excusedUntilNanos + 2 * elapsedNanos, nowNanos, nowNanos + MAX_RECOVERY_NANOS);
    }
    lateShare +=
        (1 - (double) INTERVAL_NANOS / elapsedNanos - lateShare)
            * -Math.expm1(-elapsedNanos / STARVATION_TIME_CONSTANT_NANOS);
    double decay = Math.exp((double) -elapsedNanos / DECAY_INTERVAL_NANOS);
    peakDelayNanos *= decay;
    peakLatenessNanos =
        Math.max(
            peakLatenessNanos * decay,
            (double) Math.min(elapsedNanos - INTERVAL_NANOS, MAX_PEAK_DELAY_NANOS));
    if (hasMarker != (markerEpoch > 0)) {
      hasMarker = !hasMarker;
      peakDelayNanos = 0;
      closureDelayNanos = 0;
    }
    if (getClosureDelayNanos() == 0) {
      recordEndedDelay(closureDelayNanos);
      closureDelayNanos = 0;
    }
    recordMarker(markerEpoch, nowNanos);
    if (unshippedMarkers.size() < MAX_UNSHIPPED_COUNT
        && (unshippedMarkers.isEmpty() || unshippedMarkers.getLast().epoch < markerEpoch)) {
      unshippedMarkers.add(new UnshippedMarker(markerEpoch, nowNanos));
    }
    while (!unshippedMarkers.isEmpty()
        && unshippedMarkers.getFirst().epoch <= shippedEpoch.orElse(0)) {
      unshippedMarkers.removeFirst();
    }
    lagNanos =
        unshippedMarkers.isEmpty() ? 0 : nowNanos - unshippedMarkers.getFirst().journaledAtNanos;
    minLagNanos =
        shippedEpoch.isEmpty()
                || isStarved()
                || nowNanos <= Math.max(excusedUntilNanos, lagExcusedUntilNanos)
            ? lagNanos
            : Math.min(minLagNanos, lagNanos);
    updateInheritedLag(roundTripNanos + 2 * MIN_TIMEOUT_NANOS, nowNanos);
    // A further halving must not make the present delays a cause for a takeover.
    if (getClosureDelayNanos() > backoffNanos / 2 || lagNanos > roundTripNanos + backoffNanos) {
      normalSinceNanos = nowNanos;
    } else if (nowNanos - normalSinceNanos >= DECAY_INTERVAL_NANOS) {
      normalSinceNanos = nowNanos;
      backoffNanos = Math.max(MIN_TIMEOUT_NANOS, backoffNanos / 2);
    }
  }

  /**
   * Returns why the writer should be replaced.
   *
   * @param probeAgeNanos the time since the start of this process's last successful read of the
   *     source. A source that has not answered since the delay began is its probable cause
   * @param probeLatencyNanos the duration of those reads
   * @param frameAgeNanos the time since a standby has stored a frame of the source
   * @param graceNanos is added to each timeout
   */
  Optional<String> findStall(
      boolean isWriterStarved,
      long roundTripNanos,
      long probeAgeNanos,
      long probeLatencyNanos,
      long frameAgeNanos,
      long graceNanos) {
    if (!isWriterStarved) {
      writerHealthyAtNanos = clock.getMonotonicNanos();
    }
    long takeoverNanos = READS_PER_TAKEOVER * probeLatencyNanos;
    long limitNanos = Math.max(getTimeoutNanos(), takeoverNanos) + graceNanos;
    if (isStarved()
        || clock.getMonotonicNanos() - termStartedAtNanos
            <= WARM_UP_TIMEOUT_COUNT * getTimeoutNanos() + graceNanos) {
      return Optional.empty();
    }
    long delayNanos = getClosureDelayNanos();
    if (Math.min(delayNanos, clock.getMonotonicNanos() - excusedUntilNanos) > limitNanos
        && probeAgeNanos < delayNanos) {
      return Optional.of(
          "the coordinators have waited %d ms for its marker"
              .formatted(NANOSECONDS.toMillis(delayNanos)));
    }
    long growthNanos = lagNanos - minLagNanos;
    if (growthNanos > roundTripNanos + 2 * limitNanos
        && probeAgeNanos < growthNanos
        && !isShippingBacklog(frameAgeNanos)) {
      return Optional.of(
          "the standbys have waited %d ms for its delta".formatted(NANOSECONDS.toMillis(lagNanos)));
    }
    boolean isStarvationLasting =
        clock.getMonotonicNanos() - writerHealthyAtNanos > DECAY_INTERVAL_NANOS;
    // If this host has had delays too, or a takeover was recent, another one is unlikely to help.
    return Optional.of("it is short of CPU time")
        .filter(
            _ ->
                isWriterStarved
                    && backoffNanos == MIN_TIMEOUT_NANOS
                    && peakLatenessNanos < 2 * INTERVAL_NANOS
                    && (takeoverNanos <= MIN_TIMEOUT_NANOS || isStarvationLasting)
                    && graceNanos == 0);
  }

  private void updateInheritedLag(long maxNormalLagNanos, long nowNanos) {
    if (lagNanos > maxNormalLagNanos) {
      backlogSeenAtNanos = nowNanos;
    } else if (nowNanos - backlogSeenAtNanos > BACKLOG_END_NANOS) {
      inheritedLagNanos = 0;
    }
    if (minLagNanos > maxNormalLagNanos) {
      inheritedLagNanos = Math.max(inheritedLagNanos, minLagNanos);
    }
  }

  /**
   * Returns whether the writer is still within its timeout for a backlog that it has inherited from
   * its predecessor, or from an excused delay.
   */
  private boolean isShippingBacklog(long frameAgeNanos) {
    long growthNanos = lagNanos - minLagNanos;
    return Math.min(growthNanos, frameAgeNanos) < MAX_FRAME_INTERVAL_NANOS
        && growthNanos
            < Math.min(BACKLOG_TIMEOUT_MULTIPLIER * inheritedLagNanos, MAX_BACKLOG_TIMEOUT_NANOS);
  }

  /**
   * A late closure releases the writes of several epochs at once, for every source. A link that
   * carries the load needs at most the duration of those epochs for them.
   */
  private void recordMarker(long markerEpoch, long nowNanos) {
    long lateEpochCount = markerEpoch - newestMarkerEpoch - 1;
    if (newestMarkerEpoch > 0 && lateEpochCount > 0) {
      lagExcusedUntilNanos =
          Math.min(
              Math.max(lagExcusedUntilNanos, nowNanos) + lateEpochCount * epochIntervalNanos,
              nowNanos + MAX_RECOVERY_NANOS);
    }
    newestMarkerEpoch = markerEpoch;
  }

  private void recordEndedDelay(long delayNanos) {
    peakDelayNanos = Math.max(peakDelayNanos, (double) Math.min(delayNanos, MAX_PEAK_DELAY_NANOS));
  }

  private long getClosureDelayNanos() {
    return clock.getMonotonicNanos() - closureReportedAtNanos < MAX_REPORT_AGE_NANOS
        ? closureDelayNanos
        : 0;
  }
}
