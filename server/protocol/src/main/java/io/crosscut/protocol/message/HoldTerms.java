package io.crosscut.protocol.message;

import java.time.Instant;
import java.util.Optional;

/**
 * The label and the end of a hold that an operator or the schedule has placed. The hold ends when
 * both {@code endsAtMs} and {@code deadlineMs} have passed, so a step of a wall clock ends none
 * early (rule 14).
 *
 * @param endsAtMs the wall-clock time of the end; 0 if the hold lasts until it is released
 * @param durationMs the time from the placement to {@code endsAtMs}, or {@link
 *     #UNLIMITED_DURATION_MS}
 * @param deadlineMs the catalog time at which {@code durationMs} has elapsed
 */
public record HoldTerms(long epoch, String label, long endsAtMs, long durationMs, long deadlineMs) {
  public static final int MAX_LABEL_LENGTH = 100;

  /**
   * Marks a hold that also keeps the closed cut of a break, and so lasts beyond {@code endsAtMs}
   * until it is released. Release 3.0.0 does not end such a hold either.
   */
  public static final long UNLIMITED_DURATION_MS = Long.MAX_VALUE / 4;

  public boolean isHeldForBreak() {
    return durationMs == UNLIMITED_DURATION_MS;
  }

  public Optional<Instant> findEndTime() {
    return endsAtMs == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(endsAtMs));
  }

  public boolean hasEnded(long wallTimeMs, long catalogTimeMs) {
    return endsAtMs != 0
        && !isHeldForBreak()
        && wallTimeMs >= endsAtMs
        && catalogTimeMs >= deadlineMs;
  }

  /** Returns these terms for a catalog time that may have restarted at {@code catalogTimeMs}. */
  public HoldTerms limitDeadline(long catalogTimeMs) {
    return new HoldTerms(
        epoch, label, endsAtMs, durationMs, Math.min(deadlineMs, catalogTimeMs + durationMs));
  }
}
