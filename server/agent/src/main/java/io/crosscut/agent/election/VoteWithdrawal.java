package io.crosscut.agent.election;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.crosscut.platform.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a process whose source keeps failing sends no claims, so that its votes lapse and a
 * replacement host is elected. See journal/one-writer.md.
 */
final class VoteWithdrawal {
  private static final Logger LOGGER = LoggerFactory.getLogger(VoteWithdrawal.class);

  /** How long the source must fail without a new saved cut. */
  private static final long FAILURE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /**
   * Exceeds a competitor's election. A failure of only the reads ends with the withdrawal, because
   * only a writer reads.
   */
  private static final long MIN_DURATION_NANOS = SECONDS.toNanos(5);

  private final Clock clock;
  private long lastSavedEpoch;
  private long progressAtNanos;
  private @Nullable Long startedAtNanos;

  VoteWithdrawal(Clock clock) {
    this.clock = clock;
    progressAtNanos = clock.getMonotonicNanos();
  }

  boolean isActive() {
    return startedAtNanos != null;
  }

  /**
   * Returns whether the withdrawal starts with this call. Without {@code hasCompetitor} the process
   * keeps its votes, which it needs to reseed past an unreadable log.
   */
  boolean updateState(boolean isSourceFailing, long savedEpoch, boolean hasCompetitor) {
    long nowNanos = clock.getMonotonicNanos();
    if (!isSourceFailing || savedEpoch > lastSavedEpoch) {
      progressAtNanos = nowNanos;
    }
    lastSavedEpoch = savedEpoch;
    if (startedAtNanos != null) {
      if (!isSourceFailing && nowNanos - startedAtNanos >= MIN_DURATION_NANOS) {
        startedAtNanos = null;
      }
      return false;
    }
    if (hasCompetitor && nowNanos - progressAtNanos >= FAILURE_TIMEOUT_NANOS) {
      LOGGER.warn("the source keeps failing, so this agent releases its votes to its competitor");
      startedAtNanos = nowNanos;
    }
    return isActive();
  }
}
