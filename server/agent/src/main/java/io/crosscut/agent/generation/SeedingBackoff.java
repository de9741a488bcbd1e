package io.crosscut.agent.generation;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The exponential backoff between the seedings of an external source that lead to no saved cut.
 * Each costs production a full read, and PostgreSQL also a checkpoint.
 */
final class SeedingBackoff {
  private static final long MIN_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = MINUTES.toNanos(5);

  private final Clock clock;
  private long delayNanos;
  private long retryAtNanos;
  private long replacedGeneration;
  private boolean isAttemptRunning;
  private @Nullable String failure;

  SeedingBackoff(Clock clock) {
    this.clock = clock;
    retryAtNanos = clock.getMonotonicNanos();
  }

  /** Starts a seeding that replaces the generation whose first epoch is {@code generation}. */
  void startAttempt(long generation) {
    replacedGeneration = generation;
    isAttemptRunning = true;
    failure = null;
  }

  /** Takes an error of the source, which explains the end of the running attempt. */
  void recordFailure(String message) {
    if (isAttemptRunning) {
      failure = message;
    }
  }

  /** Starts the delay, if an attempt is running. */
  void endAttempt() {
    if (isAttemptRunning) {
      isAttemptRunning = false;
      delayNanos = Math.clamp(2 * delayNanos, MIN_DELAY_NANOS, MAX_DELAY_NANOS);
      retryAtNanos = clock.getMonotonicNanos() + delayNanos;
    }
  }

  /** Takes the first epoch of a generation that has a saved cut. Any agent may have seeded it. */
  void recordSavedGeneration(long generation) {
    if (generation > replacedGeneration) {
      isAttemptRunning = false;
      delayNanos = 0;
      retryAtNanos = clock.getMonotonicNanos();
      failure = null;
    }
  }

  boolean isDelaying() {
    return retryAtNanos - clock.getMonotonicNanos() > 0;
  }

  /** Returns the error of the last attempt, until the next one starts. */
  Optional<String> findFailure() {
    long remainingNanos = Math.max(0, retryAtNanos - clock.getMonotonicNanos());
    return Optional.ofNullable(failure)
        .filter(_ -> !isAttemptRunning)
        .map(
            message ->
                "%s; the next seeding starts in %d s, or when the agent is restarted"
                    .formatted(message, NANOSECONDS.toSeconds(remainingNanos) + 1));
  }
}
